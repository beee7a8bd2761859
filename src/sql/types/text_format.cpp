// The text half of wire_format.h.
#include <algorithm>

#include "sql/types/ascii.h"
#include "sql/types/bytea.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"
#include "sql/types/json.h"
#include "sql/types/number_format.h"
#include "sql/types/numeric.h"
#include "sql/types/pg_lsn.h"
#include "sql/types/range.h"
#include "sql/types/type_codec.h"
#include "sql/types/type_info.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

bool parse_bool(std::string_view text) {
  const std::string word = ascii::convert_to_lower(ascii::trim_spaces(text));
  const auto is_prefix_of = [&](std::string_view keyword) {
    return !word.empty() && keyword.starts_with(word);
  };
  if (is_prefix_of("true") || is_prefix_of("yes") || word == "on" || word == "1") return true;
  if (is_prefix_of("false") || is_prefix_of("no") || word == "of" || word == "off" || word == "0") {
    return false;
  }
  throw_invalid_input(kBool, text);
}

Value parse_uuid(std::string_view text) {
  std::string_view input = text;
  if (input.starts_with('{') && input.ends_with('}')) input = input.substr(1, input.size() - 2);
  std::string bytes;
  for (int group = 0; group < 8; ++group) {
    if (group > 0) ascii::consume_character(input, '-');
    const std::string_view digits = input.substr(0, 4);
    if (std::ranges::count_if(digits,
                              [](char digit) { return ascii::get_hex_value(digit) >= 0; }) != 4) {
      throw_invalid_input(kUuid, text);
    }
    bytes += decode_hex(digits);
    input.remove_prefix(4);
  }
  if (!input.empty()) throw_invalid_input(kUuid, text);
  return Value::from_string(bytes);
}

void append_uuid(std::string& output, std::string_view bytes) {
  for (const std::size_t size : {4, 2, 2, 2, 6}) {
    ascii::append_hex(output, bytes.substr(0, size));
    bytes.remove_prefix(size);
    if (!bytes.empty()) output.push_back('-');
  }
}

Value parse_single_byte(std::string_view text) {
  if (text.size() != 4 || !text.starts_with('\\')) return Value::from_string(text.substr(0, 1));
  const std::string bytes = decode_octal_escapes(text);
  return Value::from_string(bytes.front() == 0 ? "" : bytes.substr(0, 1));
}

class ArrayParser {
 public:
  ArrayParser(TypeId element_type, std::string_view text, const FormatSettings& settings)
      : element_type_(element_type), text_(text), input_(text), settings_(settings) {}

  Value parse_array() {
    const std::optional<Bounds> bounds = parse_bounds();
    if (!consume_token('{')) throw_malformed();
    std::vector<Value> elements;
    if (!consume_token('}')) {
      std::size_t size = 0;
      do {
        elements.push_back(parse_element());
        check_value_size(size += sizeof(Value) + elements.back().get_heap_size());
      } while (consume_token(','));
      if (!consume_token('}')) throw_malformed();
    }
    if (!ascii::trim_spaces(input_).empty()) throw_malformed();
    if (bounds && bounds->upper - bounds->lower + 1 != std::ssize(elements)) throw_malformed();
    return Value::from_array(std::move(elements), bounds && bounds->lower == 0);
  }

 private:
  struct Bounds {
    std::int64_t lower = 1;
    std::int64_t upper = 0;
  };

  std::int64_t read_bound() {
    const bool is_negative = ascii::consume_sign(input_);
    const auto bound = ascii::parse_number<std::int32_t>(ascii::consume_digits(input_));
    if (!bound) throw_malformed();
    return is_negative ? -*bound : *bound;
  }

  // Parses the optional "[lower:upper]=" or "[upper]=".
  std::optional<Bounds> parse_bounds() {
    if (!consume_token('[')) return std::nullopt;
    Bounds bounds{.upper = read_bound()};
    if (ascii::consume_character(input_, ':')) bounds = {bounds.upper, read_bound()};
    if (!ascii::consume_character(input_, ']')) throw_malformed();
    if (bounds.upper < bounds.lower)
      throw_sql_error(sqlstate::kArraySubscriptError,
                      "upper bound cannot be less than lower bound");
    if (consume_token('[')) throw_unsupported("a multidimensional array");
    if (!consume_token('=')) throw_malformed();
    if (bounds.lower != 0 && bounds.lower != 1)
      throw_unsupported("an array with a lower bound other than 0 or 1");
    return bounds;
  }

