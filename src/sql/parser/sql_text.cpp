#include "sql/parser/sql_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include <absl/strings/substitute.h>
#include "common/fiber.h"
#include "common/ids.h"
#include "common/sql_error.h"
#include "sql/parser/operator_names.h"
#include "sql/parser/parser.h"

namespace holdfast::sql {
namespace {

// A quoted name bypasses the grammar's own rules for types, such as the default length of CHAR.
std::string format_type_name(const ast::TypeName& type) {
  static const std::map<std::string_view, std::string_view> kStandardNames = {
      {"bool", "boolean"},  {"float4", "real"},     {"float8", "double precision"},
      {"int2", "smallint"}, {"int4", "integer"},    {"int8", "bigint"},
      {"json", "json"},     {"numeric", "numeric"}, {"varchar", "character varying"}};
  const auto standard_name = kStandardNames.find(type.name);
  std::string text = standard_name != kStandardNames.end() ? std::string(standard_name->second)
                                                           : format_identifier(type.name);
  if (type.modifiers.empty() && (type.name == "interval" || type.name == "timestamp")) {
    text = type.name;
  }
  if (!type.schema.empty() && type.schema != "pg_catalog") {
    text = format_qualified_name(type.schema, type.name);
  }
  if (!type.modifiers.empty()) text += "(" + absl::StrJoin(type.modifiers, ",") + ")";
  return type.is_array ? text + "[]" : text;
}

std::string_view format_negation(bool is_negated) { return is_negated ? "NOT " : ""; }

// Returns a pattern for absl::Substitute, or null. PostgreSQL prints a call as it was written.
const char* find_special_syntax(const ast::FunctionCall& call) {
  static const std::map<std::pair<std::string_view, std::size_t>, const char*> kPatterns = {
      {{"btrim", 1}, "TRIM(BOTH FROM $0)"},
      {{"btrim", 2}, "TRIM(BOTH $1 FROM $0)"},
      {{"ltrim", 1}, "TRIM(LEADING FROM $0)"},
      {{"ltrim", 2}, "TRIM(LEADING $1 FROM $0)"},
      {{"rtrim", 1}, "TRIM(TRAILING FROM $0)"},
      {{"rtrim", 2}, "TRIM(TRAILING $1 FROM $0)"},
      {{"extract", 2}, "EXTRACT($0 FROM $1)"},
      {{"overlay", 3}, "OVERLAY($0 PLACING $1 FROM $2)"},
      {{"overlay", 4}, "OVERLAY($0 PLACING $1 FROM $2 FOR $3)"},
      {{"position", 2}, "POSITION($1 IN $0)"},
      {{"substring", 2}, "SUBSTRING($0 FROM $1)"},
      {{"substring", 3}, "SUBSTRING($0 FROM $1 FOR $2)"},
      {{"timezone", 2}, "($1 AT TIME ZONE $0)"}};
  const auto entry = kPatterns.find({call.name, call.arguments.size()});
  return call.has_special_syntax && entry != kPatterns.end() ? entry->second : nullptr;
}

class ExpressionFormatter {
 public:
  explicit ExpressionFormatter(const ExpressionOverride& override_node)
      : override_node_(override_node) {}

  [[nodiscard]] std::string format_tree(const ast::Expression& expression) const {
    check_stack_depth();
    if (override_node_) {
      if (std::optional<std::string> text = override_node_(expression)) return std::move(*text);
    }
    return std::visit([this](const auto& node) { return this->format_node(node); },
                      expression.node);
  }

 private:
  // A null child is empty.
  [[nodiscard]] std::string format_child(const ast::ExpressionPtr& child) const {
    return child ? format_tree(*child) : "";
  }

  [[nodiscard]] std::string format_list(const ast::ExpressionList& list,
                                        std::string_view separator = ", ") const {
    std::vector<std::string> texts;
    texts.reserve(list.size());
    for (const ast::ExpressionPtr& element : list) texts.push_back(format_tree(*element));
    return fmt::to_string(fmt::join(texts, separator));
  }

