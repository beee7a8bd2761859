#include "routines/variable.h"

#include <algorithm>

#include "common/fiber.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/value_conversion.h"
#include "sql/resolved/row_types.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::routines {
namespace {

using sql::throw_formatted_error;

LayoutPtr make_layout(TypeId type, const Value& record, ExecutionContext& context) {
  if (sql::is_row_type(type)) {
    sql::CatalogReader catalog(context);
    if (catalog.find_table(sql::get_definition_id(type))) {
      if (LayoutPtr layout = read_layout(type, catalog); layout->matches_record(record))
        return layout;
    }
  }
  std::vector<sql::RecordField> fields;
  const Value& names = record.get_field_names();
  for (const TypeId field_type : record.get_field_types()) {
    const std::size_t index = fields.size();
    fields.push_back({names.is_null() ? fmt::format("f{}", index + 1)
                                      : std::string(names.get_elements()[index].get_string()),
                      static_cast<sql::ColumnNumber>(index + 1), field_type});
  }
  return std::make_shared<const RowLayout>(type, std::move(fields));
}

// For a field or an element, which has no layout of its own.
TypedValue describe_part(const Value& value, TypeId type, ExecutionContext& context) {
  if (!sql::is_row_type(type)) return convert_to_type({value, type}, {}, context);
  sql::CatalogReader catalog(context);
  return {value, type, read_layout(type, catalog)};
}

// Adds NULLs until `elements` has `subscript`, and returns its index.
std::size_t extend_array(std::vector<Value>& elements, std::int64_t& lower_bound,
                         const Value& subscript) {
  if (subscript.is_null())
    throw_sql_error(sqlstate::kNullValueNotAllowed,
                    "array subscript in assignment must not be null");
  const std::int64_t number = subscript.get_integer();
  if (number < 0 || (elements.empty() && number > 1))
    throw_unsupported("an array with a lower bound other than 0 or 1");
  if (elements.empty() || number < lower_bound) {
    elements.emplace(elements.begin());
    lower_bound = number;
  }
  const auto index = static_cast<std::size_t>(number - lower_bound);
  sql::check_value_size(index * sizeof(Value));
  elements.resize(std::max(elements.size(), index + 1));
  return index;
}

}  // namespace

RowLayout::RowLayout(TypeId record_type, std::vector<sql::RecordField> record_fields)
    : type(record_type), fields(std::move(record_fields)) {
  const Value record = sql::make_record_value(fields, std::vector<Value>(fields.size()));
  field_types.assign(record.get_field_types().begin(), record.get_field_types().end());
  field_names = record.get_field_names();
}

bool RowLayout::operator==(const RowLayout& other) const {
  const auto get_properties = [](const sql::RecordField& field) {
    return std::tie(field.name, field.type_id, field.type_modifier, field.collation,
                    field.domain_id);
  };
  return this == &other ||
         (type == other.type &&
          std::ranges::equal(fields, other.fields, {}, get_properties, get_properties));
}

bool RowLayout::matches_record(const Value& record) const {
  const Value& names = record.get_field_names();
  return std::ranges::equal(record.get_field_types(), field_types) &&
         (names.is_null() || std::ranges::equal(names.get_elements(), fields, {},
                                                &Value::get_string, &sql::RecordField::name));
}

std::optional<std::size_t> RowLayout::find_field(std::string_view name) const {
  const auto field = std::ranges::find(fields, name, &sql::RecordField::name);
  return field == fields.end() ? std::nullopt : std::optional<std::size_t>(field - fields.begin());
}

Value RowLayout::convert_row(std::span<const Value> values, std::span<const TypeId> types,
                             const RowLayout* source, ExecutionContext& context) const {
  std::vector<Value> converted(fields.size());
  std::size_t size = 0;
  for (std::size_t index = 0; index < std::min(fields.size(), values.size()); ++index) {
    converted[index] = sql::convert_value(values[index], types[index], field_types[index],
                                          fields[index].type_modifier, context);
    sql::check_value_size(size += converted[index].get_heap_size());
  }
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (source == nullptr || index >= std::min(values.size(), source->fields.size()) ||
        source->fields[index].domain_id != fields[index].domain_id)
      sql::check_domain_value(fields[index].domain_id, converted[index], context);
  }
  return make_record(std::move(converted));
}