  [[noreturn]] void throw_malformed() const {
    throw_formatted_error(sqlstate::kInvalidTextRepresentation, "malformed array literal: {}",
                          quote_input(text_));
  }

  bool consume_token(char token) {
    ascii::skip_spaces(input_);
    return ascii::consume_character(input_, token);
  }

  Value parse_element() {
    if (consume_token('{')) throw_unsupported("a multidimensional array");
    const bool is_quoted = consume_token('"');
    const std::string_view terminators = is_quoted ? "\"" : "\",{}";
    std::string element;
    std::size_t significant_size = 0;  // Excludes unquoted trailing spaces.
    bool has_escape = false;
    while (!input_.empty() && terminators.find(input_.front()) == std::string_view::npos) {
      const bool is_escaped = ascii::consume_character(input_, '\\');
      if (input_.empty()) throw_malformed();
      element.push_back(input_.front());
      input_.remove_prefix(1);
      has_escape = has_escape || is_escaped;
      if (is_quoted || is_escaped || !ascii::is_space(element.back())) {
        significant_size = element.size();
      }
    }
    element.resize(significant_size);
    if (is_quoted ? !ascii::consume_character(input_, '"') : element.empty()) throw_malformed();
    if (!is_quoted && !has_escape && ascii::equals_ignoring_case(element, "null")) return {};
    return parse_text_value(element_type_, element, settings_);
  }

  TypeId element_type_;
  std::string_view text_;
  std::string_view input_;
  const FormatSettings& settings_;
};

// Parses the space-separated format of int2vector and oidvector.
Value parse_vector(TypeId element_type, std::string_view text) {
  std::vector<Value> elements;
  while (ascii::skip_spaces(text), !text.empty()) {
    const std::string_view word = ascii::consume_while(text, std::not_fn(ascii::is_space));
    elements.push_back(Value::from_integer(parse_integer(word, element_type)));
    check_value_size(elements.size() * sizeof(Value));
  }
  return Value::from_array(std::move(elements));
}

// An array escapes a quote with a backslash; a record doubles it.
void append_list_item(std::string& output, TypeId item_type, std::string_view item,
                      bool is_record) {
  const std::string_view special = is_record ? "\"\\(), \t\n\r\v\f" : "\"\\{}, \t\n\r\v\f";
  if (!item.empty() && item.find_first_of(special) == std::string_view::npos &&
      (is_record || !ascii::equals_ignoring_case(item, "null"))) {
    output.append(item);
    return;
  }
  const auto needs_escape = [](char character) { return character == '"' || character == '\\'; };
  const std::size_t size =
      item.size() + static_cast<std::size_t>(std::ranges::count_if(item, needs_escape)) + 2;
  // The escapes double at each level of a nested record.
  if (is_record_type(item_type)) check_value_size(size);
  output.append(size, '"');
  char* cursor = output.data() + output.size() - size + 1;
  for (const char character : item) {
    if (needs_escape(character)) *cursor++ = is_record ? character : '\\';
    *cursor++ = character;
  }
}

void append_list(std::string& output, TypeId type, const Value& list,
                 const FormatSettings& settings) {
  const bool is_record = is_record_type(type);
  const bool is_vector = is_vector_type(type);
  const std::span<const Value> elements = list.get_elements();
  const std::size_t offset = output.size();
  if (list.is_zero_based()) output += fmt::format("[0:{}]=", elements.size() - 1);
  if (!is_vector) output.push_back(is_record ? '(' : '{');
  for (std::size_t index = 0; index < elements.size(); ++index) {
    if (index > 0) output.push_back(is_vector ? ' ' : ',');
    if (elements[index].is_null()) {
      output.append(is_record ? "" : "NULL");
      continue;
    }
    const TypeId item_type = is_record ? list.get_field_types()[index] : get_element_type(type);
    append_list_item(output, item_type, format_text_value(item_type, elements[index], settings),
                     is_record);
    check_row_text_size(output.size() - offset);
  }
  if (!is_vector) output.push_back(is_record ? ')' : '}');
}

}  // namespace

