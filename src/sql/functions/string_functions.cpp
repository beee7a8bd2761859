// Functions of text and bytea.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/functions/builtin_functions.h"
#include "sql/functions/string_search.h"
#include "sql/types/unicode.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::int64_t;
using std::string_view;

std::string concatenate_strings(string_view left, string_view right) {
  return std::string(left).append(right);
}

Value concatenate_with_cast(Arguments arguments, const CallContext& context) {
  return Value::from_string(cast_argument_to_text(arguments, 0, context)
                                .append(cast_argument_to_text(arguments, 1, context)));
}

Value join_arguments(Arguments arguments, std::size_t first_index, string_view separator,
                     const CallContext& context) {
  std::string text;
  bool has_part = false;
  for (std::size_t index = first_index; index < arguments.size(); ++index) {
    if (arguments[index].is_null()) continue;
    if (std::exchange(has_part, true)) text += separator;
    text += format_argument(arguments, index, context);
    check_value_size(text.size());
  }
  return Value::from_string(text);
}

// Returns the first `length` characters of text, or bytes of bytea.
string_view get_prefix(TypeId type, string_view text, int64_t length) {
  length = std::max<int64_t>(length, 0);
  return type == kBytea ? text.substr(0, length) : get_character_prefix(text, length);
}

string_view get_suffix(TypeId type, string_view text, int64_t skipped_length) {
  return text.substr(get_prefix(type, text, skipped_length).size());
}

int64_t get_length(string_view text) { return static_cast<int64_t>(count_characters(text)); }

void check_substring_length(int64_t length) {
  if (length >= 0) return;
  throw_formatted_error(sqlstate::kSubstringError, "negative substring length {} is not allowed",
                        length);
}

Value get_substring(Arguments arguments, const CallContext& context) {
  string_view text = arguments[0].get_string();
  const int64_t offset = arguments[1].get_integer() - 1;
  if (arguments.size() > 2) {
    check_substring_length(arguments[2].get_integer());
    text = get_prefix(context.result_type, text, offset + arguments[2].get_integer());
  }
  return Value::from_string(get_suffix(context.result_type, text, offset));
}

Value overlay_text(Arguments arguments, const CallContext& context) {
  const TypeId type = context.result_type;
  const string_view text = arguments[0].get_string();
  const string_view replacement = arguments[1].get_string();
  const int64_t offset = arguments[2].get_integer() - 1;
  check_substring_length(offset);
  const int64_t length = arguments.size() > 3 ? arguments[3].get_integer()
                         : type == kBytea     ? std::ssize(replacement)
                                              : get_length(replacement);
  return Value::from_string(concatenate_strings(get_prefix(type, text, offset), replacement)
                                .append(get_suffix(type, text, offset + length)));
}

int64_t find_position(string_view text, string_view pattern, const CallContext& context) {
  const std::size_t index = find_substring(text, pattern);
  if (index == string_view::npos || (text.empty() && context.argument_types[0] == kBit)) return 0;
  const string_view prefix = text.substr(0, index);
  return 1 + (context.argument_types[0] == kBytea ? std::ssize(prefix) : get_length(prefix));
}

template <bool kTrimsLeft, bool kTrimsRight>
Value trim_text(Arguments arguments, const CallContext&) {
  absl::flat_hash_set<char32_t> trimmed;
  for (string_view rest = arguments.size() > 1 ? arguments[1].get_string() : " "; !rest.empty();) {
    trimmed.insert(read_code_point(rest));
  }
  string_view text = arguments[0].get_string();
  for (string_view rest = text;
       kTrimsLeft && !rest.empty() && trimmed.contains(read_code_point(rest));) {
    text = rest;
  }
  while (kTrimsRight && !text.empty()) {
    const string_view prefix = truncate_utf8(text, text.size() - 1);
    string_view last = text.substr(prefix.size());
    if (!trimmed.contains(read_code_point(last))) break;
    text = prefix;
  }
  return Value::from_string(text);
}

std::string repeat_text(string_view text, int64_t count) {
  const std::size_t size = text.size() * std::max<int64_t>(count, 0);
  check_value_size(size);
  std::string result(text.substr(0, size));
  result.reserve(size);
  while (result.size() < size) result.append(result, 0, size - result.size());
  return result;
}

