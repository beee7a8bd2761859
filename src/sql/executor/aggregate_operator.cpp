#include <algorithm>

#include "sql/binder/expression_analysis.h"
#include "sql/executor/external_sorter.h"
#include "sql/executor/plan_executor.h"
#include "sql/executor/row_batch.h"
#include "sql/functions/function_failure.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// An estimate of an Accumulator and its allocation, apart from get_heap_size().
constexpr std::size_t kAccumulatorSize = 64;

// Carries the state of an accumulator between the phases of a parallel aggregation.
class StateArchive final : public ValueArchive {
 public:
  StateArchive() = default;
  explicit StateArchive(std::string_view input) : ValueArchive(input) {}

  using ValueArchive::take_output;

 private:
  void serialize_value(Value& value) override {
    std::string bytes;
    if (!is_loading()) append_stored_value(bytes, value);
    serialize_fields(bytes);
    if (std::string_view input = bytes; is_loading()) read_stored_value(input, value);
  }
};

// The state of one aggregate call for a set of groups, which are numbered from 0.
class GroupedAggregate {
 public:
  GroupedAggregate(const AggregateCall& call, AggregatePhase phase, Evaluator& evaluator)
      : call_(call),
        phase_(phase),
        function_(*call.call->function),
        evaluator_(evaluator),
        runtime_(evaluator.get_runtime()),
        has_constant_size_(get_type_info(call.call->type_id).length > 0),
        is_plain_(!call.is_distinct && call.order_by.empty()),
        arguments_(call.call->arguments.size()),
        leaf_arguments_(find_leaf_arguments()),
        accumulators_(runtime_),
        distinct_keys_(runtime_),
        buffered_rows_(runtime_) {}

  void add_group() {
    charge_memory(kAccumulatorSize);
    accumulators_.push_back(function_.create_accumulator());
  }

  [[gnu::always_inline]] void add_current_row(std::size_t group_index) {
    if (!leaf_arguments_) {
      evaluate_current_row(group_index);
    } else if (leaf_arguments_->empty() || !leaf_arguments_->front().is_null()) {
      accumulate_arguments(group_index, *leaf_arguments_);
    }
  }

  // The new ones among `groups` have no accumulator yet.
  void prefetch_groups(std::span<const KeyTable::Insertion> groups) const {
    for (const KeyTable::Insertion& group : groups) {
      if (group.index < accumulators_.size()) __builtin_prefetch(&accumulators_[group.index]);
    }
    for (const KeyTable::Insertion& group : groups) {
      if (group.index >= accumulators_.size()) continue;
      const auto* bytes = reinterpret_cast<const char*>(accumulators_[group.index].get());
      __builtin_prefetch(bytes);
      __builtin_prefetch(bytes + kAccumulatorSize - 1);
    }
  }

  void evaluate_current_row(std::size_t group_index) {
    if (phase_ == AggregatePhase::kFinal) return merge_current_state(group_index);
    if (!evaluator_.test_condition(call_.filter)) return;
    if (!evaluator_.evaluate_arguments(*call_.call, arguments_)) return;
    if (!is_plain_) {
      if (call_.is_distinct && !has_new_arguments(group_index)) return;
      if (!call_.order_by.empty()) return buffer_ordered_arguments(group_index);
    }
    accumulate_arguments(group_index, arguments_);
  }

  // Called after the last row.
  void accumulate_buffered_rows() {
    if (is_plain_) return;
    buffered_rows_.sort_rows();
    for (key_.clear(); buffered_rows_.has_rows();) {
      auto [key, row] = buffered_rows_.read_row();
      if (is_distinct_table_full_ && key == key_) continue;
      if (is_distinct_table_full_) key_ = key;
      const auto group_index = static_cast<std::size_t>(read_stored_value(row).get_integer());
      for (Value& argument : arguments_) read_stored_value(row, argument);
      accumulate_arguments(group_index, arguments_);
    }
  }

  void store_result(std::size_t group_index) {
    evaluator_.get_slots()[call_.result_slot] = compute_result(group_index);
  }

  Value compute_result(std::size_t group_index) {
    if (phase_ == AggregatePhase::kPartial) {
      StateArchive archive;
      accumulators_[group_index]->serialize_state(archive);
      return Value::from_string(archive.take_output());
    }
    return run_function_code(function_, [&] {
      return accumulators_[group_index]->get_result(evaluator_.make_call_context(*call_.call));
    });
  }

  // The growth of merged states depends on the parts, and must not decide when to spill.
  [[nodiscard]] std::size_t get_size_bytes() const {
    return phase_ == AggregatePhase::kFinal ? accumulators_.size() * kAccumulatorSize
                                            : charged_size_;
  }

  void clear_groups() {
    accumulators_.clear();
    runtime_.release_memory(std::exchange(charged_size_, 0));
    for (Value& argument : arguments_) argument.assign_null();
    if (is_plain_) return;
    distinct_keys_.clear();
    is_distinct_table_full_ = false;
    buffered_rows_.clear();
    trim_scratch_string(key_);
    trim_scratch_string(row_);
  }

