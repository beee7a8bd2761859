#include "sql/distribution/key_facts.h"

#include <algorithm>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "common/scoped_assignment.h"
#include "sql/binder/expression_builder.h"
#include "sql/catalog/standard_functions.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

const Function* find_integer_cast(TypeId source_type, TypeId target_type) {
  const auto cast =
      get_function_registry().find_cast(source_type, target_type, CastContext::kExplicit);
  return cast ? cast->function : nullptr;
}

// A cast between two integer types keeps the shard of its operand.
const ExpressionPtr& strip_key_casts(const ExpressionPtr& expression) {
  const ExpressionPtr& value = strip_relabeling(expression);
  const auto is_integer = [](const ExpressionPtr& operand) {
    return find_shard_key_kind(operand->type_id) == ShardKeyKind::kInteger;
  };
  const bool is_cast =
      value->kind == ExpressionKind::kCall && value->arguments.size() == 1 && is_integer(value) &&
      is_integer(value->arguments[0]) &&
      value->function == find_integer_cast(value->arguments[0]->type_id, value->type_id);
  return is_cast ? strip_key_casts(value->arguments[0]) : value;
}

std::optional<Slot> find_key_slot(const ExpressionPtr& expression) {
  const ExpressionPtr& value = strip_key_casts(expression);
  const auto kind = find_shard_key_kind(expression->type_id);
  if (value->kind != ExpressionKind::kSlot || !kind ||
      kind != find_shard_key_kind(value->type_id)) {
    return std::nullopt;
  }
  return value->index;
}

bool is_constant(const Expression& value) {
  return !value.has_slot && !value.has_subquery && !value.is_volatile();
}

// No shard key has the type `name`, but a text key may be compared with one, such as current_user.
std::optional<ShardKeyKind> find_key_value_kind(TypeId type) {
  return type == TypeId::kName ? ShardKeyKind::kText : find_shard_key_kind(type);
}

std::optional<KeyExpression> find_compared_key(const KeyComparison& comparison,
                                               const KeyFacts& facts) {
  const TypeId type = comparison.value->type_id;
  const auto kind = find_key_value_kind(comparison.is_any ? get_element_type(type) : type);
  if (comparison.kind != ComparisonKind::kEqual || !kind ||
      kind != find_shard_key_kind(comparison.operand_type) ||
      kind != find_shard_key_kind(comparison.operand->type_id)) {
    return std::nullopt;
  }
  if (!comparison.is_any) return find_key(comparison.value, facts);
  if (!is_constant(*comparison.value)) return std::nullopt;
  return KeyExpression{comparison.value, /*is_array=*/true};
}

void assign_slot(Slot slot, const ExpressionPtr& value, KeyFacts& facts) {
  if (const auto key = find_key(value, facts)) facts.try_emplace(slot, *key);
}

// Records that `slot` equals one of `keys`, unless the evaluation of one could fail.
void assign_key_list(Slot slot, ExpressionList keys, KeyFacts& facts) {
  const auto is_plain_value = [](const ExpressionPtr& key) {
    return key != nullptr && find_key_value_kind(key->type_id) &&
           (key->kind == ExpressionKind::kConstant || key->kind == ExpressionKind::kParameter);
  };
  if (facts.contains(slot) || !std::ranges::all_of(keys, is_plain_value)) return;
  const TypeId type = get_array_type(keys.front()->type_id);
  facts[slot] = {make_expression(ExpressionKind::kArray, type, std::move(keys)), /*is_array=*/true};
}

void assign_value_lists(const ValuesNode& values, KeyFacts& facts) {
  for (std::size_t index = 0; index < values.slots.size(); ++index) {
    ExpressionList keys;
    for (const ExpressionList& row : values.rows) {
      const std::optional<KeyExpression> key = find_key(row[index], {});
      keys.push_back(key ? key->value : nullptr);
    }
    if (!keys.empty()) assign_key_list(values.slots[index], std::move(keys), facts);
  }
}

// Returns whether removing the rows of FROM with another key only removes such result rows.
bool commutes_with_key_filter(const BoundQuery& query) {
  return !query.has_limit() && query.windows.empty() && !query.is_distinct_on && !query.has_write();
}

// Such a query returns a row even if no row of FROM satisfies its conditions.
bool is_scalar_aggregation(const BoundQuery& query) {
  return query.is_aggregated && query.group_keys.empty();
}

}  // namespace

std::optional<KeyExpression> find_key(const ExpressionPtr& value, const KeyFacts& facts) {
  if (!find_key_value_kind(value->type_id)) return std::nullopt;
  if (is_constant(*value)) return KeyExpression{strip_key_casts(value)};
  const std::optional<Slot> slot = find_key_slot(value);
  const auto fact = slot ? facts.find(*slot) : facts.end();
  return fact != facts.end() ? std::optional(fact->second) : std::nullopt;
}

