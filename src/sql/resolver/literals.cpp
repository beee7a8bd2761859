#include "sql/resolver/literals.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <utility>

#include "sql/catalog/oid_input.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/large_values.h"
#include "sql/resolved/field_changes.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/released_text_rules.h"
#include "sql/types/comparison.h"
#include "sql/types/interval.h"
#include "sql/types/range.h"
#include "sql/types/try_compute.h"
#include "sql/types/type_info.h"
#include "sql/types/type_modifier.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

std::pair<TypeId, Value> parse_literal(const ast::Literal& literal) {
  using Kind = ast::Literal::Kind;
  switch (literal.kind) {
    case Kind::kNull:
      return {TypeId::kUnknown, {}};
    case Kind::kString:
      return {TypeId::kUnknown, Value::from_string(literal.text)};
    case Kind::kBoolean:
      return {TypeId::kBool, Value::from_bool(literal.text == "true")};
    case Kind::kInteger:
    case Kind::kNumeric:
      break;
  }
  if (std::int64_t number = 0; absl::SimpleAtoi(literal.text, &number)) {
    return {std::in_range<std::int32_t>(number) ? TypeId::kInt4 : TypeId::kInt8,
            Value::from_integer(number)};
  }
  return {TypeId::kNumeric, parse_text_value(TypeId::kNumeric, literal.text, {})};
}

// Replaces the string in `constant` with its value as `target`.
void convert_string(const ResolverState& state, resolved::Constant& constant, ResolvedType target) {
  const BindingContext& context = state.context;
  const TypeId type = target.type_id;
  const Value input = constant.value;
  const std::string_view text = input.get_string();
  if (target.type_modifier != kNoTypeModifier) {
    const Value interval = Value::from_interval(parse_interval(text, target.type_modifier));
    constant = {
        apply_type_modifier(type, target.type_modifier, interval, /*is_explicit_cast=*/true)};
  } else if (type == TypeId::kRegclass) {
    // The lookup puts the relation in the plan's read set, so nextval needs none for each row.
    const NameOrigin origin = state.is_released_text() ? NameOrigin::kView : NameOrigin::kSession;
    constant.value = Value::from_integer(
        to_integer(parse_regclass(text, context.catalog, origin, context.execution.database_name)));
  } else if (is_user_type(type)) {
    record_input_dependencies(type, context.catalog);
    constant.value = parse_user_type_input(type, text, InputFormat::kText, context.execution);
  } else if (has_object_names(type) || is_text_format_session_dependent(type)) {
    constexpr TypeId kInputType = TypeId::kUnknown;
    const Function& cast =
        *context.functions.find_cast(kInputType, type, CastContext::kExplicit)->function;
    state.check_interrupts();
    constant.value =
        call_scalar_function(cast, {&input, 1}, {{&kInputType, 1}, type, &context.execution});
    constant.input_text = input;
  } else {
    constant.value = parse_input_value(context.execution.access.get_scheduler(), type, text,
                                       InputFormat::kText, {});
  }
}

ResolvedPtr convert_released_literal(const ResolverState& state, resolved::Constant constant,
                                     ResolvedType target, ast::Location location) {
  if (const std::optional<std::string> text =
          state.context.released_text_rules->replace_literal(constant.value.get_string(), target)) {
    constant.value = Value::from_string(*text);
  }
  const Value input = constant.value;
  convert_string(state, constant, target);
  if (constant.input_text.is_null() || has_object_names(target.type_id) ||
      parse_in_any_session(target.type_id, input.get_string())) {
    return make_resolved(std::move(constant), make_value_type(target), {}, location);
  }
  // The releases read such a literal in each session that evaluated it.
  return make_resolved(resolved::Cast{.is_explicit = true}, make_value_type(target),
                       {make_resolved(resolved::Constant{input}, {TypeId::kText})}, location);
}

void infer_parameter_type(ResolverState& state, resolved::Parameter parameter, TypeId type) {
  TypeId& parameter_type = state.parameter_types[parameter.index];
  if (parameter_type != TypeId::kUnknown && parameter_type != type) {
    throw SqlException({.sqlstate = sqlstate::kAmbiguousParameter,
                        .message = fmt::format("inconsistent types deduced for parameter ${}",
                                               parameter.index + 1),
                        .detail = fmt::format("{} versus {}", format_type_name(parameter_type),
                                              format_type_name(type))});
  }
  parameter_type = type;
}

}  // namespace

