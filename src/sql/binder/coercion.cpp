#include "sql/binder/coercion.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "common/background_job.h"
#include "sql/binder/cast_recorder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/record_fields.h"
#include "sql/binder/text_upgrader.h"
#include "sql/catalog/enums.h"
#include "sql/catalog/oid_input.h"
#include "sql/functions/large_values.h"
#include "sql/parser/sql_text.h"
#include "sql/types/comparison.h"
#include "sql/types/interval.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

// Returns nothing if `compute` rejects its input with SQLSTATE class 22, or with 0A000, as
// parse_text_value does for 'now'.
template <typename Compute>
std::optional<Value> try_compute(const Compute& compute) {
  try {
    return compute();
  } catch (const SqlException& exception) {
    const SqlState state = exception.get_error().sqlstate;
    if (!state.code.starts_with("22") && state != sqlstate::kFeatureNotSupported) throw;
  }
  return std::nullopt;
}

// Returns `examine(text)`, which does not yield, so a large `text` needs a job.
template <typename Function>
auto examine_literal(const BinderState& state, std::string_view text, Function examine) {
  if (text.size() < Value::kLargeSize) return examine(text);
  DataAccess& access = state.context.execution.access;
  return compute_in_background(
      access.get_scheduler(),
      [examine, copy = std::string(text)](const auto&) { return examine(copy); },
      [&access] { access.check_interrupts(); });
}

// Precondition: the arguments are literals.
Value evaluate_call(const BinderState& state, const Expression& call) {
  std::vector<Value> values;
  for (const ExpressionPtr& argument : call.arguments) {
    if (argument->constant.is_null() && call.function->is_strict) return {};
    values.push_back(argument->constant);
  }
  state.context.execution.access.check_interrupts();
  return call_scalar_function(*call.function, values,
                              {call.argument_types, call.type_id, &state.context.execution});
}

// A call that fails stays in the tree, because a CASE or an empty input may never reach it.
ExpressionPtr fold_call(BinderState& state, Expression call) {
  if (call.function->volatility == Volatility::kVolatile) ++state.volatile_call_count;
  if (call.function->name == "set_config") state.statement.changes_settings = true;
  const bool is_foldable = call.function->evaluate != nullptr &&
                           call.function->volatility == Volatility::kImmutable &&
                           std::ranges::all_of(call.arguments, [](const ExpressionPtr& argument) {
                             return argument->kind == ExpressionKind::kConstant;
                           });
  if (is_foldable) {
    // A plan's memory must stay in proportion to its text. A larger value is computed once for
    // each execution, and charged to it.
    constexpr std::size_t kMaxFoldedSize = std::size_t{16} << 10;
    std::optional<Value> value = try_compute([&] { return evaluate_call(state, call); });
    if (value && value->get_heap_size() <= kMaxFoldedSize) {
      return apply_collation(make_constant(std::move(*value), call.type_id, call.type_modifier),
                             derive_collation(call.arguments));
    }
  }
  return make_expression(std::move(call));
}

Expression make_cast_call(const Function& function, const ExpressionPtr& operand, TypeId target) {
  return {.kind = ExpressionKind::kCall,
          .type_id = target,
          .arguments = {operand},
          .function = &function,
          .argument_types = {operand->type_id}};
}

// The lookup puts the relation in the plan's read set, so nextval needs none for each row.
ExpressionPtr bind_regclass_constant(BinderState& state, const Expression& literal) {
  const ObjectId id = parse_regclass(literal.constant.get_string(), state.context.catalog,
                                     state.is_in_view ? NameOrigin::kView : NameOrigin::kSession,
                                     state.context.execution.database_name);
  state.has_regclass_constant = true;
  if (BindingRecord* record = state.context.record) {
    record->regclass_ids.insert(id);
    record->regclass_literals[literal.location] = id;
  }
  return make_constant(Value::from_integer(to_integer(id)), TypeId::kRegclass);
}

