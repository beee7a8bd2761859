#include <algorithm>
#include <cmath>
#include <map>

#include "common/background_job.h"
#include "sql/catalog/oid_input.h"
#include "sql/catalog/standard_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/functions/function_registry.h"
#include "sql/functions/large_values.h"
#include "sql/parser/name_text.h"
#include "sql/types/ascii.h"
#include "sql/types/datetime.h"
#include "sql/types/format_settings.h"
#include "sql/types/json.h"
#include "sql/types/numeric.h"
#include "sql/types/type_info.h"
#include "sql/types/type_oid.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using enum CastContext;

// A cast to a later type is implicit; one to an earlier type is an assignment cast.
constexpr std::array kNumberTypes = {kInt2, kInt4, kInt8, kNumeric, kFloat4, kFloat8};
constexpr std::array kOidTypes = {kOid,     kRegclass,     kRegnamespace,
                                  kRegproc, kRegprocedure, kRegtype};

Value cast_number(const Value& value, TypeId source_type, TypeId target_type) {
  if (is_integer_type(source_type)) {
    const std::int64_t number = value.get_integer();
    if (target_type == kNumeric) return make_numeric(number);
    if (target_type == kFloat4) return Value::from_float(static_cast<float>(number));
    if (target_type == kFloat8) return Value::from_float(static_cast<double>(number));
    return Value::from_integer(check_integer_range(number, target_type));
  }
  if (source_type == kNumeric) {
    if (target_type == kNumeric) return value;
    return is_integer_type(target_type)
               ? Value::from_integer(convert_numeric_to_integer(value, target_type))
               : Value::from_float(convert_numeric_to_float(value, target_type));
  }
  const double number = value.get_float();
  if (target_type == kNumeric) return convert_float_to_numeric(number, source_type);
  if (!is_integer_type(target_type)) {
    return Value::from_float(
        check_float_result(number, target_type, std::isinf(number), number == 0));
  }
  return Value::from_integer(
      check_integer_range(truncate_checked(std::rint(number), target_type), target_type));
}

Value cast_number_argument(const Value& value, const CallContext& context) {
  return cast_number(value, context.argument_types[0], context.result_type);
}

void add_number_casts(FunctionBuilder& builder) {
  for (std::size_t source = 0; source < kNumberTypes.size(); ++source) {
    for (std::size_t target = 0; target < kNumberTypes.size(); ++target) {
      const bool is_widening = source < target;
      const bool is_unchanged = is_widening && get_type_info(kNumberTypes[source]).family ==
                                                   get_type_info(kNumberTypes[target]).family;
      builder.add_cast(kNumberTypes[source], kNumberTypes[target],
                       is_widening ? kImplicit : kAssignment,
                       is_unchanged ? nullptr : &call_adapted<cast_number_argument>);
    }
  }
  builder.add_cast(kInt4, kBool, kExplicit, [](bool is_nonzero) { return is_nonzero; });
  builder.add_cast(kBool, kInt4, kExplicit);
}

// Accepts an OID, a catalog name or an SQL name, and ignores any type modifier.
std::int64_t parse_regtype(std::string_view text, const CallContext& context) {
  if (const auto oid = parse_oid_text(text)) return oid->get_integer();
  if (context.execution != nullptr) {
    CatalogReader catalog(*context.execution);
    if (const auto type = parse_user_type_name(text, catalog)) return get_type_oid(*type);
  }
  // A quoted name is a typname, never an SQL name such as `integer`.
  if (const auto names = parse_identifier_list(text, '.');
      names && text.ends_with('"') &&
      (names->size() == 1 || (names->size() == 2 && names->front() == "pg_catalog"))) {
    return get_type_oid(get_type_by_name(names->back()));
  }
  std::string name = ascii::convert_to_lower(ascii::trim_spaces(text));
  if (name.starts_with("pg_catalog.")) name.erase(0, name.find('.') + 1);
  if (const std::size_t index = name.find('('); index != std::string::npos) {
    name.erase(index, name.find(')') - index + 1);
  }
  const bool is_array = name.ends_with("[]");
  if (is_array) name.resize(name.size() - 2);
  static const std::map<std::string_view, std::string_view> kAliases = {
      {"char", "bpchar"}, {"decimal", "numeric"}, {"float", "float8"}, {"int", "int4"}};
  if (kAliases.contains(name)) name = kAliases.at(name);
  const auto info = std::ranges::find(get_all_types(), name, &TypeInfo::sql_name);
  const TypeId type = info == get_all_types().end() ? get_type_by_name(name) : info->id;
  return get_type_oid(is_array ? get_array_type(type) : type);
}

