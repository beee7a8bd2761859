#pragma once

// A stored query has a node for each written cast from a domain to its base type, so that its text
// keeps the cast. An implicit one has no node, so comparisons and the binder must ignore the node.

#include "sql/resolved/resolved_expression.h"

namespace holdfast::sql {

// Returns whether `expression` is a written cast to the type and the modifier of its argument.
bool is_redundant_cast(const ResolvedExpression& expression);

// Returns a copy of `expression` without such casts, except in subqueries and in the clauses of
// aggregate and window calls. It returns nullptr for nullptr.
ResolvedPtr remove_redundant_casts(const ResolvedPtr& expression);

}  // namespace holdfast::sql