 private:
  void charge_memory(std::size_t size) {
    charged_size_ += size;
    runtime_.charge_memory(size);
  }

  void merge_current_state(std::size_t group_index) {
    if (merged_state_ == nullptr) merged_state_ = function_.create_accumulator();
    StateArchive archive(evaluator_.get_slots()[call_.result_slot].get_string());
    merged_state_->serialize_state(archive);
    change_accumulator(group_index, [&](Accumulator& accumulator, const CallContext& context) {
      accumulator.merge_rows(*merged_state_, context);
    });
  }

  // Returns the arguments of a plain, strict call that has none, or one that needs no evaluation.
  [[nodiscard]] std::optional<Arguments> find_leaf_arguments() const {
    if (!is_plain_ || phase_ == AggregatePhase::kFinal || call_.filter || arguments_.size() > 1)
      return std::nullopt;
    if (arguments_.empty()) return Arguments();
    const Value* leaf = evaluator_.find_leaf_value(*call_.call->arguments.front());
    return leaf != nullptr && function_.is_strict ? std::optional(Arguments(leaf, 1))
                                                  : std::nullopt;
  }

  [[gnu::always_inline]] void accumulate_arguments(std::size_t group_index, Arguments arguments) {
    change_accumulator(group_index, [&](Accumulator& accumulator, const CallContext& context) {
      accumulator.add_row(arguments, context);
    });
  }

  template <typename Change>
  [[gnu::always_inline]] void change_accumulator(std::size_t group_index, const Change& change) {
    Accumulator& accumulator = *accumulators_[group_index];
    const std::size_t old_size = has_constant_size_ ? 0 : accumulator.get_heap_size();
    run_function_code(function_,
                      [&] { change(accumulator, evaluator_.make_call_context(*call_.call)); });
    if (has_constant_size_) return;
    // Unsigned arithmetic makes this right for a state that shrinks, too.
    const std::size_t growth = accumulator.get_heap_size() - old_size;
    if (growth != 0) charge_memory(growth);
  }

  // Once the table is full, a sort removes the duplicates of the arguments that it lacks.
  bool has_new_arguments(std::size_t group_index) {
    key_.clear();
    append_stored_value(key_, Value::from_integer(static_cast<std::int64_t>(group_index)));
    for (std::size_t index = 0; index < arguments_.size(); ++index) {
      evaluator_.append_key(key_, call_.call->argument_types[index], arguments_[index]);
    }
    is_distinct_table_full_ |=
        call_.order_by.empty() && runtime_.is_hash_table_full(distinct_keys_.get_size_bytes());
    if (!is_distinct_table_full_) return distinct_keys_.insert_key(key_).is_new;
    if (!distinct_keys_.find_key(key_)) buffer_arguments(group_index);
    return false;
  }

  // The rows of all groups share one sort, because only the order within a group matters.
  void buffer_ordered_arguments(std::size_t group_index) {
    key_.clear();
    for (const SortExpression& order : call_.order_by) {
      evaluator_.append_key(key_, order.expression->type_id,
                            evaluator_.evaluate_expression(*order.expression),
                            {order.is_descending, order.is_nulls_first});
    }
    buffer_arguments(group_index);
  }

  void buffer_arguments(std::size_t group_index) {
    row_.clear();
    append_stored_value(row_, Value::from_integer(static_cast<std::int64_t>(group_index)));
    for (const Value& argument : arguments_) append_stored_value(row_, argument);
    buffered_rows_.add_row(key_, row_);
  }

  const AggregateCall& call_;
  const AggregatePhase phase_;
  const Function& function_;
  Evaluator& evaluator_;
  StatementRuntime& runtime_;
  bool has_constant_size_;  // Like its result, the state of the accumulator does not grow.
  bool is_plain_;
  std::vector<Value> arguments_;
  std::optional<Arguments> leaf_arguments_;
  ChunkedVector<std::unique_ptr<Accumulator>> accumulators_;
  std::unique_ptr<Accumulator> merged_state_;
  std::size_t charged_size_ = 0;
  KeyTable distinct_keys_;
  bool is_distinct_table_full_ = false;
  ExternalSorter buffered_rows_;
  std::string key_;
  std::string row_;
};