template <bool kPadsLeft>
Value pad_text(Arguments arguments, const CallContext&) {
  const int64_t length = arguments[1].get_integer();
  const string_view text = get_prefix(kText, arguments[0].get_string(), length);
  const string_view fill = arguments.size() > 2 ? arguments[2].get_string() : " ";
  const int64_t padding_length = length - get_length(text);
  if (padding_length <= 0 || fill.empty()) return Value::from_string(text);
  const std::string padding =
      repeat_text(fill, padding_length / get_length(fill))
          .append(get_prefix(kText, fill, padding_length % get_length(fill)));
  return Value::from_string(kPadsLeft ? concatenate_strings(padding, text)
                                      : concatenate_strings(text, padding));
}

std::string replace_text(string_view text, string_view pattern, string_view replacement) {
  if (pattern.empty()) return std::string(text);
  std::string result;
  bool has_part = false;
  visit_parts(text, pattern, [&](string_view part) {
    if (std::exchange(has_part, true)) result += replacement;
    check_value_size(result.append(part).size());
  });
  return result;
}

std::string translate_text(string_view text, string_view sources, string_view targets) {
  absl::flat_hash_map<char32_t, char32_t> mapping;  // A target of 0 deletes the character.
  while (!sources.empty()) {
    mapping.emplace(read_code_point(sources), targets.empty() ? 0 : read_code_point(targets));
  }
  std::string result;
  while (!text.empty()) {
    char32_t code_point = read_code_point(text);
    if (const auto entry = mapping.find(code_point); entry != mapping.end())
      code_point = entry->second;
    if (code_point != 0) append_code_point(result, code_point);
  }
  return result;
}

string_view get_part(string_view text, string_view delimiter, int64_t position) {
  if (position == 0)
    throw_sql_error(sqlstate::kInvalidParameterValue, "field position must not be zero");
  if (delimiter.empty()) return std::abs(position) == 1 ? text : "";
  if (position < 0) {
    ++position;
    visit_parts(text, delimiter, [&](string_view) { ++position; });
  }
  string_view result;
  visit_parts(text, delimiter, [&](string_view part) {
    if (--position == 0) result = part;
  });
  return result;
}

std::string reverse_text(string_view text) {
  std::string result(text.size(), '\0');
  while (!text.empty()) {
    const string_view character = get_character_prefix(text, 1);
    text.remove_prefix(character.size());
    character.copy(&result[text.size()], character.size());
  }
  return result;
}

template <Locale kLocale>
std::string capitalize_words(string_view text) {
  std::string result;
  for (bool is_in_word = false; !text.empty();) {
    const char32_t code_point = read_code_point(text);
    append_code_point(result, is_in_word ? map_to_lowercase(code_point, kLocale)
                                         : map_to_uppercase(code_point, kLocale));
    is_in_word = is_in_class(code_point, CharacterClass::kAlphanumeric, kLocale);
  }
  return result;
}

template <Locale kLocale>
void add_case_functions(FunctionBuilder& builder) {
  builder.add_function("lower", {kText}, kText,
                       [](string_view text) { return map_to_lowercase(text, kLocale); });
  builder.add_function("upper", {kText}, kText,
                       [](string_view text) { return map_to_uppercase(text, kLocale); });
  builder.add_function("initcap", {kText}, kText, call_adapted<capitalize_words<kLocale>>);
}

std::string make_character(int64_t code_point) {
  if (code_point <= 0 || code_point > 0x10FFFF || (code_point >= 0xD800 && code_point <= 0xDFFF)) {
    throw_formatted_error(
        code_point < 0 ? sqlstate::kInvalidParameterValue : sqlstate::kProgramLimitExceeded,
        "code point {} is not a valid character", code_point);
  }
  std::string text;
  append_code_point(text, static_cast<char32_t>(code_point));
  return text;
}

