#pragma once

// Lowers DML into scope.query.

#include "sql/binder/scope.h"

namespace holdfast::sql {

void lower_write(Scope& scope, const resolved::Insert& source);
void lower_write(Scope& scope, const resolved::Update& source);
void lower_write(Scope& scope, const resolved::Delete& source);
void lower_write(Scope& scope, const resolved::Merge& source);

// Returns the default of a column of the target table.
ExpressionPtr get_column_default(Scope& scope, ColumnNumber number);

}  // namespace holdfast::sql
