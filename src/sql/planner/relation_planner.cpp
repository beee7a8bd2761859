#include "sql/planner/relation_planner.h"

#include <algorithm>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/planner/condition_order.h"
#include "sql/planner/constant_operands.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/equal_rows.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/path_builder.h"
#include "sql/planner/prefilters.h"
#include "sql/planner/query_planner.h"
#include "sql/planner/query_simplifier.h"
#include "sql/planner/row_estimates.h"
#include "sql/planner/scan_planner.h"
#include "sql/planner/virtual_scan_planner.h"

namespace holdfast::sql {
namespace {

constexpr double kAssumedRepetitionCount = 10;  // Of a correlated query or a recursive term.
// Building a hash table costs about as much as this many scans of its input.
constexpr std::uint32_t kUnbufferedProbeCount = 4;

const TableRelation* get_stored_table(const Relation& relation) {
  const auto* table = std::get_if<TableRelation>(&relation.node);
  return table != nullptr && table->table->kind != RelationKind::kVirtualTable ? table : nullptr;
}

// Returns the slots outside `item` that `conditions` read.
SlotSet get_input_slots(const JoinItem& item, const ExpressionList& conditions) {
  SlotSet slots;
  for (const ExpressionPtr& condition : conditions) collect_slots(*condition, slots);
  return subtract_slots(std::move(slots), item.slots);
}

bool is_index_restricted(const ScanPath& scan, const SlotSet& input_slots) {
  return std::ranges::any_of(scan.key_input_slots,
                             [&](Slot slot) { return input_slots.contains(slot); });
}

// Returns the UNION that `input` consists of, if the inputs of that can replace it in `parent`.
const SetRelation* find_mergeable_union(const BoundQuery& input, const SetRelation& parent) {
  const auto* node = std::get_if<SetRelation>(&input.from->node);
  if (node == nullptr || node->kind != ast::SetOperation::Kind::kUnion ||
      node->recursive_cte != nullptr || (parent.is_all && !node->is_all) || input.has_limit() ||
      !input.order_by.empty() || !input.correlated_ctes.empty()) {
    return nullptr;
  }
  const auto is_unchanged = [](const ExpressionPtr& output, const TypedSlot& column) {
    return output->kind == ExpressionKind::kSlot && output->index == column.slot &&
           output->type_id == column.type_id;
  };
  return std::ranges::equal(input.outputs, node->slots, is_unchanged) ? node : nullptr;
}

// Returns the inputs of `node` and of the UNIONs that can be merged into it, from left to right.
std::vector<BoundQuery*> collect_union_inputs(const SetRelation& node) {
  std::vector<BoundQuery*> inputs;
  std::vector<BoundQuery*> pending_inputs = {node.right.get(), node.left.get()};
  while (!pending_inputs.empty()) {
    BoundQuery* input = pending_inputs.back();
    pending_inputs.pop_back();
    if (const SetRelation* nested = find_mergeable_union(*input, node)) {
      pending_inputs.push_back(nested->right.get());
      pending_inputs.push_back(nested->left.get());
    } else {
      inputs.push_back(input);
    }
  }
  return inputs;
}

// Returns `order` in terms of the outputs of `query`, which are in `slots`, if all its keys are
// such slots and the query has that order or can be given it.
std::optional<OrderRequest> translate_order(const BoundQuery& query, const std::vector<Slot>& slots,
                                            OrderRequest order) {
  if (query.is_volatile || query.has_locking_clause || query.has_write() ||
      !query.generator_levels.empty())
    return std::nullopt;
  for (SortExpression& key : order.keys) {
    const auto slot = std::ranges::find(slots, key.expression->index);
    if (key.expression->kind != ExpressionKind::kSlot || slot == slots.end()) return std::nullopt;
    const ExpressionPtr& output = query.outputs[static_cast<std::size_t>(slot - slots.begin())];
    if (output->type_id != key.expression->type_id || output->has_subquery) return std::nullopt;
    key.expression = output;
  }
  if (query.order_by.empty() && !query.has_limit() && !query.is_distinct_on) return order;
  return is_order_prefix(order.keys, query.order_by) ? std::optional(order) : std::nullopt;
}

// The slots that receive the outputs of one input of a set operation, and its conditions on those.
struct SetInput {
  SetInput(PlannerState& state, const std::vector<TypedSlot>& operation_slots,
           const ExpressionList& operation_conditions) {
    for (const TypedSlot& column : operation_slots) {
      slots.push_back(state.statement.allocate_slot());
      outputs.push_back(make_slot(slots.back(), column.type_id));
      substitution[column.slot] = outputs.back();
    }
    for (const ExpressionPtr& condition : operation_conditions)
      conditions.push_back(substitute_slots(condition, substitution));
  }

