#include "sql/planner/join_graph.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/planner/condition_order.h"
#include "sql/planner/prefilters.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxNodeCount = 1024;  // Of an OR that is rewritten.

// Appends `a = b AND (x OR y)` for `a = b AND x OR a = b AND y`, where a and b are columns, so that
// the equality can join their tables.
void append_factored_condition(const ExpressionPtr& condition, ExpressionList& conjuncts) {
  if (condition->kind != ExpressionKind::kOr || condition->is_volatile() ||
      condition->node_count > kMaxNodeCount)
    return conjuncts.push_back(condition);
  std::vector<ExpressionList> branches;
  for (const ExpressionPtr& branch : condition->arguments)
    append_conjuncts(branch, branches.emplace_back());
  const std::size_t old_count = conjuncts.size();
  for (const ExpressionPtr& candidate : ExpressionList(branches.front())) {
    const auto is_candidate = [&](const ExpressionPtr& other) {
      return are_expressions_equal(candidate, other);
    };
    if (get_hashable_equalities(*candidate).empty() ||
        std::ranges::count(candidate->arguments, ExpressionKind::kSlot, &Expression::kind) < 2 ||
        !std::ranges::all_of(branches, [&](const ExpressionList& branch) {
          return std::ranges::any_of(branch, is_candidate);
        }))
      continue;
    conjuncts.push_back(candidate);
    for (ExpressionList& branch : branches) std::erase_if(branch, is_candidate);
  }
  if (conjuncts.size() == old_count) return conjuncts.push_back(condition);
  if (std::ranges::any_of(branches, &ExpressionList::empty)) return;
  ExpressionList operands(branches.size());
  std::ranges::transform(branches, operands.begin(), make_and);
  conjuncts.push_back(make_or(operands));
}

// Returns `a OR b` for `a AND x OR b AND y`, where a and b read only `slots` and cannot fail.
// Returns null if a branch has no such conjunct.
ExpressionPtr find_implied_disjunction(const Expression& condition, const SlotSet& slots) {
  if (condition.kind != ExpressionKind::kOr || condition.is_volatile() ||
      condition.node_count > kMaxNodeCount)
    return nullptr;
  ExpressionList operands;
  for (const ExpressionPtr& branch : condition.arguments) {
    ExpressionList conjuncts;
    append_conjuncts(branch, conjuncts);
    std::erase_if(conjuncts, [&](const ExpressionPtr& conjunct) {
      return !conjunct->has_slot || conjunct->has_subquery || can_fail(*conjunct) ||
             !std::ranges::includes(slots, get_slots(*conjunct));
    });
    if (conjuncts.empty()) return nullptr;
    operands.push_back(make_and(conjuncts));
  }
  return make_or(operands);
}

class GraphBuilder {
 public:
  JoinGraph build_graph(const RelationPtr& relation, const ExpressionList& conditions) {
    insert_conditions(conditions, graph_.result_conditions, 0);
    add_relation(relation, graph_.result_conditions.size());
    while (propagate_constants()) {
    }
    for (std::size_t index = 0; index < graph_.items.size(); ++index) {
      JoinItem& item = graph_.items[index];
      item.lateral_items = get_items(get_outer_slots(*item.relation));
      item.required_items = item.lateral_items;
      for (const ExpressionPtr& condition : own_conditions_[index]) {
        add_own_condition(index, condition);
      }
    }
    for (const ExpressionPtr& condition : graph_.result_conditions) add_result_condition(condition);
    return std::move(graph_);
  }

 private:
  // Inserts before the last `outer_count` conjuncts, and returns that count plus the new conjuncts.
  // Conditions arrive from the outside in, and must run from the inside out (condition_order.h).
  // Those of sibling inputs keep their order, because a lateral input reads the earlier ones.
  static std::size_t insert_conditions(const ExpressionList& conditions, ExpressionList& conjuncts,
                                       std::size_t outer_count) {
    ExpressionList written;
    for (const ExpressionPtr& condition : conditions) append_conjuncts(condition, written);
    ExpressionList added;
    for (const ExpressionPtr& conjunct : written) append_factored_condition(conjunct, added);
    conjuncts.insert(conjuncts.end() - static_cast<std::ptrdiff_t>(outer_count), added.begin(),
                     added.end());
    return outer_count + added.size();
  }

  [[nodiscard]] bool are_null_rows_rejected(const Relation& relation) const {
    const SlotSet slots = get_assigned_slots(relation);
    return std::ranges::any_of(graph_.result_conditions, [&](const ExpressionPtr& condition) {
      return rejects_null_slots(*remove_error_guards(condition), slots);
    });
  }

  // `outer_count` is the number of result conditions that come from the enclosing relations.
  void add_relation(const RelationPtr& relation, std::size_t outer_count) {
    check_stack_depth();
    if (const auto* inner_join = std::get_if<InnerJoin>(&relation->node)) {
      outer_count =
          insert_conditions(inner_join->conditions, graph_.result_conditions, outer_count);
      for (const RelationPtr& input : inner_join->inputs) add_relation(input, outer_count);
      return;
    }
    const auto* join = std::get_if<OuterJoin>(&relation->node);
    if (join == nullptr || join->kind == JoinKind::kFull) {
      add_item(relation, JoinKind::kInner, {});
    } else if (join->kind == JoinKind::kLeft && are_null_rows_rejected(*join->right)) {
      add_relation(make_relation(InnerJoin{{join->left, join->right}, join->conditions}),
                   outer_count);
    } else {
      add_relation(join->left, outer_count);
      add_item(join->right, join->kind, join->conditions);
    }
  }

