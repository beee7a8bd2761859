#include "sql/migration/re2_translation.h"

#include <fmt/format.h>
#include <unicode/uniset.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "common/fiber.h"
#include "common/sql_error.h"
#include "sql/regex/syntax.h"
#include "sql/types/ascii.h"
#include "sql/types/utf8.h"

namespace holdfast::sql::regex {
namespace {

constexpr int kMaxCount = 255;
constexpr int kMaxRe2Count = 1000;
constexpr std::size_t kMaxResultSize = std::size_t{1} << 20;

// Removes and returns the text before `terminator`, which is removed too if it is present.
std::string_view consume_until(std::string_view& input, std::string_view terminator) {
  const std::string_view text = input.substr(0, input.find(terminator));
  input.remove_prefix(text.size());
  ascii::consume_prefix(input, terminator);
  return text;
}

void require_syntax(bool is_valid) {
  if (!is_valid) throw_invalid_pattern("not in the syntax of RE2");
}

std::string format_code_point(UChar32 code_point) {
  if (code_point > 0xFFFF) return fmt::format("\\U{:08X}", code_point);
  if (code_point < ' ' || code_point > '~') return fmt::format("\\u{:04X}", code_point);
  const auto character = static_cast<char>(code_point);
  const bool is_special = std::string_view("\\^$.|?*+()[]{}-").find(character) != std::string::npos;
  return fmt::format("{}{}", is_special ? "\\" : "", character);
}

std::string format_ranges(const icu::UnicodeSet& members) {
  std::string text;
  for (std::int32_t index = 0; index < members.getRangeCount(); ++index) {
    const UChar32 first = members.getRangeStart(index);
    const UChar32 last = members.getRangeEnd(index);
    text += format_code_point(first) + (last == first ? "" : "-" + format_code_point(last));
  }
  return text;
}

icu::UnicodeSet get_ascii_class(std::string_view name) {
  const CharacterSet set =
      parse_pattern(fmt::format("[[:{}:]]", name), {.locale = Locale::kAscii}).sets.at(0);
  icu::UnicodeSet members;
  for (char32_t code_point = 0; code_point < CharacterSet::kAsciiCount; ++code_point) {
    if (set.contains(code_point)) members.add(static_cast<UChar32>(code_point));
  }
  return members;
}

// A translated part of the pattern.
struct Fragment {
  Fragment() = default;
  explicit Fragment(const std::string& plain_text) : text(plain_text), copy_text(plain_text) {}

  void append_fragment(const Fragment& other) {
    text += other.text;
    copy_text += other.copy_text;
    require_syntax(text.size() <= kMaxResultSize);
  }

  std::string text;
  std::string copy_text;  // Without captures, so that a further copy keeps the group numbers.
};

struct Repetition {
  int min_count = 0;
  int max_count = Node::kUnbounded;
};

// Repeats all but the last iteration in several steps of at most kMaxCount.
Fragment split_repetition(const Fragment& atom, Repetition repetition, std::string_view suffix) {
  const int min_count = std::max(repetition.min_count - 1, 0);
  const int total_count = std::max(repetition.max_count - 1, min_count);
  std::string text = "(?:";
  for (int count = 0; count < total_count; count += kMaxCount) {
    text +=
        fmt::format("{}{{{},{}}}{}", atom.copy_text, std::clamp(min_count - count, 0, kMaxCount),
                    std::min(total_count - count, kMaxCount), suffix);
  }
  if (repetition.max_count == Node::kUnbounded)
    text += fmt::format("{}*{}", atom.copy_text, suffix);
  Fragment result(text);
  result.append_fragment(atom);
  result.append_fragment(Fragment(repetition.min_count > 0 ? ")" : fmt::format(")?{}", suffix)));
  return result;
}

// PostgreSQL's options apply to the whole pattern, so each atom spells out RE2's flags.
class Re2Translator {
 public:
  Re2Translator(std::string_view pattern, bool ignores_case)
      : input_(pattern), flags_{.ignores_case = ignores_case} {
    for (const std::string_view token : {"*?", "+?", "??", "}?"})
      takes_longest_match_ &= pattern.find(token) == std::string_view::npos;
  }

  std::string translate_pattern() {
    const std::string_view prefix = flags_.ignores_case ? "(?c)" : "";
    const Fragment body = translate_alternation();
    require_syntax(input_.empty());
    return std::string(prefix) + body.text;
  }

 private:
  struct Flags {
    bool ignores_case = false;
    bool is_multiline = false;
    bool dot_matches_newline = true;
    bool is_ungreedy = false;
  };

  bool consume_token(std::string_view token) { return ascii::consume_prefix(input_, token); }

