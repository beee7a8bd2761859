#include "sql/functions/value_conversion.h"

#include <fmt/format.h>

#include "sql/catalog/routines.h"
#include "sql/catalog/standard_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/large_values.h"
#include "sql/functions/routine_calls.h"
#include "sql/resolved/row_types.h"
#include "sql/types/interval.h"
#include "sql/types/type_info.h"
#include "sql/types/type_modifier.h"

namespace holdfast::sql {
namespace {

Value convert_type(const Value& value, TypeId source_type, TypeId target_type,
                   ExecutionContext& execution) {
  const FunctionRegistry& registry = get_function_registry();
  if (const auto cast = registry.find_cast(source_type, target_type, CastContext::kAssignment)) {
    return cast->function == nullptr
               ? value
               : call_scalar_function(*cast->function, {&value, 1},
                                      {{&source_type, 1}, target_type, &execution});
  }
  CatalogReader catalog(execution);
  if (const RoutinePtr cast = find_declared_cast(source_type, target_type, catalog);
      cast && cast->function_id != kNoObject && cast->cast_context != CastContext::kExplicit)
    return call_any_routine(cast->function_id, {&value, 1},
                            {{&source_type, 1}, target_type, &execution});
  std::string text;
  registry.append_output_text(text, source_type, value, execution);
  return convert_type(Value::from_string(text), TypeId::kUnknown, target_type, execution);
}

}  // namespace

Value convert_value(const Value& value, TypeId source_type, TypeId target_type,
                    TypeModifier target_modifier, ExecutionContext& execution) {
  if (value.is_null()) return {};
  // The modifier gives a bare number its unit.
  if (source_type == TypeId::kUnknown && target_type == TypeId::kInterval &&
      target_modifier != kNoTypeModifier) {
    return apply_type_modifier(
        target_type, target_modifier,
        Value::from_interval(parse_interval(value.get_string(), target_modifier)),
        /*is_explicit_cast=*/false);
  }
  Value result =
      source_type == target_type ? value : convert_type(value, source_type, target_type, execution);
  if (target_modifier == kNoTypeModifier || result.is_null()) return result;
  return apply_type_modifier(target_type, target_modifier, result, /*is_explicit_cast=*/false);
}

Value cast_record(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const std::vector<RecordField> fields =
      list_row_fields(RowType{get_definition_id(context.result_type)}, catalog);
  const std::span<const Value> inputs = arguments[0].get_elements();
  if (inputs.size() != fields.size()) {
    throw SqlException({.sqlstate = sqlstate::kCannotCoerce,
                        .message = "cannot cast a record to a type with another number of fields",
                        .detail = fmt::format("Input has {} columns, but {} are expected.",
                                              inputs.size(), fields.size())});
  }
  std::vector<Value> values(fields.size());
  for (std::size_t index = 0; index < fields.size(); ++index) {
    values[index] =
        convert_value(inputs[index], arguments[0].get_field_types()[index], fields[index].type_id,
                      fields[index].type_modifier, *context.execution);
  }
  check_field_domains(fields, values, *context.execution);
  return make_record_value(fields, std::move(values));
}

}  // namespace holdfast::sql
