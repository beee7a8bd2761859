#pragma once

// The binder's output and the planner's input: queries as relations and clauses.
//
// An expression subquery reads no slot of an enclosing query. It imports each outer value into a
// parameter slot of its own, and the values are the last arguments of its kSubquery expression. The
// slots that an expression reads are therefore all visible in its tree.

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/binder/expression_analysis.h"
#include "sql/binder/shared_nodes.h"
#include "sql/statement_result.h"

namespace holdfast::sql {

struct BoundQuery;
struct Relation;
using BoundQueryPtr = std::shared_ptr<BoundQuery>;
using RelationPtr = std::shared_ptr<Relation>;

// A table or a virtual table.
struct TableRelation {
  TablePtr table;
  std::string alias;
  Slot first_slot = 0;  // One slot for each element of table->columns, then one for the row's key.
  std::vector<BoundIndex> indexes;  // Over those slots.
  std::optional<RowLock> lock;
  HiddenRows hidden_rows = HiddenRows::kNone;
  // If not empty, these have the rows: the partitions, parallel to table->children, or else the
  // table and all that inherit from it. Each key then starts with make_member_prefix().
  std::vector<TableRelation> members;
  ExpressionPtr first_partition_key;  // Null unless the members are partitions.
  bool is_merge_target = false;  // The MergeNode takes `lock`, only for the rows that it writes.

  [[nodiscard]] Slot get_column_slot(ColumnNumber number) const {
    return first_slot + static_cast<Slot>(number - 1);
  }
  [[nodiscard]] Slot get_key_slot() const {
    return first_slot + static_cast<Slot>(table->columns.size());
  }
};

// A derived table, a view or an inlined CTE.
struct QueryRelation {
  BoundQueryPtr query;
  std::vector<Slot> slots;  // Parallel to query->outputs.
  ObjectId view_id = kNoObject;
};

struct BoundCte {
  std::uint32_t index = 0;
  std::string name;
  BoundQueryPtr query;
  // Never assigned. A reader of a work table or of a correlated CTE counts as reading this slot,
  // which makes it correlated too.
  Slot dependency_slot = 0;
  bool is_correlated = false;
  bool is_inlinable = false;
  int reference_count = 0;
  // What `query` needs. require_cte_privileges() moves both to the statement once it can run.
  PrivilegesByRelation required_privileges;
  std::vector<std::uint32_t> referenced_cte_indexes;
};
using BoundCtePtr = std::shared_ptr<BoundCte>;

struct CteRelation {
  CteScanNode scan;
  ExpressionPtr dependency;  // May be null. See BoundCte::dependency_slot.
};

struct SetRelation {
  ast::SetOperation::Kind kind = ast::SetOperation::Kind::kUnion;
  bool is_all = false;
  BoundQueryPtr left;
  BoundQueryPtr right;
  std::vector<TypedSlot> slots;
  const BoundCte* recursive_cte = nullptr;  // Set if `right` reads its work table.
};

struct InnerJoin {
  std::vector<RelationPtr> inputs;  // At least one.
  ExpressionList conditions;
};

// Any kind but kInner and kRight.
struct OuterJoin {
  JoinKind kind = JoinKind::kLeft;
  RelationPtr left;
  RelationPtr right;
  ExpressionList conditions;
};

struct Relation {
  std::variant<TableRelation, QueryRelation, ValuesNode, GenerateNode, CteRelation, SetRelation,
               InnerJoin, OuterJoin>
      node;
};

template <typename Node>
RelationPtr make_relation(Node node) {
  return std::make_shared<Relation>(Relation{std::move(node)});
}

// Returns a relation with one row and no columns.
RelationPtr make_single_row_relation();

struct BoundWindow {
  ExpressionList partition_by;
  std::vector<SortExpression> order_by;
  std::vector<WindowCall> calls;
};

// The clauses are in evaluation order. With `is_aggregated`, those after `aggregates` read the
// slots of the groups instead of those of `from`.
struct BoundQuery {
  std::vector<BoundCtePtr> correlated_ctes;
  RelationPtr from;
  ExpressionList conditions;

  bool is_aggregated = false;
  std::vector<SlotAssignment> group_keys;
  std::vector<SlotAssignment> dependent_values;
  std::vector<AggregateCall> aggregates;
  ExpressionList having;

