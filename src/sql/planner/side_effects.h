#pragma once

// A client may fetch a SELECT in parts, and run other statements in between. So, as in PostgreSQL,
// its side effects happen only when a fetched row needs them: row locks, and calls such as nextval
// or an advisory lock.

#include "sql/planner/planner_state.h"

namespace holdfast::sql {

// Returns whether `statement` writes no rows, and has a side effect.
bool is_select_with_side_effects(const BoundStatement& statement);

// Returns whether reading `relation` runs a query with a locking clause.
bool has_locking_query(const BoundStatement& statement, const Relation& relation);
bool is_locking_query(const BoundStatement& statement, const BoundQuery& query);

// Returns the scan of a CTE that `join` can hash lazily, or null. PostgreSQL has no hash table for
// a correlated lookup or a join without keys, and so reads no row of the CTE ahead.
const CteScanNode* find_lazy_cte_scan(const HashJoinNode& join);

// Returns the query of a locking or volatile CTE in place of its only reader, and otherwise `plan`.
// Precondition: `plan` is started only once.
PlanPtr inline_unrepeatable_cte(PlannerState& state, const PlanPtr& plan);

}  // namespace holdfast::sql
