#pragma once

// What the views of information_schema share. As in PostgreSQL, they show only the objects on which
// the role has a privilege. A column has the base type of its domain in PostgreSQL.

#include <string_view>
#include <vector>

#include "sql/system_catalog/virtual_scan.h"

namespace holdfast::sql {

inline constexpr std::string_view kInformationSchema = "information_schema";
inline constexpr std::uint32_t kInformationSchemaOid = 13000;

// Returns the stored tables and views that the role owns, or on which it has one of `privileges`.
std::vector<TablePtr> list_accessible_tables(VirtualScan& scan, PrivilegeSet privileges);

inline std::string_view format_yes_or_no(bool value) { return value ? "YES" : "NO"; }

VirtualTableSources get_information_schema_relation_sources();
VirtualTableSources get_information_schema_constraint_sources();

}  // namespace holdfast::sql