  static std::string format_node(const ast::Literal& literal) {
    if (literal.kind == ast::Literal::Kind::kNull) return "NULL";
    if (literal.kind == ast::Literal::Kind::kString) return format_string_literal(literal.text);
    return literal.text.starts_with('-') ? "(" + literal.text + ")" : literal.text;
  }

  static std::string format_node(const ast::Parameter& parameter) {
    return fmt::format("${}", parameter.number);
  }

  static std::string format_node(const ast::ColumnReference& column) {
    std::vector<std::string> parts;
    std::ranges::transform(column.names, std::back_inserter(parts), format_identifier);
    if (column.is_star) parts.emplace_back("*");
    return absl::StrJoin(parts, ".");
  }

  [[nodiscard]] std::string format_node(const ast::OperatorCall& call) const {
    const std::string left = call.left ? format_tree(*call.left) + " " : "";
    return fmt::format("({}{} {})", left, call.name, format_child(call.right));
  }

  [[nodiscard]] std::string format_node(const ast::BooleanOperation& operation) const {
    using Kind = ast::BooleanOperation::Kind;
    return fmt::format(
        "({}{})", format_negation(operation.kind == Kind::kNot),
        format_list(operation.operands, operation.kind == Kind::kAnd ? " AND " : " OR "));
  }

  [[nodiscard]] std::string format_node(const ast::ValueTest& test) const {
    constexpr std::array kNames = {"NULL", "TRUE", "FALSE", "UNKNOWN"};
    return fmt::format("({} IS {}{})", format_child(test.operand), format_negation(test.is_negated),
                       kNames[to_integer(test.kind)]);
  }

  [[nodiscard]] std::string format_node(const ast::DistinctTest& test) const {
    const std::string left = format_child(test.left);
    return fmt::format("({} IS {}DISTINCT FROM {})", left, format_negation(test.is_negated),
                       format_child(test.right));
  }

  [[nodiscard]] std::string format_node(const ast::BetweenTest& test) const {
    const std::string operand = format_child(test.operand);
    return fmt::format("({} {}BETWEEN {}{})", operand, format_negation(test.is_negated),
                       test.is_symmetric ? "SYMMETRIC " : "",
                       format_list({test.lower_bound, test.upper_bound}, " AND "));
  }

  [[nodiscard]] std::string format_node(const ast::InList& test) const {
    const std::string operand = format_child(test.operand);
    return fmt::format("({} {}IN ({}))", operand, format_negation(test.is_negated),
                       format_list(test.elements));
  }

  [[nodiscard]] std::string format_node(const ast::ArrayComparison& comparison) const {
    const std::string left = format_child(comparison.left);
    return fmt::format("({} {} {} ({}))", left, split_operator_name(comparison.operator_name).name,
                       comparison.is_all ? "ALL" : "ANY", format_child(comparison.array));
  }

  static std::string format_node(const ast::Subquery& /*subquery*/) {
    throw_unsupported("a subquery in a default, a constraint or an index");
  }

  [[nodiscard]] std::string format_node(const ast::FunctionCall& call) const {
    if (call.is_star || call.is_distinct || call.filter || call.window || !call.order_by.empty()) {
      throw_unsupported("an aggregate or window function in a default, a constraint or an index");
    }
    if (const char* pattern = find_special_syntax(call)) {
      std::array<std::string, 4> texts;
      for (std::size_t index = 0; index < call.arguments.size(); ++index)
        texts[index] = format_child(call.arguments[index]);
      return absl::Substitute(pattern, texts[0], texts[1], texts[2], texts[3]);
    }
    return fmt::format("{}({})", format_identifier(call.name), format_list(call.arguments));
  }

  static std::string format_node(const ast::KeywordFunction& function) {
    const std::string name = absl::AsciiStrToUpper(function.name);
    return function.precision ? fmt::format("{}({})", name, *function.precision) : name;
  }

