#pragma once

// Names objects in messages about dependencies, as in `column id of table seats`.

#include "sql/catalog/dependency_entries.h"

namespace holdfast::sql {

std::string describe_relation(RelationKind kind, std::string_view name);
std::string describe_constraint(const TableDefinition& table, std::string_view name);
std::string describe_column(const TableDefinition& table, std::string_view name);
std::string describe_dependent(const TableDefinition& table, const DependencyEntry& entry);

}  // namespace holdfast::sql