  void add_item(RelationPtr relation, JoinKind kind, const ExpressionList& conditions) {
    if (graph_.items.size() == kMaxJoinItemCount) {
      throw_sql_error(sqlstate::kStatementTooComplex,
                      fmt::format("a query can join at most {} relations", kMaxJoinItemCount));
    }
    ExpressionList& own_conditions = own_conditions_.emplace_back();
    insert_conditions(conditions, own_conditions, 0);
    // The conditions inside the item are equivalent to ON conditions. Lifting them exposes a lone
    // table to index lookups, and makes lateral references available as hash keys.
    while (const auto* join = std::get_if<InnerJoin>(&relation->node)) {
      insert_conditions(join->conditions, own_conditions, own_conditions.size());
      if (join->inputs.size() > 1) {
        relation = make_relation(InnerJoin{.inputs = join->inputs});
        break;
      }
      relation = RelationPtr(join->inputs.front());
    }
    JoinItem item{.relation = relation, .kind = kind, .slots = get_assigned_slots(*relation)};
    for (const Slot slot : item.slots) items_by_slot_[slot] = graph_.items.size();
    graph_.slots.insert(item.slots.begin(), item.slots.end());
    graph_.items.push_back(std::move(item));
  }

  [[nodiscard]] ItemSet get_items(const SlotSet& slots) const {
    ItemSet items(graph_.items.size());
    for (const Slot slot : slots) {
      if (const auto entry = items_by_slot_.find(slot); entry != items_by_slot_.end()) {
        items.set(entry->second);
      }
    }
    return items;
  }

  // Given `a = 5`, rewrites `a = b` as `5 = b`. Returns whether it changed a condition.
  bool propagate_constants() {
    std::map<Slot, KeyComparison> constants;
    for (const ExpressionPtr& condition : graph_.result_conditions) {
      for (const KeyComparison& equality : get_hashable_equalities(*condition)) {
        if (is_item_slot(*equality.operand) && graph_.is_invariant(*equality.value)) {
          constants.emplace(equality.operand->index, equality);
        }
      }
    }
    bool has_changed = false;
    const auto rewrite_conditions = [&](ExpressionList& conditions) {
      for (ExpressionPtr& condition : conditions) {
        if (get_hashable_equalities(*condition).empty()) continue;
        ExpressionList operands = condition->arguments;
        if (!is_item_slot(*operands[0]) || !is_item_slot(*operands[1])) continue;
        for (ExpressionPtr& operand : operands) {
          const auto constant = constants.find(operand->index);
          if (constant == constants.end() ||
              !have_same_family(constant->second.operand_type, operand->type_id)) {
            continue;
          }
          operand = constant->second.value;
          condition = replace_arguments(*condition, operands);
          has_changed = true;
          break;
        }
      }
    };
    rewrite_conditions(graph_.result_conditions);
    for (ExpressionList& conditions : own_conditions_) rewrite_conditions(conditions);
    return has_changed;
  }

  [[nodiscard]] bool is_item_slot(const Expression& value) const {
    return value.kind == ExpressionKind::kSlot && graph_.slots.contains(value.index);
  }

  void add_own_condition(std::size_t owner, const ExpressionPtr& condition) {
    JoinItem& item = graph_.items[owner];
    ItemSet items = get_items(get_slots(*condition));
    items.reset(owner);
    if (items.none()) {
      item.local_conditions.push_back(condition);
      return;
    }
    item.required_items |= items;
    graph_.conditions.push_back({condition, items.set(owner), owner});
  }

  void add_result_condition(const ExpressionPtr& condition) {
    ItemSet items = get_items(get_slots(*condition));
    if (items.none()) {
      if (!condition->is_volatile()) {
        graph_.one_time_conditions.push_back(condition);
        return;
      }
      items.set();  // It is evaluated for each joined row.
    }
    JoinItem& first_item = graph_.items[items.find_first()];
    if (items.count() == 1 && first_item.kind == JoinKind::kInner) {
      first_item.local_conditions.push_back(condition);
    } else {
      for (auto index = items.find_first(); index != ItemSet::npos;
           index = items.find_next(index)) {
        JoinItem& item = graph_.items[index];
        if (item.kind != JoinKind::kInner || items.count() == 1) continue;
        if (ExpressionPtr implied = find_implied_disjunction(*condition, item.slots))
          item.local_conditions.push_back(std::move(implied));
      }
      graph_.conditions.push_back({condition, std::move(items)});
    }
  }

  JoinGraph graph_;
  std::vector<ExpressionList> own_conditions_;  // Parallel to the items.
  std::map<Slot, std::size_t> items_by_slot_;
};

}  // namespace

JoinGraph build_join_graph(const RelationPtr& relation, const ExpressionList& conditions) {
  return GraphBuilder().build_graph(relation, conditions);
}

std::vector<KeyComparison> get_hashable_equalities(const Expression& condition) {
  if (condition.kind != ExpressionKind::kCall || !condition.is_hashable_equality() ||
      condition.is_volatile()) {
    return {};
  }
  return get_key_comparisons(condition);
}

}  // namespace holdfast::sql
