#include "sql/binder/bound_query.h"

#include <utility>

#include "common/fiber.h"
#include "common/overloaded.h"

namespace holdfast::sql {
namespace {

void visit_optional(ExpressionPtr& expression, const ExpressionVisitor& visitor) {
  if (expression != nullptr) visitor(expression);
}

void visit_list(ExpressionList& expressions, const ExpressionVisitor& visitor) {
  for (ExpressionPtr& expression : expressions) visitor(expression);
}

void visit_list(std::vector<SortExpression>& keys, const ExpressionVisitor& visitor) {
  for (SortExpression& key : keys) visitor(key.expression);
}

void visit_list(std::vector<GeneratorCall>& calls, const ExpressionVisitor& visitor) {
  for (GeneratorCall& call : calls) visitor(call.call);
}

template <typename Assignment>
void visit_list(std::vector<Assignment>& assignments, const ExpressionVisitor& visitor) {
  for (Assignment& assignment : assignments) visitor(assignment.value);
}

class AssignedSlotCollector {
 public:
  void add_relation(const Relation& relation) {
    check_stack_depth();
    std::visit([this](const auto& node) { add_node(node); }, relation.node);
  }

  void add_query(const BoundQuery& query) {
    for (const BoundCtePtr& cte : query.correlated_ctes) {
      slots.insert(cte->dependency_slot);
      add_query(*cte->query);
    }
    add_relation(*query.from);
    for (const auto* list : {&query.group_keys, &query.dependent_values, &query.projections}) {
      for (const SlotAssignment& assignment : *list) slots.insert(assignment.slot);
    }
    slots.merge(get_aggregate_slots(query));
    slots.merge(get_window_slots(query));
    slots.merge(get_generator_slots(query));
  }

  SlotSet slots;

 private:
  void add_slots(const std::vector<Slot>& list) { slots.insert(list.begin(), list.end()); }

