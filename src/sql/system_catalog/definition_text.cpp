#include "sql/system_catalog/definition_text.h"

#include <fmt/format.h>

#include <array>

#include "sql/catalog/extensions.h"
#include "sql/parser/sql_text.h"
#include "sql/types/ascii.h"
#include "sql/types/operator_classes.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

using OptionalText = std::optional<std::string>;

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

std::string format_key_clauses(const IndexDefinition& index, const IndexKey& key,
                               CatalogReader& catalog) {
  if (index.method <= IndexMethod::kHash &&
      get_type_info(key.type_id).category != TypeCategory::kString)
    return "";
  const std::string_view name = get_declared_class_name(key.clauses);
  const OperatorClass* entry = find_operator_class(index.method, name);
  if (entry == nullptr) return key.clauses;
  return std::string(key.clauses)
      .insert(key.clauses.size() - name.size(),
              format_extension_qualifier(entry->extension, catalog));
}

std::string format_index_keys(const TableDefinition& table, const IndexDefinition& index,
                              const DeparseContext& context, bool has_operators = false) {
  std::vector<std::string> texts;
  for (const IndexKey& key : index.keys) {
    std::string& text = texts.emplace_back(format_index_key(table, key, context));
    text += format_key_clauses(index, key, context.catalog);
    if (key.is_descending) text += " DESC";
    if (key.is_nulls_first != key.is_descending) {
      text += key.is_nulls_first ? " NULLS FIRST" : " NULLS LAST";
    }
    if (has_operators)
      text.append(" WITH ").append(kExclusionOperatorNames[to_integer(key.exclusion_operator)]);
  }
  return fmt::format("({}){}", fmt::join(texts, ", "), format_included_columns(table, index));
}

std::string format_index_constraint(const TableDefinition& table, const IndexDefinition& index,
                                    const DeparseContext& context) {
  std::string text =
      index.is_declared_unique()
          ? fmt::format("{}{} {}", index.is_primary ? "PRIMARY KEY" : "UNIQUE",
                        index.has_equal_nulls ? " NULLS NOT DISTINCT" : "",
                        format_index_keys(table, index, context))
          : fmt::format("EXCLUDE USING {} {}{}", kIndexMethodNames[to_integer(index.method)],
                        format_index_keys(table, index, context, /*has_operators=*/true),
                        format_storage_parameters(index.storage_parameters));
  if (!index.predicate.is_empty())
    text += fmt::format(" WHERE ({})", format_resolved_expression(index.predicate, table, context));
  if (index.is_deferrable) text += " DEFERRABLE";
  if (index.is_initially_deferred) text += " INITIALLY DEFERRED";
  return text;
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

std::string format_column_names(const TableDefinition& table,
                                const std::vector<ColumnNumber>& numbers) {
  std::vector<std::string> names;
  names.reserve(numbers.size());
  for (const ColumnNumber number : numbers) {
    names.push_back(format_identifier(table.get_column(number).name));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

std::string format_index_key(const TableDefinition& table, const IndexKey& key,
                             const DeparseContext& context) {
  if (key.column_number != 0) return format_column_names(table, {key.column_number});
  return format_index_expression(key.expression, table, context);
}

std::string format_index_definition(const TableDefinition& table, const IndexDefinition& index,
                                    const DeparseContext& context) {
  return fmt::format(
      "CREATE {}INDEX {} ON {}{} USING {} {}{}{}{}", index.is_declared_unique() ? "UNIQUE " : "",
      format_identifier(index.name), table.is_partitioned() ? "ONLY " : "",
      context.is_pretty ? format_relation_name(make_relation_entry(table), context.catalog)
                        : format_qualified_name(table.schema, table.name),
      kIndexMethodNames[to_integer(index.method)], format_index_keys(table, index, context),
      index.has_equal_nulls ? " NULLS NOT DISTINCT" : "",
      format_storage_parameters(index.storage_parameters),
      index.predicate.is_empty()
          ? ""
          : " WHERE " + format_resolved_expression(index.predicate, table, context));
}

OptionalText format_constraint_definition(const TableDefinition& table, ObjectId constraint_id,
                                          const DeparseContext& context) {
  if (constraint_id == kNoObject) return std::nullopt;
  for (const IndexDefinition& index : table.indexes) {
    if (index.constraint_id != constraint_id) continue;
    return format_index_constraint(table, index, context);
  }
  for (const CheckDefinition& check : table.checks) {
    if (check.id != constraint_id) continue;
    return fmt::format(
        "CHECK ({}){}{}", format_resolved_expression(check.expression, table, context),
        check.is_no_inherit ? " NO INHERIT" : "", format_validity(check.is_validated));
  }
  for (const ColumnDefinition& column : table.columns) {
    if (column.not_null.id == constraint_id) return "NOT NULL " + format_identifier(column.name);
  }
  const ForeignKeyDefinition* key = table.find_foreign_key(constraint_id);
  return key != nullptr ? format_foreign_key(table, *key, context.catalog) : std::nullopt;
}

std::string_view get_referential_action_name(ReferentialAction action) {
  constexpr std::array kNames = {"NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"};
  return kNames[to_integer(action)];
}

std::string format_view_definition(const TableDefinition& view, const DeparseContext& context) {
  return format_resolved_query(view.view_query, view, context) + ";";
}

std::string format_key_expressions(const TableDefinition& table, const IndexDefinition& index,
                                   const DeparseContext& context) {
  std::vector<std::string> texts;
  for (const IndexKey& key : index.keys) {
    if (key.column_number == 0)
      texts.push_back(format_resolved_expression(key.expression, table, context));
  }
  return fmt::to_string(fmt::join(texts, ", "));
}

std::string reformat_node_tree(std::string_view text, const TableDefinition& table,
                               const DeparseContext& context) {
  if (!context.is_pretty || text.find('(') == std::string_view::npos) return std::string(text);
  const DeparseContext plain_context{context.catalog, context.execution};
  std::vector<const StoredExpression*> expressions;
  expressions.reserve(table.columns.size());
  for (const ColumnDefinition& column : table.columns) {
    expressions.push_back(column.is_generated() ? &column.generation_expression
                                                : &column.default_expression);
  }
  for (const CheckDefinition& check : table.checks) expressions.push_back(&check.expression);
  for (const IndexDefinition& index : table.indexes) expressions.push_back(&index.predicate);
  for (const StoredExpression* expression : expressions) {
    if (format_resolved_expression(*expression, table, plain_context) != text) continue;
    return format_resolved_expression(*expression, table, context);
  }
  for (const IndexDefinition& index : table.indexes) {
    if (format_key_expressions(table, index, plain_context) != text) continue;
    return format_key_expressions(table, index, context);
  }
  return std::string(text);
}

}  // namespace holdfast::sql
