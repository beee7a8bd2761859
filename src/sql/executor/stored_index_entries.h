#pragma once

// A write computes the index entries of the old row again. A routine that is declared IMMUTABLE may
// give another result by then, as after a change of the time zone or CREATE OR REPLACE.

#include "sql/executor/table_writer.h"

namespace holdfast::sql {

// These return whether the predicate of `index` calls a routine, a key does, or either.
bool has_routine_predicate(const BoundIndex& index);
bool has_routine_key(const BoundIndex& index);
bool calls_routine(const BoundIndex& index);

// Returns whether `index` has the entry `entry_key` for the row `row_key`.
bool has_stored_entry(const IndexDefinition& index, std::string_view entry_key,
                      std::string_view row_key, DataAccess& access);

// Unless `index` has the computed `entry` for the row `row_key`, replaces it with the row's stored
// entries, for which it scans the whole index.
void correct_computed_entry(const IndexDefinition& index, std::string_view row_key,
                            TableWriter::IndexEntry& entry, DataAccess& access);

// Erases the unique entry `entry_key` if its row does not exist, or is `new_row_key`, which the
// statement has just written. See may_have_orphaned_entries().
void erase_orphaned_entry(const TableDefinition& table, const IndexDefinition& index,
                          std::string_view entry_key, std::optional<std::string_view> new_row_key,
                          DataAccess& access);

}  // namespace holdfast::sql
