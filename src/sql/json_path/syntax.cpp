#include "sql/json_path/syntax.h"

#include <algorithm>
#include <array>

#include "common/fiber.h"
#include "sql/types/ascii.h"
#include "sql/types/json.h"
#include "sql/types/type_codec.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum PathNode::Kind;
using std::string_view;

constexpr int kMaxPathDepth = 100;
constexpr std::size_t kMaxPathSize = 65536;
constexpr int kComparisonPrecedence = 2;
constexpr int kUnaryPrecedence = 5;

struct BinaryOperator {
  string_view symbol;
  int precedence;
};

constexpr auto kOperators = std::to_array<BinaryOperator>({{"||", 0},
                                                           {"&&", 1},
                                                           {"==", 2},
                                                           {"!=", 2},
                                                           {"<>", 2},
                                                           {"<=", 2},
                                                           {">=", 2},
                                                           {"<", 2},
                                                           {">", 2},
                                                           {"starts with", 2},
                                                           {"like_regex", 2},
                                                           {"+", 3},
                                                           {"-", 3},
                                                           {"*", 4},
                                                           {"/", 4},
                                                           {"%", 4}});
constexpr auto kMethodNames = std::to_array<string_view>(
    {"abs", "ceiling", "double", "floor", "number", "size", "string", "type"});

void check_path_depth(int depth) {
  check_stack_depth();
  if (depth > kMaxPathDepth)
    throw_formatted_error(sqlstate::kStatementTooComplex, "a jsonpath can have at most {} levels",
                          kMaxPathDepth);
}

void add_operand(PathNode& node, PathNode operand) {
  check_path_depth(node.depth = std::max(node.depth, operand.depth + 1));
  node.operands.push_back(std::move(operand));
}

PathNode wrap_node(PathNode::Kind kind, string_view text, PathNode operand) {
  PathNode node{kind, std::string(text)};
  add_operand(node, std::move(operand));
  return node;
}

class PathParser {
 public:
  explicit PathParser(string_view text) : input_(text) {}

  JsonPath parse_path() {
    const bool is_strict = consume_token("strict");
    if (!is_strict) consume_token("lax");
    JsonPath path{parse_operation(0), is_strict};
    require_syntax(input_.empty());
    return path;
  }

 private:
  void require_syntax(bool is_valid) const {
    if (!is_valid)
      throw_formatted_error(sqlstate::kSyntaxError, "syntax error in jsonpath before {}",
                            quote_input(input_));
  }

  bool consume_token(string_view token) {
    ascii::skip_spaces(input_);
    return ascii::consume_prefix(input_, token);
  }

  string_view read_word() {
    return ascii::consume_while(input_, [](char character) {
      return ascii::is_letter(character) || ascii::is_digit(character) || character == '_' ||
             character < 0;
    });
  }

  // Returns a JSON string.
  std::string read_name() {
    if (!input_.starts_with('"')) return fmt::format("\"{}\"", read_word());
    std::size_t size = 1;
    while (size < input_.size() && input_[size] != '"') size += input_[size] == '\\' ? 2 : 1;
    require_syntax(size++ < input_.size());
    return normalize_jsonb(std::exchange(input_, input_.substr(size)).substr(0, size));
  }

  std::string read_literal() {
    ascii::skip_spaces(input_);
    if (input_.starts_with('"')) return read_name();
    for (const char* keyword : {"true", "false", "null"}) {
      if (consume_token(keyword)) return keyword;
    }
    return read_number();
  }

  // Unlike in JSON, the digits on one side of the decimal point are optional.
  std::string read_number() {
    std::string number(ascii::consume_digits(input_));
    const string_view fraction =
        ascii::consume_character(input_, '.') ? ascii::consume_digits(input_) : "";
    require_syntax(number.empty() ? !fraction.empty() : number == "0" || number[0] != '0');
    if (!fraction.empty()) number.append(number.empty() ? "0." : ".").append(fraction);
    for (const string_view prefix : {"e", "e-", "e+", "E", "E-", "E+"}) {
      if (input_.size() > prefix.size() && ascii::is_digit(input_[prefix.size()]) &&
          ascii::consume_prefix(input_, prefix)) {
        number.append(prefix).append(ascii::consume_digits(input_));
        break;
      }
    }
    require_syntax(read_word().empty());
    return normalize_jsonb(number);
  }

