#include "sql/binder/range_frames.h"

#include "sql/binder/call_builder.h"
#include "sql/binder/expression_builder.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// Returns a type in which adding the offset neither overflows nor wraps around.
TypeId get_arithmetic_type(TypeId key_type, TypeId offset_type) {
  if (offset_type == kInt8) return kNumeric;
  if (offset_type != kInterval || key_type == kTime) return offset_type;
  return key_type == kDate ? kTimestamp : key_type;
}

ExpressionPtr make_literal(TypeId type, std::string_view text) {
  return make_constant(parse_text_value(type, text, {}), type);
}

}  // namespace

WindowFrameBound bind_range_bound(BinderState& state, WindowFrameBound bound, SortExpression key) {
  if (key.expression->is_volatile() || key.expression->has_subquery || bound.offset->is_volatile())
    throw_unsupported(
        "a volatile function or a subquery in the key of a RANGE frame with an offset");
  const TypeId type = get_arithmetic_type(key.expression->type_id, bound.offset->type_id);
  ExpressionPtr offset = type == kNumeric ? build_cast(state, bound.offset, {type}) : bound.offset;
  if (key.expression->type_id == kTime) {  // It ignores days and months.
    const ExpressionPtr days =
        build_function_call(state, "date_trunc", {make_literal(kText, "day"), offset});
    offset = build_operator_call(state, "-", offset, days);
  }
  const ExpressionPtr value = key.expression = build_cast(state, key.expression, {type});
  const auto compare = [&](const ExpressionPtr& operand, std::string_view name,
                           std::string_view literal) {
    return build_operator_call(state, name, operand, make_literal(operand->type_id, literal));
  };
  const bool is_subtracted =
      (bound.kind == WindowFrameBound::Kind::kPreceding) != key.is_descending;
  bound.limit = build_operator_call(state, is_subtracted ? "-" : "+", value, offset);
  ExpressionPtr is_invalid = compare(offset, "<", "0");
  ExpressionPtr is_infinite = make_boolean(false);
  if (type == kFloat8 || type == kNumeric) {
    is_invalid = make_or({is_invalid, compare(offset, "=", "NaN")});
    is_infinite = compare(offset, "=", "Infinity");
  }
  bound.offset = build_operator_call(
      state, "-", build_cast(state, build_cast(state, is_infinite, {kInt4}), {kInt8}),
      build_cast(state, is_invalid, {kInt4}));
  bound.key = std::move(key);
  return bound;
}

}  // namespace holdfast::sql