ResolvedPtr resolve_literal(const ast::Literal& literal, ast::Location location) {
  auto [type, value] = call_with_location(location, [&] { return parse_literal(literal); });
  const bool is_literal = !value.is_null() && type != TypeId::kBool;
  return make_resolved(resolved::Constant{.value = std::move(value), .is_literal = is_literal},
                       {type}, {}, location);
}

ResolvedPtr resolve_parameter(ResolverState& state, int number, ast::Location location) {
  const auto index = static_cast<std::uint32_t>(number - 1);
  const auto make_type = [&](TypeId declared_type) {
    const ResolvedType type = resolve_declared_type(declared_type, state.context.catalog);
    return make_value_type({.type_id = type.type_id, .domain_id = type.domain_id});
  };
  if (const auto [types, values] = state.context.constant_parameters; index < values.size())
    return make_resolved(resolved::Constant{values[index]}, make_type(types[index]), {}, location);
  if (index >= state.parameter_types.size()) {
    throw_error_at(location, sqlstate::kUndefinedParameter,
                   fmt::format("there is no parameter ${}", number));
  }
  state.untyped_row_fields.erase(index);
  return make_resolved(resolved::Parameter{index}, make_type(state.parameter_types[index]), {},
                       location);
}

ResolvedPtr make_null_constant(ValueType type) {
  return make_resolved(resolved::Constant{}, std::move(type));
}

bool is_null_constant(const ResolvedExpression& expression) {
  const auto* constant = expression.find_node<resolved::Constant>();
  return constant != nullptr && constant->value.is_null();
}

ResolvedPtr assign_type(ResolverState& state, const ResolvedExpression& expression,
                        ResolvedType target) {
  const TypeId declared_type =
      get_declared_type(target.type_id, std::exchange(target.domain_id, kNoObject));
  if (target.type_id != TypeId::kInterval || expression.has_node<resolved::Parameter>()) {
    target.type_modifier = kNoTypeModifier;
  }
  return call_with_location(expression.location, [&] {
    if (const auto* parameter = expression.find_node<resolved::Parameter>()) {
      // A declared range type is a domain, but a function of its values returns the base type.
      infer_parameter_type(
          state, *parameter,
          is_anonymous_range_type(target.type_id) ? target.type_id : declared_type);
      return make_resolved(*parameter, make_value_type(target), {}, expression.location);
    }
    resolved::Constant constant = std::get<resolved::Constant>(expression.node);
    if (!constant.value.is_null()) {
      if (state.is_released_text())
        return convert_released_literal(state, constant, target, expression.location);
      convert_string(state, constant, target);
      // The fields of a row type can change, so a tree keeps the text of its literal.
      if (has_row_elements(target.type_id)) {
        const resolved::Constant text{std::get<resolved::Constant>(expression.node).value};
        const resolved::Cast cast{
            .is_explicit = true,
            .field_numbers = list_field_numbers(target.type_id, state.context.catalog)};
        return make_resolved(cast, make_value_type(target), {make_resolved(text, {})},
                             expression.location);
      }
    }
    return make_resolved(std::move(constant), make_value_type(target), {}, expression.location);
  });
}

std::optional<Value> parse_in_any_session(TypeId type_id, std::string_view text) {
  constexpr int kOtherZoneOffsetSeconds = 3600;
  const FormatSettings other_settings{.time_zone = absl::FixedTimeZone(kOtherZoneOffsetSeconds),
                                      .is_day_first = true,
                                      .rejects_zone_abbreviations = true};
  std::optional<Value> value = try_compute([&] { return parse_text_value(type_id, text, {}); });
  if (!is_comparable_type(type_id)) return value;
  const std::optional<Value> other_value =
      try_compute([&] { return parse_text_value(type_id, text, other_settings); });
  if (!value || !other_value || compare_values(type_id, *value, *other_value) != 0) return {};
  return value;
}

}  // namespace holdfast::sql
