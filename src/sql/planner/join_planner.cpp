#include "sql/planner/join_planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "sql/binder/expression_builder.h"
#include "sql/parser/sql_text.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/hierarchy_planner.h"
#include "sql/planner/join_graph.h"
#include "sql/planner/path_builder.h"
#include "sql/planner/relation_planner.h"
#include "sql/planner/row_estimates.h"
#include "sql/planner/scan_planner.h"
#include "sql/planner/side_effects.h"

namespace holdfast::sql {
namespace {

// The search extends at most kSearchEffort / n^2 partial joins of each size for n items, which is
// exhaustive up to 7 items.
constexpr std::size_t kSearchEffort = 4096;
constexpr double kMaxRowEstimate = 1e15;
// Hashing a locking query locks all of its rows at the first fetch. A plan rather hashes this many
// rows of the other input.
constexpr double kEarlyLockRowCount = 10'000;
constexpr double kMinAntiJoinSelectivity = 0.1;

[[noreturn]] void throw_nullable_lock(const RowLock& lock) {
  throw_sql_error(sqlstate::kFeatureNotSupported,
                  fmt::format("{} cannot be applied to the nullable side of an outer join",
                              get_row_lock_name(lock.mode)));
}

// Drops the keys that a condition fixes to one value.
OrderRequest remove_fixed_keys(PlannerState& state, const JoinGraph& graph, OrderRequest order) {
  std::erase_if(order.keys, [&](const SortExpression& key) {
    state.access.check_interrupts();
    if (graph.is_invariant(*key.expression)) return true;
    for (const ExpressionPtr& condition : graph.result_conditions) {
      for (const KeyComparison& equality : get_hashable_equalities(*condition)) {
        if (graph.is_invariant(*equality.value) &&
            have_same_family(equality.operand_type, key.expression->type_id) &&
            are_expressions_equal(equality.operand, key.expression)) {
          return true;
        }
      }
    }
    return false;
  });
  return order;
}

bool is_correlated(const JoinGraph& graph) {
  return std::ranges::any_of(graph.result_conditions, [&](const ExpressionPtr& condition) {
    return !std::ranges::includes(graph.slots, get_slots(*condition));
  });
}

Path add_constant_guard(const JoinItem& item, const Path& path) {
  ExpressionPtr guard = find_constant_guard(item.local_conditions);
  return guard != nullptr ? attach_plan(path, FilterNode{path.plan, std::move(guard), true}) : path;
}

// Dynamic programming over left-deep joins. Both join methods keep the order of their outer input,
// so only the first item can provide the requested order.
class JoinSearch {
 public:
  JoinSearch(PlannerState& state, const JoinGraph& graph, const OrderRequest& order)
      : state_(state), graph_(graph), order_(remove_fixed_keys(state, graph, order)) {
    for (const JoinItem& item : graph.items) {
      locking_items_.push_back(state.defers_side_effects && graph.items.size() > 1 &&
                               item.kind == JoinKind::kInner &&
                               has_locking_query(state.statement, *item.relation));
    }
    // Counting on an early match could scan a whole input for each row of the enclosing query.
    if (graph.items.size() > 1 && order_.keys.empty() && is_correlated(graph))
      order_.row_goal = kAllRows;
    if (graph.items.size() > 1) order_.bound = {};
  }

  // Returns the prefix of `path` in terms of `order`, which includes the fixed keys.
  [[nodiscard]] OrderedPrefix translate_prefix(const Path& path, const OrderRequest& order) const {
    OrderedPrefix prefix = path.ordered_prefix;
    if (prefix.key_count == 0) return prefix;
    const auto last_key = std::ranges::find(
        order.keys, order_.keys[prefix.key_count - 1].expression, &SortExpression::expression);
    prefix.key_count = static_cast<std::size_t>(last_key - order.keys.begin()) + 1;
    return prefix;
  }

  Path find_best_path() {
    const std::size_t item_count = graph_.items.size();
    for (std::size_t index = 0; index < item_count; ++index) add_first_item(index);
    const std::size_t beam_width =
        std::max<std::size_t>(1, kSearchEffort / item_count / item_count);
    for (std::size_t size = 1; size < item_count; ++size) {
      for (const PartialJoin& outer : take_best_joins(beam_width)) {
        state_.access.check_interrupts();
        for (std::size_t index = 0; index < item_count; ++index) {
          if (!outer.items[index] && graph_.items[index].required_items.is_subset_of(outer.items)) {
            join_item(outer, index);
          }
        }
      }
    }
    return take_best_joins(1).front().path;
  }

