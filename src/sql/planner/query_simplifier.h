#pragma once

// Rewrites of bound queries that never make a plan worse.

#include "sql/planner/planner_state.h"

namespace holdfast::sql {

// Turns IN and EXISTS conjuncts of WHERE into semi-joins and anti-joins, inlines CTEs that have one
// reader, and merges simple derived tables and views into `query`. Idempotent.
void simplify_query(PlannerState& state, BoundQuery& query);

// Returns whether the FROM and WHERE of `query` can replace it as a derived table.
bool can_flatten_query(const BoundQuery& query);
// Returns whether `relation` computes at most one row from expressions alone.
bool is_constant_row(const Relation& relation);

// Returns a copy of `query` that also applies `conditions`, which read its outputs from `slots`.
// Conditions that cannot move into the query are appended to `remaining_conditions`.
BoundQuery push_down_conditions(const BoundQuery& query, const std::vector<Slot>& slots,
                                const ExpressionList& conditions,
                                ExpressionList& remaining_conditions);

}  // namespace holdfast::sql
