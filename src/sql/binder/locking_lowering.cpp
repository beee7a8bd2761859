#include "sql/binder/locking_lowering.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "sql/binder/expression_analysis.h"
#include "sql/binder/from_lowering.h"
#include "sql/binder/hierarchy_lowering.h"
#include "sql/binder/row_security.h"
#include "sql/parser/sql_text.h"

namespace holdfast::sql {
namespace {

void check_lockable(const BoundQuery& query, LockMode mode) {
  std::string_view feature;
  if (!query.generator_levels.empty()) feature = "set-returning functions in the target list";
  if (!query.windows.empty()) feature = "window functions";
  if (query.is_aggregated) feature = "aggregate functions";
  if (!query.having.empty()) feature = "HAVING clause";
  if (!query.group_keys.empty()) feature = "GROUP BY clause";
  if (!query.distinct_keys.empty()) feature = "DISTINCT clause";
  if (std::holds_alternative<SetRelation>(query.from->node)) feature = "UNION/INTERSECT/EXCEPT";
  if (feature.empty()) return;
  throw_sql_error(sqlstate::kFeatureNotSupported,
                  fmt::format("{} is not allowed with {}", get_row_lock_name(mode), feature));
}

// The strongest mode applies. NOWAIT overrides SKIP LOCKED, which overrides waiting.
RowLock merge_locks(const std::optional<RowLock>& existing, RowLock added) {
  using WaitAction = ast::LockingClause::WaitAction;
  if (!existing) return added;
  if (is_at_least(existing->mode, added.mode)) added.mode = existing->mode;
  if (existing->wait_action == WaitAction::kNoWait || added.wait_action == WaitAction::kWait) {
    added.wait_action = existing->wait_action;
  }
  return added;
}

// As in PostgreSQL, a lock through a view needs the privilege on the view, and not on its tables.
// If `node` applies the SELECT policies of a table, adds those for UPDATE and returns true.
bool add_update_policies(Scope& scope, const QueryRelation& node, bool is_in_view) {
  const auto* rows = std::get_if<TableRelation>(&node.query->from->node);
  if (rows == nullptr || rows->table->id != node.view_id) return false;
  const TableDefinition& table = *rows->table;
  if (const auto role_ids = find_restricted_roles(table, is_in_view, scope.state.context)) {
    append_conjuncts(
        lower_policies(scope, {table, *role_ids, make_row_values(table, rows->first_slot)},
                       PolicyCommand::kUpdate, PolicyClause::kUsing),
        node.query->conditions);
  }
  return true;
}

void lock_relation(Scope& scope, Relation& relation, RowLock lock, bool is_in_view) {
  BoundStatement& statement = scope.state.statement;
  check_stack_depth();
  std::visit(Overloaded{
                 [&](TableRelation& node) {
                   if (node.table->kind == RelationKind::kVirtualTable) {
                     throw_unsupported("locking rows of a system catalog");
                   }
                   node.lock = merge_locks(node.lock, lock);
                   require_member_locks(statement, node, LockMode::kRowShare);
                   if (!is_in_view)
                     statement.required_privileges[node.table->id] |= kUpdatePrivilege;
                 },
                 [&](QueryRelation& node) {
                   check_lockable(*node.query, lock.mode);
                   // A role that may update a view's rows needs no barrier
                   // (planner/condition_order.h).
                   node.query->has_view_rows = add_update_policies(scope, node, is_in_view);
                   const bool is_view = node.view_id != kNoObject;
                   if (is_view && !is_in_view)
                     statement.required_privileges[node.view_id] |= kUpdatePrivilege;
                   lock_relation(scope, *node.query->from, lock, is_in_view || is_view);
                 },
                 [&](InnerJoin& node) {
                   for (const RelationPtr& input : node.inputs) {
                     lock_relation(scope, *input, lock, is_in_view);
                   }
                 },
                 [&](OuterJoin& node) {
                   lock_relation(scope, *node.left, lock, is_in_view);
                   lock_relation(scope, *node.right, lock, is_in_view);
                 },
                 [](auto&) {},
             },
             relation.node);
}

}  // namespace

void lower_locking_clauses(Scope& scope) {
  BinderState& state = scope.state;
  BoundQuery& query = *scope.query;
  for (const resolved::LockingClause& clause : scope.source->locking_clauses) {
    check_lockable(query, clause.mode);
    query.has_locking_clause = true;
    const RowLock lock{clause.mode, clause.wait_action};
    if (clause.relation_indexes.empty()) lock_relation(scope, *query.from, lock, state.is_in_view);
    for (const std::uint32_t index : clause.relation_indexes) {
      lock_relation(scope, *scope.relations[index].relation, lock, state.is_in_view);
    }
  }
}

}  // namespace holdfast::sql
