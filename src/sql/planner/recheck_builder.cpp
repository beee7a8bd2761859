#include "sql/planner/recheck_builder.h"

#include <algorithm>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/planner/path_builder.h"
#include "sql/planner/query_simplifier.h"

namespace holdfast::sql {
namespace {

ExpressionPtr make_assignment(Slot slot, ExpressionPtr value) {
  return make_let(slot, std::move(value), make_boolean(true));
}

ExpressionPtr make_is_not_null(Slot slot) {
  return make_not(make_is_null(make_slot(slot, TypeId::kUnknown)));
}

// Appends conjuncts in the order of their dependencies.
class RecheckBuilder {
 public:
  explicit RecheckBuilder(const JoinGraph& graph) : graph_(graph) {}

  Recheck build_recheck() {
    ExpressionList conjuncts;
    for (std::size_t index = 0; index < graph_.items.size(); ++index) add_item(index, conjuncts);
    if (ExpressionPtr condition = make_filter_condition(graph_.result_conditions)) {
      conjuncts.push_back(std::move(condition));
    }
    return {make_condition(conjuncts), std::move(modified_slots_)};
  }

 private:
  void add_item(std::size_t index, ExpressionList& conjuncts) {
    const JoinItem& item = graph_.items[index];
    if (get_locked_table(item) != nullptr) {
      modified_slots_.insert(item.slots.begin(), item.slots.end());
      return;
    }
    ExpressionList join_conditions;
    if (item.kind != JoinKind::kInner) join_conditions = item.local_conditions;
    for (const JoinCondition& condition : graph_.conditions) {
      if (condition.owner == index) join_conditions.push_back(condition.expression);
    }
    add_join_input(item.kind, *item.relation, join_conditions, /*may_be_absent=*/false, conjuncts);
  }

  // `may_be_absent`: an enclosing outer join may have replaced the row of the join with NULLs.
  void add_join_input(JoinKind kind, Relation& relation, const ExpressionList& join_conditions,
                      bool may_be_absent, ExpressionList& conjuncts) {
    // An anti-join has no row that a new version could match.
    if (kind == JoinKind::kAnti) return;
    const bool is_lateral = std::ranges::any_of(
        get_outer_slots(relation), [this](Slot slot) { return modified_slots_.contains(slot); });
    if (!is_lateral &&
        std::ranges::none_of(join_conditions, [this](const ExpressionPtr& condition) {
          return reads_any_slot(*condition, modified_slots_);
        })) {
      return;
    }
    ExpressionList match_conjuncts;
    if (is_lateral || is_constant_row(relation)) {
      add_relation(relation, may_be_absent || kind == JoinKind::kLeft, match_conjuncts);
    }
    append_conditions(join_conditions, match_conjuncts);
    if (match_conjuncts.empty()) return;
    if (kind != JoinKind::kLeft) return append_conditions(match_conjuncts, conjuncts);
    // A row that no longer matches the ON clause is extended with NULLs.
    ExpressionList null_assignments{make_boolean(true)};
    for (const Slot slot : get_assigned_slots(relation)) {
      assign_slot(slot, make_constant({}, TypeId::kUnknown), null_assignments);
    }
    conjuncts.push_back(make_or({make_and(match_conjuncts), make_and(null_assignments)}));
  }

  void add_relation(Relation& relation, bool may_be_absent, ExpressionList& conjuncts) {
    check_stack_depth();
    const auto* outer_join = std::get_if<OuterJoin>(&relation.node);
    const auto* derived_table = std::get_if<QueryRelation>(&relation.node);
    const auto* values = std::get_if<ValuesNode>(&relation.node);
    if (const auto* join = std::get_if<InnerJoin>(&relation.node)) {
      for (const RelationPtr& input : join->inputs) add_relation(*input, may_be_absent, conjuncts);
      append_conditions(join->conditions, conjuncts);
    } else if (outer_join != nullptr && outer_join->kind != JoinKind::kFull) {
      add_relation(*outer_join->left, may_be_absent, conjuncts);
      add_join_input(outer_join->kind, *outer_join->right, outer_join->conditions, may_be_absent,
                     conjuncts);
    } else if (derived_table != nullptr && can_flatten_query(*derived_table->query)) {
      const BoundQuery& query = *derived_table->query;
      add_relation(*query.from, may_be_absent, conjuncts);
      append_conditions(query.conditions, conjuncts);
      assign_slots(derived_table->slots, query.outputs, conjuncts);
    } else if (values != nullptr && values->rows.size() == 1) {
      assign_slots(values->slots, values->rows.front(), conjuncts);
    } else if (may_be_absent) {
      conjuncts.push_back(make_presence_test(relation));
    }
  }

  // A row without a key counts as absent if all of its columns are NULL.
  static ExpressionPtr make_presence_test(const Relation& relation) {
    const auto* table = std::get_if<TableRelation>(&relation.node);
    if (table != nullptr && table->table->kind != RelationKind::kVirtualTable) {
      return make_is_not_null(table->get_key_slot());
    }
    const auto* derived_table = std::get_if<QueryRelation>(&relation.node);
    const auto* set_operation = std::get_if<SetRelation>(&relation.node);
    ExpressionList tests{make_boolean(false)};
    if (derived_table != nullptr) {
      for (const Slot slot : derived_table->slots) tests.push_back(make_is_not_null(slot));
    } else if (set_operation != nullptr) {
      for (const TypedSlot& column : set_operation->slots)
        tests.push_back(make_is_not_null(column.slot));
    } else {
      for (const Slot slot : get_assigned_slots(relation)) tests.push_back(make_is_not_null(slot));
    }
    return make_or(tests);
  }

  static void append_conditions(const ExpressionList& conditions, ExpressionList& conjuncts) {
    conjuncts.insert(conjuncts.end(), conditions.begin(), conditions.end());
  }

  void assign_slot(Slot slot, ExpressionPtr value, ExpressionList& conjuncts) {
    modified_slots_.insert(slot);
    conjuncts.push_back(make_assignment(slot, std::move(value)));
  }

  void assign_slots(const std::vector<Slot>& slots, const ExpressionList& values,
                    ExpressionList& conjuncts) {
    for (std::size_t index = 0; index < slots.size(); ++index) {
      assign_slot(slots[index], values[index], conjuncts);
    }
  }

  const JoinGraph& graph_;
  SlotSet modified_slots_;
};

}  // namespace

void Recheck::add_assignments(const std::vector<SlotAssignment>& assignments) {
  ExpressionList conjuncts;
  if (condition != nullptr) conjuncts.push_back(condition);
  for (const SlotAssignment& assignment : assignments) {
    modified_slots.insert(assignment.slot);
    conjuncts.push_back(make_assignment(assignment.slot, assignment.value));
  }
  condition = make_condition(conjuncts);
}

const TableRelation* get_locked_table(const JoinItem& item) {
  const auto* table = std::get_if<TableRelation>(&item.relation->node);
  return table != nullptr && table->lock && !table->is_merge_target ? table : nullptr;
}

Recheck build_recheck(const JoinGraph& graph) { return RecheckBuilder(graph).build_recheck(); }

}  // namespace holdfast::sql