 private:
  struct PartialJoin {
    ItemSet items;
    Path path;
  };
  struct ItemPlans {
    Path full_path;        // The cheapest one that applies only the local conditions.
    double base_rows = 0;  // Before the local conditions.
    std::map<std::vector<std::size_t>, std::optional<Path>> lookups_by_conditions;
  };

  [[nodiscard]] double get_cost(const Path& path) const { return get_request_cost(path, order_); }

  void add_candidate(const ItemSet& items, Path path) {
    if (order_.keys.empty()) path.is_ordered = true;
    const std::size_t key_count =
        path.is_ordered ? order_.keys.size() : path.ordered_prefix.key_count;
    const auto [entry, is_new] = candidates_.try_emplace({items, key_count}, path);
    if (!is_new && get_cost(path) < get_cost(entry->second)) entry->second = std::move(path);
  }

  std::vector<PartialJoin> take_best_joins(std::size_t count) {
    std::multimap<double, PartialJoin> joins_by_cost;
    for (const auto& [key, path] : std::exchange(candidates_, {})) {
      joins_by_cost.emplace(get_cost(path), PartialJoin{key.first, path});
    }
    std::vector<PartialJoin> joins;
    for (auto& [cost, join] : joins_by_cost) {
      if (joins.size() == count) break;
      joins.push_back(std::move(join));
    }
    return joins;
  }

  // Replaces keys of other items by equal columns of `item`.
  [[nodiscard]] OrderRequest translate_order(const JoinItem& item) const {
    OrderRequest order = order_;
    for (SortExpression& key : order.keys) {
      state_.access.check_interrupts();
      if (reads_any_slot(*key.expression, item.slots)) continue;
      for (const JoinCondition& condition : graph_.conditions) {
        if (condition.owner) continue;
        for (const KeyComparison& equality : get_hashable_equalities(*condition.expression)) {
          if (equality.value->kind == ExpressionKind::kSlot &&
              item.slots.contains(equality.value->index) &&
              have_same_family(equality.operand_type, key.expression->type_id) &&
              are_expressions_equal(equality.operand, key.expression)) {
            key.expression = equality.value;
          }
        }
      }
    }
    return order;
  }

  void add_first_item(std::size_t index) {
    const JoinItem& item = graph_.items[index];
    const bool can_be_first = item.kind == JoinKind::kInner && item.required_items.none();
    const std::vector<Path> paths =
        plan_item(state_, item, can_be_first ? translate_order(item) : OrderRequest{});
    ItemPlans& plans = item_plans_.emplace_back();
    plans.full_path = add_constant_guard(item, std::ranges::min(paths, {}, &Path::total_cost));
    const auto* table = std::get_if<TableRelation>(&item.relation->node);
    plans.base_rows = table != nullptr ? register_table(state_, *table).rows : plans.full_path.rows;

    const ItemSet items = ItemSet(graph_.items.size()).set(index);
    if (can_be_first) {
      for (const Path& path : paths) add_candidate(items, path);
    } else if (item.kind == JoinKind::kSemi && item.lateral_items.none()) {
      add_deduplicated_item(index, items);
    }
  }

  // A semi-join on equalities equals an inner join with the distinct keys, which can come first.
  [[gnu::noinline]] void add_deduplicated_item(std::size_t index, const ItemSet& items) {
    ExpressionList conditions;
    for (const JoinCondition& condition : graph_.conditions) {
      if (condition.owner == index) conditions.push_back(condition.expression);
    }
    const SlotSet& slots = graph_.items[index].slots;
    HashJoinNode join;
    split_hash_conditions(conditions, slots, subtract_slots(graph_.slots, slots), join);
    if (join.inner_keys.empty() || join.condition != nullptr) return;
    Path path = add_distinct(state_, item_plans_[index].full_path, join.inner_keys,
                             DistinctMethod::kHashInOrder);
    // Without statistics, every key may be distinct and stay in memory.
    path.total_cost += get_hash_build_cost(item_plans_[index].full_path.rows);
    path.is_ordered = false;
    add_candidate(items, std::move(path));
  }

  [[nodiscard]] double estimate_match_count(const PartialJoin& outer, std::size_t index,
                                            const ExpressionList& conditions) const {
    // Several join conditions usually follow one composite key, so they are not independent.
    double largest_rows = item_plans_[index].base_rows;
    for (std::size_t other = 0; other < item_plans_.size(); ++other) {
      if (outer.items[other]) largest_rows = std::max(largest_rows, item_plans_[other].base_rows);
    }
    return item_plans_[index].full_path.rows *
           std::max(estimate_selectivity(state_, conditions), 1 / largest_rows);
  }

