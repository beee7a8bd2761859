#pragma once

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// Checks the change of a relation from `old_table` to `table`. A stored record has its own names
// and types, so this throws 0A000 if the fields change while a table has a column of the row type.
// It throws 42P16 if the row type would contain itself.
void check_row_type_change(const TableDefinition& old_table, const TableDefinition& table,
                           CatalogReader& catalog);

// Throws 0A000 if a column holds records with a field of `domain`. As in PostgreSQL, a new
// constraint is not validated on those.
void reject_domain_in_stored_record(const TableDefinition& domain, CatalogReader& catalog);

}  // namespace holdfast::sql
