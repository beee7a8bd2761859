#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

struct RefusedDefinition {
  std::string schema_name;
  std::string relation_name;  // Of the view or the table.
  std::string_view kind;  // "view", "default", "generated column", "check constraint" or "index".
  std::string name;       // Of the view, the column, the constraint or the index.
  Refusal refusal;
};

// Returns the definitions that must be recreated, in the order of their relations' names.
std::vector<RefusedDefinition> list_refused_definitions(CatalogReader& catalog);
// Returns the objects that must be renamed, because this release reserves their names. The
// `relation_name` of a type is its own name, and only the detail of each refusal is set.
std::vector<RefusedDefinition> list_reserved_names(CatalogReader& catalog);
// Returns the CHECK constraints that stored rows may violate, because they read a zone or a time
// from the row. Only the detail of each refusal is set.
std::vector<RefusedDefinition> list_changed_zone_checks(CatalogReader& catalog);

}  // namespace holdfast::sql
