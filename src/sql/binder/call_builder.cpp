#include "sql/binder/call_builder.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "sql/binder/compared_operands.h"
#include "sql/binder/domain_lowering.h"
#include "sql/binder/enum_lowering.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/grouping_sets.h"
#include "sql/binder/hierarchy_lowering.h"
#include "sql/binder/stored_expressions.h"
#include "sql/functions/large_values.h"
#include "sql/functions/session_zone_variants.h"
#include "sql/types/ascii.h"
#include "sql/types/time_zone_database.h"
#include "sql/types/try_compute.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

std::vector<TypeId> get_types(const ExpressionList& expressions) {
  std::vector<TypeId> types;
  types.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) types.push_back(expression->type_id);
  return types;
}

// Precondition: the arguments are constants.
Value evaluate_call(const BinderState& state, const Expression& call) {
  std::vector<Value> values;
  for (const ExpressionPtr& argument : call.arguments) {
    if (argument->constant.is_null() && call.function->is_strict) return {};
    values.push_back(argument->constant);
  }
  state.check_interrupts();
  return call_scalar_function(*call.function, values,
                              {call.argument_types, call.type_id, &state.context.execution});
}

// A call that fails stays in the tree, because a CASE or an empty input may never reach it.
ExpressionPtr fold_call(BinderState& state, const Function& function, ResolvedType result_type,
                        ExpressionList arguments) {
  if (function.volatility == Volatility::kVolatile) ++state.volatile_call_count;
  if (function.name == "set_config") state.statement.changes_settings = true;
  Expression call{.kind = ExpressionKind::kCall,
                  .type_id = result_type.type_id,
                  .type_modifier = result_type.type_modifier,
                  .arguments = std::move(arguments),
                  .function = &function};
  call.argument_types = get_types(call.arguments);
  const bool is_foldable = function.evaluate != nullptr &&
                           function.volatility == Volatility::kImmutable &&
                           std::ranges::all_of(call.arguments, [](const ExpressionPtr& argument) {
                             return argument->kind == ExpressionKind::kConstant;
                           });
  if (is_foldable) {
    // A plan's memory must stay in proportion to its text. A larger value is computed once for
    // each execution, and charged to it.
    constexpr std::size_t kMaxFoldedSize = std::size_t{16} << 10;
    std::optional<Value> value = try_compute([&] { return evaluate_call(state, call); });
    if (value && value->get_heap_size() <= kMaxFoldedSize) {
      return make_constant(std::move(*value), call.type_id, call.type_modifier);
    }
  }
  return make_expression(std::move(call));
}

ExpressionPtr build_overload_call(BinderState& state, const ResolvedCall& call,
                                  ExpressionList arguments) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (arguments[index]->type_id == call.argument_types[index]) continue;
    arguments[index] = build_cast(state, arguments[index], {call.argument_types[index]});
  }
  return fold_call(state, *call.function, {call.result_type}, std::move(arguments));
}

// Returns whether `function` can read a name otherwise in the session's zone than by the defaults.
bool depends_on_session_zone(BinderState& state, const Function& function) {
  const ExecutionContext& execution = state.context.execution;
  state.context.catalog.record_time_zone(execution);
  const absl::TimeZone zone = execution.format_settings.time_zone;
  return redefines_abbreviation(zone) ||
         (function.name == "date_trunc" && has_ambiguous_abbreviation(zone));
}

const Function* select_zone_variant(BinderState& state, const Function& function,
                                    const ExpressionList& arguments) {
  if (state.ignores_session_settings && !state.reads_session_abbreviations) return &function;
  for (const SessionZoneVariant& variant : get_session_zone_variants()) {
    if (variant.function.name != function.name ||
        variant.function.parameter_types != function.parameter_types)
      continue;
    // Only a call of `function` itself can match an index.
    const Expression& zone = *arguments[variant.zone_argument_index];
    if (state.ignores_session_settings) {
      const bool is_abbreviation = zone.kind == ExpressionKind::kConstant &&
                                   !zone.constant.is_null() &&
                                   is_local_abbreviation(zone.constant.get_string());
      return is_abbreviation ? &variant.function : &function;
    }
    if (!get_slots(zone).empty())
      return depends_on_session_zone(state, function) ? &variant.function : &function;
    const bool is_literal = zone.kind == ExpressionKind::kConstant || zone.literal_usage != nullptr;
    if (!is_literal || zone.constant.is_null()) return &variant.function;
    require_constant_literals(zone);
    const std::string_view zone_name = zone.constant.get_string();
    // GMT has one offset everywhere, but date_trunc takes it for the zone Europe/Dublin there.
    const bool may_name_session_zone =
        function.name == "date_trunc" && ascii::convert_to_lower(zone_name) == "gmt";
    return is_local_abbreviation(zone_name) || may_name_session_zone ? &variant.function
                                                                     : &function;
  }
  return &function;
}

Value cast_float_to_exact_text(Arguments arguments, const CallContext& context) {
  return parse_text_value(context.result_type,
                          format_text_value(context.argument_types[0], arguments[0], {}), {});
}

const Function& get_exact_float_cast() {
  static const Function kFunction =
      make_internal_function("cast of float to exact text",
                             {"cast", {TypeId::kAny}, TypeId::kAny, cast_float_to_exact_text});
  return kFunction;
}