  // Adds the rows and the cost of `path` to `total`.
  [[nodiscard]] RowSource make_source(const Path& path, Path& total) const {
    total.rows += path.rows;
    total.total_cost += path.total_cost;
    return {path.plan, outputs};
  }

  std::vector<Slot> slots;
  ExpressionList outputs;
  SlotSubstitution substitution;
  ExpressionList conditions;
};

// Returns the cheapest plan of a relation that is not a stored table.
class RelationPlanner {
 public:
  RelationPlanner(PlannerState& state, const RelationPtr& relation,
                  const ExpressionList& conditions)
      : state_(state), relation_(relation), conditions_(conditions) {}

  Path plan_relation() {
    check_stack_depth();
    return std::visit([this](const auto& node) { return plan_node(node); }, relation_->node);
  }

  // Returns a plan that provides `order` or returns its first rows early, if the relation has one.
  std::optional<Path> plan_ordered_relation(const OrderRequest& order) {
    if (std::optional<Path> path = plan_barrier_view(order)) return path;
    if (state_.statistics == nullptr || state_.defers_side_effects ||
        state_.remaining_replan_count <= 0 || (order.keys.empty() && order.row_goal == kAllRows))
      return std::nullopt;
    if (const auto* node = std::get_if<SetRelation>(&relation_->node))
      return plan_merged_union(*node, order);
    const auto* node = std::get_if<QueryRelation>(&relation_->node);
    if (node == nullptr) return std::nullopt;
    --state_.remaining_replan_count;
    return plan_ordered_query(*node->query, node->slots, conditions_, order);
  }

 private:
  // A view that a fallible condition keeps from being merged can still provide `order`, and stop
  // early. Returns nothing for any other relation.
  std::optional<Path> plan_barrier_view(OrderRequest order) {
    const auto* node = std::get_if<QueryRelation>(&relation_->node);
    if (node == nullptr || (order.keys.empty() && order.row_goal == kAllRows)) return std::nullopt;
    const BoundQuery& query = *node->query;
    if (!can_flatten_query(query) || !is_condition_barrier(query) ||
        has_locked_table(*query.from) || state_.remaining_replan_count == 0) {
      return std::nullopt;
    }
    SlotSubstitution substitution;
    for (std::size_t index = 0; index < node->slots.size(); ++index) {
      substitution[node->slots[index]] = query.outputs[index];
    }
    const SlotSet slots(node->slots.begin(), node->slots.end());
    for (SortExpression& key : order.keys) {
      if (key.expression->is_volatile() ||
          !std::ranges::includes(slots, get_slots(*key.expression)))
        return std::nullopt;
      key.expression = substitute_slots(key.expression, substitution);
    }
    --state_.remaining_replan_count;
    order.accepts_prefix = false;
    order.bound = {};
    ExpressionList remaining_conditions;
    const BoundQuery filtered_query =
        push_down_conditions(query, node->slots, conditions_, remaining_conditions);
    return finish_query(
        query, node->slots,
        plan_join(state_, filtered_query.from, filtered_query.conditions, order).path,
        remaining_conditions);
  }

  template <typename Node>
  Path make_filtered_path(Node node, double rows, double cost, bool has_at_most_one_row = false) {
    const Path path{.rows = rows, .total_cost = cost, .has_at_most_one_row = has_at_most_one_row};
    return add_filter(state_, attach_plan(path, std::move(node)), conditions_);
  }

