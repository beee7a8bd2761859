#pragma once

#include <map>

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Called before columns of `table` get `new_types`. Writes the conversions that follow from the
// present types into the CHECK constraints and indexes on those columns, so that a literal keeps
// its type and value, and an operand is still converted as it was. Removes the casts that have
// no effect under the present types, also if only a type modifier changes.
void make_casts_explicit(CatalogEditor& editor, TableDefinition& table,
                         const std::map<ColumnNumber, TypeId>& new_types);

}  // namespace holdfast::sql
