#include "sql/system_catalog/definition_text.h"

#include <fmt/format.h>

#include <array>

#include "sql/catalog/enums.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/system_catalog/constant_text.h"
#include "sql/types/ascii.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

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

std::string format_relation_reference(ObjectId id) {
  return fmt::format("{}::regclass", to_integer(id));
}

// Returns the operand of `operand::regclass[]`, or null.
const ast::Expression* find_regclass_array_operand(const ast::Expression& expression) {
  const auto* cast = std::get_if<ast::Cast>(&expression.node);
  return cast != nullptr && cast->type.name == "regclass" && cast->type.is_array
             ? cast->operand.get()
             : nullptr;
}

// Replaces the OIDs of a stored regclass[] literal with names. That of a dropped relation stays.
OptionalText format_regclass_array(const ast::Expression& expression, CatalogReader& catalog) {
  const ast::Expression* operand = find_regclass_array_operand(expression);
  const ast::Literal* literal =
      operand ? find_literal(*operand, ast::Literal::Kind::kString) : nullptr;
  if (literal == nullptr) return std::nullopt;
  const Value array = parse_text_value(TypeId::kTextArray, literal->text, {});
  std::vector<Value> names(array.get_elements().begin(), array.get_elements().end());
  for (Value& name : names) {
    const auto oid =
        name.is_null() ? std::nullopt : ascii::parse_number<std::uint32_t>(name.get_string());
    if (const auto relation =
            oid ? catalog.find_relation(static_cast<ObjectId>(*oid)) : std::nullopt)
      name = Value::from_string(format_relation_name(*relation, catalog));
  }
  return format_string_literal(format_text_value(
             TypeId::kTextArray, Value::from_array(std::move(names), array.is_zero_based()), {})) +
         "::regclass[]";
}

std::string reformat_expression(const std::string& stored_text,
                                const ExpressionOverride& override_node) {
  return stored_text.empty() ? ""
                             : format_expression(*parse_expression(stored_text), override_node);
}

std::string format_condition(const std::string& stored_text, bool is_pretty,
                             CatalogReader& catalog) {
  const std::string text = format_stored_expression(stored_text, catalog);
  return std::string(is_pretty ? remove_outer_parentheses(text) : text);
}

std::string format_storage_parameters(const StorageParameters& parameters) {
  std::vector<std::string> items;
  for (const auto& [name, value] : parameters)
    items.push_back(format_identifier(name) + "=" + format_string_literal(value));
  return items.empty() ? "" : fmt::format(" WITH ({})", fmt::join(items, ", "));
}

std::string format_included_columns(const TableDefinition& table, const IndexDefinition& index) {
  if (index.included_columns.empty()) return "";
  return fmt::format(" INCLUDE ({})", format_column_names(table, index.included_columns));
}

std::string format_index_keys(const TableDefinition& table, const IndexDefinition& index,
                              bool is_pretty, CatalogReader& catalog) {
  const std::vector<std::string> clauses = table.get_annotations(index.id).index_key_clauses;
  std::vector<std::string> texts;
  for (const IndexKey& key : index.keys) {
    std::string& text = texts.emplace_back(format_index_key(table, key, is_pretty, catalog));
    if (!clauses.empty() && get_type_info(key.type_id).category == TypeCategory::kString) {
      text += clauses[texts.size() - 1];
    }
    if (key.is_descending) text += " DESC";
    if (key.is_nulls_first != key.is_descending) {
      text += key.is_nulls_first ? " NULLS FIRST" : " NULLS LAST";
    }
  }
  return fmt::format("({}){}", fmt::join(texts, ", "), format_included_columns(table, index));
}

std::string format_referential_action(std::string_view event, ReferentialAction action) {
  if (action == ReferentialAction::kNoAction) return "";
  return fmt::format(" ON {} {}", event, get_referential_action_name(action));
}

std::string_view format_validity(bool is_validated) { return is_validated ? "" : " NOT VALID"; }

OptionalText format_foreign_key(const TableDefinition& table, const ForeignKeyDefinition& key,
                                CatalogReader& catalog) {
  const TablePtr referenced_table = catalog.find_table(key.referenced_table_id);
  if (!referenced_table) return std::nullopt;
  return fmt::format(
      "FOREIGN KEY ({}) REFERENCES {}({}){}{}{}{}{}{}", format_column_names(table, key.columns),
      format_relation_name(make_relation_entry(*referenced_table), catalog),
      format_column_names(*referenced_table, key.referenced_columns),
      key.is_match_full ? " MATCH FULL" : "", format_referential_action("UPDATE", key.on_update),
      format_referential_action("DELETE", key.on_delete), key.is_deferrable ? " DEFERRABLE" : "",
      key.is_initially_deferred ? " INITIALLY DEFERRED" : "", format_validity(key.is_validated));
}

}  // namespace

