#include "sql/binder/record_fields.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/binder/coercion.h"
#include "sql/binder/expression_builder.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

Value get_record_field(Arguments arguments, const CallContext& /*context*/) {
  return arguments[0].get_elements()[static_cast<std::size_t>(arguments[1].get_integer())];
}

ExpressionPtr attach_fields(Expression record,
                            std::shared_ptr<const std::vector<RecordField>> fields) {
  record.record_fields = std::move(fields);
  return std::make_shared<const Expression>(std::move(record));
}

}  // namespace

ExpressionPtr make_record(BinderState& state, std::span<const ScopeColumn> fields,
                          ast::Location location) {
  std::vector<Value> names;
  ExpressionList values;
  auto descriptions = std::make_shared<std::vector<RecordField>>();
  for (const ScopeColumn& field : fields) {
    names.push_back(Value::from_string(field.name));
    values.push_back(field.value);
    descriptions->push_back(
        {field.name.empty() ? fmt::format("f{}", names.size()) : field.name, field.value->type_id});
  }
  const bool has_names = !fields.empty() && !fields.front().name.empty();
  if (has_names) {
    values.insert(values.begin(),
                  make_constant(Value::from_array(std::move(names)), TypeId::kTextArray));
  }
  return attach_fields(
      *make_function_call(state, has_names ? "named_row" : "row", std::move(values), location),
      std::move(descriptions));
}

ExpressionPtr copy_record_fields(const ExpressionPtr& value, const Expression& source) {
  return source.record_fields ? attach_fields(*value, source.record_fields) : value;
}

ExpressionPtr select_record_field(const ExpressionPtr& record, std::string_view name,
                                  ast::Location location) {
  if (record->type_id != TypeId::kRecord) {
    throw_error_at(location, sqlstate::kWrongObjectType,
                   fmt::format("column notation .{} applied to type {}, which is not a composite "
                               "type",
                               name, format_type_name(record->type_id)));
  }
  if (!record->record_fields) throw_unsupported("field selection from this kind of record");
  const std::vector<RecordField>& fields = *record->record_fields;
  const auto field = std::ranges::find(fields, name, &RecordField::name);
  if (field == fields.end()) {
    throw_error_at(location, sqlstate::kUndefinedColumn,
                   fmt::format("could not identify column \"{}\" in record data type", name));
  }
  static const Function kFunction{
      "record_field", {TypeId::kRecord, TypeId::kInt4}, TypeId::kAnyElement, get_record_field};
  const Value index = Value::from_integer(field - fields.begin());
  return make_expression({.kind = ExpressionKind::kCall,
                          .type_id = field->type_id,
                          .arguments = {record, make_constant(index, TypeId::kInt4)},
                          .function = &kFunction,
                          .argument_types = kFunction.parameter_types});
}

}  // namespace holdfast::sql