void check_row_text_size(std::size_t size) {
  if (size <= kMaxRowTextSize) return;
  throw_formatted_error(sqlstate::kProgramLimitExceeded,
                        "row text of {} bytes exceeds the maximum of {} bytes", size,
                        kMaxRowTextSize);
}

Value parse_text_value(TypeId type, std::string_view text, const FormatSettings& settings) {
  switch (type) {
    case kBool:
      return Value::from_bool(parse_bool(text));
    case kFloat4:
    case kFloat8:
      return Value::from_float(parse_float(text, type));
    case kNumeric:
      return parse_numeric(text);
    case kName:
      return Value::from_string(truncate_utf8(text, kMaxNameSize));
    case kChar:
      return parse_single_byte(text);
    case kBytea:
      return Value::from_string(text.starts_with("\\x") ? decode_hex(text.substr(2))
                                                        : decode_octal_escapes(text));
    case kUuid:
      return parse_uuid(text);
    case kPgLsn:
      return make_lsn_value(parse_lsn(text));
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return Value::from_integer(parse_datetime(type, text, settings));
    case kInterval:
      return Value::from_interval(parse_interval(text, kNoTypeModifier, settings.input_rules));
    case kJson:
      validate_json(text);
      return Value::from_string(text);
    case kJsonb:
      return Value::from_string(normalize_jsonb(text));
    case kInt2Vector:
    case kOidVector:
      return parse_vector(get_element_type(type), text);
    case kVoid:
      return Value::from_string("");
    default:
      break;
  }
  const TypeInfo& info = get_type_info(type);
  if (info.family == TypeFamily::kInteger) return Value::from_integer(parse_integer(text, type));
  if (info.family == TypeFamily::kArray) {
    return ArrayParser(info.element_type, text, settings).parse_array();
  }
  if (const TypeCodec* codec = find_type_codec(type))
    return codec->parse_text(type, text, settings);
  if (info.category == TypeCategory::kPseudo || info.category == TypeCategory::kEnum) {
    throw_unsupported(fmt::format("input of type {}", info.sql_name));
  }
  return Value::from_string(text);
}

void append_text_value(std::string& output, TypeId type, const Value& value,
                       const FormatSettings& settings) {
  switch (type) {
    case kBool:
      return output.push_back(value.get_bool() ? 't' : 'f');
    case kFloat4:
    case kFloat8:
      return append_float(output, value.get_float(), type, settings.extra_float_digits);
    case kNumeric:
      return append_numeric(output, value);
    case kChar:
      if (value.get_string() == "\\") break;
      return append_octal_escapes(output, value.get_string());
    case kBytea:
      return ascii::append_hex(output.append("\\x"), value.get_string());
    case kUuid:
      return append_uuid(output, value.get_string());
    case kPgLsn:
      output += format_lsn(get_lsn(value));
      return;
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return append_datetime(output, type, value.get_integer(), settings.time_zone);
    case kInterval:
      if (settings.has_iso_intervals) return append_iso_interval(output, value.get_interval());
      return append_interval(output, value.get_interval());
    default:
      break;
  }
  if (value.get_kind() == Value::Kind::kInteger) {
    ascii::append_integer(output, value.get_integer());
  } else if (value.get_kind() == Value::Kind::kList) {
    append_list(output, type, value, settings);
  } else if (const TypeCodec* codec = find_type_codec(type)) {
    codec->append_text(output, type, value, settings);
  } else {
    output.append(is_enum_type(type) ? get_enum_label(value.get_string()) : value.get_string());
  }
}

std::string format_text_value(TypeId type, const Value& value, const FormatSettings& settings) {
  std::string text;
  append_text_value(text, type, value, settings);
  return text;
}

bool is_text_format_session_dependent(TypeId type) {
  const TypeInfo& info = get_type_info(type);
  if (info.family == TypeFamily::kArray) return is_text_format_session_dependent(info.element_type);
  if (info.family == TypeFamily::kRange)
    return is_text_format_session_dependent(find_range_type(type)->subtype);
  return info.category == TypeCategory::kDateTime || info.family == TypeFamily::kFloat ||
         info.family == TypeFamily::kInterval || info.family == TypeFamily::kRecord;
}

}  // namespace holdfast::sql
