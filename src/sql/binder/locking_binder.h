#pragma once

#include "sql/binder/scope.h"

namespace holdfast::sql {

// Marks the tables that FOR UPDATE and the other locking clauses of `node` apply to.
// Precondition: the other clauses of scope.query are bound.
void bind_locking_clauses(Scope& scope, const ast::Query& node);

}  // namespace holdfast::sql