// Qualifies the names of a regclass[] literal, so that its stored text ignores the search path.
void record_regclass_array(BinderState& state, const Expression& literal, const Value& array) {
  std::vector<Value> names;
  for (const Value& oid : array.get_elements()) {
    Value& name = names.emplace_back(oid);
    if (oid.is_null()) continue;
    if (const auto relation =
            state.context.catalog.find_relation(static_cast<ObjectId>(oid.get_integer()))) {
      state.context.record->regclass_ids.insert(relation->id);
      name = Value::from_string(format_qualified_name(relation->get_schema_name(), relation->name));
    }
  }
  if (literal.location == ast::kNoLocation) return;
  state.context.record->regclass_arrays[literal.location] =
      format_text_value(TypeId::kOidArray, array, {});
  state.context.record->resolved_literals[literal.location] = format_text_value(
      TypeId::kTextArray, Value::from_array(std::move(names), array.is_zero_based()), {});
}

// Records the objects that `value`, of an OID alias type or an array of one, names.
void record_object_names(BinderState& state, const Expression& literal, TypeId type,
                         const Value& value) {
  if (value.is_null()) return;
  BindingRecord& record = *state.context.record;
  if (type == TypeId::kRegclassArray) {
    record_regclass_array(state, literal, value);
  } else if (is_array_type(type)) {
    for (const Value& element : value.get_elements())
      record_object_names(state, literal, get_element_type(type), element);
  } else if (type == TypeId::kRegtype) {
    record.has_user_regtype |= is_user_type(static_cast<TypeId>(value.get_integer()));
  } else if (type == TypeId::kRegnamespace) {
    for (const SchemaDefinition& schema : state.context.catalog.list_schemas()) {
      if (to_integer(schema.id) == value.get_integer()) record.schema_names.insert(schema.name);
    }
  }
}

ExpressionPtr coerce_string_constant(BinderState& state, const ExpressionPtr& literal,
                                     TypeId target) {
  if (target == TypeId::kRegclass) return bind_regclass_constant(state, *literal);
  const std::string_view text = literal->constant.get_string();
  if (is_user_type(target)) {
    // The plan depends on the definition, because a rollback can remove the label.
    state.context.catalog.find_enum(get_enum_id(target));
    return make_constant(
        parse_enum_input(target, text, InputFormat::kText, state.context.execution), target);
  }
  const bool is_catalog_name = has_object_names(target);
  if (!is_catalog_name) {
    if (!is_text_format_session_dependent(target)) {
      return make_constant(parse_input_value(state.context.execution.access.get_scheduler(), target,
                                             text, InputFormat::kText, {}),
                           target);
    }
    const auto parse_literal = [target](std::string_view input) {
      return parse_in_any_session(target, input);
    };
    if (std::optional<Value> value = examine_literal(state, text, parse_literal)) {
      // A stored definition must keep the instant when the rules of the named zone change.
      if (state.context.record != nullptr && literal->location != ast::kNoLocation &&
          (target == TypeId::kTimestampTz || target == TypeId::kTimestampTzArray) &&
          !examine_literal(state, text, list_installed_zones).empty()) {
        state.context.record->resolved_literals[literal->location] =
            format_text_value(target, *value, {});
      }
      return make_constant(std::move(*value), target);
    }
  }
  const std::optional<Cast> cast =
      state.context.functions.find_cast(TypeId::kUnknown, target, CastContext::kExplicit);
  Expression call = make_cast_call(*cast->function, literal, target);
  Value value = evaluate_call(state, call);  // Reports invalid input even if no row needs it.
  BindingRecord* record = state.context.record;

  if (record != nullptr && !is_catalog_name && literal->location != ast::kNoLocation) {
    record->resolved_literals[literal->location] = format_text_value(target, value, {});
  }
  if (record != nullptr && is_catalog_name) record_object_names(state, *literal, target, value);
  if (state.folds_session_literals && !is_catalog_name) {
    state.context.catalog.record_literal_settings(state.context.execution);
    return make_constant(std::move(value), target);
  }
  return make_expression(std::move(call));
}

ExpressionPtr coerce_literal_parameter(BinderState& state, const ExpressionPtr& parameter,
                                       TypeId target) {
  LiteralParameter& literal = state.literals[parameter->index - state.parameter_types.size()];
  std::optional<Value> value;
  const bool has_other_type = literal.type_id != TypeId::kUnspecified && literal.type_id != target;
  if (!has_other_type && !is_user_type(target) && !has_object_names(target)) {
    value = try_compute([&] {
      return parse_text_value(target, parameter->constant.get_string(),
                              state.context.execution.get_literal_settings());
    });
  }
  if (!value) {
    require_constant_literals(*parameter);
    return coerce_string_constant(state, make_constant(parameter->constant, TypeId::kUnknown),
                                  target);
  }
  literal.type_id = target;
  Expression result = *parameter;
  result.type_id = target;
  result.constant = std::move(*value);
  return make_expression(std::move(result));
}