LayoutPtr read_layout(TypeId row_type, sql::CatalogReader& catalog) {
  return std::make_shared<const RowLayout>(
      row_type, sql::list_row_fields(sql::RowType{sql::get_definition_id(row_type)}, catalog));
}

TypedValue convert_to_type(TypedValue source, const VariableType& target,
                           ExecutionContext& context) {
  const Value& value = source.value;
  const bool is_record = !value.is_null() && sql::is_record_type(source.type);
  if (target.id == TypeId::kUnspecified || target.id == TypeId::kRecord) {
    if (is_record && !source.layout) source.layout = make_layout(source.type, value, context);
    if (is_record || target.id == TypeId::kUnspecified) return source;
    if (value.is_null()) return {.type = TypeId::kRecord};
    throw_sql_error(sqlstate::kDatatypeMismatch,
                    "cannot assign non-composite value to a record variable");
  }
  const bool converts_fields =
      is_record && target.layout &&
      (source.type != target.id ||
       !std::ranges::equal(value.get_field_types(), target.layout->field_types));
  Value result = converts_fields
                     ? target.layout->convert_row(value.get_elements(), value.get_field_types(),
                                                  source.layout.get(), context)
                     : sql::convert_value(value, source.type, target.id, target.modifier, context);
  if (target.domain_id != source.domain_id)
    sql::check_domain_value(target.domain_id, result, context);
  return {std::move(result), target.id, target.layout};
}

Value replace_part(const TypedValue& container, sql::TypeModifier modifier,
                   std::span<const PathStep> path, const TypedValue& part, std::string_view name,
                   ExecutionContext& context) {
  check_stack_depth();
  if (path.empty())
    return convert_to_type(part, {container.type, modifier, container.layout}, context).value;
  const auto* field_name = std::get_if<std::string_view>(path.data());
  if (field_name == nullptr && !sql::is_array_type(container.type)) {
    if (container.type == TypeId::kJsonb) throw_unsupported("assignment to a subscript of jsonb");
    throw_formatted_error(sqlstate::kDatatypeMismatch,
                          "cannot subscript type {} because it does not support subscripting",
                          sql::format_type_name(container.type));
  }
  std::size_t index = field_name != nullptr ? get_field_index(container, name, *field_name) : 0;
  std::vector<Value> elements;
  if (!container.value.is_null())
    elements.assign(container.value.get_elements().begin(), container.value.get_elements().end());
  const auto replace_element = [&](TypeId type, sql::TypeModifier element_modifier) {
    elements[index] = replace_part(describe_part(elements[index], type, context), element_modifier,
                                   path.subspan(1), part, name, context);
  };
  if (field_name != nullptr) {
    const RowLayout& layout = *container.layout;
    elements.resize(layout.fields.size());
    replace_element(layout.fields[index].type_id, layout.fields[index].type_modifier);
    if (path.size() > 1 || layout.fields[index].domain_id != part.domain_id)
      sql::check_domain_value(layout.fields[index].domain_id, elements[index], context);
    return layout.make_record(std::move(elements));
  }
  std::int64_t lower_bound =
      elements.empty() ? 1 : sql::get_lower_bound(container.type, container.value);
  index = extend_array(elements, lower_bound, std::get<Value>(path.front()));
  replace_element(sql::get_element_type(container.type), modifier);
  return Value::from_array(std::move(elements), lower_bound == 0);
}

std::size_t get_field_index(const TypedValue& record, std::string_view name,
                            std::string_view field_name) {
  if (!sql::is_record_type(record.type)) {
    throw_formatted_error(
        sqlstate::kDatatypeMismatch,
        R"(cannot assign to field "{}" of "{}" because its type {} is not a composite type)",
        field_name, name, sql::format_type_name(record.type));
  }
  if (!record.layout)
    throw_formatted_error(sqlstate::kObjectNotInPrerequisiteState,
                          "record \"{}\" is not assigned yet", name);
  if (const auto index = record.layout->find_field(field_name)) return *index;
  throw_formatted_error(sqlstate::kUndefinedColumn, R"(record "{}" has no field "{}")", name,
                        field_name);
}

}  // namespace holdfast::routines