ExpressionPtr convert_type(BinderState& state, const ExpressionPtr& value, TypeId target) {
  const std::optional<Cast> cast =
      state.context.functions.find_cast(value->type_id, target, CastContext::kExplicit);
  if (!cast) {
    throw_sql_error(sqlstate::kCannotCoerce,
                    fmt::format("cannot cast type {} to {}", format_type_name(value->type_id),
                                format_type_name(target)));
  }
  if (cast->function == nullptr) return relabel_expression(value, target);
  const bool is_exact_float_cast = state.ignores_session_settings &&
                                   get_type_info(value->type_id).family == TypeFamily::kFloat &&
                                   get_type_info(target).category == TypeCategory::kString;
  return fold_call(state, is_exact_float_cast ? get_exact_float_cast() : *cast->function, {target},
                   {value});
}

// DDL may have changed a row type since the record was built.
Value get_record_field(Arguments arguments, const CallContext& context) {
  const auto index = static_cast<std::size_t>(arguments[1].get_integer());
  const std::span<const TypeId> types = arguments[0].get_field_types();
  if (index >= types.size() ||
      (types[index] != context.result_type &&
       get_type_info(types[index]).family != get_type_info(context.result_type).family)) {
    throw_sql_error(
        sqlstate::kDatatypeMismatch,
        fmt::format("attribute {} of the record has another type than the query expects",
                    index + 1));
  }
  return arguments[0].get_elements()[index];
}

const Function& get_field_selector() {
  static const Function kFunction = make_internal_function(
      "record field",
      {"record_field", {TypeId::kRecord, TypeId::kInt4}, TypeId::kAnyElement, get_record_field});
  return kFunction;
}

}  // namespace

FunctionTable make_binder_functions() {
  FunctionTable table{.internal_functions = {&get_exact_float_cast(), &get_field_selector(),
                                             &get_refusal_function(), &get_domain_check_function(),
                                             &get_label_refresh_function()}};
  table.functions.push_back(make_grouping_function());
  std::ranges::copy(list_hierarchy_functions(), std::back_inserter(table.internal_functions));
  for (const SessionZoneVariant& variant : get_session_zone_variants()) {
    table.internal_functions.push_back(&variant.function);
  }
  for (const Function* cast : list_saturating_casts()) table.internal_functions.push_back(cast);
  return table;
}

ExpressionPtr build_call(BinderState& state, const Function& function, TypeId result_type,
                         ExpressionList arguments) {
  // These polymorphic functions are stable, whereas a cast has the volatility of its source type.
  if (function.name == "||" &&
      std::ranges::count(function.parameter_types, TypeId::kAnyNonArray) > 0) {
    for (ExpressionPtr& argument : arguments)
      argument = build_cast(state, argument, {TypeId::kText});
    return build_operator_call(state, "||", arguments[0], arguments[1]);
  }
  if (function.name.starts_with("quote_") && function.parameter_types[0] == TypeId::kAny) {
    return build_function_call(state, function.name,
                               {build_cast(state, arguments[0], {TypeId::kText})});
  }
  const Function& variant = *select_zone_variant(state, function, arguments);
  return fold_call(state, variant, {result_type}, std::move(arguments));
}

ExpressionPtr build_function_call(BinderState& state, std::string_view name,
                                  ExpressionList arguments) {
  const ResolvedCall call = state.context.functions.resolve_function(name, get_types(arguments));
  return build_overload_call(state, call, std::move(arguments));
}

ExpressionPtr build_operator_call(BinderState& state, std::string_view name, ExpressionPtr left,
                                  ExpressionPtr right) {
  const ResolvedCall call =
      state.context.functions.resolve_operator(name, left->type_id, right->type_id);
  return build_overload_call(state, call, {std::move(left), std::move(right)});
}

ExpressionPtr build_cast(BinderState& state, const ExpressionPtr& value, ResolvedType target,
                         const resolved::Cast& cast) {
  if (target.type_id == TypeId::kBit && is_integer_type(value->type_id)) {
    return build_function_call(
        state, "bit",
        {value, make_constant(Value::from_integer(target.type_modifier), TypeId::kInt4)});
  }
  ExpressionPtr result = convert_type(state, value, target.type_id);
  if (target.type_modifier == kNoTypeModifier) return result;
  return fold_call(
      state, FunctionRegistry::get_type_modifier_function(), target,
      {std::move(result), make_constant(Value::from_integer(target.type_modifier), TypeId::kInt4),
       make_boolean(cast.is_explicit)});
}

ExpressionPtr build_record(BinderState& state, ExpressionList values,
                           std::span<const RecordField> fields, TypeId type) {
  const auto call_constructor = [&](std::string_view name) {
    ResolvedCall call = state.context.functions.resolve_function(name, get_types(values));
    call.result_type = type;
    return build_overload_call(state, call, std::move(values));
  };
  if (fields.empty()) return call_constructor("row");
  std::vector<Value> names;
  for (const RecordField& field : fields) names.push_back(Value::from_string(field.name));
  values.insert(values.begin(),
                make_constant(Value::from_array(std::move(names)), TypeId::kTextArray));
  return call_constructor("named_row");
}

ExpressionPtr build_field_selection(const ExpressionPtr& record, std::size_t field_index,
                                    TypeId field_type) {
  const Value index = Value::from_integer(static_cast<std::int64_t>(field_index));
  return make_expression({.kind = ExpressionKind::kCall,
                          .type_id = field_type,
                          .arguments = {record, make_constant(index, TypeId::kInt4)},
                          .function = &get_field_selector(),
                          .argument_types = get_field_selector().parameter_types});
}

}  // namespace holdfast::sql