  Fragment translate_alternation() {
    check_stack_depth();
    Fragment result;
    while (!input_.empty() && !input_.starts_with(')')) {
      if (consume_token("|")) {
        result.append_fragment(Fragment("|"));
      } else if (consume_token("\\Q")) {
        for (std::string_view text = consume_until(input_, "\\E"); !text.empty();) {
          const Fragment literal = format_literal(static_cast<UChar32>(read_code_point(text)));
          result.append_fragment(text.empty() ? translate_quantifier(literal) : literal);
        }
      } else if (const std::optional<std::string_view> constraint = translate_constraint()) {
        // A constraint takes a quantifier only in a group.
        const Fragment group(fmt::format("(?:{})", *constraint));
        const Fragment repeated = translate_quantifier(group);
        result.append_fragment(repeated.text == group.text ? Fragment(std::string(*constraint))
                                                           : repeated);
      } else {
        result.append_fragment(translate_quantifier(translate_atom()));
      }
    }
    return result;
  }

  std::optional<std::string_view> translate_constraint() {
    if (consume_token("^")) return flags_.is_multiline ? "(?<![^\\n])" : "^";
    if (consume_token("$")) return flags_.is_multiline ? "(?![^\\n])" : "$";
    if (consume_token("\\A")) return "\\A";
    if (consume_token("\\z") || consume_token("\\Z")) return "\\Z";
    if (consume_token("\\y") || consume_token("\\m") || consume_token("\\M")) return "\\y";
    if (consume_token("\\Y")) return "\\Y";
    return std::nullopt;
  }

  Fragment translate_atom() {
    require_syntax(!parse_repetition());
    if (consume_token("(")) return translate_group();
    if (consume_token(".")) return Fragment(flags_.dot_matches_newline ? "." : "[^\\n]");
    if (consume_token("[")) return translate_bracket_expression();
    if (const auto members = translate_class_escape()) return Fragment("[" + *members + "]");
    return format_literal(read_character());
  }

  // The result is empty for flags that apply to the rest of the enclosing group.
  Fragment translate_group() {
    const Flags outer_flags = flags_;
    Fragment result("(?:");
    if (consume_token("?P<")) {
      consume_until(input_, ">");
      result.text = "(";
    } else if (consume_token("?")) {
      parse_flags();
      if (consume_token(")")) return {};
      require_syntax(consume_token(":"));
    } else {
      result.text = "(";
    }
    result.append_fragment(translate_alternation());
    require_syntax(consume_token(")"));
    result.append_fragment(Fragment(")"));
    flags_ = outer_flags;
    return result;
  }

  void parse_flags() {
    for (bool is_set = true;;) {
      if (consume_token("-")) {
        is_set = false;
      } else if (consume_token("i")) {
        flags_.ignores_case = is_set;
      } else if (consume_token("m")) {
        flags_.is_multiline = is_set;
      } else if (consume_token("s")) {
        flags_.dot_matches_newline = is_set;
      } else if (consume_token("U")) {
        flags_.is_ungreedy = is_set && !takes_longest_match_;
      } else {
        return;
      }
    }
  }

  // A brace that starts no complete bound is an ordinary character.
  std::optional<Repetition> parse_repetition() {
    if (consume_token("*")) return Repetition{};
    if (consume_token("+")) return Repetition{.min_count = 1};
    if (consume_token("?")) return Repetition{.max_count = 1};
    std::string_view rest = input_;
    if (!ascii::consume_character(rest, '{')) return std::nullopt;
    const auto min_count = ascii::parse_number<int>(ascii::consume_digits(rest));
    const auto max_count = ascii::consume_character(rest, ',')
                               ? ascii::parse_number<int>(ascii::consume_digits(rest))
                               : min_count;
    if (!min_count || !ascii::consume_character(rest, '}')) return std::nullopt;
    input_ = rest;
    const int largest_count = max_count.value_or(*min_count);
    require_syntax(*min_count <= largest_count && largest_count <= kMaxRe2Count);
    return Repetition{*min_count, max_count.value_or(Node::kUnbounded)};
  }

  Fragment translate_quantifier(Fragment atom) {
    const std::string_view start = input_;
    const std::optional<Repetition> repetition = parse_repetition();
    if (!repetition) return atom;
    require_syntax(!atom.text.empty());
    const std::string quantifier(start.substr(0, start.size() - input_.size()));
    const std::string suffix = consume_token("?") != flags_.is_ungreedy ? "?" : "";
    if (std::max(repetition->min_count, repetition->max_count) > kMaxCount)
      return split_repetition(atom, *repetition, suffix);
    atom.append_fragment(Fragment(quantifier + suffix));
    return atom;
  }

  Fragment translate_bracket_expression() {
    std::string text = consume_token("^") ? "[^" : "[";
    do {
      if (const auto members = translate_class_escape()) {
        text += *members;
      } else if (input_.starts_with("[:") && input_.find(":]", 2) != std::string_view::npos) {
        consume_token("[:");
        const bool is_negated = consume_token("^");
        text += format_class(get_ascii_class(consume_until(input_, ":]")), is_negated);
      } else {
        const UChar32 first = read_character();
        const UChar32 last =
            !input_.starts_with("-]") && consume_token("-") ? read_character() : first;
        require_syntax(first <= last);
        text += format_ranges(apply_case_flag({first, last}));
      }
    } while (!consume_token("]"));
    return Fragment(text + "]");
  }

