#include "sql/binder/grouping.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/binder_state.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/hierarchy_lowering.h"

namespace holdfast::sql {
namespace {

const SlotAssignment* find_assignment(const std::vector<SlotAssignment>& assignments,
                                      const ExpressionPtr& value) {
  const auto entry = std::ranges::find_if(assignments, [&](const SlotAssignment& assignment) {
    return are_keys_equal(assignment.value, value);
  });
  return entry == assignments.end() ? nullptr : &*entry;
}

// Also finds a key from which `value` differs only by a cast that keeps the representation.
const SlotAssignment* find_group_key(const BoundQuery& query, const ExpressionPtr& value) {
  if (const SlotAssignment* key = find_assignment(query.group_keys, value)) return key;
  const auto key = std::ranges::find_if(query.group_keys, [&](const SlotAssignment& candidate) {
    return are_expressions_equal(candidate.value, value);
  });
  return key == query.group_keys.end() ? nullptr : &*key;
}

Slot allocate_group_slot(BoundStatement& statement, const Expression& value) {
  return statement.allocate_slot(value.kind == ExpressionKind::kSlot ? statement.slots[value.index]
                                                                     : SlotDescription{});
}

// Adds the slots of each table in `relation` whose whole primary key is grouped.
void collect_determined_slots(const Relation& relation, const BoundQuery& query, SlotSet& slots) {
  check_stack_depth();
  if (const auto* inner_join = std::get_if<InnerJoin>(&relation.node)) {
    for (const RelationPtr& input : inner_join->inputs) {
      collect_determined_slots(*input, query, slots);
    }
  } else if (const auto* outer_join = std::get_if<OuterJoin>(&relation.node)) {
    collect_determined_slots(*outer_join->left, query, slots);
    collect_determined_slots(*outer_join->right, query, slots);
  } else if (const auto* table = std::get_if<TableRelation>(&relation.node)) {
    if (table->table->find_primary_key() != nullptr &&
        covers_all_members(*table, *table->table->find_primary_key()) &&
        std::ranges::all_of(table->indexes.front().keys, [&](const ExpressionPtr& key) {
          return find_assignment(query.group_keys, key) != nullptr;
        })) {
      slots.merge(get_assigned_slots(relation));
    }
  }
}

// Checks what the group keys read, and turns their set-returning calls into lateral FROM items.
void prepare_group_inputs(BoundQuery& query) {
  SlotSet read_slots;
  for (const SlotAssignment& key : query.group_keys) collect_slots(*key.value, read_slots);
  InnerJoin join{.inputs = {query.from}};
  for (std::vector<GeneratorCall>& calls : std::views::reverse(query.generator_levels)) {
    GenerateNode node;
    std::erase_if(calls, [&](const GeneratorCall& call) {
      if (!read_slots.contains(call.result_slots.front())) return false;
      collect_slots(*call.call, read_slots);
      node.calls.push_back(call);
      return true;
    });
    if (!node.calls.empty()) join.inputs.push_back(make_relation(std::move(node)));
  }
  // An ordinal or an alias in GROUP BY can name any output.
  if (std::ranges::any_of(get_aggregate_slots(query),
                          [&](Slot slot) { return read_slots.contains(slot); })) {
    throw_sql_error(sqlstate::kGroupingError, "aggregate functions are not allowed in GROUP BY");
  }
  if (std::ranges::any_of(get_window_slots(query),
                          [&](Slot slot) { return read_slots.contains(slot); })) {
    throw_sql_error(sqlstate::kWindowingError, "window functions are not allowed in GROUP BY");
  }
  if (join.inputs.size() == 1) return;
  query.from = make_relation(std::move(join));
  std::erase_if(query.generator_levels, [](const auto& calls) { return calls.empty(); });
}

}  // namespace

void add_group_key(BoundStatement& statement, BoundQuery& query, const ExpressionPtr& key) {
  if (find_assignment(query.group_keys, key) != nullptr) return;
  query.group_keys.push_back({allocate_group_slot(statement, *key), key});
}

void apply_grouping(BinderState& state, const ResolvedQuery& source, BoundQuery& query) {
  BoundStatement& statement = state.statement;
  prepare_group_inputs(query);
  const SlotSet input_slots = get_assigned_slots(*query.from);
  SlotSet determined_slots;
  if (source.grouping_sets.empty()) collect_determined_slots(*query.from, query, determined_slots);

  const ExpressionRewriter replace_input = [&](const ExpressionPtr& node) -> ExpressionPtr {
    // mark_grouping_key() has given a slot to a constant key, which a set can replace with NULL.
    if (!node->has_slot && !node->is_volatile()) return node;
    state.check_interrupts();
    if (const SlotAssignment* key = find_group_key(query, node)) {
      return make_slot_like(key->slot, *node);
    }
    if (node->kind != ExpressionKind::kSlot || !input_slots.contains(node->index)) return nullptr;
    if (!determined_slots.contains(node->index)) {
      throw_error_at(node->location, sqlstate::kGroupingError,
                     fmt::format("column \"{}\" must appear in the GROUP BY clause or be used in "
                                 "an aggregate function",
                                 statement.slots[node->index].name));
    }
    if (state.open_view_ids.empty()) {
      state.primary_key_table_ids.insert(ObjectId{statement.slots[node->index].table_oid});
    }
    const SlotAssignment* value = find_assignment(query.dependent_values, node);
    if (value == nullptr) {
      value = &query.dependent_values.emplace_back(
          SlotAssignment{allocate_group_slot(statement, *node), node});
    }
    return make_slot_like(value->slot, *node);
  };
  visit_post_grouping_expressions(query, [&](ExpressionPtr& expression) {
    expression = rewrite_expression(expression, replace_input);
  });
}

}  // namespace holdfast::sql