  double estimate_cte_rows(const CteScanNode& scan) {
    if (state_.statistics == nullptr) return kUnknownRowCount;
    BoundQuery& query = *state_.statement.ctes[scan.cte_index]->query;
    const auto [entry, is_new] = state_.cte_rows.try_emplace(scan.cte_index, kUnknownRowCount);
    if (is_new) entry->second = plan_query(state_, query).rows;
    for (std::size_t index = 0; index < scan.slots.size(); ++index)
      state_.derived_columns[scan.slots[index]] = {query.outputs[index], entry->second};
    return entry->second;
  }

  Path plan_node(const TableRelation& node) { return plan_virtual_scan(state_, node, conditions_); }
  Path plan_node(const ValuesNode& node) {
    const auto rows = static_cast<double>(node.rows.size());
    for (const Slot slot : node.slots) state_.derived_columns[slot] = {.rows = rows};
    return make_filtered_path(node, rows, rows * kExpressionCost, node.rows.size() == 1);
  }
  Path plan_node(const GenerateNode& node) {
    const double rows = estimate_generated_rows(state_, node.calls);
    for (const GeneratorCall& call : node.calls) {
      for (const Slot slot : call.result_slots) state_.derived_columns[slot] = {.rows = rows};
    }
    return make_filtered_path(node, rows, rows * kExpressionCost);
  }
  Path plan_node(const CteRelation& node) {
    const double rows =
        node.scan.is_work_table ? kAssumedRepetitionCount : estimate_cte_rows(node.scan);
    return make_filtered_path(node.scan, rows, rows);
  }
  Path plan_node(const InnerJoin& /*node*/) {
    return plan_nested_join(state_, relation_, conditions_);
  }

  Path plan_node(const OuterJoin& node) {
    if (node.kind != JoinKind::kFull) return plan_nested_join(state_, relation_, conditions_);
    Path outer = plan_nested_join(state_, node.left, {});
    Path inner = plan_nested_join(state_, node.right, {});
    SlotSet outer_slots = get_assigned_slots(*node.left);
    SlotSet inner_slots = get_assigned_slots(*node.right);
    if (inner.rows > outer.rows) {
      std::swap(outer, inner);
      std::swap(outer_slots, inner_slots);
    }
    HashJoinNode join{.kind = JoinKind::kFull, .outer = outer.plan, .inner = inner.plan};
    split_hash_conditions(node.conditions, inner_slots, outer_slots, join);
    const ExpressionPtr guard = find_constant_guard(node.conditions);
    guard_hash_keys(guard, join.outer_keys);
    guard_hash_keys(guard, join.inner_keys);
    return make_filtered_path(std::move(join), outer.rows + inner.rows,
                              outer.total_cost + outer.rows * kHashProbeCost + inner.total_cost +
                                  get_hash_build_cost(inner.rows));
  }

  // Leaves the outputs of `query`, which `path` computes, in `slots` and applies `conditions`.
  [[gnu::noinline]] Path finish_query(const BoundQuery& query, const std::vector<Slot>& slots,
                                      const Path& path, const ExpressionList& conditions) {
    std::vector<SlotAssignment> assignments;
    for (std::size_t index = 0; index < slots.size(); ++index) {
      assignments.push_back({slots[index], query.outputs[index]});
      state_.derived_columns.emplace(slots[index], DerivedColumn{query.outputs[index], path.rows});
    }
    return add_filter(state_, add_projection(path, std::move(assignments)), conditions);
  }

  Path plan_filtered_query(BoundQuery& query, const std::vector<Slot>& slots,
                           const ExpressionList& conditions) {
    simplify_query(state_, query);
    ExpressionList remaining_conditions;
    BoundQuery filtered_query =
        push_down_conditions(query, slots, conditions, remaining_conditions);
    Path path = plan_query(state_, filtered_query);
    path.is_ordered = false;
    return finish_query(query, slots, path, remaining_conditions);
  }

