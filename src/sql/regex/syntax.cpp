#include "sql/regex/syntax.h"

#include <array>
#include <optional>

#include "common/fiber.h"
#include "sql/types/ascii.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql::regex {
namespace {

using Kind = Node::Kind;
using Members = CharacterSet::Members;

constexpr int kMaxRepetitionCount = 255;
constexpr int kMaxGroupDepth = 250;
constexpr char32_t kLastCasedCodePoint = 0x1FFFF;
constexpr std::size_t kMaxCaseMappingCount = 1 << 19;

// Indexed by CharacterClass.
constexpr auto kClassNames = std::to_array<std::string_view>(
    {"alnum", "alpha", "ascii", "blank", "cntrl", "digit", "graph", "lower", "print", "punct",
     "space", "upper", "word", "xdigit"});

// A node without a preference of its own takes that of its first child that has one.
void add_child(Node& parent, Node child) {
  if (parent.preference == Preference::kNone) parent.preference = child.preference;
  parent.has_capture |= child.has_capture;
  parent.has_mixed_preferences |=
      child.has_mixed_preferences ||
      (child.preference != Preference::kNone && child.preference != parent.preference);
  parent.children.push_back(std::move(child));
}

Node make_constraint(Constraint constraint, bool is_negated = false) {
  return {.kind = Kind::kConstraint, .constraint = constraint, .is_negated = is_negated};
}

class PatternParser {
 public:
  PatternParser(std::string_view pattern, Options options) : input_(pattern), options_(options) {}

  Syntax parse_syntax() {
    if (!options_.is_literal) parse_embedded_options();
    if (options_.is_literal) {
      while (!input_.empty()) add_child(syntax_.root, make_literal(read_code_point(input_)));
    } else {
      syntax_.root = parse_alternation();
      if (!input_.empty()) throw_invalid_pattern("parentheses () not balanced");
    }
    return std::move(syntax_);
  }

 private:
  bool consume_token(std::string_view token) { return ascii::consume_prefix(input_, token); }

  void parse_embedded_options() {
    options_.is_literal = consume_token("***=");
    if (options_.is_literal) return;
    consume_token("***:");
    if (input_.size() < 3 || !ascii::is_letter(input_[2]) || !consume_token("(?")) return;
    for (const char flag : ascii::consume_while(input_, ascii::is_letter)) {
      if (!options_.apply_flag(flag)) throw_invalid_pattern("invalid embedded option");
    }
    if (!consume_token(")")) throw_invalid_pattern("invalid embedded option");
  }

  void skip_ignored_text() {
    while (!input_.empty()) {
      std::string_view rest = input_;
      if (consume_token("(?#")) {
        ascii::consume_while(input_, [](char next) { return next != ')'; });
        consume_token(")");
      } else if (options_.is_expanded && consume_token("#")) {
        ascii::consume_while(input_, [](char next) { return next != '\n'; });
      } else if (options_.is_expanded &&
                 is_in_class(read_code_point(rest), CharacterClass::kSpace, options_.locale)) {
        input_ = rest;
      } else {
        return;
      }
    }
  }

  Node parse_alternation() {
    Node branch = parse_sequence();
    if (!input_.starts_with('|')) return branch;
    Node alternation{.kind = Kind::kAlternation, .preference = Preference::kLongest};
    add_child(alternation, std::move(branch));
    while (consume_token("|")) add_child(alternation, parse_sequence());
    return alternation;
  }

  Node parse_sequence() {
    Node sequence;
    for (skip_ignored_text(); !input_.empty() && input_[0] != '|' && input_[0] != ')';
         skip_ignored_text()) {
      std::optional<Node> constraint = parse_constraint();
      add_child(sequence, constraint ? std::move(*constraint) : parse_quantifier(parse_atom()));
    }
    return sequence;
  }

  Node parse_group_body() {
    check_stack_depth();
    if (++group_depth_ > kMaxGroupDepth) {
      throw_invalid_pattern(fmt::format("more than {} nested groups", kMaxGroupDepth));
    }
    Node body = parse_alternation();
    --group_depth_;
    if (!consume_token(")")) throw_invalid_pattern("parentheses () not balanced");
    return body;
  }

  std::optional<Node> parse_constraint() {
    using enum Constraint;
    const bool is_multiline = options_.anchors_at_newline;
    if (consume_token("^")) return make_constraint(is_multiline ? kLineStart : kTextStart);
    if (consume_token("$")) return make_constraint(is_multiline ? kLineEnd : kTextEnd);
    if (consume_token("\\A")) return make_constraint(kTextStart);
    if (consume_token("\\Z")) return make_constraint(kTextEnd);
    if (consume_token("\\m") || consume_token("[[:<:]]")) return make_constraint(kWordStart);
    if (consume_token("\\M") || consume_token("[[:>:]]")) return make_constraint(kWordEnd);
    if (consume_token("\\y")) return make_constraint(kWordBoundary);
    if (consume_token("\\Y")) return make_constraint(kWordBoundary, /*is_negated=*/true);
    for (const std::string_view token : {"(?=", "(?!", "(?<=", "(?<!"}) {
      if (!consume_token(token)) continue;
      Node node = make_constraint(token[2] == '<' ? kLookbehind : kLookahead, token.ends_with('!'));
      const bool was_in_lookaround = std::exchange(is_in_lookaround_, true);
      node.children.push_back(parse_group_body());
      is_in_lookaround_ = was_in_lookaround;
      return node;
    }
    return std::nullopt;
  }