ExpressionPtr coerce_unknown(BinderState& state, const ExpressionPtr& expression, TypeId target) {
  if (expression->literal_usage != nullptr) {
    return coerce_literal_parameter(state, expression, target);
  }
  if (expression->kind == ExpressionKind::kConstant) {
    if (expression->constant.is_null()) return make_constant({}, target);
    return coerce_string_constant(state, expression, target);
  }
  TypeId& parameter_type = state.parameter_types[expression->index];
  if (parameter_type != TypeId::kUnknown && parameter_type != target) {
    throw SqlException({.sqlstate = sqlstate::kAmbiguousParameter,
                        .message = fmt::format("inconsistent types deduced for parameter ${}",
                                               expression->index + 1),
                        .detail = fmt::format("{} versus {}", format_type_name(parameter_type),
                                              format_type_name(target))});
  }
  parameter_type = target;
  return relabel_expression(expression, target);
}

Value cast_float_to_exact_text(Arguments arguments, const CallContext& context) {
  return parse_text_value(context.result_type,
                          format_text_value(context.argument_types[0], arguments[0], {}), {});
}

ExpressionPtr coerce_type(BinderState& state, const ExpressionPtr& expression, TypeId target,
                          CastContext context) {
  if (expression->type_id == target) return expression;
  if (state.cast_recorder != nullptr) state.cast_recorder->record_conversion(expression, target);
  if (expression->type_id == TypeId::kUnknown && (expression->kind == ExpressionKind::kConstant ||
                                                  expression->kind == ExpressionKind::kParameter)) {
    return call_with_location(expression->location, [&] {
      return apply_collation(coerce_unknown(state, expression, target), expression->collation);
    });
  }
  const std::optional<Cast> cast =
      state.context.functions.find_cast(expression->type_id, target, context);
  if (!cast) return nullptr;
  if (cast->function == nullptr) return relabel_expression(expression, target);
  static const Function kExactFloatCast{
      "cast", {TypeId::kAny}, TypeId::kAny, cast_float_to_exact_text, Volatility::kImmutable};
  const bool is_exact_float_cast =
      state.has_exact_float_text &&
      get_type_info(expression->type_id).family == TypeFamily::kFloat &&
      get_type_info(target).category == TypeCategory::kString;
  return fold_call(state, make_cast_call(is_exact_float_cast ? kExactFloatCast : *cast->function,
                                         expression, target));
}

// The modifier gives a bare number its unit, as in INTERVAL '1' DAY.
ExpressionPtr parse_interval_literal(const Expression& literal, TypeModifier modifier) {
  require_constant_literals(literal);
  return call_with_location(literal.location, [&] {
    return make_constant(
        Value::from_interval(parse_interval(literal.constant.get_string(), modifier)),
        TypeId::kInterval);
  });
}

Expression parse_literal(const ast::Literal& literal) {
  using Kind = ast::Literal::Kind;
  switch (literal.kind) {
    case Kind::kNull:
      return {};
    case Kind::kString:
      return {.constant = Value::from_string(literal.text)};
    case Kind::kBoolean:
      return {.type_id = TypeId::kBool, .constant = Value::from_bool(literal.text == "true")};
    case Kind::kInteger:
    case Kind::kNumeric:
      break;
  }
  if (std::int64_t number = 0; absl::SimpleAtoi(literal.text, &number)) {
    return {.type_id = std::in_range<std::int32_t>(number) ? TypeId::kInt4 : TypeId::kInt8,
            .constant = Value::from_integer(number)};
  }
  return {.type_id = TypeId::kNumeric,
          .constant = parse_text_value(TypeId::kNumeric, literal.text, {})};
}

}  // namespace

