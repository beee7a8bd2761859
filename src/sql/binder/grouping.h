#pragma once

#include "sql/binder/binder_state.h"
#include "sql/resolved/resolved_query.h"

namespace holdfast::sql {

// Has no effect if the query already has an equal key.
void add_group_key(BoundStatement& statement, BoundQuery& query, const ExpressionPtr& key);

// Makes the clauses after grouping read the slots of the groups. Throws 42803 for a column that is
// neither grouped, nor aggregated, nor determined by a grouped primary key.
void apply_grouping(BinderState& state, const ResolvedQuery& source, BoundQuery& query);

}  // namespace holdfast::sql
