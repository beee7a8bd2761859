#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/binder/expression.h"
#include "sql/binder/table_expressions.h"
#include "sql/executor/buffers.h"
#include "sql/executor/live_reads.h"
#include "sql/executor/statement_runtime.h"
#include "sql/functions/large_values.h"

namespace holdfast::sql {

// Evaluates the kSubquery expressions of a plan.
class SubqueryEvaluator {
 public:
  virtual ~SubqueryEvaluator() = default;

  virtual Value evaluate_subquery(const Expression& expression) = 0;
};

// Evaluates bound expressions over the slots and parameters that it owns, whose addresses are
// stable. Evaluation may suspend and may call the DataAccess, which invalidates every Entry.
class Evaluator {
 public:
  Evaluator(StatementRuntime& runtime, std::size_t slot_count, std::size_t parameter_count = 0,
            std::size_t cache_count = 0, SubqueryEvaluator* subqueries = nullptr)
      : runtime_(runtime),
        slots_(slot_count),
        parameters_(parameter_count),
        cache_(cache_count),
        subqueries_(subqueries) {}

  [[nodiscard]] StatementRuntime& get_runtime() const { return runtime_; }
  [[nodiscard]] Value* get_slots() { return slots_.data(); }
  [[nodiscard]] std::span<Value> get_parameters() { return parameters_; }
  // Copies a table's row to the slots that the expressions of table_expressions.h read.
  void load_table_row(std::span<const Value> row);

  // Returns the address of the value of a constant, a parameter or a slot, and otherwise nullptr.
  [[nodiscard]] const Value* find_leaf_value(const Expression& expression) const {
    switch (expression.kind) {
      case ExpressionKind::kSlot:
        return &slots_[expression.index];
      case ExpressionKind::kParameter:
        return &parameters_[expression.index];
      case ExpressionKind::kConstant:
        return &expression.constant;
      default:
        return nullptr;
    }
  }

  Value evaluate_expression(const Expression& expression) {
    const Value* leaf = find_leaf_value(expression);
    return leaf != nullptr ? *leaf : evaluate_operation(expression);
  }
  // Avoids the copy of a leaf. The result may refer to `temporary`.
  const Value& evaluate_expression(const Expression& expression, Value& temporary) {
    const Value* leaf = find_leaf_value(expression);
    if (leaf != nullptr) return *leaf;
    temporary = evaluate_operation(expression);
    return temporary;
  }
  // Returns whether `condition` is a null pointer or evaluates to true.
  bool test_condition(const ExpressionPtr& condition) {
    if (!condition) return true;
    if (condition->kind != ExpressionKind::kAnd) return evaluate_expression(*condition).is_true();
    // Unlike the AND of an expression, this stops at a NULL, so a conjunct can guard the next.
    return std::ranges::all_of(condition->arguments, [this](const ExpressionPtr& conjunct) {
      return test_condition(conjunct);
    });
  }
  void assign_value(Value& destination, const Expression& expression) {
    if (const Value* leaf = find_leaf_value(expression)) {
      destination = *leaf;
    } else {
      destination = evaluate_operation(expression);
    }
  }
  void assign_slots(std::span<const Slot> slots, const ExpressionList& values) {
    for (std::size_t index = 0; index < slots.size(); ++index) {
      assign_value(slots_[slots[index]], *values[index]);
    }
  }
  // Appends the storage encoding of each value.
  void append_stored_values(std::string& output, const ExpressionList& expressions);
  // Like append_key_value() with KeyOrder::is_sort_key, but may suspend.
  void append_key(std::string& output, TypeId type, const Value& value, KeyOrder order = {}) const {
    order.is_sort_key = true;
    if (value.get_heap_size() >= kMinSizeForInterruptCheck) [[unlikely]]
      return append_large_key_value(output, type, value, order, runtime_.get_context());
    append_key_value(output, type, value, order);
  }
  // Appends the key encoding of each value. Returns false if one of them is NULL.
  bool append_key_values(std::string& output, const ExpressionList& expressions);

  [[nodiscard]] CallContext make_call_context(const Expression& call) const {
    return {call.argument_types, call.type_id, &runtime_.get_context()};
  }
  // Evaluates the arguments of a kCall. Returns false if a strict function must not be called.
  bool evaluate_arguments(const Expression& call, std::span<Value> arguments);
  // Calls the function of a kCall. Precondition: it is not strict, or no argument is NULL.
  Value compute_result(const Expression& call, Arguments arguments) {
    // One row can have any number of calls, and only a comparison is sure to be fast.
    if (call.function->comparison_kind == ComparisonKind::kNone) runtime_.check_interrupts();
    if (call.function->volatility == Volatility::kVolatile) [[unlikely]]
      record_volatile_call(*call.function, runtime_.get_context());
    Value result = call_scalar_function(*call.function, arguments, make_call_context(call));
    runtime_.charge_value(result);
    return result;
  }

  // Drops all values of the finished execution. May suspend.
  void clear_values();
  // Drops only those of kCached expressions.
  void clear_cached_values();

 private:
  // The elements of an array that is constant within an execution.
  struct ArraySet {
    const Expression* membership_test;
    KeyTable keys;
    bool has_null = false;
  };

  Value evaluate_operation(const Expression& expression);
  Value evaluate_call(const Expression& expression);
  Value call_function(const Expression& expression, std::span<Value> arguments);
  Value evaluate_connective(const Expression& expression, bool decisive_value);
  Value evaluate_case(const Expression& expression);
  Value evaluate_extremum(const Expression& expression, int sign);
  Value evaluate_array_comparison(const Expression& expression);
  Value test_array_membership(const Expression& expression, const Value& operand,
                              std::span<const Value> elements);

  StatementRuntime& runtime_;
  std::vector<Value> slots_;
  std::vector<Value> parameters_;
  std::vector<std::optional<Value>> cache_;
  std::vector<std::unique_ptr<ArraySet>> array_sets_;
  SubqueryEvaluator* subqueries_;
};

// Returns whether `exception` is about a value, a name or a size, unlike a cancel or a deadlock.
bool is_data_error(const SqlException& exception);

// Evaluates an expression that reads no column.
Value evaluate_standalone_expression(const StandaloneExpression& expression,
                                     ExecutionContext& context);

// Returns a mask whose bits 0, 1 and 2 tell whether `kind` holds for less, equal and greater.
constexpr unsigned get_comparison_mask(ComparisonKind kind) {
  constexpr std::array<unsigned, 7> kMasks = {0b000, 0b010, 0b101, 0b001, 0b011, 0b100, 0b110};
  return kMasks[static_cast<std::size_t>(kind)];
}

constexpr bool test_comparison_mask(unsigned mask, int order) {
  return (mask >> (1 + static_cast<int>(order > 0) - static_cast<int>(order < 0)) & 1U) != 0;
}

// Returns whether `expression` is a call that compare_values can replace. One of jsonb may need a
// background job.
inline bool is_direct_comparison(const Expression& expression) {
  return expression.kind == ExpressionKind::kCall && expression.function->has_shared_key_encoding &&
         expression.function->comparison_kind != ComparisonKind::kNone &&
         expression.argument_types[0] != TypeId::kJsonb;
}

}  // namespace holdfast::sql
