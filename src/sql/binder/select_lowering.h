#pragma once

// Lowers the clauses of scope.source into scope.query.

#include "sql/binder/scope.h"

namespace holdfast::sql {

// For SELECT, VALUES or a set operation. Throws 42803 or 42P10 if the clauses do not agree.
void lower_select(Scope& scope);
// Lowers a select list or RETURNING.
void lower_outputs(Scope& scope);

}  // namespace holdfast::sql
