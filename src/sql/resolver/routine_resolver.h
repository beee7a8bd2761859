#pragma once

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

// Resolves a call of a stored routine. Returns null if the call is one for the built-in functions.
// Throws 42883, 42725 or 42809.
ResolvedPtr try_resolve_routine_call(NameScope& scope, const ast::FunctionCall& node,
                                     ast::Location location);

}  // namespace holdfast::sql