ExpressionPtr bind_literal(BinderState& state, const ast::Literal& literal,
                           ast::Location location) {
  Expression result = call_with_location(location, [&] { return parse_literal(literal); });
  result.location = location;
  const auto entry =
      std::ranges::lower_bound(state.literals, location, {}, &LiteralParameter::location);
  if (entry != state.literals.end() && entry->location == location && !entry->is_constant &&
      !result.constant.is_null() && result.type_id != TypeId::kBool) {
    if (entry->usage == nullptr) entry->usage = std::make_shared<LiteralUsage>();
    if (result.type_id != TypeId::kUnknown) entry->type_id = result.type_id;
    result.kind = ExpressionKind::kParameter;
    result.index = static_cast<std::uint32_t>(std::ssize(state.parameter_types) +
                                              (entry - state.literals.begin()));
    result.literal_usage = entry->usage;
    result.volatility = Volatility::kStable;
  }
  return make_expression(std::move(result));
}

ExpressionPtr bind_parameter(const BinderState& state, int number, ast::Location location) {
  if (const auto [types, values] = state.context.constant_parameters;
      number >= 1 && number <= std::ssize(values)) {
    const auto index = static_cast<std::size_t>(number - 1);
    return make_constant(values[index], types[index]);
  }
  if (number < 1 || number > std::ssize(state.parameter_types)) {
    throw_error_at(location, sqlstate::kUndefinedParameter,
                   fmt::format("there is no parameter ${}", number));
  }
  const auto index = static_cast<std::uint32_t>(number - 1);
  return make_expression({.kind = ExpressionKind::kParameter,
                          .type_id = state.parameter_types[index],
                          .index = index,
                          .location = location,
                          .volatility = Volatility::kStable});
}

ExpressionPtr try_coerce(BinderState& state, const ExpressionPtr& expression, ResolvedType target,
                         CastContext context) {
  if (state.text_upgrader != nullptr) {
    if (const ExpressionPtr literal = state.text_upgrader->upgrade_literal(*expression, target))
      return try_coerce(state, literal, target, context);
  }
  const bool is_interval_literal =
      target.type_id == TypeId::kInterval && target.type_modifier != kNoTypeModifier &&
      expression->type_id == TypeId::kUnknown && !expression->constant.is_null();
  ExpressionPtr result = is_interval_literal
                             ? parse_interval_literal(*expression, target.type_modifier)
                             : coerce_type(state, expression, target.type_id, context);
  if (result == nullptr || target.type_modifier == kNoTypeModifier ||
      target.type_modifier == result->type_modifier) {
    return result;
  }
  return fold_call(
      state, {.kind = ExpressionKind::kCall,
              .type_id = target.type_id,
              .type_modifier = target.type_modifier,
              .arguments = {std::move(result),
                            make_constant(Value::from_integer(target.type_modifier), TypeId::kInt4),
                            make_boolean(context == CastContext::kExplicit)},
              .function = &FunctionRegistry::get_type_modifier_function(),
              .argument_types = {target.type_id, TypeId::kInt4, TypeId::kBool}});
}

ExpressionPtr coerce_explicitly(BinderState& state, const ExpressionPtr& expression,
                                ResolvedType target, ast::Location location) {
  if (const ExpressionPtr result = try_coerce(state, expression, target, CastContext::kExplicit)) {
    return relabel_expression(result, target.type_id, target.type_modifier);
  }
  throw_error_at(location, sqlstate::kCannotCoerce,
                 fmt::format("cannot cast type {} to {}", format_type_name(expression->type_id),
                             format_type_name(target.type_id)));
}

ExpressionPtr coerce_implicitly(BinderState& state, const ExpressionPtr& expression,
                                TypeId target) {
  if (expression->type_id == target) return expression;
  return coerce_explicitly(state, expression, {target}, expression->location);
}

ExpressionPtr coerce_argument(BinderState& state, const ExpressionPtr& expression, TypeId target,
                              std::string_view construct, ast::Location location) {
  if (ExpressionPtr result = try_coerce(state, expression, {target}, CastContext::kAssignment)) {
    return result;
  }
  throw_error_at(location, sqlstate::kDatatypeMismatch,
                 fmt::format("argument of {} must be type {}, not type {}", construct,
                             format_type_name(target), format_type_name(expression->type_id)));
}

ExpressionPtr coerce_to_column(BinderState& state, const ExpressionPtr& expression,
                               ResolvedType target, std::string_view column_name,
                               ast::Location location) {
  if (ExpressionPtr result = try_coerce(state, expression, target, CastContext::kAssignment)) {
    return result;
  }
  throw_error_at(
      location, sqlstate::kDatatypeMismatch,
      fmt::format("column \"{}\" is of type {} but expression is of type {}", column_name,
                  format_type_name(target.type_id), format_type_name(expression->type_id)),
      "You will need to rewrite or cast the expression.");
}