bool has_key_of_row(const TableRelation& table, const KeyFacts& facts) {
  if (table.table->shard_column == 0) return true;
  const auto fact = facts.find(table.get_column_slot(table.table->shard_column));
  return fact != facts.end() && fact->second.value == nullptr;
}

void KeyFactWalker::walk_statement(const KeyFacts& facts) {
  for (const BoundCtePtr& cte : statement_.ctes) walk_query(*cte->query, {});
  walk_query(*statement_.query, facts);
}

void KeyFactWalker::walk_query(BoundQuery& query, KeyFacts facts) {
  const auto walk_expression = [&](ExpressionPtr& value) { walk_subqueries(*value, facts); };
  // The conditions prove nothing about what is evaluated without a row that satisfies them.
  if (is_scalar_aggregation(query)) visit_post_grouping_expressions(query, walk_expression);
  for (ExpressionPtr* bound : {&query.limit, &query.offset}) {
    if (*bound) walk_expression(*bound);
  }
  add_row_facts(query, facts);
  if (visitor_.visit_query) visitor_.visit_query(query, facts);
  walk_relation(*query.from, facts);
  visit_expressions(query, walk_expression);
}

// A subquery of a derived table has been visited already, with the facts of that level.
void KeyFactWalker::walk_subqueries(const Expression& expression, const KeyFacts& facts) {
  if (!expression.has_subquery) return;
  check_stack_depth();
  for (const ExpressionPtr& argument : expression.arguments) walk_subqueries(*argument, facts);
  if (expression.kind != ExpressionKind::kSubquery ||
      !visited_subquery_indexes_.insert(expression.index).second) {
    return;
  }
  const BoundSubquery& subquery = statement_.subqueries[expression.index];
  const auto values = std::span(expression.arguments).last(subquery.parameters.size());
  KeyFacts inner_facts;
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (const auto key = find_key(values[index], facts)) {
      inner_facts.emplace(subquery.parameters[index].slot, *key);
    }
  }
  const ScopedAssignment depth(subquery_depth_, subquery_depth_ + 1);
  walk_query(*subquery.query, std::move(inner_facts));
}

void KeyFactWalker::walk_relation(Relation& relation, const KeyFacts& facts) {
  check_stack_depth();
  const Overloaded walk_node{
      [&](TableRelation& node) { visitor_.visit_table(node, facts); },
      [&](QueryRelation& node) { walk_derived_query(*node.query, node.slots, facts); },
      [&](SetRelation& node) {
        std::vector<Slot> slots;
        slots.reserve(node.slots.size());
        for (const TypedSlot& slot : node.slots) slots.push_back(slot.slot);
        if (node.recursive_cte != nullptr) slots.clear();
        walk_derived_query(*node.left, slots, facts);
        walk_derived_query(*node.right, slots, facts);
      },
      [&](InnerJoin& node) {
        KeyFacts joined_facts = facts;
        add_row_facts(relation, joined_facts);
        for (const RelationPtr& input : node.inputs) walk_relation(*input, joined_facts);
      },
      [&](OuterJoin& node) {
        walk_relation(*node.left, facts);
        KeyFacts right_facts = facts;
        if (node.kind != JoinKind::kFull) {
          add_row_facts(*node.left, right_facts);
          add_conditions(node.conditions, right_facts);
        }
        walk_relation(*node.right, right_facts);
      },
      [](ValuesNode&) {},
      [](GenerateNode&) {},
      [&](CteRelation&) {
        if (visitor_.visit_cte) visitor_.visit_cte();
      }};
  std::visit(walk_node, relation.node);
}

void KeyFactWalker::walk_derived_query(BoundQuery& query, std::span<const Slot> slots,
                                       KeyFacts facts) {
  const auto pass_fact = [&facts](Slot slot, const ExpressionPtr& value) {
    const auto fact = facts.find(slot);
    const std::optional<Slot> inner_slot = find_key_slot(value);
    if (fact != facts.end() && inner_slot) facts.try_emplace(*inner_slot, fact->second);
  };
  if (commutes_with_key_filter(query)) {
    for (std::size_t index = 0; index < slots.size(); ++index) {
      pass_fact(slots[index], query.outputs[index]);
    }
    for (const SlotAssignment& key : query.group_keys) pass_fact(key.slot, key.value);
  }
  walk_query(query, std::move(facts));
}