  std::vector<BoundWindow> windows;
  // The arguments of a call read the results of earlier levels only.
  std::vector<std::vector<GeneratorCall>> generator_levels;
  // Volatile outputs that are also sort or DISTINCT keys, and so must be evaluated only once.
  std::vector<SlotAssignment> projections;
  ExpressionList distinct_keys;  // Empty without DISTINCT.
  bool is_distinct_on = false;
  std::vector<SortExpression> order_by;
  ExpressionPtr limit;   // May be null.
  ExpressionPtr offset;  // May be null.
  bool has_locking_clause = false;
  bool has_with_clause = false;
  bool has_view_rows = false;  // It is part of a view, or has merged one. See condition_order.h.
  SlotSubstitution repeated_calls;  // See volatile_calls.h.

  // The node's input is not set yet.
  std::variant<std::monostate, InsertNode, UpdateNode, DeleteNode, MergeNode> write;
  ExpressionPtr written_row_check;  // Null, or fails for a row that violates a CHECK OPTION.

  ExpressionList outputs;
  std::vector<ResultColumn> columns;  // Parallel to `outputs`.

  bool is_volatile = false;    // It calls a volatile function at any depth.
  bool is_simplified = false;  // See planner/query_simplifier.h.

  [[nodiscard]] bool has_write() const { return write.index() != 0; }
  [[nodiscard]] bool has_limit() const { return limit != nullptr || offset != nullptr; }
};

struct BoundSubquery {
  SubqueryPlan plan;  // Without `source`.
  BoundQueryPtr query;
  std::vector<SlotAssignment> parameters;  // The values are valid only while it is being bound.
};

// See subquery_matching.h.
struct SubqueryClass {
  std::uint32_t index = 0;  // Of its first member.
  ExpressionPtr expressions;
};

struct SlotDescription {
  std::string name;  // Such as "t.a". Empty for an intermediate result.
  std::uint32_t table_oid = 0;
  ColumnNumber column_number = 0;
};

struct BoundStatement {
  BoundQueryPtr query;
  std::deque<BoundSubquery> subqueries;
  std::map<std::vector<std::uint64_t>, std::vector<SubqueryClass>> subquery_classes;
  std::vector<BoundCtePtr> ctes;
  std::vector<SlotDescription> slots;
  std::vector<TableLock> table_locks;
  // A view reads its tables with the privileges of their owner, so those are not listed.
  PrivilegesByRelation required_privileges;
  PrivilegesByPart used_columns;  // See check_all_privileges().
  bool changes_settings = false;  // So a stable function may give each row another value.

  Slot allocate_slot(SlotDescription description = {});
};

using ExpressionVisitor = std::function<void(ExpressionPtr&)>;

// These visit each expression that is present, also in derived tables and correlated CTEs, but not
// inside expression subqueries.
void visit_expressions(BoundQuery& query, const ExpressionVisitor& visitor);
void visit_expressions(Relation& relation, const ExpressionVisitor& visitor);
// Visits the clauses that are evaluated for each group, or without grouping, for each row.
void visit_post_grouping_expressions(BoundQuery& query, const ExpressionVisitor& visitor);
void visit_expressions(AggregateCall& call, const ExpressionVisitor& visitor);
void visit_expressions(WindowCall& call, const ExpressionVisitor& visitor);
void visit_expressions(InsertNode& node, const ExpressionVisitor& visitor);
void visit_expressions(UpdateNode& node, const ExpressionVisitor& visitor);
void visit_expressions(MergeNode& node, const ExpressionVisitor& visitor);

// For an AggregateCall or a WindowCall.
template <typename Call>
bool is_call_volatile(Call& call) {
  bool is_volatile = false;
  visit_expressions(call, [&](ExpressionPtr& value) { is_volatile |= value->is_volatile(); });
  return is_volatile;
}

// These return the slots that hold the results of the query's calls of that kind.
SlotSet get_aggregate_slots(const BoundQuery& query);
SlotSet get_window_slots(const BoundQuery& query);
SlotSet get_generator_slots(const BoundQuery& query);

// Returns the slots that `relation` assigns, at any depth.
SlotSet get_assigned_slots(const Relation& relation);
// These return the slots that are read but not assigned: the lateral and correlated references.
SlotSet get_outer_slots(Relation& relation);
SlotSet get_outer_slots(BoundQuery& query);

}  // namespace holdfast::sql
