#pragma once

// The SQL text of catalog objects, as pg_catalog shows it.

#include <optional>
#include <string>
#include <vector>

#include "sql/resolved/deparser.h"

namespace holdfast::sql {

// Returns a comma-separated list of quoted names.
std::string format_column_names(const TableDefinition& table,
                                const std::vector<ColumnNumber>& numbers);

// Returns the expressions among the keys of `index`, separated by commas.
std::string format_key_expressions(const TableDefinition& table, const IndexDefinition& index,
                                   const DeparseContext& context);

// These return what pg_get_viewdef, pg_get_indexdef and pg_get_constraintdef do.
std::string format_view_definition(const TableDefinition& view, const DeparseContext& context);
std::string format_index_key(const TableDefinition& table, const IndexKey& key,
                             const DeparseContext& context);
std::string format_index_definition(const TableDefinition& table, const IndexDefinition& index,
                                    const DeparseContext& context);
// Returns nothing if `table` has no such constraint.
std::optional<std::string> format_constraint_definition(const TableDefinition& table,
                                                        ObjectId constraint_id,
                                                        const DeparseContext& context);

// A value of type pg_node_tree holds the text of an expression of `table`, or of the key
// expressions of an index. Returns that text in the style of `context`, or `text` itself if there
// is no match.
std::string reformat_node_tree(std::string_view text, const TableDefinition& table,
                               const DeparseContext& context);

std::string_view get_referential_action_name(ReferentialAction action);

}  // namespace holdfast::sql
