#include "common/fiber.h"
#include "sql/functions/builtin_functions.h"
#include "sql/functions/large_values.h"
#include "sql/types/ascii.h"
#include "sql/types/json.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

void append_without_nulls(std::string& output, std::string_view json, bool strips_arrays) {
  check_stack_depth();
  if (!is_json_container(json)) {
    output += json;
    return;
  }
  JsonWriter writer(output, get_json_kind(json), ",", ":");
  for (JsonIterator members(json); const auto member = members.read_next();) {
    if (member->value == "null" && (strips_arrays || !member->key.empty())) continue;
    writer.begin_member(*member);
    append_without_nulls(output, member->value, strips_arrays);
  }
  writer.finish_container();
}

Value convert_to_jsonb(std::string_view json, const CallContext& /*context*/) {
  return Value::from_string(normalize_jsonb(json));
}

Value make_result(const std::string& json, const CallContext& context) {
  return context.result_type == kJsonb ? convert_large_bytes<convert_to_jsonb>(json, context)
                                       : Value::from_string(json);
}

Value strip_nulls(Arguments arguments, const CallContext& context) {
  std::string json;
  append_without_nulls(json, ascii::trim_spaces(arguments[0].get_string()),
                       arguments.size() > 1 && arguments[1].get_bool());
  return make_result(json, context);
}

// The arguments are an array of keys and one of values, or one array in which they alternate.
Value build_object(Arguments arguments, const CallContext& context) {
  const Arguments keys = arguments.front().get_elements();
  const Arguments values = arguments.back().get_elements();
  const std::size_t stride = arguments.size() == 1 ? 2 : 1;
  if (keys.size() != values.size() || keys.size() % stride != 0)
    throw_sql_error(SqlState{"2202E"}, "the numbers of keys and of values differ");
  std::string json;
  JsonWriter writer(json, JsonKind::kObject, ", ", " : ");
  for (std::size_t index = 0; index < keys.size(); index += stride) {
    context.check_interrupts();
    if (keys[index].is_null())
      throw_sql_error(sqlstate::kNullValueNotAllowed, "null value not allowed for object key");
    writer.begin_field(keys[index].get_string());
    if (const Value& value = values[index + stride - 1]; value.is_null()) {
      json += "null";
    } else {
      append_json_string(json, value.get_string());
    }
    check_value_size(json.size());
  }
  writer.finish_container();
  return make_result(json, context);
}

}  // namespace

void add_json_editing_functions(FunctionBuilder& builder) {
  for (const TypeId type : {kJson, kJsonb}) {
    builder.add_with_optional_parameter(type == kJson ? "json_strip_nulls" : "jsonb_strip_nulls",
                                        {type, kBool}, type, strip_nulls);
    builder.add_with_optional_parameter(type == kJson ? "json_object" : "jsonb_object",
                                        {kTextArray, kTextArray}, type, build_object);
  }
}

}  // namespace holdfast::sql