void add_length_functions(FunctionBuilder& builder) {
  const auto get_size = [](string_view bytes) { return bytes.size(); };
  for (const string_view name : {"length", "char_length", "character_length"}) {
    builder.add_function(name, {kText}, kInt4, call_adapted<get_length>);
  }
  builder.add_function("length", {kBytea}, kInt4, get_size);
  for (const TypeId type : {kText, kBpchar, kBytea})
    builder.add_function("octet_length", {type}, kInt4, get_size);
  for (const TypeId type : {kText, kBytea}) {
    builder.add_function("bit_length", {type}, kInt4,
                         [](string_view bytes) { return 8 * bytes.size(); });
  }
}

void add_concatenation_functions(FunctionBuilder& builder) {
  for (const TypeId type : {kText, kBytea, kVarbit}) {
    builder.add_operator("||", {type, type}, type, call_adapted<concatenate_strings>);
  }
  builder.add_operator("||", {kText, kAnyNonArray}, kText, concatenate_with_cast,
                       Volatility::kStable);
  builder.add_operator("||", {kAnyNonArray, kText}, kText, concatenate_with_cast,
                       Volatility::kStable);
  const auto concatenate = [](Arguments arguments, const CallContext& context) {
    return join_arguments(arguments, 0, "", context);
  };
  builder.add_variadic_function("concat", {kAny}, kText, concatenate, Volatility::kStable);
  const auto join = [](Arguments arguments, const CallContext& context) {
    return arguments[0].is_null()
               ? Value()
               : join_arguments(arguments, 1, arguments[0].get_string(), context);
  };
  builder.add_variadic_function("concat_ws", {kText, kAny}, kText, join, Volatility::kStable);
}

}  // namespace

void add_string_functions(FunctionBuilder& builder) {
  add_length_functions(builder);
  add_concatenation_functions(builder);
  for (const TypeId type : {kText, kBytea, kBit}) {
    builder.add_with_optional_parameter("overlay", {type, type, kInt4, kInt4}, type, overlay_text);
    builder.add_with_optional_parameter("substring", {type, kInt4, kInt4}, type, get_substring);
    builder.add_with_optional_parameter("substr", {type, kInt4, kInt4}, type, get_substring);
    builder.add_function("position", {type, type}, kInt4, call_adapted<find_position>);
  }
  builder.add_with_optional_parameter("btrim", {kText, kText}, kText, trim_text<true, true>);
  builder.add_with_optional_parameter("ltrim", {kText, kText}, kText, trim_text<true, false>);
  builder.add_with_optional_parameter("rtrim", {kText, kText}, kText, trim_text<false, true>);
  builder.add_with_optional_parameter("lpad", {kText, kInt4, kText}, kText, pad_text<true>);
  builder.add_with_optional_parameter("rpad", {kText, kInt4, kText}, kText, pad_text<false>);
  builder.add_function("strpos", {kText, kText}, kInt4, call_adapted<find_position>);
  builder.add_function("left", {kText, kInt4}, kText, [](string_view text, int64_t length) {
    return get_prefix(kText, text, length < 0 ? get_length(text) + length : length);
  });
  builder.add_function("right", {kText, kInt4}, kText, [](string_view text, int64_t length) {
    return get_suffix(kText, text, length < 0 ? -length : get_length(text) - length);
  });
  const auto has_prefix = [](string_view text, string_view prefix) {
    return text.starts_with(prefix);
  };
  builder.add_function("starts_with", {kText, kText}, kBool, has_prefix);
  builder.add_operator("^@", {kText, kText}, kBool, has_prefix);
  builder.add_with_locales(add_case_functions<Locale::kUnicode>,
                           add_case_functions<Locale::kAscii>);
  builder.add_function("repeat", {kText, kInt4}, kText, call_adapted<repeat_text>);
  builder.add_function("replace", {kText, kText, kText}, kText, call_adapted<replace_text>);
  builder.add_function("translate", {kText, kText, kText}, kText, call_adapted<translate_text>);
  builder.add_function("split_part", {kText, kText, kInt4}, kText, call_adapted<get_part>);
  builder.add_function("reverse", {kText}, kText, call_adapted<reverse_text>);
  builder.add_function("chr", {kInt4}, kText, call_adapted<make_character>);
  builder.add_function("ascii", {kText}, kInt4,
                       [](string_view text) { return text.empty() ? 0 : read_code_point(text); });
}

}  // namespace holdfast::sql
