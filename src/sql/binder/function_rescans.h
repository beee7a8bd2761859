#pragma once

#include "sql/binder/scope.h"

namespace holdfast::sql {

// A function in FROM returns the same rows at each scan, until a column that it reads changes.
// Returns its `arguments`, of which the volatile ones are evaluated only that often.
ExpressionList keep_volatile_arguments(Scope& scope, ExpressionList arguments);

}  // namespace holdfast::sql
