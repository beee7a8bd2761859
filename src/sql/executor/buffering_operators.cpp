// Duplicate removal, set operations and catalog scans.

#include "sql/catalog/virtual_tables.h"
#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

// Generates the relation once in each execution, however often it is restarted.
class VirtualScanOperator final : public NodeOperator<VirtualScanNode> {
 public:
  VirtualScanOperator(const VirtualScanNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor), rows_(runtime_) {}

  void start_rows() override {
    position_ = {};
    if (is_generated_) return;
    rows_.clear();
    std::string encoded_row;
    std::vector<ColumnNumber> used_columns;
    used_columns.reserve(node_.target.columns.size());
    for (const ColumnSlot& column : node_.target.columns) {
      used_columns.push_back(column.column_number);
    }
    generate_virtual_rows(*node_.target.table, used_columns, runtime_.get_context(), [&](auto row) {
      encoded_row.clear();
      for (const ColumnSlot& column : node_.target.columns) {
        append_stored_value(encoded_row, row[get_column_index(column.column_number)]);
      }
      rows_.append_row(encoded_row);
    });
    is_generated_ = true;
  }

  bool read_next() override {
    runtime_.check_interrupts();
    std::optional<std::string_view> row = rows_.read_row(position_);
    if (!row) return false;
    for (const ColumnSlot& column : node_.target.columns) {
      read_stored_value(*row, slots_[column.slot]);
    }
    return true;
  }

  void finish_execution() override {
    is_generated_ = false;
    rows_.clear();
  }

  void serialize_reused_state(OperatorState& state) override {
    state.serialize_fields(is_generated_);
    if (is_generated_) rows_.serialize_rows(state);
  }
  void serialize_state(OperatorState& state) override { state.serialize_fields(position_); }

 private:
  bool is_generated_ = false;
  RowStore rows_;
  RowStore::Position position_;
};

class DistinctOperator final : public NodeOperator<DistinctNode> {
 public:
  DistinctOperator(const DistinctNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        input_(executor.build_operator(*node.input)),
        seen_keys_(runtime_) {}

  void start_rows() override {
    finish_execution();
    input_.start_rows();
  }

  bool read_next() override {
    while (input_.read_next()) {
      key_.clear();
      append_slot_keys(key_, node_.keys);
      if (!node_.is_input_grouped) {
        if (seen_keys_.insert_key(key_).is_new) return true;
      } else if (key_ != previous_key_) {
        previous_key_ = key_;
        return true;
      }
    }
    return false;
  }

  void finish_execution() override {
    seen_keys_.clear();
    previous_key_.reset();
    trim_scratch_string(key_);
  }

  void serialize_state(OperatorState& state) override {
    state.serialize_fields(previous_key_);
    seen_keys_.serialize_keys(state);
    input_.serialize_state(state);
  }

 private:
  Operator& input_;
  KeyTable seen_keys_;
  std::string key_;
  std::optional<std::string> previous_key_;
};

// Counts the rows of the right input, then streams the left one.
class SetOperationOperator final : public NodeOperator<SetOperationNode> {
 public:
  SetOperationOperator(const SetOperationNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        left_(executor.build_operator(*node.left.plan)),
        right_(executor.build_operator(*node.right.plan)),
        keys_(runtime_),
        counts_(runtime_),
        changed_indexes_(runtime_),
        count_log_(runtime_) {}

  void start_rows() override {
    finish_execution();
    right_.start_rows();
    while (right_.read_next()) ++edit_counts(load_row(node_.right)).unmatched_right_count;
    left_.start_rows();
  }

  bool read_next() override {
    while (left_.read_next()) {
      const std::size_t index = load_row(node_.left);
      if (!node_.is_all && counts_[index].has_left_row) continue;
      if (!node_.is_all) edit_counts(index).has_left_row = true;
      const bool has_match = counts_[index].unmatched_right_count > 0;
      if (has_match) --edit_counts(index).unmatched_right_count;
      if (has_match == node_.is_intersect) return true;
    }
    return false;
  }

  void finish_execution() override {
    keys_.clear();
    counts_.clear();
    changed_indexes_.clear();
    count_log_.clear();
    trim_scratch_string(key_);
  }

  void serialize_state(OperatorState& state) override {
    log_changed_counts();
    keys_.serialize_keys(state);
    count_log_.serialize_rows(state);
    if (state.is_loading()) replay_count_log();
    left_.serialize_state(state);
  }

 private:
  struct RowCounts {
    std::uint64_t unmatched_right_count;
    bool has_left_row;
    bool is_changed;  // Its index is in `changed_indexes_`.
  };
  using LoggedCounts = std::pair<std::uint32_t, RowCounts>;

  RowCounts& edit_counts(std::size_t index) {
    RowCounts& counts = counts_[index];
    if (!std::exchange(counts.is_changed, true))
      changed_indexes_.push_back(static_cast<std::uint32_t>(index));
    return counts;
  }

  void log_changed_counts() {
    for (const std::uint32_t index : changed_indexes_) {
      runtime_.check_interrupts();
      counts_[index].is_changed = false;
      count_log_.append_row(encode_value(LoggedCounts(index, counts_[index])));
    }
    changed_indexes_.clear();
  }

  void replay_count_log() {
    counts_.grow_to_size(keys_.get_key_count());
    for (RowStore::Position position; const auto row = count_log_.read_row(position);) {
      runtime_.check_interrupts();
      const auto [index, counts] = decode_value<LoggedCounts>(*row);
      counts_[index] = counts;
    }
  }

  // Returns the index of the row's key.
  std::size_t load_row(const RowSource& source) {
    for (std::size_t index = 0; index < node_.slots.size(); ++index) {
      slots_[node_.slots[index].slot] = evaluator_.evaluate_expression(*source.outputs[index]);
    }
    key_.clear();
    append_slot_keys(key_, node_.slots);
    const KeyTable::Insertion insertion = keys_.insert_key(key_);
    if (insertion.is_new) counts_.push_back({});
    return insertion.index;
  }

  Operator& left_;
  Operator& right_;
  KeyTable keys_;
  ChunkedVector<RowCounts> counts_;               // Parallel to `keys_`.
  ChunkedVector<std::uint32_t> changed_indexes_;  // Since the last pause.
  RowStore count_log_;  // LoggedCounts. The last one for each index applies.
  std::string key_;
};

}  // namespace

OperatorPtr make_operator(const VirtualScanNode& node, PlanExecutor& executor) {
  return std::make_unique<VirtualScanOperator>(node, executor);
}

OperatorPtr make_operator(const DistinctNode& node, PlanExecutor& executor) {
  return std::make_unique<DistinctOperator>(node, executor);
}

OperatorPtr make_operator(const SetOperationNode& node, PlanExecutor& executor) {
  return std::make_unique<SetOperationOperator>(node, executor);
}

}  // namespace holdfast::sql
