#pragma once

// Binds DML into scope.query.

#include "sql/binder/scope.h"

namespace holdfast::sql {

void bind_write(Scope& scope, const ast::Insert& node);
void bind_write(Scope& scope, const ast::Update& node);
void bind_write(Scope& scope, const ast::Delete& node);

}  // namespace holdfast::sql
