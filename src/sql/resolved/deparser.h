#pragma once

// Prints resolved trees as SQL, in the style of PostgreSQL's pg_get_expr and pg_get_viewdef. In the
// session of the DeparseContext, the text resolves to a tree with the same meaning, both here and
// in PostgreSQL. The functions may suspend.

#include <string>

#include "sql/catalog/catalog_reader.h"
#include "sql/resolved/stored_tree.h"

namespace holdfast::sql {

// Returns whether the search path finds `relation`.
bool is_relation_visible(const RelationEntry& relation, CatalogReader& catalog);
// Qualifies the name unless `relation` is visible.
std::string format_relation_name(const RelationEntry& relation, CatalogReader& catalog);

struct DeparseContext {
  CatalogReader& catalog;         // Supplies the present names. Its search path selects qualifiers.
  ExecutionContext& execution;    // Its settings format the constants.
  bool is_pretty = false;         // Omits the parentheses that precedence makes redundant.
  bool has_trigger_rows = false;  // The columns are OLD and NEW, which are printed as relations.
  // If not null, has the search path with which the text will be resolved, instead of `catalog`.
  CatalogReader* resolving_catalog = nullptr;
};

// `table` has the columns that `expression` reads. An empty `expression` gives an empty result.
std::string format_resolved_expression(const StoredExpression& expression,
                                       const TableDefinition& table, const DeparseContext& context);
// Like format_resolved_expression(), with the parentheses that a key of CREATE INDEX requires.
std::string format_index_expression(const StoredExpression& expression,
                                    const TableDefinition& table, const DeparseContext& context);

// Prints only the WHERE clause of `query`, which is that of a policy or empty.
std::string format_policy_condition(const StoredQuery& query, const DeparseContext& context);

// Returns the statements of routine.stored_body, each with a semicolon and a line break.
std::string format_body_statements(const RoutineDefinition& routine, const DeparseContext& context);
// Returns the BEGIN ATOMIC or RETURN clause of CREATE FUNCTION, or nothing if the body is a string.
std::optional<std::string> format_stored_body(const RoutineDefinition& routine,
                                              const DeparseContext& context);

// Names the outputs after the columns of `view`. The result has no final semicolon.
std::string format_resolved_query(const StoredQuery& query, const TableDefinition& view,
                                  const DeparseContext& context);

}  // namespace holdfast::sql
