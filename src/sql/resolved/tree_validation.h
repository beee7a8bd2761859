#pragma once

// Checks the structure of a decoded tree, but not that its types agree. The functions throw
// DecodeError.

#include "sql/resolved/resolved_query.h"

namespace holdfast::sql {

// Checks the type, the members and the number of arguments of the root of `expression`.
void validate_node(const ResolvedExpression& expression);

// These check the queries, and the references to relations. Precondition: each node is valid.
void validate_references(const ResolvedExpression& expression);
void validate_references(const ResolvedQuery& query);

}  // namespace holdfast::sql
