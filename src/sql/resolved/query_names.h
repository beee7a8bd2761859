#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/catalog_reader.h"
#include "sql/resolved/resolved_query.h"

namespace holdfast::sql {

// In both vectors, element N names column number N + 1. A dropped column has an empty name.
struct RelationNames {
  TablePtr table;    // Null unless the relation is a resolved::Table.
  std::string name;  // Empty for a join without an alias, and for a set operation.
  std::vector<std::string> original_column_names;  // Those that it has without column aliases.
  std::vector<std::string> column_names;
  std::optional<std::uint32_t> join_index;  // Of the join that has this relation as an input.
  bool is_being_printed = false;            // For a join: its alias does not hide its inputs yet.
};

// The names under which the deparser prints the relations and the columns of one query level. Each
// reference is unambiguous under them, although tables may have been renamed or gained columns.
struct QueryNames {
  const QueryNames* parent = nullptr;
  const ResolvedQuery* query = nullptr;  // Null outside a query.
  std::vector<RelationNames> relations;
  std::set<std::string> relation_names;
  // Of the merged columns that can be referenced only without a qualifier.
  std::set<std::string> unqualified_names;

  [[nodiscard]] const QueryNames& get_ancestor(std::uint32_t levels_up) const;
  [[nodiscard]] const std::string& get_column_name(const resolved::Column& column) const;
  // Returns an empty name if the relation's columns cannot be qualified.
  [[nodiscard]] const std::string& get_qualifier(resolved::RelationReference relation) const;
  // Returns whether a WITH query of this level or an enclosing one has `name`.
  [[nodiscard]] bool has_cte(std::string_view name) const;
};

// `output_names` are parallel to query.outputs. `parent` may be null. May suspend.
QueryNames choose_query_names(const ResolvedQuery& query, std::span<const std::string> output_names,
                              const QueryNames* parent, CatalogReader& catalog);
// For an expression over the columns of `table`.
QueryNames make_table_names(const TableDefinition& table);

}  // namespace holdfast::sql
