#pragma once

// No error may depend on a row that a view hides, because it would reveal that row. Four rules
// ensure that:
//   - Operands that read no column are evaluated before any row (constant_operands.h).
//   - Of the conditions on one scan, those that can fail run last, and those of a view first.
//   - A view that hides rows in any other way is not merged into a join in which anything can fail.
//   - Nor is such a condition pushed down into it. Only its prefilter is (prefilters.h).

#include "sql/binder/bound_query.h"

namespace holdfast::sql {

// Returns whether `expression` may throw.
bool can_fail(const Expression& expression);
// Like can_fail() for a condition, once the check of make_operand_check() has passed.
bool can_fail_on_row(const Expression& expression);
// Returns whether a condition of `query` or its FROM clause, apart from `view`, may throw.
bool can_join_fail(const BoundQuery& query, const Relation* view);

// Returns whether `query` has rows of a view, and hides rows otherwise than by plain conditions on
// one table. A view that the query locks does not count: that needs the privilege to update it.
bool is_condition_barrier(const BoundQuery& query);

// Returns whether the query that has `relation` in FROM may lock rows of it.
bool has_locked_table(const Relation& relation);

}  // namespace holdfast::sql
