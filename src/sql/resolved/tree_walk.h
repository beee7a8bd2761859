#pragma once

#include <functional>
#include <span>

#include "sql/resolved/resolved_query.h"

namespace holdfast::sql {

// The queries of the visited tree that contain a node, outermost first.
using EnclosingQueries = std::span<const ResolvedQuery* const>;

// Either function may be empty.
struct TreeVisitor {
  std::function<void(const ResolvedExpression&, EnclosingQueries)> visit_expression;
  std::function<void(const ResolvedQuery&)> visit_query;
};

// These visit each node before its children, also in subqueries. They skip ResolvedQuery::write.
void visit_nodes(const ResolvedExpression& expression, const TreeVisitor& visitor);
void visit_nodes(const ResolvedQuery& query, const TreeVisitor& visitor);

// Returns the relation of a Column or a WholeRow, or nullptr for any other node.
const resolved::RelationReference* find_referenced_relation(const ResolvedExpression& expression);

struct TreeProperties {
  std::size_t node_count = 0;
  bool has_local_column = false;         // It reads a column of the query that contains the tree.
  bool has_outer_column = false;         // It reads a column of a query around that one.
  bool has_aggregate_or_window = false;  // Outside its subqueries.
  bool has_subquery = false;
  bool is_volatile = false;
};

TreeProperties compute_properties(const ResolvedExpression& expression);

}  // namespace holdfast::sql
