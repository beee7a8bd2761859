#pragma once

// The SQL text of catalog objects: as stored, and as pg_catalog shows it.
//
// A stored expression names columns without a qualifier, and relations by OID (`16390::regclass`),
// so that only RENAME COLUMN has to rewrite it.

#include <set>
#include <string>
#include <vector>

#include "sql/binder/table_expressions.h"
#include "sql/types/format_settings.h"

namespace holdfast::sql {

// `record` comes from binding `expression`. Its values and relations replace the string literals at
// their locations, so that the stored text has the same meaning in every session.
std::string make_stored_expression(const ast::Expression& expression, const BindingRecord& record,
                                   CatalogReader& catalog);
ast::TypeName make_stored_type_name(TypeId type, CatalogReader& catalog);
std::string make_nextval_expression(ObjectId sequence_id);

// An empty `stored_text` gives an empty result.
std::string rename_expression_column(const std::string& stored_text, std::string_view old_name,
                                     std::string_view new_name);
std::set<ObjectId> get_relation_references(const std::string& stored_text);
// Replaces OIDs with names, and prints constants with `settings`.
std::string format_stored_expression(const std::string& stored_text, CatalogReader& catalog,
                                     const FormatSettings& settings = {});

// Qualifies the name unless the search path finds `relation`.
std::string format_relation_name(const RelationEntry& relation, CatalogReader& catalog);
bool is_relation_visible(const RelationEntry& relation, CatalogReader& catalog);

// Returns a comma-separated list of quoted names.
std::string format_column_names(const TableDefinition& table,
                                const std::vector<ColumnNumber>& numbers);

// These return what pg_get_indexdef and pg_get_constraintdef do.
std::string format_index_key(const TableDefinition& table, const IndexKey& key, bool is_pretty,
                             CatalogReader& catalog);
std::string format_index_definition(const TableDefinition& table, const IndexDefinition& index,
                                    bool is_pretty, CatalogReader& catalog);
// Returns nothing if `table` has no such constraint.
std::optional<std::string> format_constraint_definition(const TableDefinition& table,
                                                        ObjectId constraint_id, bool is_pretty,
                                                        CatalogReader& catalog);

std::string_view get_referential_action_name(ReferentialAction action);

// Removes the parentheses that enclose all of a formatted expression, if there are any.
std::string_view remove_outer_parentheses(std::string_view text);

}  // namespace holdfast::sql