  // Precondition: `query` is simplified.
  std::optional<Path> plan_ordered_query(const BoundQuery& query, const std::vector<Slot>& slots,
                                         const ExpressionList& conditions,
                                         const OrderRequest& outer_order) {
    const std::optional<OrderRequest> order = translate_order(query, slots, outer_order);
    if (!order) return std::nullopt;
    ExpressionList remaining_conditions;
    BoundQuery ordered_query = push_down_conditions(query, slots, conditions, remaining_conditions);
    if (ordered_query.order_by.empty()) ordered_query.order_by = order->keys;
    const bool passes_all_rows = remaining_conditions.empty() && order->group_count == kAllRows;
    Path path = passes_all_rows ? plan_query(state_, ordered_query, order->row_goal, order->bound)
                                : plan_query(state_, ordered_query);
    path.is_ordered = true;
    return finish_query(query, slots, path, remaining_conditions);
  }

  Path plan_node(const QueryRelation& node) {
    return plan_filtered_query(*node.query, node.slots, conditions_);
  }

  // Plans one input of a set operation. `conditions` read the operation's own `slots`.
  RowSource plan_input(BoundQuery& query, const std::vector<TypedSlot>& slots,
                       const ExpressionList& conditions, Path& total) {
    const SetInput input(state_, slots, conditions);
    return input.make_source(plan_filtered_query(query, input.slots, input.conditions), total);
  }

  [[gnu::noinline]] Path plan_union(const SetRelation& node, const ExpressionList& conditions) {
    Path path;
    AppendNode append;
    for (BoundQuery* input : collect_union_inputs(node))
      append.inputs.push_back(plan_input(*input, node.slots, conditions, path));
    return finish_union(node, std::move(append), path);
  }

  Path finish_union(const SetRelation& node, AppendNode append, Path path) {
    ExpressionList keys;
    for (const TypedSlot& column : node.slots) {
      append.slots.push_back(column.slot);
      keys.push_back(make_slot(column.slot, column.type_id));
      if (state_.statistics != nullptr)
        state_.derived_columns.emplace(column.slot, DerivedColumn{.rows = path.rows});
    }
    path = attach_plan(path, std::move(append));
    return node.is_all ? path
                       : add_distinct(state_, path, keys,
                                      path.is_ordered ? DistinctMethod::kHashInOrder
                                                      : DistinctMethod::kHashInAnyOrder);
  }

  std::optional<Path> plan_merged_union(const SetRelation& node, OrderRequest order) {
    if (node.kind != ast::SetOperation::Kind::kUnion || node.recursive_cte != nullptr ||
        order.is_grouping || std::ranges::any_of(conditions_, &Expression::is_volatile))
      return std::nullopt;
    --state_.remaining_replan_count;
    if (!node.is_all) order.bound = {};
    Path total{.is_ordered = true};
    AppendNode append;
    for (const BoundQuery* query : collect_union_inputs(node)) {
      const SetInput input(state_, node.slots, conditions_);
      OrderRequest input_order = order;
      for (SortExpression& key : input_order.keys)
        key.expression = substitute_slots(key.expression, input.substitution);
      const std::optional<Path> path =
          plan_ordered_query(*query, input.slots, input.conditions, input_order);
      if (!path) return std::nullopt;
      append.inputs.push_back(input.make_source(*path, total));
      if (!order.keys.empty()) total.startup_cost += path->startup_cost;
    }
    for (const SortExpression& key : order.keys)
      append.merge_keys.push_back(
          {key.expression->index, key.expression->type_id, key.is_descending, key.is_nulls_first});
    if (!order.keys.empty()) total.total_cost += total.rows * kHashProbeCost;
    return finish_union(node, std::move(append), total);
  }