ExpressionPtr resolve_unknown_type(BinderState& state, const ExpressionPtr& expression) {
  if (expression->type_id != TypeId::kUnknown) return expression;
  return coerce_implicitly(state, expression, TypeId::kText);
}

ResolvedType coerce_to_common_type(BinderState& state, ExpressionList& expressions,
                                   std::string_view construct, ast::Location location) {
  const TypeId type_id = call_with_location(location, [&] {
    return state.context.functions.resolve_common_type(get_types(expressions), construct);
  });
  for (ExpressionPtr& expression : expressions) {
    expression = coerce_implicitly(state, expression, type_id);
  }
  if (type_id == TypeId::kRecord) {
    match_record_fields(state, expressions);
    record_untyped_nulls(state, expressions);
  }
  const TypeModifier modifier = expressions.front()->type_modifier;
  const bool is_shared = std::ranges::all_of(expressions, [&](const ExpressionPtr& expression) {
    return expression->type_modifier == modifier;
  });
  return {type_id, is_shared ? modifier : kNoTypeModifier};
}

std::vector<TypeId> get_types(const ExpressionList& expressions) {
  std::vector<TypeId> types;
  types.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) types.push_back(expression->type_id);
  return types;
}

ExpressionPtr make_call(BinderState& state, const ResolvedCall& call, ExpressionList arguments) {
  // The cast has the volatility of the operand's type, whereas a polymorphic function is stable.
  if (call.function->name == "||" &&
      std::ranges::count(call.function->parameter_types, TypeId::kAnyNonArray) > 0) {
    for (ExpressionPtr& argument : arguments) {
      argument = coerce_explicitly(state, argument, {TypeId::kText}, argument->location);
    }
    return make_operator_call(state, "||", arguments[0], arguments[1], ast::kNoLocation);
  }
  if (call.function->name.starts_with("quote_") &&
      call.function->parameter_types[0] == TypeId::kAny) {
    const std::array text_type = {TypeId::kText};
    return make_call(
        state, state.context.functions.resolve_function(call.function->name, text_type),
        {coerce_explicitly(state, arguments[0], {TypeId::kText}, arguments[0]->location)});
  }
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] = coerce_implicitly(state, arguments[index], call.argument_types[index]);
  }
  const Function* function = select_locale_variant(*call.function, arguments);
  return fold_call(state, {.kind = ExpressionKind::kCall,
                           .type_id = call.result_type,
                           .arguments = std::move(arguments),
                           .function = function,
                           .argument_types = call.argument_types});
}

ExpressionPtr make_function_call(BinderState& state, std::string_view name,
                                 ExpressionList arguments, ast::Location location) {
  const ResolvedCall call = call_with_location(location, [&] {
    return state.context.functions.resolve_function(name, get_types(arguments));
  });
  return make_call(state, call, std::move(arguments));
}

ExpressionPtr make_operator_call(BinderState& state, std::string_view name, ExpressionPtr left,
                                 ExpressionPtr right, ast::Location location) {
  const ResolvedCall call = call_with_location(location, [&] {
    return state.context.functions.resolve_operator(name, left->type_id, right->type_id);
  });
  return make_call(state, call, {std::move(left), std::move(right)});
}

void check_comparable(const BinderState& state, const Expression& expression,
                      std::string_view operation, ast::Location location) {
  check_record_key(state, expression);
  if (is_comparable_type(expression.type_id)) return;
  throw_error_at(location, sqlstate::kUndefinedFunction,
                 fmt::format("could not identify an {} operator for type {}", operation,
                             format_type_name(expression.type_id)));
}

void check_collatable(TypeId type_id) {
  if (is_collatable_type(type_id)) return;
  throw_sql_error(sqlstate::kDatatypeMismatch,
                  "collations are not supported by type " + format_type_name(type_id));
}

const Function* select_locale_variant(const Function& function, const ExpressionList& arguments) {
  const Collation collation = derive_collation(arguments);
  const bool is_ascii =
      collation == Collation::kImplicitAscii || collation == Collation::kExplicitAscii;
  return is_ascii && function.ascii_variant ? function.ascii_variant.get() : &function;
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
