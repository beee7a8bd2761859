// Functions and aggregates that build json, which is normalized if the result type is jsonb.
#include "sql/functions/builtin_functions.h"
#include "sql/functions/large_values.h"
#include "sql/types/ascii.h"
#include "sql/types/datetime.h"
#include "sql/types/json.h"
#include "sql/types/type_info.h"
#include "sql/types/value_archive.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

void append_as_json(std::string& output, TypeId type, const Value& value,
                    const FormatSettings& settings);

void append_list_as_json(std::string& output, TypeId type, const Value& list,
                         const FormatSettings& settings) {
  const bool is_record = is_record_type(type);
  JsonWriter writer(output, is_record ? JsonKind::kObject : JsonKind::kArray, ",", ":");
  for (std::size_t index = 0; index < list.get_elements().size(); ++index) {
    if (is_record) {
      const Value& names = list.get_field_names();
      writer.begin_field(names.is_null() ? fmt::format("f{}", index + 1)
                                         : std::string(names.get_elements()[index].get_string()));
    } else {
      writer.begin_element();
    }
    append_as_json(output, is_record ? list.get_field_types()[index] : get_element_type(type),
                   list.get_elements()[index], settings);
  }
  writer.finish_container();
}

// Like format_text_value, with JSON's spelling of Booleans and timestamps.
std::string format_scalar(TypeId type, const Value& value, const FormatSettings& settings) {
  if (type == kBool) return value.get_bool() ? "true" : "false";
  if (type != kTimestamp && type != kTimestampTz) return format_text_value(type, value, settings);
  std::string text;
  append_datetime(text, type, value.get_integer(), settings.time_zone, DateTimeStyle::kJson);
  return text;
}

void append_as_json(std::string& output, TypeId type, const Value& value,
                    const FormatSettings& settings) {
  if (value.get_kind() == Value::Kind::kList)
    return append_list_as_json(output, type, value, settings);
  const std::string text = value.is_null() ? "null" : format_scalar(type, value, settings);
  const bool is_number =
      is_integer_type(type) || type == kNumeric || type == kFloat4 || type == kFloat8;
  if (value.is_null() || type == kBool || type == kJson || type == kJsonb ||
      (is_number && ascii::is_digit(text.back()))) {
    output.append(text);
  } else {
    append_json_string(output, text);
  }
}

void append_argument(std::string& output, Arguments arguments, std::size_t index,
                     const CallContext& context) {
  output += print_argument(append_as_json, arguments, index, context);
}

std::string format_key(Arguments arguments, std::size_t index, const CallContext& context) {
  const TypeId type = context.argument_types[index];
  if (arguments[index].is_null() || type == kJson || type == kJsonb ||
      arguments[index].get_kind() == Value::Kind::kList) {
    throw_formatted_error(sqlstate::kInvalidParameterValue,
                          "argument {} is an object key, so it must be a scalar that is not null",
                          index + 1);
  }
  return format_scalar(type, arguments[index], context.get_format_settings());
}

Value parse_document(std::string_view json, const CallContext& context) {
  if (context.result_type == kJsonb) return Value::from_string(normalize_jsonb(json));
  validate_json(json);  // Enforces kMaxJsonDepth.
  return Value::from_string(json);
}

Value make_document(std::string_view json, const CallContext& context) {
  return convert_large_bytes<parse_document>(json, context);
}

Value convert_to_json(Arguments arguments, const CallContext& context) {
  std::string json;
  append_argument(json, arguments, 0, context);
  return make_document(json, context);
}

// Appends one element for each argument, or one field for each pair of arguments.
// `list_prefix` precedes each later element that is an array or a record.
template <JsonKind kKind>
void append_members(std::string& json, JsonWriter& writer, Arguments arguments,
                    const CallContext& context, std::string_view list_prefix = {}) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (kKind == JsonKind::kObject) {
      writer.begin_field(format_key(arguments, index++, context));
    } else {
      const bool is_first = json.size() == 1;
      writer.begin_element();
      if (!is_first && arguments[index].get_kind() == Value::Kind::kList) json += list_prefix;
    }
    append_argument(json, arguments, index, context);
  }
}

template <JsonKind kKind>
Value build_container(Arguments arguments, const CallContext& context) {
  if (kKind == JsonKind::kObject && arguments.size() % 2 != 0) {
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    "argument list must have even number of elements");
  }
  std::string json;
  JsonWriter writer(json, kKind, ", ", " : ");
  append_members<kKind>(json, writer, arguments, context);
  writer.finish_container();
  return make_document(json, context);
}

template <JsonKind kKind>
class JsonAccumulator final : public Accumulator {
 public:
  void add_row(Arguments arguments, const CallContext& context) override {
    if (kKind == JsonKind::kObject && json_.size() == 1) json_.push_back(' ');
    append_members<kKind>(json_, writer_, arguments, context, "\n ");
  }
  [[nodiscard]] Value get_result(const CallContext& context) const override {
    if (json_.size() == 1) return {};
    return make_document(json_ + (kKind == JsonKind::kObject ? " }" : "]"), context);
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return json_.size(); }
  void serialize_state(ValueArchive& archive) override {
    bool has_members = json_.size() > 1;
    archive.serialize_fields(has_members);
    if (archive.is_loading() && has_members) writer_.begin_element();
    archive.serialize_fields(json_);
  }

 private:
  std::string json_;
  JsonWriter writer_{json_, kKind, ", ", " : "};
};

}  // namespace

void add_json_constructors(FunctionBuilder& builder) {
  constexpr Volatility kStable = Volatility::kStable;
  for (const TypeId type : {kJson, kJsonb}) {
    const bool is_json = type == kJson;
    const auto add_builder = [&](std::string_view name, ScalarFunction evaluate) {
      builder.add_function(name, {}, type, evaluate);
      builder.add_variadic_function(name, {kAny}, type, evaluate, kStable);
    };
    add_builder(is_json ? "json_build_array" : "jsonb_build_array",
                build_container<JsonKind::kArray>);
    add_builder(is_json ? "json_build_object" : "jsonb_build_object",
                build_container<JsonKind::kObject>);
    builder.add_function(is_json ? "to_json" : "to_jsonb", {kAnyElement}, type, convert_to_json,
                         kStable);
    builder
        .add_aggregate<JsonAccumulator<JsonKind::kArray>>(is_json ? "json_agg" : "jsonb_agg",
                                                          {kAnyElement}, type)
        .is_strict = false;
    builder
        .add_aggregate<JsonAccumulator<JsonKind::kObject>>(
            is_json ? "json_object_agg" : "jsonb_object_agg", {kAny, kAny}, type)
        .is_strict = false;
  }
  builder.add_function("array_to_json", {kAnyArray}, kJson, convert_to_json, kStable);
  builder.add_function("row_to_json", {kRecord}, kJson, convert_to_json, kStable);
}

}  // namespace holdfast::sql
