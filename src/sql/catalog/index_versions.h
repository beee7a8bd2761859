#pragma once

// The results of some immutable functions depend on the version of the program, of Unicode or of a
// time zone. An index that calls one is stored with the version that computed its entries. With
// another version or none it is outdated: no query reads it, and it is rebuilt before its table is
// next written.

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// Returns nothing if no part of the index's expressions has ever changed its result.
std::optional<std::string> find_function_version(const IndexDefinition& index);
// Returns whether `expression` calls power(), whose scale was another up to release 0.2.0.
bool has_changed_power_call(const StoredExpression& expression);
// Records that this program computed the entries of `index`.
void record_function_version(IndexDefinition& index);
bool is_index_outdated(const IndexDefinition& index);
// A routine that is declared IMMUTABLE can change its results.
bool has_routine_in_keys(const IndexDefinition& index);
bool has_routine_in_predicate(const IndexDefinition& index);
// Returns whether `expression` passes a constant that can be an abbreviation as a time zone.
bool has_zone_abbreviation(const StoredExpression& expression);
// Sets IndexDefinition::reads_session_abbreviations for a new index.
void choose_abbreviation_source(IndexDefinition& index);
// Returns whether a writer may get other results than before from both the keys and the predicate,
// as from a routine that is wrongly declared IMMUTABLE. See index/reverse_entries.h.
bool has_reverse_entries(const IndexDefinition& index);
// Also considers CheckDefinition::needs_revalidation.
bool has_outdated_object(const TableDefinition& table);

// Returns the tables with an outdated object among `table_ids` and those that their referential
// actions can write, in ascending order.
std::vector<ObjectId> find_outdated_tables(std::vector<ObjectId> table_ids, CatalogReader& catalog);

}  // namespace holdfast::sql
