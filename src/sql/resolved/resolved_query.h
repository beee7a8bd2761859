#pragma once

// Resolved queries. See resolved_expression.h for the conventions.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/parser/ast_query.h"
#include "sql/resolved/resolved_expression.h"

namespace holdfast::sql {
namespace resolved {

// A table, a view, a virtual table or a sequence.
struct Table {
  ObjectId id = kNoObject;
  bool is_only = false;  // ONLY excludes the descendants.
};

struct DerivedTable {
  ResolvedQueryPtr query;
  bool is_lateral = false;
};

// Inside the WITH query itself, this is its work table.
struct CteReference {
  std::uint32_t levels_up = 0;
  std::uint32_t index = 0;  // In ResolvedQuery::ctes.
};

struct FunctionTable {
  ResolvedList calls;  // Set-returning calls, or one expression of any other kind.
  bool has_ordinality = false;
  bool has_column_definitions = false;
  // Parallel to `calls`: the fields of each result that are columns, or none if the result is one.
  // Empty in a tree of an earlier release.
  std::vector<RowType> expansions;
  bool is_rows_from = false;
  std::vector<std::uint32_t> defined_call_indexes;  // Those that have a column definition list.
};

// A column of USING or NATURAL.
struct MergedColumn {
  std::string name;
  Column left;
  Column right;
  ResolvedPtr equality;
  // Null if the value is `left` or `right` itself. References then name that column.
  ResolvedPtr value;
};

struct Join {
  ast::Join::Kind kind = ast::Join::Kind::kInner;
  std::uint32_t left_index = 0;  // Both inputs precede the join in ResolvedQuery::relations.
  std::uint32_t right_index = 0;
  std::vector<MergedColumn> merged_columns;
  ResolvedPtr condition;  // May be null.
};

// The values of a column have one type.
struct ValuesRow {
  ResolvedList values;
};

// The only relation of VALUES, whose outputs are its columns, or the source of an INSERT.
struct Values {
  std::vector<ValuesRow> rows;
};

// The only relation of its query. The outputs of both inputs are cast to the types of that query's.
struct SetOperation {
  ast::SetOperation::Kind kind = ast::SetOperation::Kind::kUnion;
  bool is_all = false;
  ResolvedQueryPtr left;
  ResolvedQueryPtr right;
};

struct Relation {
  // The order of the alternatives is stored. Add new ones at the end.
  std::variant<Table, DerivedTable, CteReference, FunctionTable, Join, Values, SetOperation> source;
  // The names affect only EXPLAIN and the deparser.
  std::string alias;
  // Element N names column number N + 1, unless it is empty or absent. A FunctionTable has all.
  std::vector<std::string> column_aliases;
};

enum class Materialization : std::uint8_t { kDefault = 0, kAlways = 1, kNever = 2 };

struct CommonTableExpression {
  std::string name;
  std::vector<std::string> column_aliases;
  Materialization materialization = Materialization::kDefault;
  ResolvedQueryPtr query;
};

struct OutputColumn {
  std::string name;
  ResolvedPtr value;
};

struct LockingClause {
  LockMode mode = LockMode::kForUpdate;
  ast::LockingClause::WaitAction wait_action = ast::LockingClause::WaitAction::kWait;
  std::vector<std::uint32_t> relation_indexes;  // Empty: all.
};

// In the DML nodes, the target table is relation 0.

// The value has the column's type and modifier.
struct ColumnValue {
  ColumnNumber number = 0;
  ResolvedPtr value;
};

// One item of SET.
struct Assignment {
  std::vector<ColumnValue> values;
  ResolvedPtr row;  // Null, or a subquery whose record the values read as Operand 0.
};

struct OnConflict {
  // The arbiter is `constraint_index_id` if that is set. Otherwise the arbiters are the unique
  // indexes that match `index_keys` and `index_predicate`, which without keys all do.
  ObjectId constraint_index_id = kNoObject;
  ResolvedList index_keys;
  ResolvedPtr index_predicate;  // May be null.
  bool is_update = false;       // Otherwise DO NOTHING, and the members below are unused.
  std::uint32_t excluded_relation_index = 0;
  std::vector<Assignment> assignments;
  ResolvedPtr condition;  // May be null.
};

// Inserts a row for each row of the query's FROM.
struct Insert {
  std::vector<ColumnValue> values;  // Any other column gets its default.
  std::optional<OnConflict> on_conflict;
  ast::Insert::Overriding overriding = ast::Insert::Overriding::kNone;
};

struct Update {
  std::vector<Assignment> assignments;
};

struct Delete {};

struct MergeClause {
  bool is_matched = false;
  ResolvedPtr condition;  // May be null.
  std::variant<std::monostate, Insert, Update, Delete> action;
};

// The query's FROM has the target and the source, and its WHERE the join condition.
struct Merge {
  std::vector<MergeClause> clauses;
};

using Write = std::variant<std::monostate, Insert, Update, Delete, Merge>;

}  // namespace resolved

// Each pointer is null if its clause is absent.
struct ResolvedQuery {
  std::vector<resolved::CommonTableExpression> ctes;
  bool is_recursive = false;
  std::vector<resolved::Relation> relations;
  std::vector<std::uint32_t> from;  // Indexes of `relations`.
  ResolvedPtr where;
  ResolvedList group_by;
  ResolvedPtr having;
  std::vector<resolved::WindowPtr> windows;     // The WINDOW clause. Each call has its own copy.
  std::vector<resolved::OutputColumn> outputs;  // The select list, or RETURNING.
  bool is_distinct = false;                     // Also set for DISTINCT ON.
  ResolvedList distinct_on;
  std::vector<resolved::SortKey> order_by;
  ResolvedPtr limit;
  ResolvedPtr offset;
  std::vector<resolved::LockingClause> locking_clauses;
  // Set only at the root of a view. See TreeDependencies::primary_key_table_ids.
  std::vector<ObjectId> primary_key_table_ids;
  resolved::Write write;
  std::vector<ast::GroupingSet> grouping_sets;  // These two are as in ast::Select.
  bool has_distinct_sets = false;

  [[nodiscard]] bool has_write() const { return write.index() != 0; }
  // Returns the Values or the SetOperation that this query consists of, or nullptr.
  template <typename Source>
  [[nodiscard]] const Source* find_body() const {
    return relations.empty() ? nullptr : std::get_if<Source>(&relations.front().source);
  }
};

}  // namespace holdfast::sql
