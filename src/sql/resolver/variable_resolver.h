#pragma once

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

// Returns the variable of a routine that `reference` names, ignoring a final `.*`. Returns null if
// there is none, or if a column or a FROM item hides it. Throws 42702.
ResolvedPtr try_resolve_variable(NameScope& scope, const ast::ColumnReference& reference,
                                 ast::Location location);

}  // namespace holdfast::sql