  [[nodiscard]] std::string format_node(const ast::ConditionalFunction& function) const {
    constexpr std::array kNames = {"COALESCE", "NULLIF", "GREATEST", "LEAST"};
    return fmt::format("{}({})", kNames[to_integer(function.kind)],
                       format_list(function.arguments));
  }

  [[nodiscard]] std::string format_node(const ast::Case& expression) const {
    std::string text = expression.operand ? "CASE " + format_child(expression.operand) : "CASE";
    for (const ast::CaseBranch& branch : expression.branches) {
      text += " WHEN " + format_list({branch.condition, branch.result}, " THEN ");
    }
    if (expression.default_result) text += " ELSE " + format_child(expression.default_result);
    return text + " END";
  }

  [[nodiscard]] std::string format_node(const ast::Cast& cast) const {
    return format_child(cast.operand) + "::" + format_type_name(cast.type);
  }

  [[nodiscard]] std::string format_node(const ast::Collate& collate) const {
    return fmt::format("({} COLLATE {})", format_child(collate.operand),
                       format_identifier(collate.collation));
  }

  [[nodiscard]] std::string format_node(const ast::ArrayConstructor& array) const {
    return fmt::format("ARRAY[{}]", format_list(array.elements));
  }

  [[nodiscard]] std::string format_node(const ast::RowConstructor& row) const {
    return fmt::format("ROW({})", format_list(row.fields));
  }

  [[nodiscard]] std::string format_node(const ast::Subscript& subscript) const {
    const std::string operand = format_child(subscript.operand);
    const std::string lower = subscript.is_slice ? format_child(subscript.lower) + " : " : "";
    return fmt::format("{}[{}{}]", subscript.is_next_dimension ? operand : "(" + operand + ")",
                       lower, format_child(subscript.upper));
  }

  [[nodiscard]] std::string format_node(const ast::FieldSelection& selection) const {
    return fmt::format("({}).{}", format_child(selection.operand),
                       format_identifier(selection.name));
  }

  static std::string format_node(const ast::DefaultValue& /*value*/) { return "DEFAULT"; }

  const ExpressionOverride& override_node_;
};

}  // namespace

std::string format_identifier(std::string_view name) {
  const auto is_plain_character = [](char character) {
    const auto byte = static_cast<unsigned char>(character);
    return absl::ascii_islower(byte) || absl::ascii_isdigit(byte) || character == '_';
  };
  // PostgreSQL 16 to 18 have restricted these, and a dump must mean the same there.
  static constexpr auto kNewerKeywords = std::to_array<std::string_view>(
      {"json", "json_array", "json_arrayagg", "json_exists", "json_object", "json_objectagg",
       "json_query", "json_scalar", "json_serialize", "json_table", "json_value", "merge_action",
       "system_user"});
  std::string text(name);
  if (!text.empty() && !absl::ascii_isdigit(static_cast<unsigned char>(text.front())) &&
      std::ranges::all_of(text, is_plain_character) && !is_restricted_keyword(text) &&
      !std::ranges::binary_search(kNewerKeywords, name)) {
    return text;
  }
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

std::string format_qualified_name(std::string_view schema, std::string_view name) {
  return format_identifier(schema) + '.' + format_identifier(name);
}

std::string format_string_literal(std::string_view text) {
  return '\'' + absl::StrReplaceAll(std::string(text), {{"'", "''"}}) + '\'';
}

std::string_view get_row_lock_name(LockMode mode) {
  switch (mode) {
    case LockMode::kForKeyShare:
      return "FOR KEY SHARE";
    case LockMode::kForShare:
      return "FOR SHARE";
    case LockMode::kForNoKeyUpdate:
      return "FOR NO KEY UPDATE";
    default:
      return "FOR UPDATE";
  }
}

std::string format_expression(const ast::Expression& expression,
                              const ExpressionOverride& override_node) {
  return ExpressionFormatter(override_node).format_tree(expression);
}

}  // namespace holdfast::sql
