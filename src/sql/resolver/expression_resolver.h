#pragma once

#include <string_view>

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

// Resolves in scope.clause. The result may be an untyped literal or parameter.
ResolvedPtr resolve_expression(NameScope& scope, const ast::Expression& expression);
ResolvedList resolve_expressions(NameScope& scope, const ast::ExpressionList& expressions);
// Like resolve_expressions(), but replaces each `t.*` with its columns.
ResolvedList resolve_row_fields(NameScope& scope, const ast::ExpressionList& fields);
ResolvedPtr resolve_in_clause(NameScope& scope, const ast::Expression& expression, Clause clause);
// Resolves the argument of `construct`, which must be a boolean.
ResolvedPtr resolve_boolean(NameScope& scope, const ast::Expression& expression,
                            std::string_view construct);

// These two return null for a null `expression`.
// Resolves WHERE, HAVING or ON.
ResolvedPtr resolve_condition(NameScope& scope, const ast::ExpressionPtr& expression,
                              Clause clause);
// Resolves the int8 argument of LIMIT, OFFSET or ROWS, which must not read the query's own columns.
ResolvedPtr resolve_row_count(NameScope& scope, const ast::ExpressionPtr& expression,
                              std::string_view construct);

// Returns the columns of `*`, `t.*` or `(record).*`, or nothing for any other `expression`.
std::optional<std::vector<resolved::OutputColumn>> try_expand_star(
    NameScope& scope, const ast::Expression& expression);

}  // namespace holdfast::sql