  Path plan_node(const SetRelation& node) {
    ExpressionList input_conditions;
    ExpressionList output_conditions;
    for (const ExpressionPtr& condition : conditions_) {
      const bool can_push_down = node.recursive_cte == nullptr && !condition->is_volatile() &&
                                 (node.kind != ast::SetOperation::Kind::kIntersect ||
                                  treats_equal_rows_alike(*condition, node.slots));
      const bool is_except = node.kind == ast::SetOperation::Kind::kExcept;
      (can_push_down && !is_except ? input_conditions : output_conditions).push_back(condition);
      // In the left input of EXCEPT, the condition itself could fail on a row that is removed. In
      // the right one, telling equal rows apart would keep a row of the left one.
      if (can_push_down && is_except) {
        append_prefilter(condition, input_conditions, [&](const Expression& operand) {
          return treats_equal_rows_alike(operand, node.slots);
        });
      }
    }
    if (node.kind == ast::SetOperation::Kind::kUnion && node.recursive_cte == nullptr) {
      return add_filter(state_, plan_union(node, input_conditions), output_conditions);
    }
    Path path;
    RowSource left = plan_input(*node.left, node.slots, input_conditions, path);
    RowSource right = plan_input(*node.right, node.slots, input_conditions, path);
    if (node.recursive_cte != nullptr) {
      path.rows *= kAssumedRepetitionCount;
      path.total_cost *= kAssumedRepetitionCount;
      path = attach_plan(path, RecursiveUnionNode{node.recursive_cte->index, node.is_all,
                                                  std::move(left), std::move(right), node.slots});
    } else {
      path.total_cost += get_hash_build_cost(path.rows);
      path = attach_plan(
          path, SetOperationNode{node.kind == ast::SetOperation::Kind::kIntersect, node.is_all,
                                 std::move(left), std::move(right), node.slots});
    }
    return add_filter(state_, path, output_conditions);
  }

