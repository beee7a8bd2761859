#pragma once

// Name resolution.

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

struct ScopeColumn {
  std::string name;
  ExpressionPtr value;
};

struct ScopeRelation {
  std::string name;         // Empty for a join without an alias.
  std::string_view schema;  // Empty unless `name` is that of a table or a view.
  std::vector<ScopeColumn> columns;
  // Added after the view that is being bound was created. Only a whole-row reference has them.
  std::vector<ScopeColumn> newer_columns;
  std::vector<ScopeColumn> system_columns;  // Found only by name, and not through a join.
  RelationPtr relation;
  // False for an input of a join, whose columns are found through the join unless qualified.
  bool has_visible_columns = true;
  // False for the left input of a RIGHT or FULL join while its right input is bound.
  bool is_referenceable = true;
  bool is_scalar = false;  // A function with one column, for which `name` also stands.
  // Set if an outer join may replace the row with NULLs. The first whole-row reference stores a
  // value here that is NULL only in that case, and all copies of this entry share it.
  std::shared_ptr<ExpressionPtr> row_marker;
};

using ScopeRelations = std::vector<ScopeRelation>;

struct ScopeCte {
  enum class State : std::uint8_t { kPending, kInInitialTerm, kInRecursiveTerm, kBound };
  BoundCtePtr cte;
  State state = State::kBound;
  std::vector<ResultColumn> columns;
  int work_table_reference_count = 0;
};

// The part of a statement that an expression is in.
struct Clause {
  std::string_view name;  // For error messages.
  bool allows_aggregates = false;
  bool allows_windows = false;
  bool allows_generators = false;
};

// The names of one query level.
struct Scope {
  BinderState& state;
  Scope* parent = nullptr;
  BoundQuery* query = nullptr;  // Null outside a query.
  // Set for the empty scope that separates an expression subquery from the enclosing query.
  BoundSubquery* subquery = nullptr;
  const TableDefinition* view = nullptr;  // The view whose definition is being bound.
  // Whether repeated subqueries must be recognized. That can turn their literals into constants.
  bool matches_subqueries = false;
  ScopeRelations relations;
  std::vector<std::string> from_names;  // All names in FROM so far, visible or not.
  std::vector<ScopeCte> ctes;
  Clause clause;

  [[nodiscard]] Scope make_child(BoundQuery* child_query) {
    return {.state = state,
            .parent = this,
            .query = child_query,
            .view = view,
            .matches_subqueries = matches_subqueries};
  }
  [[nodiscard]] const FunctionRegistry& get_functions() const { return state.context.functions; }
};

// Gives a variable another value until the guard is destroyed.
template <typename Type>
class ScopedAssignment {
 public:
  ScopedAssignment(Type& variable, Type value)
      : variable_(variable), previous_value_(std::exchange(variable, std::move(value))) {}
  ScopedAssignment(const ScopedAssignment&) = delete;
  ScopedAssignment& operator=(const ScopedAssignment&) = delete;
  ~ScopedAssignment() { variable_ = std::move(previous_value_); }

 private:
  Type& variable_;
  Type previous_value_;
};

// Returns a column, or the record that `t` or `t.*` stands for. Throws 42703, 42702 or 42P01.
ExpressionPtr resolve_column(Scope& scope, const ast::ColumnReference& reference,
                             ast::Location location);
// Returns the columns of `*` or `t.*`.
std::vector<ScopeColumn> expand_star(Scope& scope, const ast::ColumnReference& reference,
                                     ast::Location location);
// Returns whether the unqualified `name` is a column of this query level.
bool has_local_column(const Scope& scope, std::string_view name);

// Makes `value`, an expression of the enclosing `owner`, available in `scope`.
ExpressionPtr import_outer_value(Scope& scope, const Scope& owner, const ExpressionPtr& value);

// Returns the scope entry of a table whose columns are in consecutive slots.
ScopeRelation make_table_scope(const TableDefinition& table, std::string_view alias,
                               Slot first_slot);
// Allocates one slot for each element of table.columns, and returns the first.
Slot allocate_row_slots(BoundStatement& statement, const TableDefinition& table,
                        std::string_view alias);

// If `value` is a column of one of BoundStatement::named_relations, lists it as referenced.
void record_column_use(const Scope& scope, const Expression& value);
// Lists each column `name` of those relations as referenced, because a record may be their row.
void record_field_use(const Scope& scope, std::string_view name);

}  // namespace holdfast::sql
