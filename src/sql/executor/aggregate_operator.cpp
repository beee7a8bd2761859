#include <algorithm>

#include "sql/binder/expression_analysis.h"
#include "sql/executor/batch_source.h"
#include "sql/executor/external_sorter.h"
#include "sql/executor/grouped_aggregate.h"
#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

// Finds one of the first groups by the representation of its keys, which needs no encoding.
class GroupCache {
 public:
  static constexpr std::size_t kMaxGroupCount = 1024;

  explicit GroupCache(std::span<const ValueColumn> keys) : keys_(keys) {}

  // May miss a group that it has.
  [[nodiscard]] bool try_find_group(std::size_t row, std::size_t& group_index) const {
    group_index = group_indexes_[find_bucket(row)];
    if (values_.empty()) return false;
    const Value* value = &values_[group_index * keys_.size()];
    return std::ranges::all_of(keys_,
                               [&](ValueColumn key) { return key[row].is_copy_of(*value++); });
  }
  // Called for each group in turn.
  void add_group(std::size_t row, std::size_t group_index) {
    if (group_index >= kMaxGroupCount) return;
    group_indexes_[find_bucket(row)] = static_cast<std::uint16_t>(group_index);
    // No row shares the payload of an earlier batch, so any other list can stand for it.
    for (const ValueColumn key : keys_)
      values_.push_back(key[row].get_heap_size() > 0 ? unique_value_ : key[row]);
  }

 private:
  static constexpr int kBucketBitCount = 13;

  [[nodiscard]] std::size_t find_bucket(std::size_t row) const {
    std::uint64_t hash = 0;
    for (const ValueColumn key : keys_) hash = key[row].hash_representation(hash);
    return hash >> (64 - kBucketBitCount);
  }

  std::span<const ValueColumn> keys_;
  std::array<std::uint16_t, 1 << kBucketBitCount> group_indexes_{};
  std::vector<Value> values_;
  Value unique_value_ = Value::from_array({});
};

