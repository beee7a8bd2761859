#pragma once

// A query that a client fetches in parts must lock each row only when it is fetched, on whichever
// node is the primary then. So a SELECT that locks rows pauses by saving the state of its
// operators, and a later execution of the same plan resumes from that state. A node that cannot
// save its state is under a SpoolNode, which stores the node's remaining rows instead.

#include "sql/planner/planner_state.h"

namespace holdfast::sql {

// Returns whether `statement` writes no rows, and locks some or calls a function with a side
// effect, such as an advisory lock.
bool is_pausable_select(const BoundStatement& statement);

// Returns whether reading `relation` runs a query with a locking clause.
bool has_locking_query(const BoundStatement& statement, const Relation& relation);
bool is_locking_query(const BoundStatement& statement, const BoundQuery& query);

// Returns the scan of a CTE that `join` can hash lazily, or null. PostgreSQL has no hash table for
// a correlated lookup or a join without keys, and so reads no row of the CTE ahead.
const CteScanNode* find_lazy_cte_scan(const HashJoinNode& join);

// Returns whether the operator of `node` implements Operator::save_state().
bool can_save_state(const PlanNode& node);

// Returns whether `node` has read all of its input before it returns a row.
bool is_blocking_node(const PlanNode& node);

// Returns a nested loop in place of a GenerateNode with an input, and otherwise `plan`.
PlanPtr separate_generator_input(const PlanPtr& plan);

// Returns the query of a locking or volatile CTE in place of its only reader, and otherwise `plan`.
// Precondition: `plan` is started only once.
PlanPtr inline_unrepeatable_cte(PlannerState& state, const PlanPtr& plan);

}  // namespace holdfast::sql
