#pragma once

#include "sql/binder/scope.h"

namespace holdfast::sql {

// Lowers an element of scope.source->relations and its inputs into scope.relations.
RelationPtr lower_relation(Scope& scope, std::uint32_t relation_index);
// Sets the FROM of scope.query to the join of scope.source->from.
void lower_from_items(Scope& scope);

void require_table_lock(BoundStatement& statement, ObjectId table_id, LockMode mode);

}  // namespace holdfast::sql
