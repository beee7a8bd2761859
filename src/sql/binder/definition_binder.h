#pragma once

// Turns the expressions and queries of DDL statements into the trees that the catalog stores. A
// stored tree has the same meaning in every session, and after the objects in it are renamed.

#include <vector>

#include "sql/binder/table_expressions.h"
#include "sql/parser/ast_query.h"
#include "sql/resolved/stored_tree.h"
#include "sql/types/collation.h"

namespace holdfast::sql {

// Rejects subqueries, aggregates, window functions, set-returning functions and parameters.
StoredExpression define_expression(const ast::Expression& expression,
                                   const ExpressionOptions& options, const BindingContext& context);

// Returns the default of a serial or identity column.
StoredExpression make_nextval_expression(ObjectId sequence_id);

// Gives COLLATE "C" to the first operand of each function and operator that has a locale.
StoredExpression apply_ascii_locale(const StoredExpression& expression);

// The cast that `options` specifies, if any, replaces the implicit casts at the root of
// `expression`. A default thus stays valid when the type of its column changes.
StandaloneExpression bind_stored_expression(const StoredExpression& expression,
                                            const ExpressionOptions& options,
                                            const BindingContext& context);

struct QueryColumn {
  std::string name;
  ResolvedType type;
  Collation collation = Collation::kDefault;
};

struct ViewQuery {
  StoredQuery query;
  std::vector<QueryColumn> columns;
};

// For CREATE VIEW. Takes no locks. Precondition: `query` modifies no data.
ViewQuery define_view_query(const ast::Query& query, const BindingContext& context);

namespace ast {
struct CreateTableAs;
}  // namespace ast

struct QueryDescription {
  std::vector<QueryColumn> columns;
  std::vector<ObjectId> relation_ids;  // The stored tables and views that the query uses.
};

// For CREATE TABLE AS. Takes no locks.
QueryDescription describe_query(const ast::CreateTableAs& statement, const BindingContext& context);

}  // namespace holdfast::sql
