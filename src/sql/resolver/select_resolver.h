#pragma once

// Resolves the clauses of SELECT into scope.query.

#include <vector>

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

void resolve_select(NameScope& scope, const ast::Query& node, const ast::Select& select);
// Resolves ORDER BY, LIMIT and OFFSET of VALUES or of a set operation, whose outputs are resolved.
void resolve_result_clauses(NameScope& scope, const ast::Query& node);
// Resolves a select list or RETURNING.
void resolve_outputs(NameScope& scope, const std::vector<ast::SelectItem>& items, Clause clause);
void resolve_locking_clauses(NameScope& scope, const ast::Query& node);

}  // namespace holdfast::sql
