#pragma once

// Binds operators, predicates and subqueries. Constructs such as BETWEEN, IS DISTINCT FROM and row
// comparisons are expanded into AND, OR and CASE.

#include "sql/binder/scope.h"

namespace holdfast::sql {

ExpressionPtr bind_operator(Scope& scope, const ast::OperatorCall& node, ast::Location location);
ExpressionPtr bind_value_test(Scope& scope, const ast::ValueTest& node);
ExpressionPtr bind_distinct_test(Scope& scope, const ast::DistinctTest& node,
                                 ast::Location location);
ExpressionPtr bind_between_test(Scope& scope, const ast::BetweenTest& node, ast::Location location);
ExpressionPtr bind_in_list(Scope& scope, const ast::InList& node, ast::Location location);
ExpressionPtr bind_array_comparison(Scope& scope, const ast::ArrayComparison& node,
                                    ast::Location location);
ExpressionPtr bind_subquery(Scope& scope, const ast::Subquery& node, ast::Location location);

// Expands `t.*` among the fields.
ExpressionList bind_row_fields(Scope& scope, const ast::RowConstructor& node);

}  // namespace holdfast::sql
