#pragma once

// A condition that can fail must not run on a row that a view hides, because the error would reveal
// its values. Three rules ensure that:
//   - Of the conditions on one scan, those that can fail run last, and those of a view first.
//   - A view that hides rows in any other way is not merged into a query with such a condition.
//   - Nor is such a condition pushed down into it. Only its prefilter is (prefilters.h).

#include "sql/binder/bound_query.h"

namespace holdfast::sql {

// Returns whether `expression` may throw, depending on the values of `slots`, or with nullptr, of
// any slots.
bool can_fail_on_row(const Expression& expression, const SlotSet* slots = nullptr);

// Returns whether `query` has rows of a view, and hides rows otherwise than by plain conditions on
// one table. A view that the query locks does not count: that needs the privilege to update it.
bool is_condition_barrier(const BoundQuery& query);

// Returns whether the query that has `relation` in FROM may lock rows of it.
bool has_locked_table(const Relation& relation);

}  // namespace holdfast::sql
