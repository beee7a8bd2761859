#pragma once

#include "sql/binder/expression_analysis.h"
#include "sql/executor/batch_expression.h"
#include "sql/executor/external_sorter.h"
#include "sql/functions/function_failure.h"
#include "sql/planner/plan.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_info.h"
#include "sql/types/value_archive.h"

namespace holdfast::sql {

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

  [[nodiscard]] SlotSet list_read_slots() const {
    if (phase_ == AggregatePhase::kFinal) return {call_.result_slot};
    SlotSet slots = get_slots(*call_.call);
    if (call_.filter) collect_slots(*call_.filter, slots);
    for (const SortExpression& key : call_.order_by) collect_slots(*key.expression, slots);
    return slots;
  }

  // Precedes add_batch(). The values of `columns` must last until finish_batches().
  void start_batches(const BatchColumns& columns) {
    batch_ = std::make_unique<BatchState>();
    for (const Slot slot : list_read_slots()) batch_->columns.emplace(slot, columns.at(slot));
    if (!is_plain_ || phase_ == AggregatePhase::kFinal || !function_.is_strict ||
        arguments_.size() > 1 || function_.accumulate_batch == nullptr ||
        !std::ranges::all_of(call_.call->arguments, can_evaluate_in_batches) ||
        (call_.filter && !can_evaluate_in_batches(call_.filter)))
      return;
    batch_->accumulators.resize(kBatchCapacity);
    if (call_.filter) batch_->filter.emplace(*call_.filter, columns, evaluator_);
    if (!arguments_.empty())
      batch_->argument.emplace(*call_.call->arguments[0], columns, evaluator_);
  }
  void finish_batches() { batch_.reset(); }

  void add_batch(RowIndexes rows, std::span<const std::size_t> group_indexes) {
    BatchState& batch = *batch_;
    if (batch.accumulators.empty()) {
      for (const std::size_t row : rows) {
        runtime_.check_interrupts();
        load_batch_row(batch.columns, row, evaluator_.get_slots());
        add_current_row(group_indexes[row]);
      }
      return;
    }
    if (batch.filter) rows = batch.filter->filter_rows(rows);
    for (const std::size_t row : rows) {
      batch.accumulators[row] = accumulators_[group_indexes[row]].get();
      __builtin_prefetch(batch.accumulators[row]);
    }
    const Value placeholder = Value::from_bool(true);
    const ValueColumn argument =
        batch.argument ? batch.argument->evaluate_rows(rows) : ValueColumn{&placeholder, 0};
    const std::size_t growth = run_function_code(function_, [&] {
      return function_.accumulate_batch(argument, rows, batch.accumulators.data(),
                                        evaluator_.make_call_context(*call_.call));
    });
    if (growth != 0) charge_memory(growth);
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
  // An estimate of an Accumulator and its allocation, apart from get_heap_size().
  static constexpr std::size_t kAccumulatorSize = 64;

  struct BatchState {
    BatchColumns columns;
    std::vector<Accumulator*> accumulators;  // Of each row. Empty if rows are added one by one.
    std::optional<BatchExpression> filter;
    std::optional<BatchExpression> argument;
  };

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
  std::unique_ptr<BatchState> batch_;
  std::size_t charged_size_ = 0;
  KeyTable distinct_keys_;
  bool is_distinct_table_full_ = false;
  ExternalSorter buffered_rows_;
  std::string key_;
  std::string row_;
};

}  // namespace holdfast::sql