  void add_node(const TableRelation& node) {
    for (Slot slot = node.first_slot; slot <= node.get_key_slot(); ++slot) slots.insert(slot);
  }
  void add_node(const QueryRelation& node) {
    add_slots(node.slots);
    add_query(*node.query);
  }
  void add_node(const ValuesNode& node) { add_slots(node.slots); }
  void add_node(const GenerateNode& node) {
    for (const GeneratorCall& call : node.calls) add_slots(call.result_slots);
    if (node.ordinality_slot) slots.insert(*node.ordinality_slot);
  }
  void add_node(const CteRelation& node) { add_slots(node.scan.slots); }
  void add_node(const SetRelation& node) {
    for (const TypedSlot& column : node.slots) slots.insert(column.slot);
    if (node.recursive_cte != nullptr) slots.insert(node.recursive_cte->dependency_slot);
    add_query(*node.left);
    add_query(*node.right);
  }
  void add_node(const InnerJoin& node) {
    for (const RelationPtr& input : node.inputs) add_relation(*input);
  }
  void add_node(const OuterJoin& node) {
    add_relation(*node.left);
    add_relation(*node.right);
  }
};

template <typename Node>
SlotSet get_other_read_slots(Node& node, const SlotSet& assigned_slots) {
  SlotSet slots;
  visit_expressions(node, [&](ExpressionPtr& expression) { collect_slots(*expression, slots); });
  std::erase_if(slots, [&](Slot slot) { return assigned_slots.contains(slot); });
  return slots;
}

}  // namespace

RelationPtr make_single_row_relation() {
  return make_relation(ValuesNode{.rows = {ExpressionList{}}});
}

Slot BoundStatement::allocate_slot(SlotDescription description) {
  slots.push_back(std::move(description));
  return static_cast<Slot>(slots.size() - 1);
}

void visit_expressions(AggregateCall& call, const ExpressionVisitor& visitor) {
  visitor(call.call);
  visit_optional(call.filter, visitor);
  visit_list(call.order_by, visitor);
}

void visit_expressions(WindowCall& call, const ExpressionVisitor& visitor) {
  visit_list(call.arguments, visitor);
  for (ExpressionPtr* expression :
       {&call.aggregate, &call.filter, &call.frame_start.offset, &call.frame_end.offset,
        &call.frame_start.key.expression, &call.frame_start.limit, &call.frame_end.key.expression,
        &call.frame_end.limit}) {
    visit_optional(*expression, visitor);
  }
}

void visit_expressions(InsertNode& node, const ExpressionVisitor& visitor) {
  visit_list(node.values, visitor);
  visit_list(node.old_values, visitor);
  visit_optional(node.row_check, visitor);
  if (!node.on_conflict) return;
  visit_optional(node.on_conflict->existing_row_check, visitor);
  visit_optional(node.on_conflict->row_check, visitor);
  visit_optional(node.on_conflict->condition, visitor);
  visit_list(node.on_conflict->assignments, visitor);
}

void visit_expressions(UpdateNode& node, const ExpressionVisitor& visitor) {
  visit_list(node.assignments, visitor);
  visit_optional(node.row_check, visitor);
}

void visit_expressions(MergeNode& node, const ExpressionVisitor& visitor) {
  visitor(node.key);
  visit_list(node.joined_values, visitor);
  visit_optional(node.recheck, visitor);
  for (MergeAction& action : node.actions) {
    visit_list(action.assignments, visitor);
    for (ExpressionPtr* test : {&action.condition, &action.old_row_check, &action.row_check})
      visit_optional(*test, visitor);
  }
}

void visit_post_grouping_expressions(BoundQuery& query, const ExpressionVisitor& visitor) {
  visit_list(query.outputs, visitor);
  visit_list(query.projections, visitor);
  for (std::vector<GeneratorCall>& calls : query.generator_levels) visit_list(calls, visitor);
  for (BoundWindow& window : query.windows) {
    visit_list(window.partition_by, visitor);
    visit_list(window.order_by, visitor);
    for (WindowCall& call : window.calls) visit_expressions(call, visitor);
  }
  visit_list(query.order_by, visitor);
  visit_list(query.distinct_keys, visitor);
  visit_list(query.having, visitor);
}

void visit_expressions(BoundQuery& query, const ExpressionVisitor& visitor) {
  for (const BoundCtePtr& cte : query.correlated_ctes) visit_expressions(*cte->query, visitor);
  visit_expressions(*query.from, visitor);
  visit_list(query.conditions, visitor);
  visit_list(query.group_keys, visitor);
  visit_list(query.dependent_values, visitor);
  for (AggregateCall& call : query.aggregates) visit_expressions(call, visitor);
  visit_post_grouping_expressions(query, visitor);
  visit_optional(query.limit, visitor);
  visit_optional(query.offset, visitor);
  if (auto* insert = std::get_if<InsertNode>(&query.write)) visit_expressions(*insert, visitor);
  if (auto* update = std::get_if<UpdateNode>(&query.write)) visit_expressions(*update, visitor);
  if (auto* merge = std::get_if<MergeNode>(&query.write)) visit_expressions(*merge, visitor);
  visit_optional(query.written_row_check, visitor);
}

void visit_expressions(Relation& relation, const ExpressionVisitor& visitor) {
  check_stack_depth();
  std::visit(Overloaded{
                 [](TableRelation&) {},
                 [&](QueryRelation& node) { visit_expressions(*node.query, visitor); },
                 [&](ValuesNode& node) {
                   for (ExpressionList& row : node.rows) visit_list(row, visitor);
                 },
                 [&](GenerateNode& node) { visit_list(node.calls, visitor); },
                 [&](CteRelation& node) { visit_optional(node.dependency, visitor); },
                 [&](SetRelation& node) {
                   visit_expressions(*node.left, visitor);
                   visit_expressions(*node.right, visitor);
                 },
                 [&](InnerJoin& node) {
                   for (const RelationPtr& input : node.inputs) visit_expressions(*input, visitor);
                   visit_list(node.conditions, visitor);
                 },
                 [&](OuterJoin& node) {
                   visit_expressions(*node.left, visitor);
                   visit_expressions(*node.right, visitor);
                   visit_list(node.conditions, visitor);
                 },
             },
             relation.node);
}

SlotSet get_aggregate_slots(const BoundQuery& query) {
  SlotSet slots;
  for (const AggregateCall& call : query.aggregates) slots.insert(call.result_slot);
  return slots;
}

SlotSet get_window_slots(const BoundQuery& query) {
  SlotSet slots;
  for (const BoundWindow& window : query.windows) {
    for (const WindowCall& call : window.calls) slots.insert(call.result_slot);
  }
  return slots;
}

SlotSet get_generator_slots(const BoundQuery& query) {
  SlotSet slots;
  for (const std::vector<GeneratorCall>& calls : query.generator_levels) {
    for (const GeneratorCall& call : calls) {
      slots.insert(call.result_slots.begin(), call.result_slots.end());
    }
  }
  return slots;
}

SlotSet get_assigned_slots(const Relation& relation) {
  AssignedSlotCollector collector;
  collector.add_relation(relation);
  return std::move(collector.slots);
}

SlotSet get_outer_slots(Relation& relation) {
  return get_other_read_slots(relation, get_assigned_slots(relation));
}

SlotSet get_outer_slots(BoundQuery& query) {
  AssignedSlotCollector collector;
  collector.add_query(query);
  return get_other_read_slots(query, collector.slots);
}

}  // namespace holdfast::sql
