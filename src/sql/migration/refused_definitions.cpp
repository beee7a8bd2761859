#include "sql/migration/refused_definitions.h"

#include <optional>

namespace holdfast::sql {
namespace {

std::optional<Refusal> find_refusal(const IndexDefinition& index) {
  for (const IndexKey& key : index.keys) {
    if (key.expression.refusal) return key.expression.refusal;
  }
  return index.predicate.refusal;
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

}  // namespace holdfast::sql
