#pragma once

#include "sql/privilege.h"
#include "sql/resolved/resolved_query.h"

namespace holdfast::sql {

// These add the privilege that each use of a column needs. A whole row is column 0. References to
// the query around `expression` are ignored.
void collect_used_columns(const ResolvedQuery& query, PrivilegesByPart& columns);
void collect_used_columns(const ResolvedExpression& expression, PrivilegesByPart& columns);

}  // namespace holdfast::sql