  [[nodiscard]] std::string format_class(const icu::UnicodeSet& members, bool is_negated) const {
    icu::UnicodeSet result = apply_case_flag(members);
    return format_ranges(is_negated ? result.complement() : result);
  }

  // Returns the members of a class such as \d or \p{Greek}, for a bracket expression.
  std::optional<std::string> translate_class_escape() {
    const bool is_complement = input_.size() > 1 && input_[1] != ascii::to_lower(input_[1]);
    if (consume_token("\\d") || consume_token("\\D"))
      return format_class(get_ascii_class("digit"), is_complement);
    if (consume_token("\\s") || consume_token("\\S"))
      return format_class(get_ascii_class("space").remove('\v'), is_complement);
    if (consume_token("\\w") || consume_token("\\W"))
      return format_class(get_ascii_class("word"), is_complement);
    bool is_negated = consume_token("\\P");
    if (!is_negated && !consume_token("\\p")) return std::nullopt;
    std::string_view name = input_.substr(0, 1);
    input_.remove_prefix(name.size());
    if (name == "{") name = consume_until(input_, "}");
    is_negated ^= ascii::consume_character(name, '^');
    UErrorCode status = U_ZERO_ERROR;
    const icu::UnicodeSet members(icu::UnicodeString::fromUTF8(fmt::format("[:{}:]", name)),
                                  status);
    require_syntax(status == U_ZERO_ERROR);
    return format_class(members, is_negated);
  }

  // Reads a character or an escape that stands for one.
  UChar32 read_character() {
    const bool is_escape = consume_token("\\");
    require_syntax(!input_.empty());
    if (is_escape && input_.starts_with('0')) return read_number(8, input_.substr(0, 3));
    if (is_escape && consume_token("x")) {
      if (!consume_token("{")) return read_number(16, input_.substr(0, 2));
      const UChar32 code_point = read_number(16, input_);
      require_syntax(consume_token("}"));
      return code_point;
    }
    if (!is_escape || (!ascii::is_letter(input_[0]) && !ascii::is_digit(input_[0])))
      return static_cast<UChar32>(read_code_point(input_));
    const std::size_t index = std::string_view("abBfnrtv").find(input_[0]);
    require_syntax(index != std::string_view::npos);
    input_.remove_prefix(1);
    return static_cast<UChar32>(U"\a\b\\\f\n\r\t\v"[index]);
  }

  // Consumes the digits that start `text`, which is a prefix of the input.
  UChar32 read_number(int base, std::string_view text) {
    std::uint32_t number = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
    require_syntax(error == std::errc() && number <= UCHAR_MAX_VALUE);
    input_.remove_prefix(static_cast<std::size_t>(end - text.data()));
    return static_cast<UChar32>(number);
  }

  [[nodiscard]] icu::UnicodeSet apply_case_flag(icu::UnicodeSet members) const {
    if (flags_.ignores_case) members.closeOver(USET_CASE_INSENSITIVE).removeAllStrings();
    return members;
  }

  [[nodiscard]] Fragment format_literal(UChar32 code_point) const {
    const icu::UnicodeSet members = apply_case_flag({code_point, code_point});
    const std::string text = format_ranges(members);
    return Fragment(members.size() == 1 ? text : "[" + text + "]");
  }

  std::string_view input_;
  Flags flags_;
  bool takes_longest_match_ = true;  // As 0.1.0 did without a non-greedy quantifier.
};

// Returns false if `parse` throws 2201B or 0A000.
template <typename Parse>
bool is_parsed(const Parse& parse) {
  try {
    parse();
  } catch (const SqlException& exception) {
    const SqlState sqlstate = exception.get_error().sqlstate;
    if (sqlstate == sqlstate::kInvalidRegularExpression ||
        sqlstate == sqlstate::kFeatureNotSupported)
      return false;
    throw;
  }
  return true;
}

}  // namespace

bool is_valid_pattern(std::string_view pattern) {
  return is_parsed([&] { parse_pattern(pattern, {}); });
}

bool has_other_meaning_in_re2(std::string_view pattern) {
  if (std::string_view rest = pattern;
      ascii::consume_prefix(rest, "(?") &&
      ascii::consume_while(rest, ascii::is_letter).find('m') != std::string_view::npos)
    return true;
  const auto is_hex_digit = [](char next) { return ascii::get_hex_value(next) >= 0; };
  while (!pattern.empty()) {
    consume_until(pattern, "\\x");
    if (ascii::consume_while(pattern, is_hex_digit).size() > 2) return true;
  }
  return false;
}

std::optional<std::string> translate_re2_pattern(std::string_view pattern, bool ignores_case) {
  std::string result;
  const bool is_translated = is_parsed([&] {
    result = Re2Translator(pattern, ignores_case).translate_pattern();
    parse_pattern(result, {});
  });
  return is_translated ? std::optional(result) : std::nullopt;
}

}  // namespace holdfast::sql::regex
