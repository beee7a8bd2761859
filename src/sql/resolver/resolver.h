#pragma once

// Resolves the names and types of a syntax tree. The functions take no locks, may suspend, and
// throw SqlException. Checks that compare expressions, such as those of GROUP BY, are left to the
// binder.

#include <vector>

#include "sql/resolved/resolved_query.h"
#include "sql/resolver/binding_context.h"

namespace holdfast::sql {

struct ResolvedStatement {
  ResolvedQueryPtr query;
  std::vector<TypeId> parameter_types;  // Declared types: a domain has its own OID.
  // The statement is valid only because some of its literals are equal.
  bool has_compared_literals = false;
};

// Infers each of `parameter_types` that is kUnknown, or throws 42P18.
ResolvedStatement resolve_query(const ast::Query& query, std::vector<TypeId> parameter_types,
                                const BindingContext& context);

// Like resolve_query(), but a cast from a domain to its base type is a node, so that the printed
// text resolves to the same types.
ResolvedQueryPtr resolve_stored_query(const ast::Query& query, const BindingContext& context);

// Rejects subqueries, aggregates, window functions, set-returning functions and parameters.
ResolvedPtr resolve_standalone_expression(const ast::Expression& expression,
                                          const ExpressionOptions& options,
                                          const BindingContext& context);

// Applies the cast that `options` specifies for the result of an expression.
ResolvedPtr coerce_to_target(const ResolvedPtr& value, const ExpressionOptions& options,
                             const BindingContext& context);

}  // namespace holdfast::sql
