// Duplicate removal, set operations and catalog scans.

#include "sql/executor/external_sorter.h"
#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

// The rows that a full hash table has no room for. It counts as a spill even if they stay in
// memory, because no pause can save them.
class OverflowRows : public ExternalSorter {
 public:
  explicit OverflowRows(StatementRuntime& runtime) : ExternalSorter(runtime), runtime_(runtime) {}

  // Returns whether `keys`, which must not grow afterwards, is full and lacks `key`.
  bool must_take_key(const KeyTable& keys, std::string_view key) {
    if (!is_table_full_ && runtime_.is_hash_table_full(keys.get_size_bytes())) {
      is_table_full_ = true;
      std::ignore = runtime_.open_spill_file();
    }
    return is_table_full_ && !keys.find_key(key);
  }
  void clear() {
    is_table_full_ = false;
    ExternalSorter::clear();
  }

 private:
  StatementRuntime& runtime_;
  bool is_table_full_ = false;
};

class DistinctOperator final : public NodeOperator<DistinctNode> {
 public:
  DistinctOperator(const DistinctNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        input_(executor.build_operator(*node.input)),
        seen_keys_(runtime_),
        overflow_rows_(runtime_),
        late_rows_(runtime_) {}

  void start_rows() override {
    finish_execution();
    input_.start_rows();
  }

  bool read_next() override {
    while (!is_input_finished_ && input_.read_next()) {
      key_.clear();
      append_slot_keys(key_, node_.keys);
      if (!node_.is_input_grouped) {
        if (overflow_rows_.must_take_key(seen_keys_, key_)) {
          add_overflow_row();
        } else if (seen_keys_.insert_key(key_).is_new) {
          return true;
        }
      } else if (key_ != previous_key_) {
        previous_key_ = key_;
        return true;
      }
    }
    if (!std::exchange(is_input_finished_, true)) restore_overflow_order();
    if (!late_rows_.has_rows()) return false;
    restore_slots(late_rows_.read_row().row, slots_, node_.kept_slots);
    return true;
  }

  void finish_execution() override {
    is_input_finished_ = false;
    overflow_rows_.clear();
    late_rows_.clear();
    trim_scratch_string(row_);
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
  void add_overflow_row() {
    row_.clear();
    append_stored_value(row_, Value::from_integer(++overflow_row_number_));
    append_slots(row_, slots_, node_.kept_slots);
    overflow_rows_.add_row(key_, row_);
  }

  void restore_overflow_order() {
    for (overflow_rows_.sort_rows(); overflow_rows_.has_rows();) {
      auto [key, row] = overflow_rows_.read_row();
      if (key == previous_key_) continue;
      previous_key_ = key;
      key_.clear();
      append_key_value(key_, TypeId::kInt8, read_stored_value(row));
      late_rows_.add_row(key_, row);
    }
    overflow_rows_.clear();
    late_rows_.sort_rows();
  }

  Operator& input_;
  KeyTable seen_keys_;
  OverflowRows overflow_rows_;
  ExternalSorter late_rows_;  // The distinct ones of those, in input order.
  std::int64_t overflow_row_number_ = 0;
  bool is_input_finished_ = false;
  std::string row_;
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
        count_log_(runtime_),
        overflow_rows_(runtime_) {
    for (const TypedSlot& column : node.slots) output_slots_.push_back(column.slot);
  }

  void start_rows() override {
    finish_execution();
    right_.start_rows();
    while (right_.read_next()) {
      if (const std::optional<std::size_t> index = load_row(node_.right))
        ++edit_counts(*index).unmatched_right_count;
    }
    left_.start_rows();
  }

  bool read_next() override {
    while (!is_left_finished_ && left_.read_next()) {
      const std::optional<std::size_t> index = load_row(node_.left);
      if (!index) continue;
      RowCounts counts = counts_[*index];
      const bool is_returned = count_left_row(counts);
      if (counts != counts_[*index]) {
        counts.is_changed = true;
        edit_counts(*index) = counts;
      }
      if (is_returned) return true;
    }
    if (!std::exchange(is_left_finished_, true)) overflow_rows_.sort_rows();
    return read_overflow_row();
  }

  void finish_execution() override {
    is_left_finished_ = false;
    overflow_rows_.clear();
    overflow_key_.reset();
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

    friend bool operator==(const RowCounts&, const RowCounts&) = default;
  };
  using LoggedCounts = std::pair<std::uint32_t, RowCounts>;

  // Returns whether the result has a further left row with `counts`.
  bool count_left_row(RowCounts& counts) const {
    if (!node_.is_all && std::exchange(counts.has_left_row, true)) return false;
    const bool has_match = counts.unmatched_right_count > 0;
    if (has_match) --counts.unmatched_right_count;
    return has_match == node_.is_intersect;
  }

  // The right rows of a key come first, and are empty.
  bool read_overflow_row() {
    while (overflow_rows_.has_rows()) {
      const auto [key, row] = overflow_rows_.read_row();
      if (key != overflow_key_) {
        overflow_key_ = key;
        overflow_counts_ = {};
      }
      if (row.empty()) {
        ++overflow_counts_.unmatched_right_count;
      } else if (count_left_row(overflow_counts_)) {
        restore_slots(row, slots_, output_slots_);
        return true;
      }
    }
    return false;
  }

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

  // Returns the index of the row's key, or nothing if the row went to `overflow_rows_`.
  std::optional<std::size_t> load_row(const RowSource& source) {
    for (std::size_t index = 0; index < node_.slots.size(); ++index) {
      slots_[node_.slots[index].slot] = evaluator_.evaluate_expression(*source.outputs[index]);
    }
    key_.clear();
    append_slot_keys(key_, node_.slots);
    if (overflow_rows_.must_take_key(keys_, key_)) {
      std::string row;
      if (&source == &node_.left) append_slots(row, slots_, output_slots_);
      overflow_rows_.add_row(key_, row);
      return std::nullopt;
    }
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
  std::vector<Slot> output_slots_;
  OverflowRows overflow_rows_;
  std::optional<std::string> overflow_key_;  // Of the last row that was read from those.
  RowCounts overflow_counts_{};
  bool is_left_finished_ = false;
  std::string key_;
};

}  // namespace

OperatorPtr make_operator(const DistinctNode& node, PlanExecutor& executor) {
  return std::make_unique<DistinctOperator>(node, executor);
}

OperatorPtr make_operator(const SetOperationNode& node, PlanExecutor& executor) {
  return std::make_unique<SetOperationOperator>(node, executor);
}

}  // namespace holdfast::sql