// Works in passes of complete groups: one if the input is grouped, and otherwise all that fit
// into memory. The rows of any other groups are sorted, and form the later passes.
class AggregateOperator final : public NodeOperator<AggregateNode> {
 public:
  AggregateOperator(const AggregateNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        input_(executor.build_operator(*node.input)),
        key_values_(node.group_keys.size()),
        group_keys_(runtime_),
        group_rows_(runtime_),
        overflow_rows_(runtime_),
        remaining_rows_(runtime_) {
    aggregates_.reserve(node.calls.size());
    for (const AggregateCall& call : node.calls)
      aggregates_.emplace_back(call, node.phase, evaluator_);
    for (const SlotAssignment& key : node.group_keys) group_slots_.push_back(key.slot);
    for (const SlotAssignment& value : node.dependent_values) group_slots_.push_back(value.slot);
    output_slots_ = group_slots_;
    for (const AggregateCall& call : node.calls) output_slots_.push_back(call.result_slot);
  }

  void start_rows() override {
    close_batched_input();
    clear_pass();
    overflow_rows_.clear();
    remaining_rows_.clear();
    input_.start_rows();
    has_pending_row_ = is_flushing_ = is_input_finished_ = false;
  }

  bool read_next() override {
    if (!remaining_rows_.is_empty()) {
      runtime_.check_interrupts();
      restore_slots(remaining_rows_.pop_row(), slots_, output_slots_);
      return true;
    }
    if (group_index_ == group_rows_.get_row_count()) {
      if (is_input_finished_) return false;
      compute_pass();
      if (group_rows_.get_row_count() == 0) return false;
    }
    runtime_.check_interrupts();
    restore_slots(group_rows_.get_row(group_index_), slots_, group_slots_);
    for (GroupedAggregate& aggregate : aggregates_) aggregate.store_result(group_index_);
    ++group_index_;
    return true;
  }

  [[nodiscard]] bool is_finished() const override {
    return is_input_finished_ && group_index_ == group_rows_.get_row_count() &&
           remaining_rows_.is_empty();
  }

  void serialize_state(OperatorState& state) override {
    for (; group_index_ < group_rows_.get_row_count() || overflow_rows_.has_rows();
         ++group_index_) {
      if (group_index_ == group_rows_.get_row_count()) compute_pass();
      runtime_.check_interrupts();
      row_ = group_rows_.get_row(group_index_);
      for (GroupedAggregate& aggregate : aggregates_)
        append_stored_value(row_, aggregate.compute_result(group_index_));
      remaining_rows_.push_row(row_, state);
    }
    clear_pass();
    remaining_rows_.serialize_rows(state);
    state.serialize_fields(has_pending_row_, is_input_finished_);
    if (!has_pending_row_) return;
    state.keep_slots();
    state.serialize_fields(key_values_, key_);
    input_.serialize_state(state);
  }

  void finish_execution() override {
    close_batched_input();
    clear_pass();
    overflow_rows_.clear();
    remaining_rows_.clear();
    for (Value& value : key_values_) value.assign_null();
    trim_scratch_string(key_);
    trim_scratch_string(current_group_key_);
    trim_scratch_string(pending_states_);
    trim_scratch_string(row_);
  }

 private:
  struct BatchedInput {
    BatchedInput(BatchSourcePtr rows, const ExpressionList& key_expressions, Evaluator& evaluator)
        : source(std::move(rows)), keys(key_expressions, source->get_columns(), evaluator) {}

    BatchSourcePtr source;
    BatchKeys keys;
    std::optional<GroupCache> cache;
    RowSelection uncached_rows;
    std::array<std::size_t, kBatchCapacity> group_indexes{};
  };

  void clear_pass() {
    if (!std::exchange(has_pass_, false)) return;
    group_index_ = group_row_size_ = 0;
    group_keys_.clear();
    group_rows_.clear();
    for (GroupedAggregate& aggregate : aggregates_) aggregate.clear_groups();
  }

  void compute_pass() {
    clear_pass();
    has_pass_ = true;
    if (can_read_batches() && !overflow_rows_.has_rows()) {
      aggregate_batched_input();
    } else if (node_.group_keys.empty()) {
      aggregate_all_rows();
    } else if (node_.is_input_grouped) {
      aggregate_adjacent_rows();
    } else if (overflow_rows_.has_rows()) {
      aggregate_overflow_rows();
    } else {
      aggregate_hashed_rows();
    }
    is_input_finished_ = !has_pending_row_ && !is_flushing_ && !overflow_rows_.has_rows();
    for (GroupedAggregate& aggregate : aggregates_) aggregate.accumulate_buffered_rows();
  }

  void aggregate_all_rows() {
    // Dependent values need a row, which an empty input lacks.
    const bool has_row = input_.read_next();
    if (has_row || node_.dependent_values.empty()) {
      add_group();
    } else {
      row_.clear();
      for (std::size_t count = group_slots_.size(); count > 0; --count) {
        append_stored_value(row_, Value());
      }
      add_encoded_group();
    }
    if (!has_row) return;
    do {
      add_current_row(0);
    } while (input_.read_next());
  }

  void aggregate_adjacent_rows() {
    const bool shares_slots = node_.phase == AggregatePhase::kFinal;
    if (has_pending_row_ && shares_slots) restore_slots(pending_states_, slots_, node_.input_slots);
    if (!has_pending_row_ && !read_keyed_row()) return;
    add_group();
    current_group_key_ = key_;
    do {
      add_current_row(0);
      has_pending_row_ = read_keyed_row();
    } while (has_pending_row_ && key_ == current_group_key_);
    if (!has_pending_row_ || !shares_slots) return;
    pending_states_.clear();
    append_slots(pending_states_, slots_, node_.input_slots);
  }

  void aggregate_hashed_rows() {
    if (std::exchange(is_flushing_, false)) restore_slots(pending_states_, slots_, group_slots_);
    while (read_keyed_row()) {
      const KeyTable::Insertion insertion = group_keys_.insert_key(key_);
      if (insertion.is_new) add_group();
      add_current_row(insertion.index);
      if (insertion.is_new && runtime_.is_hash_table_full(get_table_size()))
        return divert_new_groups();
    }
  }

  [[nodiscard]] bool can_read_batches() const {
    return node_.reads_batches &&
           (node_.group_keys.empty() ? node_.dependent_values.empty() : !node_.is_input_grouped) &&
           std::ranges::all_of(node_.group_keys, can_encode_in_batches, &SlotAssignment::value);
  }

  void open_batched_input() {
    SlotSet slots(node_.input_slots.begin(), node_.input_slots.end());
    ExpressionList keys;
    for (const SlotAssignment& key : node_.group_keys)
      collect_slots(*keys.emplace_back(key.value), slots);
    for (const GroupedAggregate& aggregate : aggregates_) slots.merge(aggregate.list_read_slots());
    batched_input_ = std::make_unique<BatchedInput>(open_batch_source(input_, slots, evaluator_),
                                                    keys, evaluator_);
    for (GroupedAggregate& aggregate : aggregates_)
      aggregate.start_batches(batched_input_->source->get_columns());
  }

  void close_batched_input() {
    if (batched_input_ == nullptr) return;
    for (GroupedAggregate& aggregate : aggregates_) aggregate.finish_batches();
    batched_input_.reset();
  }

  [[gnu::noinline]] void aggregate_batched_input() {
    if (!std::exchange(is_flushing_, false)) open_batched_input();
    BatchedInput& input = *batched_input_;
    const bool has_keys = !node_.group_keys.empty();
    has_keys ? void(input.cache.emplace(input.keys.get_columns())) : add_group();
    for (RowIndexes rows; !(rows = input.source->read_batch()).empty();) {
      if (has_keys) assign_groups(input, rows);
      for (GroupedAggregate& aggregate : aggregates_)
        aggregate.add_batch(rows, input.group_indexes);
      if (has_keys && runtime_.is_hash_table_full(get_table_size())) return divert_new_groups();
    }
  }

  void assign_groups(BatchedInput& input, RowIndexes rows) {
    input.keys.evaluate_keys(rows);
    if (group_keys_.get_key_count() <= GroupCache::kMaxGroupCount) {
      rows = input.uncached_rows.select_rows(rows, [&](std::size_t row) {
        return !input.cache->try_find_group(row, input.group_indexes[row]);
      });
    }
    input.keys.encode_keys(rows, group_keys_);
    for (const std::size_t row : rows) {
      const KeyTable::Insertion group = group_keys_.insert_key(input.keys.get_key(row));
      input.group_indexes[row] = group.index;
      if (!group.is_new) continue;
      input.cache->add_group(row, group.index);
      load_key_values(input.keys, row);
      if (!node_.dependent_values.empty()) load_batch_row(input.source->get_columns(), row, slots_);
      add_group();
    }
  }

  void load_key_values(BatchKeys& keys, std::size_t row) {
    for (std::size_t index = 0; index < key_values_.size(); ++index)
      key_values_[index] = keys.get_columns()[index][row];
  }

  [[nodiscard]] std::size_t get_table_size() const {
    std::size_t size = group_keys_.get_size_bytes() + group_row_size_;
    for (const GroupedAggregate& aggregate : aggregates_) size += aggregate.get_size_bytes();
    return size;
  }

  // A partial aggregation instead returns its groups and starts again, so that the order in which
  // the final one first sees each group does not depend on the parts.
  void divert_new_groups() {
    if (node_.phase == AggregatePhase::kPartial) {
      is_flushing_ = true;
      pending_states_.clear();
      return append_slots(pending_states_, slots_, group_slots_);
    }
    if (batched_input_ == nullptr) {
      while (read_keyed_row()) divert_current_row(key_);
    } else {
      // The parts of a parallel scan have decided where the last batch ended.
      if (node_.phase == AggregatePhase::kFinal) runtime_.get_spill_policy().mark_irreproducible();
      BatchSource& source = *batched_input_->source;
      for (RowIndexes rows; !(rows = source.read_batch()).empty();) {
        BatchKeys& keys = batched_input_->keys;
        keys.evaluate_keys(rows);
        keys.encode_keys(rows, group_keys_);
        for (const std::size_t row : rows) {
          load_key_values(keys, row);
          load_batch_row(source.get_columns(), row, slots_);
          divert_current_row(keys.get_key(row));
        }
      }
    }
    overflow_rows_.sort_rows();
  }

  void divert_current_row(HashedKey key) {
    if (const std::optional<std::size_t> index = group_keys_.find_key(key))
      return add_current_row(*index);
    row_.clear();
    for (const Value& value : key_values_) append_stored_value(row_, value);
    append_slots(row_, slots_, node_.input_slots);
    overflow_rows_.add_row(key.bytes, row_);
  }

  void aggregate_overflow_rows() {
    constexpr std::size_t kMaxGroupCount = 64;
    for (; overflow_rows_.has_rows(); overflow_rows_.skip_row()) {
      auto [key, row] = overflow_rows_.peek_row();
      const bool is_new = group_rows_.get_row_count() == 0 || key != current_group_key_;
      if (is_new && group_rows_.get_row_count() == kMaxGroupCount) return;
      for (Value& value : key_values_) read_stored_value(row, value);
      restore_slots(row, slots_, node_.input_slots);
      if (is_new) {
        current_group_key_ = key;
        add_group();
      }
      add_current_row(group_rows_.get_row_count() - 1);
    }
  }

  bool read_keyed_row() {
    if (!input_.read_next()) return false;
    evaluate_keys();
    return true;
  }

  void evaluate_keys() {
    key_.clear();
    for (std::size_t index = 0; index < key_values_.size(); ++index) {
      const Expression& key = *node_.group_keys[index].value;
      key_values_[index] = evaluator_.evaluate_expression(key);
      evaluator_.append_key(key_, key.type_id, key_values_[index]);
    }
  }

  void add_group() {
    row_.clear();
    for (const Value& value : key_values_) append_stored_value(row_, value);
    for (const SlotAssignment& dependent : node_.dependent_values) {
      append_stored_value(row_, evaluator_.evaluate_expression(*dependent.value));
    }
    add_encoded_group();
  }

  void add_encoded_group() {
    group_rows_.append_row(row_);
    group_row_size_ += sizeof(std::string_view) + row_.size();
    for (GroupedAggregate& aggregate : aggregates_) aggregate.add_group();
  }

  [[gnu::always_inline]] void add_current_row(std::size_t group_index) {
    for (GroupedAggregate& aggregate : aggregates_) aggregate.add_current_row(group_index);
  }

  Operator& input_;
  std::vector<GroupedAggregate> aggregates_;
  std::vector<Slot> group_slots_;
  std::vector<Slot> output_slots_;  // Those, and the result slots of the calls.
  std::vector<Value> key_values_;   // Of the input's current row, like `key_`.
  std::string key_;
  std::string current_group_key_;
  std::string pending_states_;  // The slots of the input that the results overwrite.
  std::string row_;
  bool has_pass_ = false;         // Also if an error has left it incomplete.
  bool has_pending_row_ = false;  // The input's current row starts the next pass.
  bool is_flushing_ = false;      // See divert_new_groups().
  bool is_input_finished_ = false;
  std::unique_ptr<BatchedInput> batched_input_;  // Null if `input_` is read row by row.
  KeyTable group_keys_;
  RowBuffer group_rows_;            // The values of `group_slots_` for each group.
  std::size_t group_row_size_ = 0;  // Of all of them.
  std::size_t group_index_ = 0;
  ExternalSorter overflow_rows_;
  RowQueue remaining_rows_;  // Replaces the groups at a pause.
};

}  // namespace

OperatorPtr make_operator(const AggregateNode& node, PlanExecutor& executor) {
  return std::make_unique<AggregateOperator>(node, executor);
}

}  // namespace holdfast::sql
