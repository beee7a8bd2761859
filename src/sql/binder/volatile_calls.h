#pragma once

// Equal calls of an aggregate, a window function or a set-returning function share one result,
// unless they are volatile. A key of ORDER BY, GROUP BY, DISTINCT ON or a window that equals an
// output or an earlier key as a whole still stands for that one.

#include "sql/binder/bound_query.h"

namespace holdfast::sql {

// Records that the call with the result `slot` repeats that of `earlier_slot`.
void record_repeated_call(BoundQuery& query, Slot slot, Slot earlier_slot);

// Returns `expression` with the result of the first call in place of each repetition.
ExpressionPtr replace_repeated_calls(const BoundQuery& query, const ExpressionPtr& expression);

// Returns the output or key that differs from `key` only by repeated calls, and removes the calls
// of `key`, which have the slots from `first_slot` on. If there is none, returns `key`.
ExpressionPtr match_repeated_calls(BoundQuery& query, const ExpressionPtr& key, Slot first_slot);
// The same for an output, which matches only a window key that is not an output yet.
ExpressionPtr match_window_keys(BoundQuery& query, const ExpressionPtr& output, Slot first_slot);

// Replaces each expression after grouping that differs from a group key only by repeated
// set-returning calls with that key, and removes those calls.
void match_grouped_generators(BoundQuery& query);

}  // namespace holdfast::sql
