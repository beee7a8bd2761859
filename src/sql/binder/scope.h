#pragma once

// The slots that hold the columns of each query level.

#include <span>
#include <string_view>
#include <vector>

#include "common/scoped_assignment.h"
#include "sql/binder/binder_state.h"
#include "sql/resolved/resolved_query.h"

namespace holdfast::sql {

struct ScopeRelation {
  RelationPtr relation;          // Null for the target of an INSERT, and outside a query.
  Slot first_slot = 0;           // Column number N is in the slot first_slot + N - 1.
  ExpressionList merged_values;  // For a join, parallel to its merged columns.
  bool is_nullable = false;      // An outer join may replace the row with NULLs.
  // Set by the first whole-row reference to a nullable relation. It is NULL only in that case.
  ExpressionPtr row_marker;
};

struct ScopeCte {
  BoundCtePtr cte;  // Its query is null while it is being lowered.
  bool has_recursive_reference = false;
};

struct Scope {
  BinderState& state;
  Scope* parent = nullptr;
  // Both are null outside a query.
  const ResolvedQuery* source = nullptr;
  BoundQuery* query = nullptr;
  // Set for the empty scope that separates an expression subquery from the enclosing query.
  BoundSubquery* subquery = nullptr;
  // Whether repeated subqueries must be recognized. That can turn their literals into constants.
  bool matches_subqueries = false;
  std::vector<ScopeRelation> relations;     // Parallel to source->relations.
  std::vector<ScopeCte> ctes;               // Parallel to source->ctes.
  std::span<const ExpressionPtr> operands;  // The values of resolved::Operand.
  ExpressionList
      column_defaults;         // For the target of a write. An element is null until it is used.
  ResolvedList grouping_keys;  // Of grouping sets, in the clauses that follow the grouping.
  const class WriteTarget* write_target = nullptr;

  [[nodiscard]] Scope make_child() {
    return {.state = state, .parent = this, .matches_subqueries = matches_subqueries};
  }
  // Returns the scope of an enclosing query.
  [[nodiscard]] Scope& get_ancestor(std::uint32_t levels_up);
};

// `node` is that of `expression`.
ExpressionPtr lower_column(Scope& scope, const ResolvedExpression& expression,
                           const resolved::Column& node);
ExpressionPtr lower_whole_row(Scope& scope, const ResolvedExpression& expression,
                              const resolved::WholeRow& node);

// Makes `value`, an expression of the enclosing `owner`, available in `scope`.
ExpressionPtr import_outer_value(Scope& scope, const Scope& owner, const ExpressionPtr& value);

// Allocates one slot for each element of table.columns, and returns the first.
Slot allocate_row_slots(BoundStatement& statement, const TableDefinition& table,
                        std::string_view alias);

}  // namespace holdfast::sql