// Works in batches of complete groups: one if the input is grouped, and otherwise all that fit
// into memory. The rows of any other groups are sorted, and form the later batches.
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
    clear_batch();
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
      compute_batch();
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
      if (group_index_ == group_rows_.get_row_count()) compute_batch();
      runtime_.check_interrupts();
      row_ = group_rows_.get_row(group_index_);
      for (GroupedAggregate& aggregate : aggregates_)
        append_stored_value(row_, aggregate.compute_result(group_index_));
      remaining_rows_.push_row(row_, state);
    }
    clear_batch();
    remaining_rows_.serialize_rows(state);
    state.serialize_fields(has_pending_row_, is_input_finished_);
    if (!has_pending_row_) return;
    state.keep_slots();
    state.serialize_fields(key_values_, key_);
    input_.serialize_state(state);
  }

  void finish_execution() override {
    clear_batch();
    overflow_rows_.clear();
    remaining_rows_.clear();
    for (Value& value : key_values_) value.assign_null();
    trim_scratch_string(key_);
    trim_scratch_string(batch_key_);
    trim_scratch_string(pending_states_);
    trim_scratch_string(row_);
  }

 private:
  void clear_batch() {
    if (!std::exchange(has_batch_, false)) return;
    group_index_ = group_row_size_ = 0;
    group_keys_.clear();
    group_rows_.clear();
    for (GroupedAggregate& aggregate : aggregates_) aggregate.clear_groups();
  }

  void compute_batch() {
    clear_batch();
    has_batch_ = true;
    if (node_.group_keys.empty()) {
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
    batch_key_ = key_;
    do {
      add_current_row(0);
      has_pending_row_ = read_keyed_row();
    } while (has_pending_row_ && key_ == batch_key_);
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
      if (node_.reads_ahead && group_keys_.get_key_count() == RowBatch::kMinKeyCount)
        return aggregate_in_batches();
    }
  }

  // The slots of the group keys hold `key_values_` of each row.
  void aggregate_in_batches() {
    SlotSet slots(node_.input_slots.begin(), node_.input_slots.end());
    for (const SlotAssignment& key : node_.group_keys) slots.insert(key.slot);
    RowBatch batch(slots_, {slots.begin(), slots.end()});
    while (read_keyed_row()) {
      for (std::size_t index = 0; index < key_values_.size(); ++index)
        slots_[group_slots_[index]] = std::move(key_values_[index]);
      batch.add_current_row(key_, group_keys_);
      if (!batch.is_full()) continue;
      add_batch(batch);
      if (!runtime_.is_hash_table_full(get_table_size())) continue;
      // The parts of a parallel scan have decided where the batch ends.
      if (node_.phase == AggregatePhase::kFinal) runtime_.get_spill_policy().mark_irreproducible();
      return divert_new_groups();
    }
    add_batch(batch);
  }

  void add_batch(RowBatch& batch) {
    std::array<KeyTable::Insertion, RowBatch::kCapacity> storage;
    const std::span groups = std::span(storage).first(batch.get_row_count());
    for (std::size_t index = 0; index < groups.size(); ++index)
      groups[index] = group_keys_.insert_key(batch.get_key(index));
    for (const GroupedAggregate& aggregate : aggregates_) aggregate.prefetch_groups(groups);
    for (std::size_t row_index = 0; row_index < groups.size(); ++row_index) {
      batch.restore_row(row_index);
      if (groups[row_index].is_new) {
        for (std::size_t index = 0; index < key_values_.size(); ++index)
          key_values_[index] = slots_[group_slots_[index]];
        add_group();
      }
      add_current_row(groups[row_index].index);
    }
    batch.clear();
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
    while (read_keyed_row()) {
      if (const std::optional<std::size_t> index = group_keys_.find_key(key_)) {
        add_current_row(*index);
        continue;
      }
      row_.clear();
      for (const Value& value : key_values_) append_stored_value(row_, value);
      append_slots(row_, slots_, node_.input_slots);
      overflow_rows_.add_row(key_, row_);
    }
    overflow_rows_.sort_rows();
  }

  void aggregate_overflow_rows() {
    constexpr std::size_t kMaxGroupCount = 64;
    for (; overflow_rows_.has_rows(); overflow_rows_.skip_row()) {
      auto [key, row] = overflow_rows_.peek_row();
      const bool is_new = group_rows_.get_row_count() == 0 || key != batch_key_;
      if (is_new && group_rows_.get_row_count() == kMaxGroupCount) return;
      for (Value& value : key_values_) read_stored_value(row, value);
      restore_slots(row, slots_, node_.input_slots);
      if (is_new) {
        batch_key_ = key;
        add_group();
      }
      add_current_row(group_rows_.get_row_count() - 1);
    }
  }

  bool read_keyed_row() {
    if (!input_.read_next()) return false;
    key_.clear();
    for (std::size_t index = 0; index < key_values_.size(); ++index) {
      const Expression& key = *node_.group_keys[index].value;
      key_values_[index] = evaluator_.evaluate_expression(key);
      evaluator_.append_key(key_, key.type_id, key_values_[index]);
    }
    return true;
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
  std::string batch_key_;
  std::string pending_states_;  // The slots of the input that the results overwrite.
  std::string row_;
  bool has_batch_ = false;        // Also if an error has left it incomplete.
  bool has_pending_row_ = false;  // The input's current row starts the next batch.
  bool is_flushing_ = false;      // See divert_new_groups().
  bool is_input_finished_ = false;
  KeyTable group_keys_;
  RowBuffer group_rows_;            // The values of `group_slots_` for each group.
  std::size_t group_row_size_ = 0;  // Of all of them.
  std::size_t group_index_ = 0;
  ExternalSorter overflow_rows_;
  RowQueue remaining_rows_;  // Replaces the batch at a pause.
};

}  // namespace

OperatorPtr make_operator(const AggregateNode& node, PlanExecutor& executor) {
  return std::make_unique<AggregateOperator>(node, executor);
}

}  // namespace holdfast::sql