  PlannerState& state_;
  const RelationPtr& relation_;
  const ExpressionList& conditions_;
};

// A correlated query that compares an unindexed column with an outer value would read the whole
// relation for each outer row. After the first few restarts, this plan hashes the relation once and
// probes it at each later one.
std::optional<Path> plan_correlated_hash(PlannerState& state, const JoinItem& item) {
  const SlotSet input_slots = get_input_slots(item, item.local_conditions);
  JoinItem uncorrelated_item{.relation = item.relation, .slots = item.slots};
  ExpressionList correlated_conditions;
  for (const ExpressionPtr& condition : item.local_conditions) {
    const bool is_correlated = condition->is_volatile() || reads_any_slot(*condition, input_slots);
    (is_correlated ? correlated_conditions : uncorrelated_item.local_conditions)
        .push_back(condition);
  }
  HashJoinNode join{.unbuffered_probe_count = kUnbufferedProbeCount};
  split_hash_conditions(correlated_conditions, item.slots, input_slots, join);
  if (join.inner_keys.empty()) return std::nullopt;
  const Path inner =
      std::ranges::min(plan_item(state, uncorrelated_item, {}), {}, &Path::total_cost);
  if (inner.has_at_most_one_row) return std::nullopt;

  join.outer = attach_plan({}, std::get<ValuesNode>(make_single_row_relation()->node)).plan;
  join.inner = inner.plan;
  Path path{.rows = inner.rows * estimate_selectivity(state, correlated_conditions),
            .startup_cost =
                (inner.total_cost + get_hash_build_cost(inner.rows)) / kAssumedRepetitionCount};
  path.total_cost = path.startup_cost + path.rows * kHashProbeCost;
  return attach_plan(path, std::move(join));
}

}  // namespace

std::vector<Path> plan_item(PlannerState& state, const JoinItem& item, const OrderRequest& order) {
  std::vector<Path> paths;
  const SlotSet input_slots = get_input_slots(item, item.local_conditions);
  bool is_hash_useful = !input_slots.empty();
  if (const TableRelation* table = get_stored_table(*item.relation)) {
    for (const ScanPath& scan : plan_scans(state, *table, item.local_conditions, order)) {
      paths.push_back(scan.path);
      if (table->lock || is_index_restricted(scan, input_slots)) is_hash_useful = false;
    }
  } else {
    RelationPlanner planner(state, item.relation, item.local_conditions);
    paths.push_back(planner.plan_relation());
    paths.back().is_ordered = order.keys.empty();
    if (std::optional<Path> path = planner.plan_ordered_relation(order)) paths.push_back(*path);
    const auto* cte = std::get_if<CteRelation>(&item.relation->node);
    is_hash_useful &= (std::holds_alternative<TableRelation>(item.relation->node) &&
                       paths.front().total_cost >= kUnknownRowCount) ||
                      (cte != nullptr && cte->dependency == nullptr);
  }
  std::optional<Path> path = is_hash_useful ? plan_correlated_hash(state, item) : std::nullopt;
  if (!path) return paths;
  // The other plans are quadratic, however cheap an early match under a LIMIT makes them look.
  path->is_ordered = order.keys.empty();
  return {std::move(*path)};
}

std::optional<Path> plan_item_lookup(PlannerState& state, const JoinItem& item,
                                     const ExpressionList& join_conditions, double full_cost) {
  ExpressionList conditions = item.local_conditions;
  conditions.insert(conditions.end(), join_conditions.begin(), join_conditions.end());
  if (const TableRelation* table = get_stored_table(*item.relation)) {
    const SlotSet input_slots = get_input_slots(item, join_conditions);
    std::optional<Path> best;
    for (const ScanPath& scan : plan_scans(state, *table, conditions, {})) {
      if (is_index_restricted(scan, input_slots) &&
          (!best || scan.path.total_cost < best->total_cost)) {
        best = scan.path;
      }
    }
    return best;
  }
  const auto& node = item.relation->node;
  const auto* derived_table = std::get_if<QueryRelation>(&node);
  const bool accepts_conditions =
      std::holds_alternative<TableRelation>(node) || std::holds_alternative<InnerJoin>(node) ||
      std::holds_alternative<OuterJoin>(node) || std::holds_alternative<SetRelation>(node) ||
      (derived_table != nullptr && !derived_table->query->has_limit());
  bool is_volatile = false;
  visit_expressions(*item.relation,
                    [&](ExpressionPtr& expression) { is_volatile |= expression->is_volatile(); });
  if (!accepts_conditions || is_volatile || state.remaining_replan_count == 0) return std::nullopt;
  --state.remaining_replan_count;
  // Only a much lower cost shows that the conditions reached an index.
  constexpr double kMaxCostFraction = 0.25;
  Path path = RelationPlanner(state, item.relation, conditions).plan_relation();
  if (path.total_cost > full_cost * kMaxCostFraction) return std::nullopt;
  return path;
}

void split_hash_conditions(const ExpressionList& conditions, const SlotSet& inner_slots,
                           const SlotSet& outer_slots, HashJoinNode& join) {
  ExpressionList other_conditions;
  for (const ExpressionPtr& condition : conditions) {
    const std::vector<KeyComparison> equalities = get_hashable_equalities(*condition);
    const auto key = std::ranges::find_if(equalities, [&](const KeyComparison& equality) {
      return reads_any_slot(*equality.operand, inner_slots) &&
             !reads_any_slot(*equality.operand, outer_slots) &&
             !reads_any_slot(*equality.value, inner_slots);
    });
    if (key == equalities.end()) {
      other_conditions.push_back(condition);
    } else {
      join.inner_keys.push_back(key->operand);
      join.outer_keys.push_back(key->value);
    }
  }
  join.condition = make_filter_condition(std::move(other_conditions));
}

ExpressionPtr find_constant_guard(const ExpressionList& conditions) {
  ExpressionList guards;
  for (const ExpressionPtr& condition : conditions) {
    if (is_constant_operand(*condition)) guards.push_back(condition);
  }
  return make_condition(guards);
}

void guard_hash_keys(const ExpressionPtr& guard, ExpressionList& keys) {
  if (guard == nullptr) return;
  for (ExpressionPtr& key : keys) {
    key = make_expression(ExpressionKind::kCase, key->type_id,
                          {guard, key, make_constant({}, key->type_id)});
  }
}

SlotSet subtract_slots(SlotSet slots, const SlotSet& excluded_slots) {
  std::erase_if(slots, [&](Slot slot) { return excluded_slots.contains(slot); });
  return slots;
}

}  // namespace holdfast::sql