  // Adds the flags of `node`, a like_regex predicate, in their canonical order.
  void parse_regex_flags(PathNode& node) {
    require_syntax(node.operands[1].kind == kLiteral && node.operands[1].text.starts_with('"'));
    if (!consume_token("flag")) return;
    const std::string literal = read_literal();
    require_syntax(literal.starts_with('"'));
    const std::string written_flags = decode_json_string(literal);
    std::string flags = "ismxq";
    require_syntax(written_flags.find_first_not_of(flags) == std::string::npos);
    std::erase_if(flags, [&](char flag) { return written_flags.find(flag) == std::string::npos; });
    if (flags.ends_with('x')) throw_unsupported("the flag \"x\" of like_regex");
    if (!flags.empty()) add_operand(node, {kLiteral, fmt::format("\"{}\"", flags)});
  }

  PathNode parse_operand(int precedence, bool is_predicate = false) {
    PathNode node = parse_operation(precedence);
    require_syntax((node.kind == kPredicate) == is_predicate);
    return node;
  }

  PathNode parse_enclosed(bool is_predicate) {
    require_syntax(consume_token("("));
    PathNode node = parse_operand(0, is_predicate);
    require_syntax(consume_token(")"));
    return node;
  }

  PathNode parse_primary() {
    if (consume_token("$")) {
      std::string name = read_name();
      return name.size() > 2 ? PathNode{kVariable, std::move(name)} : PathNode{kRoot, "$"};
    }
    if (filter_depth_ > 0 && consume_token("@")) return {kCurrent, "@"};
    if (subscript_depth_ > 0 && consume_token("last")) return {kLast, "last"};
    if (consume_token("exists")) return wrap_node(kPredicate, "exists", parse_enclosed(false));
    if (consume_token("!"))
      return wrap_node(kPredicate, "!", parse_operand(kUnaryPrecedence, true));
    for (const string_view sign : {"-", "+"}) {
      if (!consume_token(sign)) continue;
      PathNode operand = parse_operand(kUnaryPrecedence);
      if (operand.kind != kLiteral || !ascii::is_digit(operand.text.back()))
        return wrap_node(kArithmetic, sign, std::move(operand));
      if (sign == "+") return operand;
      return {kLiteral, normalize_jsonb(operand.text[0] == '-' ? operand.text.substr(1)
                                                               : "-" + operand.text)};
    }
    if (!consume_token("(")) return {kLiteral, read_literal()};
    PathNode node = parse_operation(0);
    require_syntax(consume_token(")"));
    return node.kind == kPredicate && consume_token("is unknown")
               ? wrap_node(kPredicate, "is unknown", std::move(node))
               : node;
  }

  PathNode parse_member(PathNode input) {
    if (consume_token("**")) {
      if (consume_token("{")) throw_unsupported("a level range in a jsonpath");
      return wrap_node(kDescendants, "**", std::move(input));
    }
    if (consume_token("*")) return wrap_node(kAllMembers, "*", std::move(input));
    const bool is_quoted = input_.starts_with('"');
    const std::string name = read_name();
    require_syntax(is_quoted || name.size() > 2);
    if (is_quoted || !consume_token("(")) return wrap_node(kMember, name, std::move(input));
    const std::string method = decode_json_string(name);
    if (std::ranges::count(kMethodNames, method) == 0)
      throw_unsupported("the jsonpath method " + quote_input(method));
    require_syntax(consume_token(")"));
    return wrap_node(kMethod, method, std::move(input));
  }

  PathNode parse_subscripts(PathNode input) {
    PathNode node = wrap_node(consume_token("*") ? kAllElements : kElements, "", std::move(input));
    ++subscript_depth_;
    while (node.kind == kElements && (node.operands.size() == 1 || consume_token(","))) {
      PathNode index = parse_operand(0);
      if (consume_token("to")) {
        index = wrap_node(kArithmetic, "to", std::move(index));
        add_operand(index, parse_operand(0));
      }
      add_operand(node, std::move(index));
    }
    --subscript_depth_;
    require_syntax(consume_token("]"));
    return node;
  }

  PathNode parse_accessors() {
    for (PathNode node = parse_primary();;) {
      if (consume_token(".")) {
        node = parse_member(std::move(node));
      } else if (consume_token("[")) {
        node = parse_subscripts(std::move(node));
      } else if (consume_token("?")) {
        node = wrap_node(kFilter, "", std::move(node));
        ++filter_depth_;
        add_operand(node, parse_enclosed(true));
        --filter_depth_;
      } else {
        return node;
      }
    }
  }

