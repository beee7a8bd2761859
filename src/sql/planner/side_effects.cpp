#include "sql/planner/side_effects.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "sql/planner/query_planner.h"

namespace holdfast::sql {
namespace {

// Returns whether the time of a call of `function` matters to other statements.
bool has_side_effect(const Function& function) {
  constexpr auto kIndependentNames = std::to_array<std::string_view>(
      {"random", "gen_random_uuid", "uuid_generate_v4", "clock_timestamp"});
  return function.volatility == Volatility::kVolatile &&
         std::ranges::count(kIndependentNames, function.name) == 0;
}

bool has_side_effect(const BoundStatement& statement) {
  if (!statement.query->is_volatile) return false;
  bool is_found = false;
  const ExpressionVisitor search_expression = [&](ExpressionPtr& expression) {
    rewrite_expression(expression, [&](const ExpressionPtr& node) -> ExpressionPtr {
      is_found |= node->function != nullptr && has_side_effect(*node->function);
      return is_found || !node->is_volatile() ? node : nullptr;
    });
  };
  const auto search_query = [&](const BoundQueryPtr& query) {
    if (query != nullptr) visit_expressions(*query, search_expression);
  };
  search_query(statement.query);
  for (const BoundSubquery& subquery : statement.subqueries) search_query(subquery.query);
  for (const BoundCtePtr& cte : statement.ctes) search_query(cte->query);
  return is_found;
}

}  // namespace

bool is_locking_query(const BoundStatement& statement, const BoundQuery& query) {
  return query.has_locking_clause || has_locking_query(statement, *query.from);
}

bool is_select_with_side_effects(const BoundStatement& statement) {
  const auto has_mode = [&](LockMode mode) {
    return std::ranges::count(statement.table_locks, mode, &TableLock::mode) > 0;
  };
  return !has_mode(LockMode::kRowExclusive) &&
         (has_mode(LockMode::kRowShare) || has_side_effect(statement));
}

bool has_locking_query(const BoundStatement& statement, const Relation& relation) {
  check_stack_depth();
  const auto locks_rows = [&](const RelationPtr& input) {
    return has_locking_query(statement, *input);
  };
  return std::visit(
      Overloaded{
          [&](const QueryRelation& node) { return is_locking_query(statement, *node.query); },
          [&](const CteRelation& node) {
            const BoundCte& cte = *statement.ctes[node.scan.cte_index];
            return !node.scan.is_work_table && cte.reference_count == 1 &&
                   is_locking_query(statement, *cte.query);
          },
          [&](const SetRelation& node) {
            return is_locking_query(statement, *node.left) ||
                   is_locking_query(statement, *node.right);
          },
          [&](const InnerJoin& node) { return std::ranges::any_of(node.inputs, locks_rows); },
          [&](const OuterJoin& node) { return locks_rows(node.left) || locks_rows(node.right); },
          [](const auto&) { return false; },
      },
      relation.node);
}

const CteScanNode* find_lazy_cte_scan(const HashJoinNode& join) {
  if (marks_inner_rows(join.kind) || (join.unbuffered_probe_count == 0 && !join.inner_keys.empty()))
    return nullptr;
  const PlanNode* node = join.inner.get();
  while (const auto* filter = std::get_if<FilterNode>(&node->operation)) node = filter->input.get();
  const auto* scan = std::get_if<CteScanNode>(&node->operation);
  return scan != nullptr && !scan->is_work_table ? scan : nullptr;
}

PlanPtr inline_unrepeatable_cte(PlannerState& state, const PlanPtr& plan) {
  const auto* node = std::get_if<CteScanNode>(&plan->operation);
  if (node == nullptr || node->is_work_table) return plan;
  const BoundCte& cte = *state.statement.ctes[node->cte_index];
  if (cte.reference_count != 1 || cte.is_correlated ||
      !(cte.query->is_volatile || is_locking_query(state.statement, *cte.query))) {
    return plan;
  }
  const Path path = plan_query(state, *cte.query);
  ProjectNode projection{.input = path.plan};
  for (std::size_t index = 0; index < node->slots.size(); ++index) {
    projection.assignments.push_back({node->slots[index], cte.query->outputs[index]});
  }
  return attach_plan(path, std::move(projection)).plan;
}

}  // namespace holdfast::sql
