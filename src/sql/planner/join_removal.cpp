#include "sql/planner/join_removal.h"

#include <algorithm>
#include <map>
#include <optional>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/hierarchy_lowering.h"
#include "sql/planner/condition_order.h"
#include "sql/planner/join_graph.h"

namespace holdfast::sql {
namespace {

// Returns whether `conditions` equate each of `keys` with a value that reads none of `own_slots`.
bool are_keys_equated(const ExpressionList& keys, const ExpressionList& conditions,
                      const SlotSet& own_slots) {
  return std::ranges::all_of(keys, [&](const ExpressionPtr& key) {
    return std::ranges::any_of(conditions, [&](const ExpressionPtr& condition) {
      return std::ranges::any_of(get_hashable_equalities(*condition), [&](const auto& equality) {
        return have_same_family(equality.operand_type, key->type_id) &&
               !reads_any_slot(*equality.value, own_slots) &&
               are_expressions_equal(strip_relabeling(equality.operand), strip_relabeling(key));
      });
    });
  });
}

// Returns the outputs of `node` that hold all its group keys, or nothing.
std::optional<ExpressionList> find_group_outputs(const QueryRelation& node) {
  const BoundQuery& query = *node.query;
  if (!query.is_aggregated || query.is_volatile || !query.generator_levels.empty() ||
      has_locked_table(*query.from))
    return std::nullopt;
  ExpressionList outputs;
  for (const SlotAssignment& key : query.group_keys) {
    const auto output = std::ranges::find_if(query.outputs, [&](const ExpressionPtr& value) {
      return value->kind == ExpressionKind::kSlot && value->index == key.slot;
    });
    if (output == query.outputs.end()) return std::nullopt;
    outputs.push_back(make_slot_like(
        node.slots[static_cast<std::size_t>(output - query.outputs.begin())], *key.value));
  }
  return outputs;
}

bool has_at_most_one_match(const OuterJoin& join) {
  const Relation* right = join.right.get();
  while (const auto* view = std::get_if<InnerJoin>(&right->node)) {
    if (view->inputs.size() > 1) return false;
    right = view->inputs.front().get();
  }
  ExpressionList conditions;
  for (const ExpressionPtr& condition : join.conditions) append_conjuncts(condition, conditions);
  if (const auto* derived_table = std::get_if<QueryRelation>(&right->node)) {
    const std::optional<ExpressionList> keys = find_group_outputs(*derived_table);
    return keys && are_keys_equated(*keys, conditions, get_assigned_slots(*right));
  }
  const auto* table = std::get_if<TableRelation>(&right->node);
  if (table == nullptr || table->lock) return false;
  const SlotSet slots = get_assigned_slots(*right);
  return std::ranges::any_of(table->indexes, [&](const BoundIndex& index) {
    return index.definition->is_unique && index.predicate == nullptr && !index.is_outdated &&
           are_keys_equated(index.keys, conditions, slots) &&
           covers_all_members(*table, *index.definition);
  });
}

// For each slot, the number of expressions that read it.
struct SlotReaders {
  template <typename Tree>
  void add_tree(Tree& tree) {
    visit_expressions(tree, [this](ExpressionPtr& expression) { add_expression(*expression); });
  }
  void add_expression(const Expression& expression) {
    is_volatile |= expression.is_volatile();
    for (const Slot slot : get_slots(expression)) ++counts[slot];
  }

  std::map<Slot, int> counts;
  bool is_volatile = false;
};

class JoinRemover {
 public:
  explicit JoinRemover(BoundQuery& query) : query_(query) {}

  // Later joins come first, because their conditions may be the only readers of earlier ones.
  void visit_relation(Relation& relation) {
    check_stack_depth();
    if (const auto* inner_join = std::get_if<InnerJoin>(&relation.node)) {
      for (std::size_t index = inner_join->inputs.size(); index-- > 0;)
        visit_relation(*inner_join->inputs[index]);
    } else if (const auto* join = std::get_if<OuterJoin>(&relation.node)) {
      const RelationPtr left = join->left;
      if (join->kind == JoinKind::kLeft && has_at_most_one_match(*join) &&
          try_remove_readers(*join)) {
        relation.node = InnerJoin{.inputs = {left}};
      } else {
        visit_relation(*join->right);
      }
      visit_relation(*left);
    }
  }

 private:
  // Returns false if the join has side effects, or anything else reads its right input.
  bool try_remove_readers(const OuterJoin& join) {
    if (!readers_) readers_.emplace().add_tree(query_);
    SlotReaders own_readers;
    own_readers.add_tree(*join.right);
    for (const ExpressionPtr& condition : join.conditions) own_readers.add_expression(*condition);
    if (own_readers.is_volatile ||
        std::ranges::any_of(get_assigned_slots(*join.right), [&](Slot slot) {
          return readers_->counts[slot] > own_readers.counts[slot];
        }))
      return false;
    for (const auto& [slot, count] : own_readers.counts) readers_->counts[slot] -= count;
    return true;
  }

  BoundQuery& query_;
  std::optional<SlotReaders> readers_;
};

}  // namespace

void remove_unused_joins(BoundQuery& query) { JoinRemover(query).visit_relation(*query.from); }

}  // namespace holdfast::sql
