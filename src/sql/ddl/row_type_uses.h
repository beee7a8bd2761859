#pragma once

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// Checks the change of a relation from `old_table` to `table`. A stored record has its own names
// and types, so this throws 0A000 if the fields change while a table has a column of the row type.
// It throws 42P16 if the row type would contain itself.
void check_row_type_change(const TableDefinition& old_table, const TableDefinition& table,
                           CatalogReader& catalog);

// A record's fields are not tested against their domains. So this throws 0A000 if `table`, which
// may be a domain, lets a column hold records with a constrained field.
void reject_nested_domain_constraints(const TableDefinition& table, CatalogReader& catalog);

}  // namespace holdfast::sql
