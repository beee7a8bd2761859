#pragma once

// Lowers predicates and subqueries. Constructs such as IS DISTINCT FROM and row comparisons become
// AND, OR and CASE.

#include "sql/binder/scope.h"

namespace holdfast::sql {

ExpressionPtr lower_value_test(Scope& scope, const resolved::ValueTest& node,
                               const ResolvedPtr& operand);
// These two take the arguments of their node.
ExpressionPtr lower_distinct_test(Scope& scope, const ResolvedExpression& equality);
ExpressionPtr lower_row_comparison(Scope& scope, const ResolvedList& comparisons);
// `node` is that of `expression`.
ExpressionPtr lower_subquery(Scope& scope, const ResolvedExpression& expression,
                             const resolved::Subquery& node);

}  // namespace holdfast::sql