void KeyFactWalker::add_conditions(const ExpressionList& conditions, KeyFacts& facts) {
  ExpressionList conjuncts;
  for (const ExpressionPtr& condition : conditions) append_conjuncts(condition, conjuncts);
  bool needs_indirect_facts = has_indirect_facts_;
  for (bool has_new_fact = true; std::exchange(has_new_fact, false);) {
    for (const ExpressionPtr& conjunct : conjuncts) {
      access_.check_interrupts();
      for (const KeyComparison& comparison : get_key_comparisons(*conjunct)) {
        const std::optional<Slot> slot = find_key_slot(comparison.operand);
        const auto key = slot ? find_compared_key(comparison, facts) : std::nullopt;
        if (key) has_new_fact |= facts.try_emplace(*slot, *key).second;
      }
    }
    if (has_new_fact || !std::exchange(needs_indirect_facts, false)) continue;
    for (const ExpressionPtr& conjunct : conjuncts) add_indirect_facts(*conjunct, facts);
    has_new_fact = true;
  }
}

void KeyFactWalker::add_indirect_facts(const Expression& condition, KeyFacts& facts) {
  check_stack_depth();
  if (condition.kind == ExpressionKind::kOr) {
    std::map<Slot, ExpressionList> keys_by_slot;
    for (const ExpressionPtr& branch : condition.arguments) {
      KeyFacts branch_facts;
      add_conditions({branch}, branch_facts);
      for (const auto& [slot, key] : branch_facts) keys_by_slot[slot].push_back(key.value);
    }
    for (auto& [slot, keys] : keys_by_slot) {
      if (keys.size() == condition.arguments.size()) assign_key_list(slot, std::move(keys), facts);
    }
  }
  if (condition.kind != ExpressionKind::kSubquery) return;
  const BoundSubquery& subquery = statement_.subqueries[condition.index];
  if (subquery.plan.kind != SubqueryKind::kAny) return;
  KeyFacts test_facts;
  add_output_facts(*subquery.query, subquery.plan.row_slots, test_facts);
  add_conditions({subquery.plan.test}, test_facts);
  for (std::size_t index = 0; index < subquery.plan.operand_slots.size(); ++index) {
    const auto fact = test_facts.find(subquery.plan.operand_slots[index]);
    const std::optional<Slot> slot = find_key_slot(condition.arguments[index]);
    if (fact != test_facts.end() && slot) facts.try_emplace(*slot, fact->second);
  }
}

void KeyFactWalker::add_output_facts(const BoundQuery& query, std::span<const Slot> slots,
                                     KeyFacts& facts) {
  if (query.has_write() || is_scalar_aggregation(query)) return;
  const auto [entry, is_new] = facts_by_query_.try_emplace(&query);
  if (is_new) add_row_facts(query, entry->second);
  for (std::size_t index = 0; index < slots.size(); ++index) {
    if (const auto key = find_key(query.outputs[index], entry->second))
      facts.try_emplace(slots[index], *key);
  }
}

void KeyFactWalker::add_row_facts(const BoundQuery& query, KeyFacts& facts) {
  add_conditions(query.conditions, facts);
  add_row_facts(*query.from, facts);
  add_conditions(query.conditions, facts);
  for (const SlotAssignment& key : query.group_keys) assign_slot(key.slot, key.value, facts);
}

void KeyFactWalker::add_row_facts(const Relation& relation, KeyFacts& facts) {
  check_stack_depth();
  access_.check_interrupts();
  if (const auto* derived = std::get_if<QueryRelation>(&relation.node)) {
    if (!is_scalar_aggregation(*derived->query)) add_row_facts(*derived->query, facts);
    for (std::size_t index = 0; index < derived->slots.size(); ++index) {
      assign_slot(derived->slots[index], derived->query->outputs[index], facts);
    }
  } else if (const auto* values = std::get_if<ValuesNode>(&relation.node)) {
    for (std::size_t index = 0; values->rows.size() == 1 && index < values->slots.size(); ++index) {
      assign_slot(values->slots[index], values->rows[0][index], facts);
    }
    if (has_indirect_facts_) assign_value_lists(*values, facts);
  } else if (const auto* reference = std::get_if<CteRelation>(&relation.node)) {
    if (has_indirect_facts_ && !reference->scan.is_work_table)
      add_output_facts(*statement_.ctes[reference->scan.cte_index]->query, reference->scan.slots,
                       facts);
  } else if (const auto* join = std::get_if<InnerJoin>(&relation.node)) {
    add_conditions(join->conditions, facts);
    for (const RelationPtr& input : join->inputs) add_row_facts(*input, facts);
    add_conditions(join->conditions, facts);
  } else if (const auto* outer_join = std::get_if<OuterJoin>(&relation.node);
             outer_join != nullptr && outer_join->kind != JoinKind::kFull) {
    add_row_facts(*outer_join->left, facts);
    // ON removes no row of the left side.
    KeyFacts matched_facts = facts;
    add_conditions(outer_join->conditions, matched_facts);
    for (const Slot slot : get_assigned_slots(*outer_join->right)) {
      if (auto fact = matched_facts.extract(slot)) facts.insert(std::move(fact));
    }
  }
}

}  // namespace holdfast::sql