std::string make_stored_expression(const ast::Expression& expression, const BindingRecord& record,
                                   CatalogReader& catalog) {
  return format_expression(expression, [&](const ast::Expression& node) -> OptionalText {
    constexpr auto kString = ast::Literal::Kind::kString;
    const ast::Expression* cast_operand = find_regclass_array_operand(node);
    if (const ast::Expression& array = cast_operand ? *cast_operand : node;
        find_literal(array, kString) != nullptr &&
        record.regclass_arrays.contains(array.location)) {
      return format_string_literal(record.regclass_arrays.at(array.location)) + "::regclass[]";
    }
    if (find_literal(node, kString) != nullptr &&
        record.resolved_literals.contains(node.location)) {
      return format_string_literal(record.resolved_literals.at(node.location));
    }
    if (const auto* column = std::get_if<ast::ColumnReference>(&node.node)) {
      if (column->is_star) throw_unsupported("a whole-row reference in a stored expression");
      return format_identifier(column->names.back());
    }
    if (const auto* cast = std::get_if<ast::Cast>(&node.node)) {
      const TypeId type = get_type(cast->type.schema, cast->type.name, catalog);
      if (is_user_type(type)) {
        const ast::TypeName name = make_enum_reference(type, catalog);
        return fmt::format("{}::{}{}", make_stored_expression(*cast->operand, record, catalog),
                           format_qualified_name(name.schema, name.name),
                           name.is_array || cast->type.is_array ? "[]" : "");
      }
    }
    const ast::Expression& operand = find_regclass_literal(node, kString) != nullptr
                                         ? *std::get<ast::Cast>(node.node).operand
                                         : node;
    if (find_literal(operand, kString) != nullptr &&
        record.regclass_literals.contains(operand.location)) {
      return format_relation_reference(record.regclass_literals.at(operand.location));
    }
    return std::nullopt;
  });
}

ast::TypeName make_stored_type_name(TypeId type, CatalogReader& catalog) {
  if (is_user_type(type)) return make_enum_reference(type, catalog);
  const bool is_array = is_array_type(type);
  return {.name = std::string(get_type_info(is_array ? get_element_type(type) : type).name),
          .is_array = is_array};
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
  if (stored_text.find("regclass") == std::string::npos) return ids;
  reformat_expression(stored_text, [&](const ast::Expression& node) -> OptionalText {
    if (const std::optional<ObjectId> id = find_relation_reference(node)) ids.insert(*id);
    return std::nullopt;
  });
  return ids;
}

std::string format_stored_expression(const std::string& stored_text, CatalogReader& catalog,
                                     const FormatSettings& settings) {
  std::string text =
      reformat_expression(stored_text, [&](const ast::Expression& node) -> OptionalText {
        if (OptionalText array = format_regclass_array(node, catalog)) return array;
        const std::optional<ObjectId> id = find_relation_reference(node);
        const std::optional<RelationEntry> relation =
            id ? catalog.find_relation(*id) : std::nullopt;
        if (!relation) return format_constant(node, settings);
        return format_string_literal(format_relation_name(*relation, catalog)) + "::regclass";
      });
  return replace_enum_references(std::move(text), catalog);
}

bool is_relation_visible(const RelationEntry& relation, CatalogReader& catalog) {
  const auto visible_relation = catalog.find_relation("", relation.name);
  return visible_relation && visible_relation->id == relation.id;
}

std::string format_relation_name(const RelationEntry& relation, CatalogReader& catalog) {
  return is_relation_visible(relation, catalog)
             ? format_identifier(relation.name)
             : format_qualified_name(relation.get_schema_name(), relation.name);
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

std::string format_index_key(const TableDefinition& table, const IndexKey& key, bool is_pretty,
                             CatalogReader& catalog) {
  if (key.column_number != 0) return format_column_names(table, {key.column_number});
  const ast::ExpressionPtr expression = parse_expression(key.expression);
  if (std::holds_alternative<ast::FunctionCall>(expression->node) ||
      std::holds_alternative<ast::ConditionalFunction>(expression->node)) {
    return format_stored_expression(key.expression, catalog);
  }
  return fmt::format("({})", format_condition(key.expression, is_pretty, catalog));
}

std::string format_index_definition(const TableDefinition& table, const IndexDefinition& index,
                                    bool is_pretty, CatalogReader& catalog) {
  const Annotations annotations = table.get_annotations(index.id);
  return fmt::format("CREATE {}INDEX {} ON {} USING {} {}{}{}", index.is_unique ? "UNIQUE " : "",
                     format_identifier(index.name),
                     is_pretty ? format_relation_name(make_relation_entry(table), catalog)
                               : format_qualified_name(table.get_schema_name(), table.name),
                     annotations.is_hash_index ? "hash" : "btree",
                     format_index_keys(table, index, is_pretty, catalog),
                     format_storage_parameters(annotations.storage_parameters),
                     index.predicate.empty()
                         ? ""
                         : " WHERE " + format_condition(index.predicate, is_pretty, catalog));
}

OptionalText format_constraint_definition(const TableDefinition& table, ObjectId constraint_id,
                                          bool is_pretty, CatalogReader& catalog) {
  if (constraint_id == kNoObject) return std::nullopt;
  for (const IndexDefinition& index : table.indexes) {
    if (index.constraint_id != constraint_id) continue;
    return (index.is_primary ? "PRIMARY KEY " : "UNIQUE ") +
           format_index_keys(table, index, is_pretty, catalog);
  }
  for (const CheckDefinition& check : table.checks) {
    if (check.id != constraint_id) continue;
    return fmt::format("CHECK ({}){}", format_condition(check.expression, is_pretty, catalog),
                       format_validity(check.is_validated));
  }
  const ForeignKeyDefinition* key = table.find_foreign_key(constraint_id);
  return key != nullptr ? format_foreign_key(table, *key, catalog) : std::nullopt;
}

std::string_view get_referential_action_name(ReferentialAction action) {
  constexpr std::array kNames = {"NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"};
  return kNames[to_integer(action)];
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
