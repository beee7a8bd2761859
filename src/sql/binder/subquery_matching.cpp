#include "sql/binder/subquery_matching.h"

#include <utility>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"

namespace holdfast::sql {
namespace {

// Keeps the work linear in the number of subqueries.
constexpr std::size_t kMaxClassCountPerStructure = 64;

// Lists everything about a query except its expressions. Slots are relative to `first_slot`.
class StructureWriter {
 public:
  explicit StructureWriter(Slot first_slot) : first_slot_(first_slot) {}

  template <typename... Numbers>
  void add_numbers(Numbers... numbers) {
    (structure.push_back(static_cast<std::uint64_t>(numbers)), ...);
  }

  void add_slots(const std::vector<SlotAssignment>& assignments) {
    add_numbers(assignments.size());
    for (const SlotAssignment& assignment : assignments) add_slot(assignment.slot);
  }

  void add_query(const BoundQuery& query) {
    add_relation(*query.from);
    add_numbers(query.conditions.size(), query.is_aggregated, query.having.size(),
                query.distinct_keys.size(), query.is_distinct_on, query.limit != nullptr,
                query.offset != nullptr, query.outputs.size(), query.aggregates.size());
    for (const AggregateCall& call : query.aggregates) {
      add_numbers(call.is_distinct, call.filter != nullptr);
      add_order(call.order_by);
      add_slot(call.result_slot);
    }
    add_slots(query.group_keys);
    add_slots(query.dependent_values);
    add_order(query.order_by);
    add_numbers(query.windows.size(), query.generator_levels.size());
    for (const BoundWindow& window : query.windows) add_window(window);
    for (const std::vector<GeneratorCall>& calls : query.generator_levels) add_generators(calls);
    is_complete &= query.correlated_ctes.empty() && !query.has_locking_clause && !query.is_volatile;
  }

  void add_slots(const std::vector<Slot>& slots) {
    add_numbers(slots.size());
    for (const Slot slot : slots) add_slot(slot);
  }

  std::vector<std::uint64_t> structure;
  bool is_complete = true;  // False if the query has a construct that is not listed.

 private:
  void add_slot(Slot slot) { add_numbers(slot - first_slot_); }

  void add_order(const std::vector<SortExpression>& keys) {
    add_numbers(keys.size());
    for (const SortExpression& key : keys) add_numbers(key.is_descending, key.is_nulls_first);
  }

  void add_window(const BoundWindow& window) {
    add_numbers(window.partition_by.size(), window.calls.size());
    add_order(window.order_by);
    for (const WindowCall& call : window.calls) {
      add_numbers(call.kind, call.arguments.size(), call.filter != nullptr, call.is_rows_frame,
                  call.frame_start.kind, call.frame_end.kind, call.is_groups_frame, call.exclusion);
      add_slot(call.result_slot);
    }
  }

  void add_generators(const std::vector<GeneratorCall>& calls) {
    add_numbers(calls.size());
    for (const GeneratorCall& call : calls) add_slots(call.result_slots);
  }

  void add_relation(const Relation& relation) {
    check_stack_depth();
    add_numbers(relation.node.index());
    std::visit([this](const auto& node) { add_node(node); }, relation.node);
  }

  void add_node(const TableRelation& node) {
    add_numbers(node.table->id, node.members.size());
    add_slot(node.first_slot);
  }
  void add_node(const QueryRelation& node) {
    add_query(*node.query);
    add_slots(node.slots);
  }
  void add_node(const ValuesNode& node) {
    add_numbers(node.rows.size());
    add_slots(node.slots);
  }
  void add_node(const InnerJoin& node) {
    add_numbers(node.inputs.size(), node.conditions.size());
    for (const RelationPtr& input : node.inputs) add_relation(*input);
  }
  void add_node(const OuterJoin& node) {
    add_numbers(node.kind, node.conditions.size());
    add_relation(*node.left);
    add_relation(*node.right);
  }
  void add_node(const GenerateNode& node) {
    add_generators(node.calls);
    add_numbers(node.ordinality_slot.has_value());
  }
  void add_node(const SetRelation& node) {
    add_numbers(node.kind, node.is_all, node.slots.size());
    for (const TypedSlot& column : node.slots) {
      add_numbers(column.type_id);
      add_slot(column.slot);
    }
    add_query(*node.left);
    add_query(*node.right);
  }
  // A WITH query inside the subquery has another index in each copy, so those do not match.
  void add_node(const CteRelation& node) {
    add_numbers(node.scan.cte_index, node.scan.is_work_table);
    add_slots(node.scan.slots);
  }

  Slot first_slot_;
};

// Returns one tree of all expressions of `subquery`, with slots relative to `first_slot`.
ExpressionPtr gather_expressions(const BoundSubquery& subquery, Slot first_slot) {
  ExpressionList expressions;
  if (subquery.plan.test != nullptr) expressions.push_back(subquery.plan.test);
  visit_expressions(*subquery.query,
                    [&](ExpressionPtr& expression) { expressions.push_back(expression); });
  const ExpressionPtr tree =
      make_expression(ExpressionKind::kArray, TypeId::kRecord, std::move(expressions));
  SlotSubstitution substitution;
  for (const Slot slot : get_slots(*tree)) {
    substitution[slot] = make_slot(slot - first_slot, TypeId::kUnknown);
  }
  return substitute_slots(tree, substitution);
}

}  // namespace

std::uint32_t classify_subquery(BoundStatement& statement, std::uint32_t index, Slot first_slot) {
  const BoundSubquery& subquery = statement.subqueries[index];
  StructureWriter writer(first_slot);
  writer.add_numbers(subquery.plan.kind);
  writer.add_slots(subquery.parameters);
  writer.add_slots(subquery.plan.operand_slots);
  writer.add_slots(subquery.plan.row_slots);
  writer.add_query(*subquery.query);
  if (!writer.is_complete) return index;

  ExpressionPtr expressions = gather_expressions(subquery, first_slot);
  std::vector<SubqueryClass>& classes = statement.subquery_classes[writer.structure];
  for (const SubqueryClass& other : classes) {
    if (are_expressions_equal(other.expressions, expressions)) return other.index;
  }
  if (classes.size() < kMaxClassCountPerStructure)
    classes.push_back({index, std::move(expressions)});
  return index;
}

}  // namespace holdfast::sql
