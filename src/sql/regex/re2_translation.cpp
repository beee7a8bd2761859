#include "sql/regex/re2_translation.h"

#include <fmt/format.h>
#include <unicode/uniset.h>

#include <algorithm>
#include <optional>

#include "sql/types/ascii.h"

namespace holdfast::sql::regex {
namespace {

// Removes and returns the text before `terminator`, which is removed too if it is present.
std::string_view consume_until(std::string_view& input, std::string_view terminator) {
  const std::string_view text = input.substr(0, input.find(terminator));
  input.remove_prefix(text.size());
  ascii::consume_prefix(input, terminator);
  return text;
}

std::string format_code_point(UChar32 code_point) {
  return code_point <= 0xFFFF ? fmt::format("\\u{:04X}", code_point)
                              : fmt::format("\\U{:08X}", code_point);
}

// Returns the ranges of a category or a script. `input` starts after \p or \P.
std::optional<std::string> translate_property(std::string_view& input, bool is_negated) {
  std::string_view name = input.substr(0, 1);
  input.remove_prefix(name.size());
  if (name == "{") name = consume_until(input, "}");
  is_negated ^= ascii::consume_character(name, '^');
  UErrorCode status = U_ZERO_ERROR;
  const icu::UnicodeSet members(
      icu::UnicodeString::fromUTF8(fmt::format("[:{}{}:]", is_negated ? "^" : "", name)), status);
  if (status != U_ZERO_ERROR || members.getRangeCount() == 0) return std::nullopt;
  std::string ranges;
  for (std::int32_t index = 0; index < members.getRangeCount(); ++index) {
    ranges += format_code_point(members.getRangeStart(index)) + "-" +
              format_code_point(members.getRangeEnd(index));
  }
  return ranges;
}

std::string escape_punctuation(std::string_view text) {
  std::string result;
  for (const char character : text) {
    if (std::string_view("\\^$.|?*+()[]{}").find(character) != std::string_view::npos)
      result += '\\';
    result += character;
  }
  return result;
}

// Returns the translation of the construct that starts `input`, and removes that construct.
// Without a result, `input` is unspecified.
std::optional<std::string> translate_construct(std::string_view& input, bool is_in_brackets) {
  const bool is_negated = ascii::consume_prefix(input, "\\P");
  if (is_negated || ascii::consume_prefix(input, "\\p")) {
    const std::optional<std::string> ranges = translate_property(input, is_negated);
    return ranges && !is_in_brackets ? "[" + *ranges + "]" : ranges;
  }
  if (ascii::consume_prefix(input, "\\x{"))
    return fmt::format("\\U{:0>8}", consume_until(input, "}"));
  if (is_in_brackets) return std::nullopt;
  if (ascii::consume_prefix(input, "\\z")) return "\\Z";
  if (ascii::consume_prefix(input, "\\Q")) return escape_punctuation(consume_until(input, "\\E"));
  if (!ascii::consume_prefix(input, "(?P<")) return std::nullopt;
  consume_until(input, ">");
  return "(";
}

bool is_character_class(std::string_view atom) {
  return atom == "." || atom.starts_with('[') ||
         (atom.size() == 2 && atom[0] == '\\' &&
          std::string_view("dswDSW").find(atom[1]) != std::string_view::npos);
}

// Returns the text that replaces a {min,max} after `atom` with several smaller repetitions.
std::optional<std::string> split_repetition(std::string_view& input, std::string_view atom) {
  constexpr int kMaxCount = 255;
  constexpr int kMaxRe2Count = 1000;
  if (!is_character_class(atom) || !ascii::consume_character(input, '{')) return std::nullopt;
  const auto min_count = ascii::parse_number<int>(ascii::consume_digits(input));
  const auto max_count = ascii::consume_character(input, ',')
                             ? ascii::parse_number<int>(ascii::consume_digits(input))
                             : min_count;
  const int total_count = max_count.value_or(min_count.value_or(0));
  if (!min_count || total_count <= kMaxCount || total_count > kMaxRe2Count ||
      !ascii::consume_character(input, '}') || input.starts_with('?'))
    return std::nullopt;
  std::string text;
  for (int count = 0; count < total_count; count += kMaxCount) {
    text += fmt::format("{}{{{},{}}}", count > 0 ? atom : "",
                        std::clamp(*min_count - count, 0, kMaxCount),
                        std::min(total_count - count, kMaxCount));
  }
  return max_count ? text : fmt::format("{}{}*", text, atom);
}

// Returns the size of the token that starts `input`, and updates `is_in_brackets`.
std::size_t scan_token(std::string_view input, bool& is_in_brackets) {
  if (input.front() == '\\') return std::min<std::size_t>(2, input.size());
  if (is_in_brackets && input.starts_with("[:") && input.find(":]") != std::string_view::npos)
    return input.find(":]") + 2;
  if (is_in_brackets || input.front() != '[') {
    is_in_brackets &= input.front() != ']';
    return 1;
  }
  is_in_brackets = true;
  // A closing bracket that comes first is a member.
  const std::size_t size = input.starts_with("[^") ? 2 : 1;
  return size + (input.substr(size).starts_with(']') ? 1 : 0);
}

}  // namespace

std::string translate_re2_pattern(std::string_view pattern) {
  if (pattern.starts_with("***")) return std::string(pattern);
  std::string result;
  std::size_t atom_offset = 0;
  for (bool is_in_brackets = false; !pattern.empty();) {
    std::string_view rest = pattern;
    std::optional<std::string> text;
    if (!is_in_brackets) {
      text = split_repetition(rest, std::string_view(result).substr(atom_offset));
      atom_offset = result.size();
    }
    if (!text) {
      rest = pattern;
      text = translate_construct(rest, is_in_brackets);
    }
    if (text) {
      result += *text;
      pattern = rest;
      continue;
    }
    const std::size_t size = scan_token(pattern, is_in_brackets);
    result += pattern.substr(0, size);
    pattern.remove_prefix(size);
  }
  return result;
}

}  // namespace holdfast::sql::regex
