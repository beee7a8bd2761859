#include "sql/catalog/definition_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <array>

#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"

namespace holdfast::sql {
namespace {

using OptionalText = std::optional<std::string>;

const ast::Literal* find_literal(const ast::Expression& expression, ast::Literal::Kind kind) {
  const auto* literal = std::get_if<ast::Literal>(&expression.node);
  return literal != nullptr && literal->kind == kind ? literal : nullptr;
}

// Returns the literal of `literal::regclass`.
const ast::Literal* find_regclass_literal(const ast::Expression& expression,
                                          ast::Literal::Kind kind) {
  const auto* cast = std::get_if<ast::Cast>(&expression.node);
  if (cast == nullptr || cast->type.name != "regclass" || cast->type.is_array) return nullptr;
  return find_literal(*cast->operand, kind);
}

std::optional<ObjectId> find_relation_reference(const ast::Expression& expression) {
  const ast::Literal* literal = find_regclass_literal(expression, ast::Literal::Kind::kInteger);
  if (literal == nullptr) return std::nullopt;
  return static_cast<ObjectId>(std::stoi(literal->text));
}

ObjectId resolve_relation_literal(const ast::Literal& literal, CatalogReader& catalog) {
  const ast::RelationName name = parse_relation_name(literal.text);
  const std::optional<RelationEntry> relation = catalog.find_relation(name.schema, name.name);
  if (!relation) throw_undefined_relation(name);
  return relation->id;
}

std::string format_relation_reference(ObjectId id) {
  return fmt::format("{}::regclass", to_integer(id));
}

std::string reformat_expression(const std::string& stored_text,
                                const ExpressionOverride& override_node) {
  return stored_text.empty() ? ""
                             : format_expression(*parse_expression(stored_text), override_node);
}

// Removes one identifier from the front of `text`. Returns an empty string if it is malformed.
std::string read_identifier(std::string_view& text) {
  if (!text.starts_with('"')) {
    const std::string_view word = text.substr(0, text.find_first_of(". "));
    text.remove_prefix(word.size());
    return absl::AsciiStrToLower(std::string(word));
  }
  std::string name;
  while (text.starts_with('"')) {
    const std::size_t end = text.find('"', 1);
    if (end == std::string_view::npos) return "";
    name += text.substr(1, end - 1);
    text.remove_prefix(end + 1);
    if (text.starts_with('"')) name += '"';
  }
  return name;
}

std::string format_included_columns(const TableDefinition& table, const IndexDefinition& index) {
  if (index.included_columns.empty()) return "";
  return fmt::format(" INCLUDE ({})", format_column_names(table, index.included_columns));
}

std::string format_index_keys(const TableDefinition& table, const IndexDefinition& index,
                              bool is_pretty) {
  std::vector<std::string> texts;
  for (const IndexKey& key : index.keys) {
    std::string& text = texts.emplace_back(format_index_key(table, key, is_pretty));
    if (key.is_descending) text += " DESC";
    if (key.is_nulls_first != key.is_descending) {
      text += key.is_nulls_first ? " NULLS FIRST" : " NULLS LAST";
    }
  }
  return fmt::format("({}){}", fmt::join(texts, ", "), format_included_columns(table, index));
}

std::string format_referential_action(std::string_view event, ReferentialAction action) {
  constexpr std::array kNames = {"", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"};
  if (action == ReferentialAction::kNoAction) return "";
  return fmt::format(" ON {} {}", event, kNames[to_integer(action)]);
}

std::string_view format_validity(bool is_validated) { return is_validated ? "" : " NOT VALID"; }

OptionalText format_foreign_key(const TableDefinition& table, const ForeignKeyDefinition& key,
                                CatalogReader& catalog) {
  const TablePtr referenced_table = catalog.find_table(key.referenced_table_id);
  if (!referenced_table) return std::nullopt;
  return fmt::format(
      "FOREIGN KEY ({}) REFERENCES {}({}){}{}{}{}{}{}", format_column_names(table, key.columns),
      format_identifier(referenced_table->name),
      format_column_names(*referenced_table, key.referenced_columns),
      key.is_match_full ? " MATCH FULL" : "", format_referential_action("UPDATE", key.on_update),
      format_referential_action("DELETE", key.on_delete), key.is_deferrable ? " DEFERRABLE" : "",
      key.is_initially_deferred ? " INITIALLY DEFERRED" : "", format_validity(key.is_validated));
}

}  // namespace

std::string make_stored_expression(const ast::Expression& expression,
                                   const std::map<ast::Location, std::string>& resolved_literals,
                                   CatalogReader& catalog) {
  return format_expression(expression, [&](const ast::Expression& node) -> OptionalText {
    constexpr auto kString = ast::Literal::Kind::kString;
    if (find_literal(node, kString) != nullptr && resolved_literals.contains(node.location)) {
      return format_string_literal(resolved_literals.at(node.location));
    }
    if (const auto* column = std::get_if<ast::ColumnReference>(&node.node)) {
      if (column->is_star) throw_unsupported("a whole-row reference in a stored expression");
      return format_identifier(column->names.back());
    }
    if (const ast::Literal* literal = find_regclass_literal(node, kString)) {
      return format_relation_reference(resolve_relation_literal(*literal, catalog));
    }
    const auto* call = std::get_if<ast::FunctionCall>(&node.node);
    if (call != nullptr && call->name == "nextval" && call->arguments.size() == 1) {
      if (const ast::Literal* literal = find_literal(*call->arguments.front(), kString)) {
        return make_nextval_expression(resolve_relation_literal(*literal, catalog));
      }
    }
    return std::nullopt;
  });
}

std::string make_nextval_expression(ObjectId sequence_id) {
  return fmt::format("nextval({})", format_relation_reference(sequence_id));
}

std::string rename_expression_column(const std::string& stored_text, std::string_view old_name,
                                     std::string_view new_name) {
  return reformat_expression(stored_text, [&](const ast::Expression& node) -> OptionalText {
    const auto* column = std::get_if<ast::ColumnReference>(&node.node);
    if (column == nullptr || column->names.back() != old_name) return std::nullopt;
    return format_identifier(new_name);
  });
}

std::set<ObjectId> get_relation_references(const std::string& stored_text) {
  std::set<ObjectId> ids;
  reformat_expression(stored_text, [&](const ast::Expression& node) -> OptionalText {
    if (const std::optional<ObjectId> id = find_relation_reference(node)) ids.insert(*id);
    return std::nullopt;
  });
  return ids;
}

std::string format_stored_expression(const std::string& stored_text, CatalogReader& catalog) {
  return reformat_expression(stored_text, [&](const ast::Expression& node) -> OptionalText {
    const std::optional<ObjectId> id = find_relation_reference(node);
    const std::optional<RelationEntry> relation = id ? catalog.find_relation(*id) : std::nullopt;
    if (!relation) return std::nullopt;
    return format_string_literal(format_identifier(relation->name)) + "::regclass";
  });
}

ast::RelationName parse_relation_name(std::string_view text) {
  const auto skip_spaces = [&] {
    while (text.starts_with(' ')) text.remove_prefix(1);
  };
  skip_spaces();
  ast::RelationName name{.name = read_identifier(text)};
  const bool is_qualified = !name.name.empty() && text.starts_with('.');
  if (is_qualified) {
    text.remove_prefix(1);
    name.schema = std::move(name.name);
    name.name = read_identifier(text);
  }
  skip_spaces();
  if (name.name.empty() || !text.empty()) {
    throw_sql_error(sqlstate::kInvalidName, "invalid name syntax");
  }
  return name;
}

std::string format_column_names(const TableDefinition& table,
                                const std::vector<ColumnNumber>& numbers) {
  std::vector<std::string> names;
  names.reserve(numbers.size());
  for (const ColumnNumber number : numbers) {
    names.push_back(format_identifier(table.get_column(number).name));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

std::string format_index_key(const TableDefinition& table, const IndexKey& key, bool is_pretty) {
  if (key.column_number != 0) return format_column_names(table, {key.column_number});
  const ast::ExpressionPtr expression = parse_expression(key.expression);
  if (std::holds_alternative<ast::FunctionCall>(expression->node) ||
      std::holds_alternative<ast::ConditionalFunction>(expression->node)) {
    return key.expression;
  }
  return fmt::format("({})", is_pretty ? remove_outer_parentheses(key.expression) : key.expression);
}

std::string format_index_definition(const TableDefinition& table, const IndexDefinition& index,
                                    bool is_pretty) {
  std::string text =
      fmt::format("CREATE {}INDEX {} ON {}{} USING btree {}", index.is_unique ? "UNIQUE " : "",
                  format_identifier(index.name), is_pretty ? "" : "public.",
                  format_identifier(table.name), format_index_keys(table, index, is_pretty));
  if (!index.predicate.empty()) {
    text += " WHERE ";
    text += is_pretty ? remove_outer_parentheses(index.predicate) : index.predicate;
  }
  return text;
}

OptionalText format_constraint_definition(const TableDefinition& table, ObjectId constraint_id,
                                          bool is_pretty, CatalogReader& catalog) {
  if (constraint_id == kNoObject) return std::nullopt;
  for (const IndexDefinition& index : table.indexes) {
    if (index.constraint_id != constraint_id) continue;
    return (index.is_primary ? "PRIMARY KEY " : "UNIQUE ") +
           format_index_keys(table, index, is_pretty);
  }
  for (const CheckDefinition& check : table.checks) {
    if (check.id != constraint_id) continue;
    return fmt::format("CHECK ({}){}",
                       is_pretty ? remove_outer_parentheses(check.expression) : check.expression,
                       format_validity(check.is_validated));
  }
  const ForeignKeyDefinition* key = table.find_foreign_key(constraint_id);
  return key != nullptr ? format_foreign_key(table, *key, catalog) : std::nullopt;
}

std::string_view remove_outer_parentheses(std::string_view text) {
  if (!text.starts_with('(')) return text;
  int depth = 0;
  char open_quote = 0;
  for (std::size_t index = 0; index + 1 < text.size(); ++index) {
    const char character = text[index];
    if (open_quote != 0) {
      if (character == open_quote) open_quote = 0;
    } else if (character == '\'' || character == '"') {
      open_quote = character;
    } else if (character == '(') {
      ++depth;
    } else if (character == ')' && --depth == 0) {
      return text;
    }
  }
  return text.ends_with(')') ? text.substr(1, text.size() - 2) : text;
}

}  // namespace holdfast::sql
