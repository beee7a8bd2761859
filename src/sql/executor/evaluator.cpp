#include "sql/executor/evaluator.h"

#include <algorithm>

#include "common/check.h"
#include "common/fiber.h"
#include "common/scoped_assignment.h"
#include "sql/functions/large_values.h"
#include "sql/planner/prefilters.h"
#include "sql/types/comparison.h"
#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

// A linear search of a shorter array is faster than hashing the operand.
constexpr std::size_t kMinHashedArrayLength = 9;

bool is_execution_constant(const Expression& expression) {
  return expression.kind == ExpressionKind::kConstant ||
         expression.kind == ExpressionKind::kParameter ||
         expression.kind == ExpressionKind::kCached;
}

// See kErrorGuardFunction.
Value evaluate_guarded_condition(Evaluator& evaluator, const Expression& condition) {
  // A routine in a subquery could show the row. Without a runner, its call is a data error.
  RoutineRunner*& routines = evaluator.get_runtime().get_context().routines;
  const ScopedAssignment runner(routines,
                                condition.has_subquery && condition.has_slot ? nullptr : routines);
  try {
    return evaluator.evaluate_expression(condition);
  } catch (const SqlException& exception) {
    if (!is_data_error(exception)) throw;
  }
  return Value::from_bool(true);
}

}  // namespace

bool is_data_error(const SqlException& exception) {
  // These concern the session, the transaction or the node. A routine can invent further classes.
  constexpr auto kOtherClasses =
      std::to_array<std::string_view>({"08", "25", "40", "53", "55", "57", "58", "72", "HF", "XX"});
  const std::string_view code = exception.get_error().sqlstate.code;
  return std::ranges::count(kOtherClasses, code.substr(0, 2)) == 0;
}

void Evaluator::load_table_row(std::span<const Value> row) {
  std::ranges::copy(row, slots_.begin());
}

void Evaluator::append_stored_values(std::string& output, const ExpressionList& expressions) {
  Value temporary;
  for (const ExpressionPtr& expression : expressions) {
    append_stored_value(output, evaluate_expression(*expression, temporary));
  }
}

bool Evaluator::append_key_values(std::string& output, const ExpressionList& expressions) {
  bool has_null = false;
  Value temporary;
  for (const ExpressionPtr& expression : expressions) {
    const Value& value = evaluate_expression(*expression, temporary);
    has_null |= value.is_null();
    append_key(output, expression->type_id, value);
  }
  return !has_null;
}

bool Evaluator::evaluate_arguments(const Expression& call, std::span<Value> arguments) {
  bool has_null = false;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] = evaluate_expression(*call.arguments[index]);
    has_null |= arguments[index].is_null();
  }
  return !has_null || !call.function->is_strict;
}

void Evaluator::clear_values() {
  for (Value& value : slots_) value.assign_null();
  for (Value& value : parameters_) value.assign_null();
  clear_cached_values();
}

void Evaluator::clear_cached_values() {
  for (std::optional<Value>& value : cache_) value.reset();
  for (const std::unique_ptr<ArraySet>& set : array_sets_) set->keys.clear();
  array_sets_.clear();
}

Value Evaluator::evaluate_operation(const Expression& expression) {
  check_stack_depth();
  const ExpressionList& arguments = expression.arguments;
  switch (expression.kind) {
    case ExpressionKind::kCall:
      return evaluate_call(expression);
    case ExpressionKind::kAnd:
      return evaluate_connective(expression, false);
    case ExpressionKind::kOr:
      return evaluate_connective(expression, true);
    case ExpressionKind::kNot: {
      const Value operand = evaluate_expression(*arguments[0]);
      return operand.is_null() ? Value() : Value::from_bool(!operand.get_bool());
    }
    case ExpressionKind::kIsNull:
      return Value::from_bool(evaluate_expression(*arguments[0]).is_null());
    case ExpressionKind::kCase:
      return evaluate_case(expression);
    case ExpressionKind::kCoalesce:
      for (const ExpressionPtr& argument : arguments) {
        Value value = evaluate_expression(*argument);
        if (!value.is_null()) return value;
      }
      return {};
    case ExpressionKind::kGreatest:
      return evaluate_extremum(expression, 1);
    case ExpressionKind::kLeast:
      return evaluate_extremum(expression, -1);
    case ExpressionKind::kArray: {
      std::vector<Value> elements;
      elements.reserve(arguments.size());
      for (const ExpressionPtr& argument : arguments) {
        elements.push_back(evaluate_expression(*argument));
      }
      return Value::from_array(std::move(elements));
    }
    case ExpressionKind::kAny:
    case ExpressionKind::kAll:
      return evaluate_array_comparison(expression);
    case ExpressionKind::kLet:
      slots_[expression.index] = evaluate_expression(*arguments[0]);
      return evaluate_expression(*arguments[1]);
    case ExpressionKind::kCached: {
      std::optional<Value>& cached_value = cache_[expression.index];
      if (!cached_value) cached_value = evaluate_expression(*arguments[0]);
      return *cached_value;
    }
    case ExpressionKind::kSubquery:
      return subqueries_->evaluate_subquery(expression);
    case ExpressionKind::kConstant:
    case ExpressionKind::kParameter:
    case ExpressionKind::kSlot:
      break;
  }
  HOLDFAST_UNREACHABLE();
}

