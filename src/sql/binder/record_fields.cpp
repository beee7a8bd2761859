#include "sql/binder/record_fields.h"

#include <fmt/format.h>

#include <functional>
#include <ranges>

#include <algorithm>

#include "sql/binder/coercion.h"
#include "sql/binder/expression_builder.h"
#include "sql/catalog/enums.h"
#include "sql/parser/sql_text.h"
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

// In PostgreSQL, the data decides whether a mismatch after the first field is an error.
SqlError make_mismatch_error(std::span<const RecordField> left,
                             std::span<const RecordField> right) {
  if (left.empty() || right.empty() || left[0].type_id == right[0].type_id) {
    return {.sqlstate = sqlstate::kFeatureNotSupported,
            .message = "sorting or grouping records with different field types is not supported"};
  }
  return {.sqlstate = sqlstate::kDatatypeMismatch,
          .message =
              fmt::format("cannot compare dissimilar column types {} and {} at record column 1",
                          format_type_name(left[0].type_id), format_type_name(right[0].type_id))};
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

bool match_record_fields(BinderState& state, const ExpressionList& alternatives) {
  const std::vector<RecordField>* first_fields = nullptr;
  bool are_all_known = true;
  for (const ExpressionPtr& alternative : alternatives) {
    const std::vector<RecordField>* fields = alternative->record_fields.get();
    if (fields == nullptr) {
      are_all_known = false;
    } else if (first_fields == nullptr) {
      first_fields = fields;
    } else if (!std::ranges::equal(*first_fields, *fields, {}, &RecordField::type_id,
                                   &RecordField::type_id)) {
      state.record_key_error = make_mismatch_error(*first_fields, *fields);
      return false;
    }
  }
  return are_all_known;
}

void check_record_key(const BinderState& state, const Expression& key) {
  if (!state.record_key_error || key.record_fields) return;
  if (key.type_id == TypeId::kRecord || get_element_type(key.type_id) == TypeId::kRecord) {
    throw SqlException(*state.record_key_error);
  }
}

TablePtr find_row_type(const ast::TypeName& name, CatalogReader& catalog) {
  if (name.is_array || !name.modifiers.empty() || find_type(name.schema, name.name, catalog))
    return nullptr;
  const std::optional<RelationEntry> relation = catalog.find_relation(name.schema, name.name);
  return relation ? catalog.find_table(relation->id) : nullptr;
}

ExpressionPtr cast_to_row_type(BinderState& state, const ExpressionPtr& value,
                               const TableDefinition& table, ast::Location location) {
  const auto is_column = [](const RecordField& field, const ColumnDefinition& column) {
    return field.name == column.name && field.type_id == column.type_id;
  };
  auto columns = table.columns | std::views::filter(std::not_fn(&ColumnDefinition::is_dropped));
  const bool is_null = value->kind == ExpressionKind::kConstant && value->constant.is_null() &&
                       value->type_id == TypeId::kUnknown;
  if (!is_null && (value->type_id != TypeId::kRecord || !value->record_fields ||
                   !std::ranges::equal(*value->record_fields, columns, is_column))) {
    throw_error_at(location, sqlstate::kFeatureNotSupported,
                   fmt::format("a cast of another value than its row to type {} is not supported",
                               format_identifier(table.name)));
  }
  if (state.context.record != nullptr) state.context.record->row_types[location] = "record";
  return is_null ? make_expression({.type_id = TypeId::kRecord, .location = location}) : value;
}

void record_untyped_nulls(const BinderState& state, const ExpressionList& alternatives) {
  const auto is_constant = [](const ExpressionPtr& value) {
    return value->kind == ExpressionKind::kConstant;
  };
  BindingRecord* record = state.context.record;
  if (record == nullptr || std::ranges::all_of(alternatives, is_constant)) return;
  for (const ExpressionPtr& value : alternatives) {
    if (is_constant(value) && record->row_types.contains(value->location))
      record->row_types[value->location] = "unknown";
  }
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
