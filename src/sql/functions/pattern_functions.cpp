// LIKE, and the translation of SIMILAR TO to a regular expression.
#include "sql/functions/builtin_functions.h"
#include "sql/types/ascii.h"
#include "sql/types/unicode.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::string_view;

constexpr std::size_t kStepsPerInterruptCheck = 1 << 12;

string_view consume_utf8_character(string_view& text) {
  const string_view character = get_character_prefix(text, 1);
  text.remove_prefix(character.size());
  return character;
}

// Removes the leading characters of `text` at which the non-empty `pattern` cannot start to match.
string_view skip_to_first_byte(string_view text, string_view pattern) {
  if (pattern[0] == '%' || pattern[0] == '_' || pattern[0] == '\\') return text;
  return text.substr(std::min(text.find(pattern[0]), text.size()));
}

// Backtracks only to the latest '%', so it needs no recursion.
bool match_like(string_view text, string_view pattern, const CallContext& context) {
  std::optional<string_view> retry_pattern;
  string_view retry_text;
  for (std::size_t step_count = 1; !text.empty(); ++step_count) {
    if (step_count % kStepsPerInterruptCheck == 0) context.check_interrupts();
    if (ascii::consume_character(pattern, '%')) {
      if (pattern.empty()) return true;
      retry_pattern = pattern;
      text = retry_text = skip_to_first_byte(text, pattern);
      continue;
    }
    if (ascii::consume_character(pattern, '_')) {
      consume_utf8_character(text);
      continue;
    }
    if (ascii::consume_character(pattern, '\\') && pattern.empty()) {
      throw_sql_error(sqlstate::kInvalidEscapeSequence,
                      "LIKE pattern must not end with escape character");
    }
    if (!pattern.empty() && pattern[0] == text[0]) {
      pattern.remove_prefix(1);
      text.remove_prefix(1);
      continue;
    }
    if (!retry_pattern) return false;
    consume_utf8_character(retry_text);
    pattern = *retry_pattern;
    text = retry_text = skip_to_first_byte(retry_text, pattern);
  }
  return pattern.find_first_not_of('%') == string_view::npos;
}

void check_escape_string(string_view escape) {
  if (count_characters(escape) <= 1) return;
  throw_formatted_error(sqlstate::kInvalidEscapeSequence,
                        "escape string {} must be empty or one character", quote_input(escape));
}

// Rewrites `pattern` to use the backslash as its escape character.
std::string convert_like_escape(string_view pattern, string_view escape) {
  check_escape_string(escape);
  std::string result;
  while (!pattern.empty()) {
    const string_view character = consume_utf8_character(pattern);
    if (character == escape || character == "\\") result.push_back('\\');
    result.append(character == escape ? consume_utf8_character(pattern) : character);
  }
  return result;
}

// Removes the rest of a bracket expression from `pattern`, and appends it as a regular expression.
void convert_bracket_expression(string_view& pattern, string_view escape, std::string& regex) {
  if (escape != "^" && ascii::consume_character(pattern, '^')) regex += '^';
  if (escape != "]" && ascii::consume_character(pattern, ']')) regex += ']';
  for (int depth = 1; depth > 0 && !pattern.empty();) {
    const string_view character = consume_utf8_character(pattern);
    if (character == escape) {
      regex.append("\\").append(consume_utf8_character(pattern));
      continue;
    }
    regex.append(character == "\\" ? "\\\\" : character);
    depth += static_cast<int>(character == "[") - static_cast<int>(character == "]");
  }
}

template <Locale kLocale>
bool match_like_ignoring_case(string_view text, string_view pattern, const CallContext& context) {
  return match_like(map_to_lowercase(text, kLocale), map_to_lowercase(pattern, kLocale), context);
}

template <Locale kLocale>
void add_ilike_operators(FunctionBuilder& builder) {
  add_match_operators<match_like_ignoring_case<kLocale>>(builder, "~~*", "!~~*");
}

}  // namespace

void add_pattern_functions(FunctionBuilder& builder) {
  add_match_operators<match_like>(builder, "~~", "!~~");
  builder.add_with_locales(add_ilike_operators<Locale::kUnicode>,
                           add_ilike_operators<Locale::kAscii>);
  builder.add_function("like_escape", {kText, kText}, kText, call_adapted<convert_like_escape>);
  builder.add_with_optional_parameter("similar_to_escape", {kText, kText}, kText,
                                      convert_similar_to_regex);
}

Value convert_similar_to_regex(Arguments arguments, const CallContext&) {
  // Two escaped quotes enclose the part that substring() returns.
  constexpr auto kSeparators = std::to_array<string_view>({"){1,1}?(", "){1,1}(?:"});
  const string_view escape = arguments.size() > 1 ? arguments[1].get_string() : "\\";
  check_escape_string(escape);
  std::string regex = "^(?:";
  std::size_t separator_count = 0;
  for (string_view pattern = arguments[0].get_string(); !pattern.empty();) {
    const string_view character = consume_utf8_character(pattern);
    if (character == escape && ascii::consume_character(pattern, '"')) {
      if (separator_count == kSeparators.size()) {
        throw_sql_error(SqlState{"2200C"},
                        "SQL regular expression has more than two escape-double-quote separators");
      }
      regex.append(kSeparators.at(separator_count++));
    } else if (character == escape) {
      if (!pattern.empty()) regex.append("\\").append(consume_utf8_character(pattern));
    } else if (character == "[") {
      convert_bracket_expression(pattern, escape, regex.append(character));
    } else if (character == "%" || character == "_") {
      regex.append(character == "%" ? ".*" : ".");
    } else if (character == "(") {
      regex.append("(?:");
    } else {
      regex.append(character.find_first_of("\\.^$") == 0 ? "\\" : "").append(character);
    }
  }
  return Value::from_string(regex + ")$");
}

}  // namespace holdfast::sql
