#include "sql/distribution/derived_tables.h"

#include <algorithm>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/distribution/key_facts.h"
#include "sql/planner/condition_order.h"
#include "sql/planner/query_simplifier.h"

namespace holdfast::sql {
namespace {

std::vector<RelationPtr> list_join_inputs(const Relation& relation) {
  if (const auto* join = std::get_if<InnerJoin>(&relation.node)) return join->inputs;
  if (const auto* join = std::get_if<OuterJoin>(&relation.node)) return {join->left, join->right};
  return {};
}

void inline_cte_references(BoundStatement& statement, Relation& relation) {
  check_stack_depth();
  for (const RelationPtr& input : list_join_inputs(relation))
    inline_cte_references(statement, *input);
  const auto* reference = std::get_if<CteRelation>(&relation.node);
  if (reference == nullptr || reference->scan.is_work_table) return;
  BoundCte& cte = *statement.ctes[reference->scan.cte_index];
  if (cte.reference_count != 1 || !cte.is_inlinable || cte.query->has_write()) return;
  // The CTE stays, because the others are found by their index.
  auto empty_query = std::make_shared<BoundQuery>(BoundQuery{.from = make_single_row_relation()});
  cte.reference_count = 0;
  relation.node =
      QueryRelation{std::exchange(cte.query, std::move(empty_query)), reference->scan.slots};
}

}  // namespace

BoundQuery* find_plain_derived_query(const Relation& relation) {
  const auto* derived = std::get_if<QueryRelation>(&relation.node);
  return derived != nullptr && can_flatten_query(*derived->query) ? derived->query.get() : nullptr;
}

ExpressionPtr export_table_value(BoundStatement& statement, Relation& relation,
                                 const TableRelation& table, const ExpressionPtr& value) {
  check_stack_depth();
  if (std::get_if<TableRelation>(&relation.node) == &table) return value;
  for (const RelationPtr& input : list_join_inputs(relation)) {
    if (ExpressionPtr result = export_table_value(statement, *input, table, value)) return result;
  }
  auto* derived = std::get_if<QueryRelation>(&relation.node);
  const ExpressionPtr output =
      derived != nullptr ? export_table_value(statement, *derived->query->from, table, value)
                         : nullptr;
  if (!output) return nullptr;
  derived->query->outputs.push_back(output);
  derived->query->columns.push_back({{}, output->type_id});
  return make_slot_like(derived->slots.emplace_back(statement.allocate_slot()), *output);
}

void inline_ctes(BinderState& binder) {
  BoundStatement& statement = binder.statement;
  if (statement.ctes.empty()) return;
  const auto visit_query = [&](BoundQuery& query, const KeyFacts&) {
    inline_cte_references(statement, *query.from);
  };
  KeyFactWalker(statement, binder.context.execution.access,
                {[](const TableRelation&, const KeyFacts&) {}, visit_query})
      .walk_statement();
}

void copy_safe_conditions(BoundQuery& query, const std::vector<Slot>& slots,
                          const ExpressionList& conditions) {
  if (query.has_locking_clause) return;
  SlotSet safe_slots;
  for (std::size_t index = 0; index < slots.size(); ++index) {
    if (!can_fail(*query.outputs[index])) safe_slots.insert(slots[index]);
  }
  ExpressionList safe_conditions;
  for (const ExpressionPtr& condition : conditions) {
    if (condition->has_slot && !can_fail(*condition) &&
        std::ranges::includes(safe_slots, get_slots(*condition)))
      safe_conditions.push_back(condition);
  }
  ExpressionList remaining_conditions;
  if (safe_conditions.empty()) return;
  // The planner derives a LIMIT from a condition on row_number() itself.
  ExpressionPtr limit = query.limit;
  query = push_down_conditions(query, slots, safe_conditions, remaining_conditions);
  query.limit = std::move(limit);
}

}  // namespace holdfast::sql
