#pragma once

// A write computes the index entries of the old row again. A routine that is declared IMMUTABLE may
// give another result by then, as after a change of the time zone or CREATE OR REPLACE.

#include "sql/executor/table_writer.h"

namespace holdfast::sql {

// Returns whether a key or the predicate of `index` calls a routine.
bool calls_routine(const BoundIndex& index);
// Returns whether a key calls a routine, or reads an abbreviation of the session's zone.
bool has_changeable_key(const BoundIndex& index);

// Returns whether `index` has the entry `entry_key` for the row `row_key`.
bool has_stored_entry(const IndexDefinition& index, std::string_view entry_key,
                      std::string_view row_key, DataAccess& access);

// Unless `index` has the computed `entry` for the row `row_key`, replaces it with the row's stored
// entries, for which it scans the whole index.
void correct_computed_entry(const IndexDefinition& index, std::string_view row_key,
                            TableWriter::IndexEntry& entry, DataAccess& access);

// Returns the entry of the row `row_key`. Precondition: has_reverse_entries(index).
TableWriter::IndexEntry read_stored_entry(const IndexDefinition& index, std::string_view row_key,
                                          DataAccess& access);

}  // namespace holdfast::sql
