#pragma once

#include "sql/binder/scope.h"

namespace holdfast::sql {

// Marks the tables that FOR UPDATE and the other locking clauses of scope.source apply to.
// Precondition: the other clauses of scope.query are lowered.
void lower_locking_clauses(Scope& scope);

}  // namespace holdfast::sql
