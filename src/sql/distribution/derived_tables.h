#pragma once

// Lets the fragments of a split query reach through views, policies, derived tables and CTEs.

#include <vector>

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

// Returns the query of a derived table that only filters and projects the rows of its FROM, or
// null.
BoundQuery* find_plain_derived_query(const Relation& relation);

// Returns `value`, which reads the slots of `table`, as the query that has `relation` can read it.
// Adds an output to each derived table in between. Returns null unless `relation` contains `table`.
ExpressionPtr export_table_value(BoundStatement& statement, Relation& relation,
                                 const TableRelation& table, const ExpressionPtr& value);

// Turns each CTE that the planner would inline into a derived table.
void inline_ctes(BinderState& binder);

// Also applies within `query` those `conditions` that read only its outputs, from `slots`, and
// that cannot fail. So no error depends on a row that it hides, wherever its own conditions run.
void copy_safe_conditions(BoundQuery& query, const std::vector<Slot>& slots,
                          const ExpressionList& conditions);

}  // namespace holdfast::sql
