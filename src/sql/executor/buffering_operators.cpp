// Sorting, duplicate removal, set operations and catalog scans.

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
    row_index_ = 0;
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
    if (row_index_ == rows_.get_row_count()) return false;
    runtime_.check_interrupts();
    std::string_view row = rows_.get_row(row_index_++);
    for (const ColumnSlot& column : node_.target.columns) {
      read_stored_value(row, slots_[column.slot]);
    }
    return true;
  }

  void finish_execution() override {
    is_generated_ = false;
    rows_.clear();
  }

 private:
  bool is_generated_ = false;
  RowBuffer rows_;
  std::size_t row_index_ = 0;
};

class SortOperator final : public NodeOperator<SortNode> {
 public:
  SortOperator(const SortNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        input_(executor.build_operator(*node.input)),
        sorter_(runtime_) {}

  void start_rows() override { is_sorted_ = false; }

  bool read_next() override {
    if (!std::exchange(is_sorted_, true)) sort_input();
    if (row_index_ == sorter_.get_row_count()) return false;
    runtime_.check_interrupts();
    restore_slots(sorter_.get_row(row_index_++), slots_, node_.kept_slots);
    return true;
  }

  void finish_execution() override {
    sorter_.clear();
    trim_scratch_string(key_);
    trim_scratch_string(row_);
  }

 private:
  std::optional<std::uint64_t> evaluate_count(const ExpressionPtr& expression) {
    const Value count = expression ? evaluator_.evaluate_expression(*expression) : Value();
    if (count.is_null() || count.get_integer() < 0) return std::nullopt;
    return count.get_integer();
  }

  void sort_input() {
    row_index_ = 0;
    sorter_.clear();
    if (const std::optional<std::uint64_t> limit = evaluate_count(node_.limit)) {
      sorter_.set_row_limit(*limit + evaluate_count(node_.offset).value_or(0));
    }
    input_.start_rows();
    while (input_.read_next()) {
      key_.clear();
      for (const SortKey& key : node_.keys) {
        evaluator_.append_key(key_, key.type_id, slots_[key.slot],
                              {key.is_descending, key.is_nulls_first});
      }
      if (sorter_.is_past_limit(key_)) continue;
      row_.clear();
      append_slots(row_, slots_, node_.kept_slots);
      sorter_.add_row(key_, row_);
    }
    sorter_.sort_rows();
  }

  Operator& input_;
  RowSorter sorter_;
  bool is_sorted_ = false;
  std::size_t row_index_ = 0;
  std::string key_;
  std::string row_;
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
        counts_(runtime_) {}

  void start_rows() override {
    finish_execution();
    right_.start_rows();
    while (right_.read_next()) ++load_row(node_.right).right_count;
    left_.start_rows();
  }

  bool read_next() override {
    while (left_.read_next()) {
      RowCounts& counts = load_row(node_.left);
      ++counts.left_count;
      if (!node_.is_all && counts.left_count > 1) continue;
      const bool has_match = counts.left_count <= counts.right_count;
      if (has_match == node_.is_intersect) return true;
    }
    return false;
  }

  void finish_execution() override {
    keys_.clear();
    counts_.clear();
    trim_scratch_string(key_);
  }

 private:
  struct RowCounts {
    std::uint64_t left_count;
    std::uint64_t right_count;
  };

  RowCounts& load_row(const RowSource& source) {
    for (std::size_t index = 0; index < node_.slots.size(); ++index) {
      slots_[node_.slots[index].slot] = evaluator_.evaluate_expression(*source.outputs[index]);
    }
    key_.clear();
    append_slot_keys(key_, node_.slots);
    const KeyTable::Insertion insertion = keys_.insert_key(key_);
    if (insertion.is_new) counts_.push_back({});
    return counts_[insertion.index];
  }

  Operator& left_;
  Operator& right_;
  KeyTable keys_;
  ChunkedVector<RowCounts> counts_;
  std::string key_;
};

}  // namespace

OperatorPtr make_operator(const VirtualScanNode& node, PlanExecutor& executor) {
  return std::make_unique<VirtualScanOperator>(node, executor);
}

OperatorPtr make_operator(const SortNode& node, PlanExecutor& executor) {
  return std::make_unique<SortOperator>(node, executor);
}

OperatorPtr make_operator(const DistinctNode& node, PlanExecutor& executor) {
  return std::make_unique<DistinctOperator>(node, executor);
}

OperatorPtr make_operator(const SetOperationNode& node, PlanExecutor& executor) {
  return std::make_unique<SetOperationOperator>(node, executor);
}

}  // namespace holdfast::sql
