#include "sql/migration/refused_definitions.h"

#include <optional>

#include "sql/catalog/virtual_tables.h"
#include "sql/migration/text_upgrader.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

std::optional<Refusal> find_refusal(const IndexDefinition& index) {
  for (const IndexKey& key : index.keys) {
    if (key.expression.refusal) return key.expression.refusal;
  }
  return index.predicate.refusal;
}

// A constant has been given its former meaning, or a refusal.
bool reads_zone_from_row(const StoredExpression& expression) {
  bool is_found = false;
  const auto visit_node = [&](const ResolvedExpression& node, EnclosingQueries) {
    std::optional<std::size_t> index;
    if (node.has_node<resolved::Call>())
      index = find_zone_argument_index(get_callee(node).name, node.arguments.size());
    if (node.has_node<resolved::Cast>() && node.type.id == TypeId::kTimestampTz) index = 0;
    if (!index || get_type_info(node.arguments[*index]->type.id).category != TypeCategory::kString)
      return;
    visit_nodes(*node.arguments[*index], {[&](const ResolvedExpression& part, EnclosingQueries) {
      is_found |= part.has_node<resolved::Column>();
    }});
  };
  visit_nodes(*decode_expression(expression), {visit_node});
  return is_found;
}

}  // namespace

std::vector<RefusedDefinition> list_refused_definitions(CatalogReader& catalog) {
  std::vector<RefusedDefinition> definitions;
  for (const TablePtr& table : catalog.list_tables()) {
    const auto add_definition = [&](std::string_view kind, const std::string& name,
                                    const std::optional<Refusal>& refusal) {
      if (refusal) definitions.push_back({table->schema, table->name, kind, name, *refusal});
    };
    add_definition("view", table->name, table->view_query.refusal);
    for (const ColumnDefinition& column : table->columns) {
      add_definition("default", column.name, column.default_expression.refusal);
      add_definition("generated column", column.name, column.generation_expression.refusal);
    }
    for (const CheckDefinition& check : table->checks) {
      add_definition("check constraint", check.name, check.expression.refusal);
    }
    for (const IndexDefinition& index : table->indexes) {
      add_definition("index", index.name, find_refusal(index));
    }
  }
  return definitions;
}

std::vector<RefusedDefinition> list_reserved_names(CatalogReader& catalog) {
  std::vector<RefusedDefinition> definitions;
  const auto add_name = [&](const auto& owner, std::string_view kind, const std::string& name,
                            const char* detail) {
    definitions.push_back({owner.schema, owner.name, kind, name, {.detail = detail}});
  };
  for (const TablePtr& table : catalog.list_tables()) {
    for (const ColumnDefinition& column : table->columns) {
      if (table->kind == RelationKind::kTable && !column.is_dropped &&
          !is_system_column(*table, column) && is_system_column_name(column.name))
        add_name(*table, "column", column.name, "A system column has this name; rename it.");
    }
    if (table->schema == kPublicSchema && find_virtual_table(kCatalogSchema, table->name))
      add_name(*table, "relation", table->name, "A catalog relation has this name; rename it.");
  }
  for (const EnumDefinition& type : catalog.list_enums()) {
    if (find_type_by_name(type.name))
      add_name(type, "type", type.name, "A built-in type has this name; rename it.");
  }
  return definitions;
}

std::vector<RefusedDefinition> list_changed_zone_checks(CatalogReader& catalog) {
  std::vector<RefusedDefinition> definitions;
  for (const TablePtr& table : catalog.list_tables()) {
    for (const CheckDefinition& check : table->checks) {
      if (!check.is_validated || !check.needs_revalidation ||
          !reads_zone_from_row(check.expression))
        continue;
      definitions.push_back(
          {table->schema,
           table->name,
           "check constraint",
           check.name,
           {.detail =
                "It reads a time zone from the row, and an abbreviation such as MSK can give "
                "another time now. Run DELETE ... WHERE false on the table after the upgrade, "
                "which validates it again."}});
    }
  }
  return definitions;
}

}  // namespace holdfast::sql