  static double estimate_join_rows(JoinKind kind, double outer_rows, double match_count) {
    double factor = match_count;
    if (kind == JoinKind::kLeft) factor = std::max(match_count, 1.0);
    if (kind == JoinKind::kSemi) factor = std::min(match_count, 1.0);
    if (kind == JoinKind::kAnti) factor = std::max(1 - match_count, kMinAntiJoinSelectivity);
    return std::min(outer_rows * factor, kMaxRowEstimate);
  }

  [[gnu::noinline]] void join_item(const PartialJoin& outer, std::size_t index) {
    const JoinItem& item = graph_.items[index];
    const ItemSet items = ItemSet(outer.items).set(index);
    std::vector<std::size_t> condition_indexes;
    ExpressionList conditions;
    ExpressionList later_conditions;  // They apply to the result of an outer join.
    for (std::size_t position = 0; position < graph_.conditions.size(); ++position) {
      const JoinCondition& condition = graph_.conditions[position];
      if (!condition.items[index] || !condition.items.is_subset_of(items)) continue;
      if (item.kind == JoinKind::kInner || condition.owner == index) {
        condition_indexes.push_back(position);
        conditions.push_back(condition.expression);
      } else {
        later_conditions.push_back(condition.expression);
      }
    }
    const double rows = estimate_join_rows(item.kind, outer.path.rows,
                                           estimate_match_count(outer, index, conditions));
    const auto add_join = [&](Path path) {
      add_candidate(items, add_filter(state_, std::move(path), later_conditions));
    };

    ItemPlans& plans = item_plans_[index];
    if (!conditions.empty()) {
      const auto [lookup, is_new] = plans.lookups_by_conditions.try_emplace(condition_indexes);
      if (is_new) {
        lookup->second = plan_item_lookup(state_, item, conditions, plans.full_path.total_cost);
        if (lookup->second) lookup->second = add_constant_guard(item, *lookup->second);
      }
      if (lookup->second) add_join(make_nested_loop(item, outer.path, *lookup->second, {}, rows));
    }
    // Estimates are too rough to risk reading a whole relation again for each outer row.
    if (item.lateral_items.any() || outer.path.has_at_most_one_row) {
      add_join(make_nested_loop(item, outer.path, plans.full_path, conditions, rows));
      return;
    }
    HashJoinNode join{.kind = item.kind};
    split_hash_conditions(conditions, item.slots, get_slots_of(outer.items), join);
    guard_hash_keys(find_constant_guard(item.local_conditions), join.outer_keys);
    const auto add_hash_join = [&](Path path, bool hashes_locking_query) {
      const double cost = hashes_locking_query ? get_hash_build_cost(kEarlyLockRowCount) : 0;
      path.startup_cost += cost;
      path.total_cost += cost;
      add_join(std::move(path));
    };
    join.keeps_order =
        (outer.path.is_ordered && !order_.keys.empty()) || outer.path.ordered_prefix.key_count > 0;
    add_hash_join(make_hash_join(join, outer.path, plans.full_path, rows), locking_items_[index]);
    if (std::optional<Path> path =
            make_swapped_hash_join(std::move(join), outer.path, plans.full_path, rows)) {
      add_hash_join(std::move(*path), outer.items.intersects(locking_items_));
    }
  }

  // Hashes `outer` and probes it with `inner`, if the kind of `join` allows that.
  [[nodiscard]] std::optional<Path> make_swapped_hash_join(HashJoinNode join, const Path& outer,
                                                           const Path& inner, double rows) const {
    const JoinKind kind = join.kind;
    // A recheck may set the slots of an outer join's item to NULL, so that item cannot stream.
    if (kind != JoinKind::kInner && kind != JoinKind::kSemi &&
        std::ranges::any_of(graph_.items, get_locked_table)) {
      return std::nullopt;
    }
    // An anti-join is an outer join that keeps the rows whose inner key is NULL, as no match's is.
    ExpressionPtr unmatched_test;
    if (kind == JoinKind::kAnti) {
      const auto key = std::ranges::find(join.inner_keys, ExpressionKind::kSlot, &Expression::kind);
      if (key == join.inner_keys.end()) return std::nullopt;
      unmatched_test = make_is_null(*key);
    }
    if (kind != JoinKind::kInner) {
      join.kind = kind == JoinKind::kSemi ? JoinKind::kRightSemi : JoinKind::kRight;
    }
    std::swap(join.inner_keys, join.outer_keys);
    join.keeps_order = false;
    Path path = make_hash_join(std::move(join), inner, outer, rows);
    path.is_ordered = false;
    path.ordered_prefix = {};
    if (unmatched_test == nullptr) return path;
    path.total_cost += inner.rows * kExpressionCost;
    return attach_plan(path, FilterNode{path.plan, std::move(unmatched_test)});
  }

