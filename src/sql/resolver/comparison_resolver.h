#pragma once

// Resolves operators, predicates and subqueries. As in PostgreSQL, BETWEEN, IN and the equality of
// rows become AND, OR and ANY.

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

ResolvedPtr resolve_operator(NameScope& scope, const ast::OperatorCall& node,
                             ast::Location location);
ResolvedPtr resolve_value_test(NameScope& scope, const ast::ValueTest& node,
                               ast::Location location);
ResolvedPtr resolve_distinct_test(NameScope& scope, const ast::DistinctTest& node,
                                  ast::Location location);
ResolvedPtr resolve_between_test(NameScope& scope, const ast::BetweenTest& node,
                                 ast::Location location);
ResolvedPtr resolve_in_list(NameScope& scope, const ast::InList& node, ast::Location location);
ResolvedPtr resolve_array_comparison(NameScope& scope, const ast::ArrayComparison& node,
                                     ast::Location location);
ResolvedPtr resolve_subquery(NameScope& scope, const ast::Subquery& node, ast::Location location);

// Returns whether `value` is small, and has the same result each time that a row evaluates it.
bool is_repeatable(const ResolvedExpression& value, CatalogReader& catalog);

// Flattens nested operands of the same kind. The AND or OR of one operand is that operand.
ResolvedPtr make_boolean_operation(ast::BooleanOperation::Kind kind, const ResolvedList& operands,
                                   ast::Location location);

}  // namespace holdfast::sql
