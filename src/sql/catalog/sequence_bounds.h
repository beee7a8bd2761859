#pragma once

// A forced promotion may lose a pair's positions in sequences, while other pairs keep rows with its
// values. So in a distributed database, nextval returns no value beyond the sequence's *bound*, and
// a pair announces a further bound to the others before it uses that. A pair that has lost commits
// continues after the furthest bound of any pair.
//
// The bound is a counter, at first that with the sequence's own id. DDL that replaces the counters
// of the position also replaces this one, so that a rollback restores both. The first values need
// no bound, because the definition implies one.

#include <cstdint>
#include <map>
#include <vector>

#include "sql/catalog/definitions.h"
#include "txn/data_access.h"

namespace holdfast::sql {

using SequenceBounds = std::map<ObjectId, std::int64_t>;

// Precedes the return of `value` by nextval. For the write thread or a write list. May suspend.
void extend_sequence_bound(const SequenceDefinition& sequence, std::int64_t value,
                           DataAccess& access);

// The remaining functions are for the write thread, and may suspend.

// Copies the bound to a new counter, which a rollback discards.
void replace_bound_counter(SequenceDefinition& sequence, DataAccess& access);
// Follows replace_bound_counter() unless the bound is reset: another pair may have made its copy
// before this pair's last announcement arrived.
void announce_copied_bound(const SequenceDefinition& sequence, DataAccess& access);
// For a statement with which every pair moves the sequence to `value`, possibly backwards.
void reset_sequence_bound(const SequenceDefinition& sequence, std::int64_t value,
                          DataAccess& access);
// Returns the stored bounds of the committed sequences, by the ids of the sequences.
SequenceBounds list_sequence_bounds(DataAccess& access);
std::vector<TreeId> list_bound_counter_ids(DataAccess& access);
// Stores those of another pair's `bounds` that are further than this pair's. The keys are the ids
// of their counters. Returns whether the committed sequences of this pair have all of those.
bool store_sequence_bounds(const SequenceBounds& bounds, DataAccess& access);
// Advances each sequence to its bound, and to that in `bounds`, from list_sequence_bounds().
void skip_to_sequence_bounds(const SequenceBounds& bounds, DataAccess& access);

}  // namespace holdfast::sql