  // A brace that no digit follows is an ordinary character.
  bool consume_bound_start() {
    const std::string_view start = input_;
    if (!consume_token("{")) return false;
    skip_ignored_text();
    if (!input_.empty() && ascii::is_digit(input_[0])) return true;
    input_ = start;
    return false;
  }

  Node parse_atom() {
    if (consume_token("*") || consume_token("+") || consume_token("?") || consume_bound_start()) {
      throw_invalid_pattern("quantifier operand invalid");
    }
    if (consume_token("(")) {
      if (consume_token("?:") || is_in_lookaround_) return parse_group_body();
      Node capture{.kind = Kind::kCapture, .index = ++syntax_.group_count, .has_capture = true};
      add_child(capture, parse_group_body());
      return capture;
    }
    if (consume_token(".")) return make_character({.is_negated = true});
    if (consume_token("[")) return parse_bracket_expression();
    if (Members members; parse_class_escape(members)) return make_character(std::move(members));
    return make_literal(read_character());
  }

  int read_bound() {
    skip_ignored_text();
    const std::string_view digits = ascii::consume_digits(input_);
    skip_ignored_text();
    if (digits.empty()) return Node::kUnbounded;
    const std::optional<int> count = ascii::parse_number<int>(digits);
    if (!count || *count > kMaxRepetitionCount)
      throw_invalid_pattern("invalid repetition count(s)");
    return *count;
  }

  Node parse_quantifier(Node atom) {
    skip_ignored_text();
    Node node{.kind = Kind::kRepetition, .max_count = Node::kUnbounded};
    bool has_preference = true;
    if (consume_token("+")) {
      node.min_count = 1;
    } else if (consume_token("?")) {
      node.max_count = 1;
    } else if (consume_bound_start()) {
      node.min_count = read_bound();
      has_preference = consume_token(",");
      node.max_count = has_preference ? read_bound() : node.min_count;
      if (!consume_token("}") ||
          (node.max_count != Node::kUnbounded && node.max_count < node.min_count)) {
        throw_invalid_pattern("invalid repetition count(s)");
      }
    } else if (!consume_token("*")) {
      return atom;
    }
    const bool is_greedy = !consume_token("?");
    if (node.max_count == 0) return {};
    if (has_preference) node.preference = is_greedy ? Preference::kLongest : Preference::kShortest;
    add_child(node, std::move(atom));
    return node;
  }

  Node parse_bracket_expression() {
    Members members{.is_negated = consume_token("^")};
    const auto consume_range_sign = [&] { return !input_.starts_with("-]") && consume_token("-"); };
    do {
      if (!parse_class_escape(members) && !parse_class_name(members)) {
        const char32_t first = read_bracket_character();
        const char32_t last = consume_range_sign() ? read_bracket_character() : first;
        if (last < first) throw_invalid_pattern("invalid character range");
        add_range(members, first, last);
      }
      if (consume_range_sign()) throw_invalid_pattern("invalid character range");
    } while (!consume_token("]"));
    return make_character(std::move(members));
  }

  std::string_view read_bracket_name(std::string_view terminator) {
    const std::string_view name = input_.substr(0, input_.find(terminator));
    input_.remove_prefix(name.size());
    if (!consume_token(terminator)) throw_invalid_pattern("brackets [] not balanced");
    return name;
  }

  char32_t read_bracket_character() {
    if (input_.empty()) throw_invalid_pattern("brackets [] not balanced");
    const bool is_collating_element = consume_token("[.");
    if (!is_collating_element && !consume_token("[=")) return read_character();
    std::string_view name = read_bracket_name(is_collating_element ? ".]" : "=]");
    if (name.empty()) throw_invalid_pattern("invalid collating element");
    if (count_characters(name) > 1) throw_unsupported("a character name in a regular expression");
    return read_code_point(name);
  }

  bool parse_class_name(Members& members) {
    using enum CharacterClass;
    if (!consume_token("[:")) return false;
    const auto* name = std::ranges::find(kClassNames, read_bracket_name(":]"));
    if (name == kClassNames.end()) throw_invalid_pattern("invalid character class");
    const auto named_class = static_cast<CharacterClass>(name - kClassNames.begin());
    const bool is_case = named_class == kLowercase || named_class == kUppercase;
    members.classes.push_back(is_case && options_.ignores_case ? kAlphabetic : named_class);
    return true;
  }

