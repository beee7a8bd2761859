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

// The modifier, the domain and the element domain. See RowLayout::field_names.
constexpr std::size_t kFieldAttributeCount = 3;

bool has_attributes(const sql::RecordField& field) {
  return field.type_modifier != sql::kNoTypeModifier || field.domain_id != sql::kNoObject ||
         field.element_domain_id != sql::kNoObject;
}

Value attach_attributes(const Value& names, std::span<const sql::RecordField> fields) {
  std::vector<Value> attributes;
  for (const sql::RecordField& field : fields) {
    attributes.insert(attributes.end(), {Value::from_integer(field.type_modifier),
                                         Value::from_integer(to_integer(field.domain_id)),
                                         Value::from_integer(to_integer(field.element_domain_id))});
  }
  return Value::from_record({names.get_elements().begin(), names.get_elements().end()},
                            std::vector(fields.size(), TypeId::kText),
                            Value::from_array(std::move(attributes)));
}

void read_attributes(const Value& names, std::span<sql::RecordField> fields) {
  if (names.is_null() || names.get_field_names().is_null()) return;
  std::span<const Value> attributes = names.get_field_names().get_elements();
  for (sql::RecordField& field : fields) {
    field.type_modifier = static_cast<sql::TypeModifier>(attributes[0].get_integer());
    field.domain_id = static_cast<sql::ObjectId>(attributes[1].get_integer());
    field.element_domain_id = static_cast<sql::ObjectId>(attributes[2].get_integer());
    attributes = attributes.subspan(kFieldAttributeCount);
  }
}

void check_element_domain(sql::ObjectId domain_id, const Value& array, ExecutionContext& context) {
  if (domain_id == sql::kNoObject || array.is_null()) return;
  for (const Value& element : array.get_elements()) {
    context.access.check_interrupts();
    sql::check_domain_value(domain_id, element, context);
  }
}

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
  read_attributes(names, fields);
  return std::make_shared<const RowLayout>(type, std::move(fields));
}

// For a field or an element, which has no layout of its own.
TypedValue describe_part(const Value& value, TypeId type, ExecutionContext& context) {
  if (!sql::is_row_type(type)) return convert_to_type({value, type}, {}, context);
  sql::CatalogReader catalog(context);
  return {value, type, read_layout(type, catalog)};
}

// Returns `old_value`, which has `type`, with `part` at `path`.
Value compute_part(const Value& old_value, const VariableType& type, std::span<const PathStep> path,
                   const TypedValue& part, std::string_view name, ExecutionContext& context) {
  TypedValue result = describe_part(old_value, type.id, context);
  if (path.empty()) {
    VariableType target = type;
    target.layout = result.layout;
    return convert_to_type(part, target, context).value;
  }
  replace_part(result, type, path, part, name, context);
  sql::check_domain_value(type.domain_id, result.value, context);
  return std::move(result.value);
}

void replace_element(TypedValue& array, const VariableType& type, std::span<const PathStep> path,
                     const TypedValue& part, std::string_view name, ExecutionContext& context) {
  const auto& subscript = std::get<Value>(path.front());
  if (subscript.is_null())
    throw_sql_error(sqlstate::kNullValueNotAllowed,
                    "array subscript in assignment must not be null");
  const std::int64_t number = subscript.get_integer();
  const auto elements = array.value.is_null() ? sql::Arguments() : array.value.get_elements();
  if (number < 0 || (elements.empty() && number > 1))
    throw_unsupported("an array with a lower bound other than 0 or 1");
  const std::int64_t index =
      elements.empty() ? -1 : number - sql::get_lower_bound(array.type, array.value);
  if (index > 0) sql::check_value_size(index * sizeof(Value));
  const Value element = compute_part(
      index >= 0 && index < std::ssize(elements) ? elements[index] : Value(),
      {sql::get_element_type(array.type), type.modifier, nullptr, type.element_domain_id},
      path.subspan(1), part, name, context);
  if (index < 0) {
    std::vector<Value> values = {element};
    values.insert(values.end(), elements.begin(), elements.end());
    array.value = Value::from_array(std::move(values), /*is_zero_based=*/number == 0);
    return;
  }
  const std::int64_t first_index = std::min(index, std::ssize(elements));
  std::vector<Value> values(index - first_index);  // A gap has NULLs.
  values.push_back(element);
  array.value.replace_elements(first_index, values);
}

}  // namespace

RowLayout::RowLayout(TypeId record_type, std::vector<sql::RecordField> record_fields)
    : type(record_type), fields(std::move(record_fields)) {
  const Value record = sql::make_record_value(fields, std::vector<Value>(fields.size()));
  field_types.assign(record.get_field_types().begin(), record.get_field_types().end());
  field_names = record.get_field_names();
  if (type == TypeId::kRecord && std::ranges::any_of(fields, has_attributes))
    field_names = attach_attributes(field_names, fields);
}

bool RowLayout::operator==(const RowLayout& other) const {
  const auto get_properties = [](const sql::RecordField& field) {
    return std::tie(field.name, field.type_id, field.type_modifier, field.collation,
                    field.domain_id, field.element_domain_id);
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
    const sql::RecordField* source_field =
        source != nullptr && index < std::min(values.size(), source->fields.size())
            ? &source->fields[index]
            : nullptr;
    if (source_field == nullptr || source_field->domain_id != fields[index].domain_id)
      sql::check_domain_value(fields[index].domain_id, converted[index], context);
    if (source_field == nullptr ||
        source_field->element_domain_id != fields[index].element_domain_id)
      check_element_domain(fields[index].element_domain_id, converted[index], context);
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
  if (target.element_domain_id != source.element_domain_id)
    check_element_domain(target.element_domain_id, result, context);
  return {std::move(result), target.id, target.layout};
}

void replace_part(TypedValue& container, const VariableType& type, std::span<const PathStep> path,
                  const TypedValue& part, std::string_view name, ExecutionContext& context) {
  check_stack_depth();
  const auto* field_name = std::get_if<std::string_view>(path.data());
  if (field_name == nullptr) {
    if (sql::is_array_type(container.type))
      return replace_element(container, type, path, part, name, context);
    if (container.type == TypeId::kJsonb) throw_unsupported("assignment to a subscript of jsonb");
    throw_formatted_error(sqlstate::kDatatypeMismatch,
                          "cannot subscript type {} because it does not support subscripting",
                          sql::format_type_name(container.type));
  }
  const std::size_t index = get_field_index(container, name, *field_name);
  const RowLayout& layout = *container.layout;
  std::vector<Value> values;
  if (!container.value.is_null())
    values.assign(container.value.get_elements().begin(), container.value.get_elements().end());
  values.resize(layout.fields.size());
  const sql::RecordField& field = layout.fields[index];
  values[index] = compute_part(values[index],
                               {.id = field.type_id,
                                .modifier = field.type_modifier,
                                .domain_id = field.domain_id,
                                .element_domain_id = field.element_domain_id},
                               path.subspan(1), part, name, context);
  container.value = layout.make_record(std::move(values));
}

Value make_anonymous_record(TypedValue record, ExecutionContext& context) {
  if (!record.layout && !sql::is_row_type(record.type)) return std::move(record.value);
  const LayoutPtr layout =
      record.layout ? record.layout : make_layout(record.type, record.value, context);
  if (std::ranges::none_of(layout->fields, has_attributes) || !layout->matches_record(record.value))
    return std::move(record.value);
  const std::span<const Value> values = record.value.get_elements();
  return RowLayout(TypeId::kRecord, layout->fields).make_record({values.begin(), values.end()});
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