Value find_regtype(std::string_view text, const CallContext& context) {
  try {
    return Value::from_integer(parse_regtype(text, context));
  } catch (const SqlException& exception) {
    const SqlState state = exception.get_error().sqlstate;
    if (state != sqlstate::kUndefinedObject && state != sqlstate::kFeatureNotSupported) throw;
    return {};
  }
}

std::string format_regtype(std::int64_t oid, const CallContext& context) {
  const auto type = get_type_by_oid(oid);
  if (is_user_type(type)) return find_user_type_name(type, context).value_or(std::to_string(oid));
  return oid == 0 || find_type_info(type) != nullptr ? format_type_name(type) : std::to_string(oid);
}

void add_oid_casts(FunctionBuilder& builder) {
  builder.add_function("to_regtype", {kText}, kRegtype, call_adapted<find_regtype>,
                       Volatility::kStable);
  for (const TypeId type : kOidTypes) {
    for (const TypeId source_type : {kInt2, kInt4}) {
      builder.add_cast(source_type, type, kImplicit,
                       [](std::int64_t number) { return static_cast<std::uint32_t>(number); });
    }
    builder.add_cast(kInt8, type, kImplicit, [](std::int64_t number) {
      return add_checked<std::uint32_t>(number, 0, kOid);
    });
    builder.add_cast(type, kInt4, kAssignment,
                     [](std::int64_t oid) { return static_cast<std::int32_t>(oid); });
    builder.add_cast(type, kInt8, kAssignment);
    builder.add_cast(type, kOid, kImplicit);
    builder.add_cast(kOid, type, kImplicit);
  }
  builder.add_cast(kText, kRegtype, kExplicit, call_adapted<parse_regtype>, Volatility::kStable);
  builder.add_cast(kRegtype, kText, kAssignment, call_adapted<format_regtype>, Volatility::kStable);
}

Value cast_to_string(Arguments arguments, const CallContext& context) {
  return parse_text_value(context.result_type, cast_argument_to_text(arguments, 0, context), {});
}

void add_string_casts(FunctionBuilder& builder) {
  for (const TypeId type : {kText, kVarchar, kBpchar}) {
    builder.add_cast(kUnknown, type, kImplicit);
    builder.add_cast(kText, type, kImplicit);
    builder.add_cast(kVarchar, type, kImplicit);
    builder.add_cast(kName, type, type == kText ? kImplicit : kAssignment);
    builder.add_cast(kBpchar, type, kImplicit, call_adapted<ascii::trim_padding>);
    builder.add_cast(kChar, type, type == kText ? kImplicit : kAssignment, cast_via_text);
    builder.add_cast(type, kChar, kAssignment, cast_via_text);
    builder.add_cast(type, kName, kImplicit, cast_to_string);
    builder.add_cast(kBool, type, kAssignment, cast_to_string);
  }
  builder.add_cast(kPgNodeTree, kText, kImplicit);
  builder.add_cast(kChar, kInt4, kExplicit, [](std::string_view byte) {
    return static_cast<std::int8_t>(byte.empty() ? 0 : byte.front());
  });
}

Value cast_datetime(std::int64_t value, const CallContext& context) {
  if (context.result_type == kTime && !is_finite_timestamp(value)) return {};
  return Value::from_integer(convert_datetime(value, context.argument_types[0], context.result_type,
                                              context.get_format_settings().time_zone));
}

void add_datetime_casts(FunctionBuilder& builder) {
  const auto add_cast = [&](TypeId source_type, TypeId target_type, CastContext context) {
    const bool has_zone = source_type == kTimestampTz || target_type == kTimestampTz;
    builder.add_cast(source_type, target_type, context, call_adapted<cast_datetime>,
                     has_zone ? Volatility::kStable : Volatility::kImmutable);
  };
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    add_cast(kDate, type, kImplicit);
    add_cast(type, kDate, kAssignment);
    add_cast(type, kTime, kAssignment);
  }
  add_cast(kTimestamp, kTimestampTz, kImplicit);
  add_cast(kTimestampTz, kTimestamp, kAssignment);
  builder.add_cast(kTime, kInterval, kImplicit, [](std::int64_t time) { return Interval{time}; });
  builder.add_cast(kInterval, kTime, kAssignment, [](Interval interval) {
    return (interval.microseconds % kMicrosecondsPerDay + kMicrosecondsPerDay) %
           kMicrosecondsPerDay;
  });
}

