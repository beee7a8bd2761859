#pragma once

// PostgreSQL's generated names, such as bookings_pkey and bookings_customer_id_idx.

#include <string>
#include <vector>

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Joins the table name, `column_names` and `suffix` within 63 bytes. A number is appended if a
// relation or one of the table's constraints has that name.
std::string choose_object_name(CatalogEditor& editor, const TableDefinition& table,
                               const std::vector<std::string>& column_names,
                               std::string_view suffix);

bool has_constraint(const TableDefinition& table, std::string_view name);
// Throws 42710 if `table` has a constraint of that name.
void check_constraint_name_unused(const TableDefinition& table, std::string_view name);

// Gives the NOT NULL constraint `name` an id, if it exists and has none.
void declare_not_null_name(CatalogEditor& editor, TableDefinition& table, std::string_view name);

}  // namespace holdfast::sql
