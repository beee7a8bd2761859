#include "sql/binder/compared_operands.h"

#include <utility>

#include "sql/binder/call_builder.h"
#include "sql/binder/expression_lowering.h"
#include "sql/functions/builtin_functions.h"
#include "sql/types/datetime.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

TypeId get_scalar_type(TypeId type) { return is_array_type(type) ? get_element_type(type) : type; }

// Also casts the elements of an array.
Value cast_with_saturation(Arguments arguments, const CallContext& context) {
  const TypeId source_type = get_scalar_type(context.argument_types[0]);
  const TypeId target_type = get_scalar_type(context.result_type);
  const absl::TimeZone zone = get_zone_of_type(target_type, context);
  const auto convert_value = [&](const Value& value) {
    if (value.is_null()) return Value();
    return Value::from_integer(
        convert_datetime_saturating(value.get_integer(), source_type, target_type, zone));
  };
  if (!is_array_type(context.result_type)) return convert_value(arguments[0]);
  std::vector<Value> elements;
  for (const Value& element : arguments[0].get_elements()) {
    context.check_interrupts();
    elements.push_back(convert_value(element));
  }
  return Value::from_array(std::move(elements));
}

const Function& get_saturating_cast(TypeId target_type) {
  static const Function kTimestampCast = make_internal_function(
      "saturating cast to timestamp", {"cast", {kAny}, kAny, cast_with_saturation});
  static const Function kTimestampTzCast =
      make_internal_function("saturating cast to timestamptz",
                             {"cast", {kAny}, kAny, cast_with_saturation, Volatility::kStable});
  return target_type == kTimestamp ? kTimestampCast : kTimestampTzCast;
}

bool is_saturating_cast(const Function* function) {
  return function != nullptr && function->evaluate == cast_with_saturation;
}

bool is_implicit_timestamp_cast(const ResolvedExpression& operand) {
  const auto* cast = operand.find_node<resolved::Cast>();
  if (cast == nullptr || cast->is_explicit || operand.type.modifier != kNoTypeModifier)
    return false;
  const TypeId source_type = get_scalar_type(operand.arguments[0]->type.id);
  const TypeId target_type = get_scalar_type(operand.type.id);
  return (source_type == kDate && target_type == kTimestamp) ||
         ((source_type == kDate || source_type == kTimestamp) && target_type == kTimestampTz);
}

}  // namespace

ExpressionPtr lower_operand(Scope& scope, const Function& function, const ResolvedPtr& operand) {
  if (function.comparison_kind == ComparisonKind::kNone || !is_implicit_timestamp_cast(*operand))
    return lower_expression(scope, operand);
  const TypeId type = operand->type.id;
  return build_call(scope.state, get_saturating_cast(get_scalar_type(type)), type,
                    {lower_expression(scope, operand->arguments[0])});
}

ExpressionList lower_operands(Scope& scope, const Function& function,
                              const ResolvedList& operands) {
  ExpressionList result;
  result.reserve(operands.size());
  for (const ResolvedPtr& operand : operands)
    result.push_back(lower_operand(scope, function, operand));
  return result;
}

std::vector<const Function*> list_saturating_casts() {
  return {&get_saturating_cast(kTimestamp), &get_saturating_cast(kTimestampTz)};
}

bool are_functions_equivalent(const Function* left, const Function* right) {
  if (left == right) return true;
  if (is_saturating_cast(right)) std::swap(left, right);
  return is_saturating_cast(left) && right != nullptr && right->name == left->name;
}

}  // namespace holdfast::sql