  bool parse_class_escape(Members& members) {
    using enum CharacterClass;
    constexpr std::array kClasses = {kDigit, kSpace, kWord};
    if (input_.size() < 2 || input_[0] != '\\') return false;
    const std::size_t index = std::string_view("dswDSW").find(input_[1]);
    if (index == std::string_view::npos) return false;
    (index < kClasses.size() ? members.classes : members.complemented_classes)
        .push_back(kClasses.at(index % kClasses.size()));
    input_.remove_prefix(2);
    return true;
  }

  // Reads a character or an escape that stands for one.
  char32_t read_character() {
    if (!consume_token("\\")) return read_code_point(input_);
    if (input_.empty()) throw_invalid_pattern("invalid escape \\ sequence");
    if (ascii::is_digit(input_[0])) return read_octal_escape();
    if (!ascii::is_letter(input_[0])) return read_code_point(input_);
    const auto letter = static_cast<char>(read_code_point(input_));
    if (letter == 'u') return read_number(16, 4, 4);
    if (letter == 'U') return read_number(16, 8, 8);
    if (letter == 'x') return read_number(16, 1, input_.size());
    if (letter == 'c' && !input_.empty()) return read_code_point(input_) & 0x1F;
    const std::size_t index = std::string_view("abBefnrtv").find(letter);
    if (index == std::string_view::npos) throw_invalid_pattern("invalid escape \\ sequence");
    return U"\a\b\\\x1b\f\n\r\t\v"[index];
  }

  char32_t read_octal_escape() {
    std::string_view rest = input_;
    const std::string_view digits = ascii::consume_digits(rest);
    if (digits[0] != '0') {
      if (ascii::parse_number<std::size_t>(digits).value_or(SIZE_MAX) <= syntax_.group_count) {
        throw_unsupported("a back reference in a regular expression");
      }
      if (digits.size() == 1) throw_invalid_pattern("invalid backreference number");
    }
    return read_number(8, 1, digits[0] < '4' ? 3 : 2);
  }

  char32_t read_number(int base, std::size_t min_digit_count, std::size_t max_digit_count) {
    std::int64_t number = 0;
    std::size_t count = 0;
    for (; count < std::min(max_digit_count, input_.size()) && number < INT32_MAX; ++count) {
      const int digit = ascii::get_hex_value(input_[count]);
      if (digit < 0 || digit >= base) break;
      number = number * base + digit;
    }
    if (count < min_digit_count || number >= INT32_MAX)
      throw_invalid_pattern("invalid escape \\ sequence");
    input_.remove_prefix(count);
    return static_cast<char32_t>(number);
  }

  void add_range(Members& members, char32_t first, char32_t last) {
    members.ranges.emplace_back(first, last);
    if (!options_.ignores_case) return;
    for (char32_t code = first; code <= std::min(last, kLastCasedCodePoint); ++code) {
      if (++case_mapping_count_ > kMaxCaseMappingCount) {
        throw_invalid_pattern("its case-insensitive ranges are too large");
      }
      for (const char32_t other :
           {map_to_lowercase(code, options_.locale), map_to_uppercase(code, options_.locale)}) {
        if (other < first || other > last) members.ranges.emplace_back(other, other);
      }
    }
  }

  Node make_literal(char32_t code_point) {
    Members members;
    add_range(members, code_point, code_point);
    return make_character(std::move(members));
  }

  Node make_character(Members members) {
    if (members.is_negated && options_.excludes_newline) members.ranges.emplace_back('\n', '\n');
    syntax_.sets.emplace_back(std::move(members), options_.locale);
    return {.kind = Kind::kCharacter, .index = syntax_.sets.size() - 1};
  }

  std::string_view input_;
  Options options_;
  Syntax syntax_;
  int group_depth_ = 0;
  bool is_in_lookaround_ = false;
  std::size_t case_mapping_count_ = 0;
};

}  // namespace

bool Options::apply_flag(char flag) {
  switch (flag) {
    case 'b':
    case 'e':
      throw_unsupported(fmt::format("the regular expression option \"{}\"", flag));
    case 'c':
    case 'i':
      ignores_case = flag == 'i';
      return true;
    case 'm':
    case 'n':
    case 'p':
    case 's':
    case 'w':
      excludes_newline = flag != 's' && flag != 'w';
      anchors_at_newline = flag != 's' && flag != 'p';
      return true;
    case 'q':
      is_literal = true;
      return true;
    case 't':
    case 'x':
      is_expanded = flag == 'x';
      return true;
    default:
      return false;
  }
}

Syntax parse_pattern(std::string_view pattern, Options options) {
  return PatternParser(pattern, options).parse_syntax();
}

void throw_invalid_pattern(std::string_view reason) {
  throw_formatted_error(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}",
                        reason);
}

}  // namespace holdfast::sql::regex
