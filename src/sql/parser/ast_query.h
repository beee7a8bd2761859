#pragma once

// Query and DML nodes of the syntax tree. See ast.h for the conventions.

#include "sql/parser/ast_expression.h"
#include "txn/lock_mode.h"

namespace holdfast::sql::ast {

struct RelationName {
  std::string schema;  // Empty if unqualified.
  std::string name;
  Location location = kNoLocation;
  bool is_only = false;  // ONLY excludes the descendants.
};

struct ColumnName {
  std::string name;
  Location location = kNoLocation;
};

struct Alias {
  std::string name;  // Empty if there is no alias.
  std::vector<std::string> column_names;
};

struct FromItem;
using FromItemPtr = std::shared_ptr<const FromItem>;

// A table, a view or a CTE.
struct TableReference {
  RelationName name;
  // Present for `COPY table (columns) TO`, which omits generated columns.
  std::optional<std::vector<std::string>> copied_column_names;
};

struct DerivedTable {
  QueryPtr query;
  bool is_lateral = false;
};

// Always lateral.
struct FunctionTable {
  ExpressionPtr call;
  bool has_ordinality = false;
  std::vector<std::pair<std::string, TypeName>> column_definitions;
  std::vector<FunctionTable> later_calls;  // Of ROWS FROM.
};

// CROSS JOIN is kInner without a condition.
struct Join {
  enum class Kind : std::uint8_t { kInner, kLeft, kRight, kFull };
  Kind kind;
  FromItemPtr left;
  FromItemPtr right;
  ExpressionPtr condition;  // May be null.
  std::vector<std::string> using_columns;
  bool is_natural = false;
  std::string using_alias;
};

struct FromItem {
  std::variant<TableReference, DerivedTable, FunctionTable, Join> node;
  Alias alias;
};

struct SelectItem {
  ExpressionPtr expression;
  std::string alias;  // Empty if there is none.
};

struct GroupingSet {
  std::vector<std::uint32_t> key_indexes;  // In GROUP BY.
};

struct Select {
  bool is_distinct = false;  // Also set for DISTINCT ON.
  ExpressionList distinct_on;
  std::vector<SelectItem> items;
  std::vector<FromItemPtr> from;
  ExpressionPtr where;  // May be null.
  ExpressionList group_by;
  ExpressionPtr having;               // May be null.
  std::vector<Window> named_windows;  // Each call that uses one has its own copy.
  std::vector<GroupingSet>
      grouping_sets;  // Empty for a plain GROUP BY. ROLLUP and CUBE are expanded.
  bool has_distinct_sets = false;
};

struct Values {
  std::vector<ExpressionList> rows;
};

struct SetOperation {
  enum class Kind : std::uint8_t { kUnion, kIntersect, kExcept };
  Kind kind;
  bool is_all = false;
  QueryPtr left;
  QueryPtr right;
};

// `column = value`, or with `is_row`, `(columns) = value`, where the value is a RowConstructor or a
// Subquery of kind kRow.
struct Assignment {
  std::vector<ColumnName> columns;
  ExpressionPtr value;
  bool is_row = false;
};

struct OnConflict {
  ExpressionList index_keys;      // A plain column is a ColumnReference.
  ExpressionPtr index_predicate;  // May be null.
  std::string constraint_name;    // For ON CONSTRAINT.
  bool is_update = false;         // Otherwise DO NOTHING.
  std::vector<Assignment> assignments;
  ExpressionPtr where;  // May be null.
  Location location = kNoLocation;
};

struct Insert {
  enum class Overriding : std::uint8_t { kNone, kSystemValue, kUserValue };
  RelationName table;
  std::string alias;
  std::vector<ColumnName> columns;  // Empty: all columns.
  Overriding overriding = Overriding::kNone;
  QueryPtr source;  // Null for DEFAULT VALUES.
  std::optional<OnConflict> on_conflict;
  std::vector<SelectItem> returning;
};

struct Update {
  RelationName table;
  std::string alias;
  std::vector<Assignment> assignments;
  std::vector<FromItemPtr> from;
  ExpressionPtr where;  // May be null.
  std::vector<SelectItem> returning;
};

struct Delete {
  RelationName table;
  std::string alias;
  std::vector<FromItemPtr> from;  // USING.
  ExpressionPtr where;            // May be null.
  std::vector<SelectItem> returning;
};

// A WHEN clause. Its action has no table, FROM or WHERE, and is empty for DO NOTHING.
struct MergeClause {
  bool is_matched = false;
  ExpressionPtr condition;  // May be null.
  std::variant<std::monostate, Insert, Update, Delete> action;
};

struct Merge {
  RelationName table;
  std::string alias;
  std::vector<FromItemPtr> from;  // The source.
  ExpressionPtr where;            // ON.
  std::vector<MergeClause> clauses;
};

struct CommonTableExpression {
  std::string name;
  std::vector<std::string> column_names;
  std::optional<bool> is_materialized;
  QueryPtr query;  // May be DML.
  Location location = kNoLocation;
};

struct LockingClause {
  enum class WaitAction : std::uint8_t { kWait, kNoWait, kSkipLocked };
  LockMode mode;  // One of the four row modes.
  WaitAction wait_action = WaitAction::kWait;
  std::vector<RelationName> tables;  // OF. Empty: all.
};

// A query or a DML statement. For DML, only the WITH clause is set besides the body.
struct Query {
  std::vector<CommonTableExpression> ctes;
  bool is_recursive = false;
  std::variant<Select, Values, SetOperation, Insert, Update, Delete, Merge> body;
  std::vector<SortItem> order_by;
  ExpressionPtr limit;   // May be null. LIMIT ALL is a NULL literal.
  ExpressionPtr offset;  // May be null.
  std::vector<LockingClause> locking_clauses;
};

}  // namespace holdfast::sql::ast