  PathNode parse_operation(int min_precedence) {
    check_path_depth(++depth_);
    const auto consume_operator = [&](const BinaryOperator& entry) {
      return entry.precedence >= min_precedence && consume_token(entry.symbol);
    };
    PathNode node = parse_accessors();
    for (const BinaryOperator* entry = nullptr;
         (entry = std::ranges::find_if(kOperators, consume_operator)) != kOperators.end();) {
      const bool has_predicates = entry->precedence < kComparisonPrecedence;
      require_syntax((node.kind == kPredicate) == has_predicates);
      node = wrap_node(entry->precedence > kComparisonPrecedence ? kArithmetic : kPredicate,
                       entry->symbol == "<>" ? "!=" : entry->symbol, std::move(node));
      add_operand(node, parse_operand(entry->precedence + 1, has_predicates));
      if (node.text == "like_regex") parse_regex_flags(node);
    }
    --depth_;
    return node;
  }

  string_view input_;
  int depth_ = 0;
  int filter_depth_ = 0;
  int subscript_depth_ = 0;
};

int get_precedence(const PathNode& node) {
  if (node.kind == kArithmetic && node.operands.size() == 1) return kUnaryPrecedence;
  const auto* entry = std::ranges::find(kOperators, node.text, &BinaryOperator::symbol);
  return node.kind >= kArithmetic && entry != kOperators.end() ? entry->precedence
                                                               : kUnaryPrecedence + 1;
}

std::string format_node(const PathNode& node);

std::string format_operand(const PathNode& node, int parent_precedence) {
  return get_precedence(node) <= parent_precedence ? fmt::format("({})", format_node(node))
                                                   : format_node(node);
}

std::string format_accessor(const PathNode& node) {
  const PathNode& input = node.operands[0];
  std::string text = format_node(input);
  if (input.kind >= kArithmetic || (input.kind == kLiteral && ascii::is_digit(text.back())))
    text = fmt::format("({})", text);
  if (node.kind == kFilter) return fmt::format("{}?({})", text, format_node(node.operands[1]));
  if (node.kind == kAllElements) return text + "[*]";
  if (node.kind != kElements)
    return fmt::format("{}.{}{}", text, node.text, node.kind == kMethod ? "()" : "");
  for (std::size_t index = 1; index < node.operands.size(); ++index)
    text.append(index == 1 ? "[" : ",").append(format_node(node.operands[index]));
  return text + "]";
}

std::string format_node(const PathNode& node) {
  check_stack_depth();
  const std::vector<PathNode>& operands = node.operands;
  if (operands.empty()) return node.kind == kVariable ? "$" + node.text : node.text;
  if (node.kind < kArithmetic) return format_accessor(node);
  if (node.text == "!") return fmt::format("!({})", format_node(operands[0]));
  if (node.text == "exists") return fmt::format("exists ({})", format_node(operands[0]));
  if (node.text == "is unknown") return fmt::format("({}) is unknown", format_node(operands[0]));
  const int precedence = node.text == "to" ? -1 : get_precedence(node);
  const std::string first = format_operand(operands[0], precedence);
  if (operands.size() == 1) return node.text + first;
  return fmt::format("{} {} {}{}", first, node.text, format_operand(operands[1], precedence),
                     operands.size() > 2 ? " flag " + operands[2].text : "");
}

Value normalize_path(string_view text) {
  const JsonPath path = parse_json_path(text);
  const std::string normalized_text =
      (path.is_strict ? "strict " : "") + format_operand(path.root, kUnaryPrecedence);
  parse_json_path(normalized_text);  // Its quotes and parentheses can exceed a limit.
  return Value::from_string(normalized_text);
}

Value read_binary_path(TypeId /*type*/, BinaryInput& input) {
  input.require_format(input.read_number<char>() == 1, "unknown version");
  const string_view text = input.read_remaining_bytes();
  validate_utf8(text);
  return normalize_path(text);
}

}  // namespace

const TypeCodec kJsonPathCodec{
    [](TypeId, string_view text, const FormatSettings&) { return normalize_path(text); },
    [](std::string& output, TypeId, const Value& value, const FormatSettings&) {
      output += value.get_string();
    },
    read_binary_path,
    [](std::string& output, TypeId, const Value& value) {
      output.append("\1").append(value.get_string());
    }};

JsonPath parse_json_path(string_view text) {
  if (text.size() > kMaxPathSize)
    throw_formatted_error(sqlstate::kProgramLimitExceeded, "a jsonpath can have at most {} bytes",
                          kMaxPathSize);
  return PathParser(text).parse_path();
}

}  // namespace holdfast::sql