Value cast_jsonb_scalar(std::string_view json, const CallContext& context) {
  const TypeId type = context.result_type;
  if (get_json_kind(json) == JsonKind::kNull) return {};
  if (get_json_kind(json) != (type == kBool ? JsonKind::kBoolean : JsonKind::kNumber)) {
    throw_formatted_error(sqlstate::kInvalidParameterValue, "cannot cast jsonb value {} to type {}",
                          quote_input(json), format_type_name(type));
  }
  return type == kBool ? Value::from_bool(json == "true")
                       : cast_number(parse_numeric(json), kNumeric, type);
}

}  // namespace

Value get_printable_argument(Arguments arguments, std::size_t index, const CallContext& context) {
  const TypeId type = context.argument_types[index];
  const TypeId element_type = get_element_type(type);
  if (context.execution == nullptr ||
      (!is_record_type(type) && !is_record_type(element_type) && !is_oid_alias_type(element_type)))
    return arguments[index];
  return get_function_registry().name_object_ids(type, arguments[index], *context.execution).second;
}

std::string print_argument(ValuePrinter print, Arguments arguments, std::size_t index,
                           const CallContext& context) {
  Value value = get_printable_argument(arguments, index, context);
  const TypeId type = context.argument_types[index];
  std::string text;
  if (context.execution == nullptr || value.get_kind() != Value::Kind::kList ||
      value.get_heap_size() < Value::kLargeSize) {
    print(text, type, value, context.get_format_settings());
    return text;
  }
  return compute_in_background(
      context.execution->access.get_scheduler(),
      [print, type, value = std::move(value),
       settings = context.get_format_settings()](const auto& /*is_abandoned*/) {
        std::string job_text;
        print(job_text, type, value, settings);
        return job_text;
      },
      [&] { context.check_interrupts(); });
}

std::string format_argument(Arguments arguments, std::size_t index, const CallContext& context) {
  return print_argument(append_text_value, arguments, index, context);
}

std::string cast_argument_to_text(Arguments arguments, std::size_t index,
                                  const CallContext& context) {
  const TypeId type = context.argument_types[index];
  if (type == kBool) return arguments[index].get_bool() ? "true" : "false";
  if (type == kBpchar) return std::string(ascii::trim_padding(arguments[index].get_string()));
  return format_argument(arguments, index, context);
}

Value cast_via_text(Arguments arguments, const CallContext& context) {
  const bool is_literal = context.argument_types[0] == kUnknown && context.execution != nullptr;
  const std::string text = format_argument(arguments, 0, context);
  const FormatSettings& settings =
      is_literal ? context.execution->get_literal_settings() : context.get_format_settings();
  return context.execution == nullptr
             ? parse_text_value(context.result_type, text, settings)
             : parse_input_value(context.execution->access.get_scheduler(), context.result_type,
                                 text, InputFormat::kText, settings,
                                 [&] { context.check_interrupts(); });
}

Value cast_array_elements(Arguments arguments, const CallContext& context) {
  const TypeId source_type = get_element_type(context.argument_types[0]);
  const CallContext element_context{
      {&source_type, 1}, get_element_type(context.result_type), context.execution};
  const Function* cast = get_function_registry()
                             .find_cast(source_type, element_context.result_type, kExplicit)
                             ->function;
  std::vector<Value> elements;
  std::size_t heap_size = 0;
  for (const Value& element : arguments[0].get_elements()) {
    context.check_interrupts();
    elements.push_back(element.is_null() || cast == nullptr
                           ? element
                           : cast->evaluate({&element, 1}, element_context));
    check_value_size(heap_size += elements.back().get_heap_size());
  }
  return Value::from_array(std::move(elements),
                           get_lower_bound(context.argument_types[0], arguments[0]) == 0);
}

void add_casts(FunctionBuilder& builder) {
  add_number_casts(builder);
  add_oid_casts(builder);
  add_string_casts(builder);
  add_datetime_casts(builder);
  builder.add_cast(kJson, kJsonb, kAssignment, call_adapted<normalize_jsonb>);
  builder.add_cast(kJsonb, kJson, kAssignment);
  builder.add_cast(kJsonb, kBool, kExplicit, call_adapted<cast_jsonb_scalar>);
  for (const TypeId type : kNumberTypes) {
    builder.add_cast(kJsonb, type, kExplicit, call_adapted<cast_jsonb_scalar>);
  }
}

}  // namespace holdfast::sql