Value Evaluator::evaluate_call(const Expression& expression) {
  const std::size_t argument_count = expression.arguments.size();
  if (argument_count == 2) {
    std::array<Value, 2> arguments = {evaluate_expression(*expression.arguments[0]),
                                      evaluate_expression(*expression.arguments[1])};
    const Function& function = *expression.function;
    if (function.is_strict && (arguments[0].is_null() || arguments[1].is_null())) return {};
    return compute_result(expression, arguments);
  }
  if (is_error_guard(expression))
    return evaluate_guarded_condition(*this, *expression.arguments[0]);
  std::array<Value, 4> few_arguments;
  if (argument_count <= few_arguments.size()) {
    return call_function(expression, std::span(few_arguments).first(argument_count));
  }
  std::vector<Value> arguments(argument_count);
  return call_function(expression, arguments);
}

Value Evaluator::call_function(const Expression& expression, std::span<Value> arguments) {
  if (!evaluate_arguments(expression, arguments)) return {};
  return compute_result(expression, arguments);
}

Value Evaluator::evaluate_connective(const Expression& expression, bool decisive_value) {
  bool has_null = false;
  for (const ExpressionPtr& argument : expression.arguments) {
    Value value = evaluate_expression(*argument);
    if (value.is_null()) {
      has_null = true;
    } else if (value.get_bool() == decisive_value) {
      return value;
    }
  }
  return has_null ? Value() : Value::from_bool(!decisive_value);
}

Value Evaluator::evaluate_case(const Expression& expression) {
  const ExpressionList& arguments = expression.arguments;
  for (std::size_t index = 0; index + 1 < arguments.size(); index += 2) {
    if (test_condition(arguments[index])) return evaluate_expression(*arguments[index + 1]);
  }
  return evaluate_expression(*arguments.back());
}

Value Evaluator::evaluate_extremum(const Expression& expression, int sign) {
  Value result;
  for (const ExpressionPtr& argument : expression.arguments) {
    Value value = evaluate_expression(*argument);
    if (value.is_null()) continue;
    runtime_.check_interrupts();
    if (result.is_null() || sign * compare_values(expression.type_id, value, result) > 0) {
      result = std::move(value);
    }
  }
  return result;
}

Value Evaluator::evaluate_array_comparison(const Expression& expression) {
  std::array<Value, 2> arguments = {evaluate_expression(*expression.arguments[0])};
  const Value array = evaluate_expression(*expression.arguments[1]);
  if (array.is_null()) return {};
  const std::span<const Value> elements = array.get_elements();
  const bool is_any = expression.kind == ExpressionKind::kAny;
  if (elements.empty()) return Value::from_bool(!is_any);
  if (arguments[0].is_null()) return {};
  // `<> ALL` is the negation of `= ANY`.
  if (elements.size() >= kMinHashedArrayLength && expression.function->has_shared_key_encoding &&
      expression.function->comparison_kind ==
          (is_any ? ComparisonKind::kEqual : ComparisonKind::kNotEqual) &&
      is_execution_constant(*expression.arguments[1])) {
    const Value is_member = test_array_membership(expression, arguments[0], elements);
    return is_member.is_null() ? Value() : Value::from_bool(is_member.get_bool() == is_any);
  }

  const CallContext call_context = make_call_context(expression);
  bool has_null = false;
  for (const Value& element : elements) {
    runtime_.check_interrupts();
    arguments[1] = element;
    Value result = element.is_null() ? Value() : run_function_code(*expression.function, [&] {
      return expression.function->evaluate(arguments, call_context);
    });
    if (result.is_null()) {
      has_null = true;
    } else if (result.get_bool() == is_any) {
      return result;
    }
  }
  return has_null ? Value() : Value::from_bool(!is_any);
}

Value Evaluator::test_array_membership(const Expression& expression, const Value& operand,
                                       std::span<const Value> elements) {
  std::string key;
  const auto encode_key = [&](const Value& value) -> std::string_view {
    key.clear();
    append_key(key, expression.argument_types[0], value);
    return key;
  };

  auto iterator = std::ranges::find(array_sets_, &expression, &ArraySet::membership_test);
  if (iterator == array_sets_.end()) {
    auto set = std::make_unique<ArraySet>(ArraySet{&expression, KeyTable(runtime_)});
    for (const Value& element : elements) {
      runtime_.check_interrupts();
      set->has_null |= element.is_null();
      set->keys.insert_key(encode_key(element));
    }
    iterator = array_sets_.insert(array_sets_.end(), std::move(set));
  }
  const ArraySet& set = **iterator;
  if (set.keys.find_key(encode_key(operand))) return Value::from_bool(true);
  return set.has_null ? Value() : Value::from_bool(false);
}

Value evaluate_standalone_expression(const StandaloneExpression& expression,
                                     ExecutionContext& context) {
  StatementRuntime runtime(context);
  return Evaluator(runtime, expression.slot_count).evaluate_expression(*expression.expression);
}

}  // namespace holdfast::sql
