#pragma once

// Resolves DML into scope.query.

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

void resolve_write(NameScope& scope, const ast::Insert& node);
void resolve_write(NameScope& scope, const ast::Update& node);
void resolve_write(NameScope& scope, const ast::Delete& node);
void resolve_write(NameScope& scope, const ast::Merge& node);

}  // namespace holdfast::sql
