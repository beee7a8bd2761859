#pragma once

#include "sql/binder/bound_query.h"

namespace holdfast::sql {

// Has no effect if the query already has an equal key.
void add_group_key(BoundStatement& statement, BoundQuery& query, const ExpressionPtr& key);

// Makes the clauses after grouping read the slots of the groups. Throws 42803 for a column that is
// neither grouped, nor aggregated, nor determined by a grouped primary key. `record` may be null.
void apply_grouping(BoundStatement& statement, BoundQuery& query, BindingRecord* record);

}  // namespace holdfast::sql