  [[nodiscard]] SlotSet get_slots_of(const ItemSet& items) const {
    SlotSet slots;
    for (std::size_t index = 0; index < graph_.items.size(); ++index) {
      if (items[index])
        slots.insert(graph_.items[index].slots.begin(), graph_.items[index].slots.end());
    }
    return slots;
  }

  static Path make_nested_loop(const JoinItem& item, const Path& outer, const Path& inner,
                               const ExpressionList& conditions, double rows) {
    const bool reads_one_match = item.kind == JoinKind::kSemi || item.kind == JoinKind::kAnti;
    const double inner_cost = reads_one_match && conditions.empty()
                                  ? get_request_cost(inner, {.row_goal = 1})
                                  : inner.total_cost;
    return attach_plan({.rows = rows,
                        .startup_cost = outer.startup_cost + inner.startup_cost,
                        .total_cost = outer.total_cost + outer.rows * inner_cost,
                        .is_ordered = outer.is_ordered,
                        .has_at_most_one_row = outer.has_at_most_one_row &&
                                               (reads_one_match || inner.has_at_most_one_row),
                        .ordered_prefix = outer.ordered_prefix},
                       NestedLoopNode{.kind = item.kind,
                                      .outer = outer.plan,
                                      .inner = inner.plan,
                                      .condition = make_filter_condition(conditions),
                                      .has_single_outer_row = outer.has_at_most_one_row,
                                      .is_lateral = item.lateral_items.any()});
  }

  static Path make_hash_join(HashJoinNode join, const Path& outer, const Path& inner, double rows) {
    join.outer = outer.plan;
    join.inner = inner.plan;
    const double build_cost = inner.total_cost + get_hash_build_cost(inner.rows);
    const double pair_count = join.inner_keys.empty() ? outer.rows * inner.rows : rows;
    return attach_plan({.rows = rows,
                        .startup_cost = outer.startup_cost + build_cost,
                        .total_cost = outer.total_cost + build_cost + outer.rows * kHashProbeCost +
                                      pair_count * kExpressionCost,
                        .is_ordered = outer.is_ordered,
                        .ordered_prefix = outer.ordered_prefix},
                       std::move(join));
  }

  PlannerState& state_;
  const JoinGraph& graph_;
  OrderRequest order_;
  ItemSet locking_items_;
  std::vector<ItemPlans> item_plans_;
  std::map<std::pair<ItemSet, std::size_t>, Path> candidates_;  // By items and ordered keys.
};

}  // namespace

JoinPlan plan_join(PlannerState& state, const RelationPtr& relation,
                   const ExpressionList& conditions, const OrderRequest& order) {
  state.access.check_interrupts();
  const JoinGraph graph = build_join_graph(relation, conditions);
  register_joined_tables(state, *relation);
  JoinSearch search(state, graph, order);
  JoinPlan result{.path = search.find_best_path()};
  result.ordered_prefix = search.translate_prefix(result.path, order);
  result.path.ordered_prefix = {};
  if (!graph.one_time_conditions.empty()) {
    result.path = attach_plan(
        result.path,
        FilterNode{result.path.plan, make_filter_condition(graph.one_time_conditions), true});
  }
  for (const JoinItem& item : graph.items) {
    const TableRelation* table = get_locked_table(item);
    if (table == nullptr) continue;
    if (item.kind != JoinKind::kInner) throw_nullable_lock(*table->lock);
    result.lock_targets.push_back(
        {get_table_slots(*table), *table->lock, list_member_slots(*table)});
  }
  if (!result.lock_targets.empty()) result.recheck = build_recheck(graph);
  return result;
}

Path plan_nested_join(PlannerState& state, const RelationPtr& relation,
                      const ExpressionList& conditions) {
  const JoinPlan join = plan_join(state, relation, conditions, {});
  if (!join.lock_targets.empty()) throw_nullable_lock(join.lock_targets.front().lock);
  return join.path;
}

}  // namespace holdfast::sql
