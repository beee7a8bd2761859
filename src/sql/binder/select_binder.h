#pragma once

// Binds the clauses of SELECT into scope.query.

#include <vector>

#include "sql/binder/scope.h"

namespace holdfast::sql {

// Throws 54011 if a query cannot have `count` outputs.
void check_output_count(std::size_t count);

void bind_select(Scope& scope, const ast::Query& node, const ast::Select& select);
// Binds ORDER BY, LIMIT and OFFSET of VALUES or of a set operation, whose outputs are bound.
void bind_result_clauses(Scope& scope, const ast::Query& node);
// Binds a select list or RETURNING.
void bind_outputs(Scope& scope, const std::vector<ast::SelectItem>& items, Clause clause);

// Throws 54011 if a query cannot have `count` outputs, or keys in one clause.
void check_output_count(std::size_t count);

}  // namespace holdfast::sql
