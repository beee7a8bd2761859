#pragma once

// A forced promotion may lose a pair's positions in sequences, while other pairs keep rows with its
// values. So in a distributed database, nextval returns no value beyond the sequence's *bound*, and
// a pair announces a further bound to the others before it uses that. A pair that has lost commits
// continues after the furthest bound of any pair.
//
// The bound is the counter with the sequence's own id. The first values need none, because the
// definition implies a bound.

#include <cstdint>
#include <map>

#include "sql/catalog/definitions.h"
#include "txn/data_access.h"

namespace holdfast::sql {

using SequenceBounds = std::map<ObjectId, std::int64_t>;

// Precedes the return of `value` by nextval. For the write thread or a write list. May suspend.
void extend_sequence_bound(const SequenceDefinition& sequence, std::int64_t value,
                           DataAccess& access);

// The remaining functions are for the write thread, and may suspend.

// For a statement with which every pair moves the sequence to `value`, possibly backwards.
void reset_sequence_bound(const SequenceDefinition& sequence, std::int64_t value,
                          DataAccess& access);
// Returns the stored bounds of the committed sequences.
SequenceBounds list_sequence_bounds(DataAccess& access);
// Stores those of another pair's `bounds` that are further than this pair's. Returns whether this
// pair has all of their sequences.
bool store_sequence_bounds(const SequenceBounds& bounds, DataAccess& access);
// Advances each sequence to its bound, and to that in `bounds`.
void skip_to_sequence_bounds(const SequenceBounds& bounds, DataAccess& access);

}  // namespace holdfast::sql
