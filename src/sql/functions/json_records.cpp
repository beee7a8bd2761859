#include "sql/functions/json_records.h"

#include "sql/catalog/user_types.h"
#include "sql/functions/function_builder.h"
#include "sql/functions/routine_calls.h"
#include "sql/functions/value_conversion.h"
#include "sql/resolved/row_types.h"
#include "sql/types/ascii.h"
#include "sql/types/json.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_info.h"
#include "sql/types/type_modifier.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

Value populate_record(std::string_view json, std::span<const RecordField> fields, const Value& base,
                      ExecutionContext& context);

Value convert_json(std::string_view json, TypeId type, TypeModifier modifier, const Value& base,
                   ExecutionContext& context) {
  const JsonKind kind = get_json_kind(json);
  if (kind == JsonKind::kNull) return {};
  if (kind == JsonKind::kObject && is_row_type(type)) {
    CatalogReader catalog(context);
    return populate_record(json, list_row_fields(RowType{get_definition_id(type)}, catalog), base,
                           context);
  }
  if (kind == JsonKind::kString || !is_array_type(type)) {
    const bool is_decoded = kind == JsonKind::kString && type != kJson && type != kJsonb;
    const Value text =
        is_decoded ? Value::from_string(decode_json_string(json)) : Value::from_string(json);
    const std::optional<Value> value = parse_by_modifier(type, modifier, text.get_string());
    return convert_value(value.value_or(text), value ? type : kUnknown, type, modifier, context);
  }
  if (kind != JsonKind::kArray)
    throw_sql_error(sqlstate::kInvalidTextRepresentation, "expected JSON array");
  std::vector<Value> elements;
  for (JsonIterator iterator(json); const auto member = iterator.read_next();) {
    context.access.check_interrupts();
    if (get_json_kind(member->value) == JsonKind::kArray)
      throw_unsupported("a multidimensional array");
    elements.push_back(convert_json(member->value, get_element_type(type), modifier, {}, context));
    check_value_size(elements.size() * sizeof(Value));
  }
  return Value::from_array(std::move(elements));
}

Value populate_record(std::string_view json, std::span<const RecordField> fields, const Value& base,
                      ExecutionContext& context) {
  if (get_json_kind(json) != JsonKind::kObject)
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    "cannot populate a record from a JSON value that is no object");
  std::vector<Value> values(fields.size());
  if (!base.is_null()) {
    if (!std::ranges::equal(base.get_field_types(), fields, {}, {}, &RecordField::type_id))
      throw_sql_error(sqlstate::kDatatypeMismatch,
                      "function return row and query-specified return row do not match");
    std::ranges::copy(base.get_elements(), values.begin());
  }
  for (JsonIterator iterator(json); const auto member = iterator.read_next();) {
    context.access.check_interrupts();
    const auto field =
        std::ranges::find(fields, decode_json_string(member->key), &RecordField::name);
    if (field == fields.end()) continue;
    Value& value = values[field - fields.begin()];
    value = convert_json(member->value, field->type_id, field->type_modifier, value, context);
  }
  check_field_domains(fields, values, context);
  return make_record_value(fields, std::move(values));
}

// The arguments are an optional base record, the document, and those of takes_result_fields().
struct RecordCall {
  RecordCall(Arguments arguments, const CallContext& context)
      : base(arguments.size() == 5 ? arguments[0] : Value()),
        document(arguments[arguments.size() - 4]) {
    const Value& record = arguments[arguments.size() - 3];
    const Arguments modifiers = arguments[arguments.size() - 2].get_elements();
    const Arguments domain_ids = arguments.back().get_elements();
    for (std::size_t index = 0; index < record.get_elements().size(); ++index) {
      fields.push_back(
          {.name = std::string(record.get_field_names().get_elements()[index].get_string()),
           .type_id = record.get_field_types()[index],
           .type_modifier = static_cast<TypeModifier>(modifiers[index].get_integer()),
           .domain_id = static_cast<ObjectId>(domain_ids[index].get_integer())});
    }
    if (!base.is_null() && context.argument_types[0] == kRecord) use_base_names();
  }

  // The keys select the fields of the base by their own names, and not by their aliases.
  void use_base_names() {
    const Value& names = base.get_field_names();
    for (std::size_t index = 0; index < std::min(fields.size(), base.get_elements().size());
         ++index) {
      fields[index].name = names.is_null() ? fmt::format("f{}", index + 1)
                                           : std::string(names.get_elements()[index].get_string());
    }
  }

  [[nodiscard]] std::string_view get_json() const {
    return ascii::trim_spaces(document.get_string());
  }

  Value base;
  Value document;
  std::vector<RecordField> fields;
};

Value make_record(Arguments arguments, const CallContext& context) {
  const RecordCall call(arguments, context);
  return call.document.is_null()
             ? call.base
             : populate_record(call.get_json(), call.fields, call.base, *context.execution);
}

// Returns the records as an array, which lowering passes to get_element_generator().
Value make_records(Arguments arguments, const CallContext& context) {
  const RecordCall call(arguments, context);
  if (call.document.is_null()) return {};
  if (get_json_kind(call.get_json()) != JsonKind::kArray)
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    "cannot populate a set of records from a JSON value that is no array");
  std::vector<Value> records;
  std::size_t size = 0;
  for (JsonIterator iterator(call.get_json()); const auto member = iterator.read_next();) {
    context.check_interrupts();
    records.push_back(populate_record(member->value, call.fields, call.base, *context.execution));
    check_encoded_row_size(size += records.back().get_heap_size());
  }
  return Value::from_unbounded_array(std::move(records));
}

}  // namespace

FunctionTable make_json_record_functions() {
  struct Names {
    std::string_view record;
    std::string_view set;
    std::vector<TypeId> parameter_types;
  };
  FunctionTable table;
  for (const Names& names :
       {Names{"json_populate_record", "json_populate_recordset", {kAnyElement, kJson}},
        Names{"jsonb_populate_record", "jsonb_populate_recordset", {kAnyElement, kJsonb}},
        Names{"json_to_record", "json_to_recordset", {kJson}},
        Names{"jsonb_to_record", "jsonb_to_recordset", {kJsonb}}}) {
    Function function{names.record,
                      names.parameter_types,
                      names.parameter_types.size() == 2 ? kAnyElement : kRecord,
                      make_record,
                      Volatility::kStable,
                      /*is_strict=*/false};
    table.functions.push_back(function);
    function.name = names.set;
    function.evaluate = make_records;
    function.create_generator = get_element_generator().create_generator;
    table.functions.push_back(function);
  }
  return table;
}

bool takes_result_fields(const Function& function) {
  return function.evaluate == make_record || function.evaluate == make_records;
}

}  // namespace holdfast::sql
