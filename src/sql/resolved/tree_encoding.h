#pragma once

// The stored form of resolved trees: a format version and numbered fields.

#include "sql/resolved/resolved_query.h"
#include "sql/resolved/stored_tree.h"

namespace holdfast::sql {

// Precondition: the tree has no node that is marked "not stored".
StoredExpression encode_expression(const ResolvedPtr& expression);
StoredQuery encode_query(const ResolvedQueryPtr& query);

[[noreturn]] void throw_refusal(const Refusal& refusal);

// These ignore a Refusal. They throw XX001 if the bytes are not a well-formed tree, and 0A000 for a
// later format version.
ResolvedPtr decode_expression(const StoredExpression& expression);
ResolvedQueryPtr decode_query(const StoredQuery& query);

// Returns whether the trees differ at most in their locations.
bool are_trees_equal(const ResolvedPtr& left, const ResolvedPtr& right);

}  // namespace holdfast::sql
