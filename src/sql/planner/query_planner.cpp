#include "sql/planner/query_planner.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/planner/constant_operands.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/path_builder.h"
#include "sql/planner/planner.h"
#include "sql/planner/query_simplifier.h"

namespace holdfast::sql {
namespace {

// Returns the value of a constant LIMIT or OFFSET, or a guess.
double estimate_row_count(const ExpressionPtr& count, double default_count) {
  constexpr double kParameterRowCount = 20;
  if (count == nullptr) return default_count;
  if (count->kind != ExpressionKind::kConstant) return kParameterRowCount;
  if (count->constant.is_null()) return default_count;
  return std::max(0.0, static_cast<double>(count->constant.get_integer()));
}

std::vector<SortExpression> make_ascending_keys(const ExpressionList& expressions) {
  std::vector<SortExpression> keys;
  keys.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) keys.push_back({expression});
  return keys;
}

bool is_single_table(const Relation& relation) {
  const auto* join = std::get_if<InnerJoin>(&relation.node);
  if (join == nullptr) return std::holds_alternative<TableRelation>(relation.node);
  return join->inputs.size() == 1 && is_single_table(*join->inputs.front());
}

// Adds the clauses after WHERE in their order of evaluation.
class QueryPlanner {
 public:
  QueryPlanner(PlannerState& state, const BoundQuery& query, double row_goal)
      : state_(state),
        query_(query),
        row_goal_(estimate_row_count(query.offset, 0) +
                  std::min(row_goal, estimate_row_count(query.limit, kAllRows))) {}

  Path plan_clauses() {
    if (query_.is_aggregated) {
      plan_groups();
    } else {
      plan_rows();
    }
    for (const BoundWindow& window : query_.windows) add_window(window);
    const bool are_generators_late = can_generate_after_sort();
    if (!are_generators_late) add_generators();
    path_ = add_projection(path_, query_.projections);
    add_distinct_and_sort();
    add_row_locks();
    if (are_generators_late) add_generators();
    add_limit();
    std::visit([this](const auto& node) { add_write(node); }, query_.write);
    if (!query_.correlated_ctes.empty()) {
      ResetCtesNode node{.input = path_.plan};
      for (const BoundCtePtr& cte : query_.correlated_ctes) node.cte_indexes.push_back(cte->index);
      path_ = attach_plan(path_, std::move(node));
    }
    return path_;
  }

 private:
  void plan_rows() {
    OrderRequest order;
    if (query_.windows.empty()) order = {.keys = query_.order_by, .row_goal = row_goal_};
    join_ = plan_join(state_, query_.from, query_.conditions, order);
    path_ = join_.path;
  }

  // Returns the group keys in the order of ORDER BY, if that consists of group keys only.
  [[nodiscard]] std::optional<std::vector<SortExpression>> find_ordered_group_keys() const {
    if (query_.order_by.empty() || !query_.windows.empty()) return std::nullopt;
    std::vector<SlotAssignment> remaining_keys = query_.group_keys;
    std::vector<SortExpression> keys;
    for (const SortExpression& key : query_.order_by) {
      if (key.expression->kind != ExpressionKind::kSlot) return std::nullopt;
      const auto match =
          std::ranges::find(remaining_keys, key.expression->index, &SlotAssignment::slot);
      if (match == remaining_keys.end() || match->value->type_id != key.expression->type_id) {
        return std::nullopt;
      }
      keys.push_back({match->value, key.is_descending, key.is_nulls_first});
      remaining_keys.erase(match);
    }
    for (const SlotAssignment& key : remaining_keys) keys.push_back({key.value});
    return keys;
  }

  // Returns a plan that reads the first index entry for each aggregate, if all are min or max.
  [[nodiscard]] std::optional<Path> plan_index_extrema() const {
    if (!query_.group_keys.empty() || !is_single_table(*query_.from) ||
        std::ranges::any_of(query_.conditions, &Expression::is_volatile)) {
      return std::nullopt;
    }
    std::optional<Path> result;
    for (const AggregateCall& aggregate : query_.aggregates) {
      const std::string_view name = aggregate.call->function->name;
      if ((name != "min" && name != "max") || aggregate.filter != nullptr) return std::nullopt;
      const ExpressionPtr& argument = aggregate.call->arguments.front();
      ExpressionList conditions = query_.conditions;
      conditions.push_back(make_not(make_is_null(argument)));
      const OrderRequest order{.keys = {{argument, name == "max", name == "max"}}, .row_goal = 1};
      Path path = plan_join(state_, query_.from, conditions, order).path;
      if (!path.is_ordered) return std::nullopt;
      path.total_cost = get_request_cost(path, order);
      path.rows = 1;
      path = attach_plan(
          path, LimitNode{path.plan, make_constant(Value::from_integer(1), TypeId::kInt8)});
      path = attach_plan(path, AggregateNode{.input = path.plan, .calls = {aggregate}});
      if (result) {
        path.total_cost += result->total_cost;
        path = attach_plan(path, NestedLoopNode{.outer = result->plan, .inner = path.plan});
      }
      result = path;
    }
    return result;
  }

  void plan_groups() {
    if (std::optional<Path> extrema = plan_index_extrema()) {
      path_ = std::move(*extrema);
    } else {
      add_aggregate();
    }
    if (query_.group_keys.empty()) {
      path_.is_ordered = query_.generator_levels.empty();
      path_.has_at_most_one_row = true;
    }
    path_ = add_filter(state_, path_, query_.having);
  }

  void add_aggregate() {
    ExpressionList keys;
    for (const SlotAssignment& key : query_.group_keys) keys.push_back(key.value);
    OrderRequest order{.keys = make_ascending_keys(keys), .is_grouping = true};
    if (std::optional<std::vector<SortExpression>> ordered_keys = find_ordered_group_keys()) {
      order = {.keys = std::move(*ordered_keys)};
    }
    path_ = plan_join(state_, query_.from, query_.conditions, order).path;
    const bool is_input_grouped = path_.is_ordered;
    path_.total_cost += path_.rows * (is_input_grouped ? kExpressionCost : kHashProbeCost);
    if (!is_input_grouped || keys.empty()) path_.startup_cost = path_.total_cost;
    path_.rows = estimate_group_count(state_, keys, path_.rows);
    path_.is_ordered = is_input_grouped && !order.is_grouping;
    path_ = attach_plan(path_, AggregateNode{path_.plan, query_.group_keys, query_.dependent_values,
                                             query_.aggregates, is_input_grouped});
  }

  std::vector<SortKey> add_sort(const std::vector<SortExpression>& keys, SortNode node) {
    std::vector<SlotAssignment> assignments;
    for (const SortExpression& key : keys) {
      const TypedSlot slot = assign_to_slot(state_, key.expression, assignments);
      node.keys.push_back({slot.slot, slot.type_id, key.is_descending, key.is_nulls_first});
    }
    path_ = add_projection(path_, std::move(assignments));
    node.input = path_.plan;
    path_.total_cost += get_sort_cost(path_.rows);
    path_.startup_cost = path_.total_cost;
    path_ = attach_plan(path_, node);
    return node.keys;
  }

  void add_window(const BoundWindow& window) {
    std::vector<SortExpression> keys = make_ascending_keys(window.partition_by);
    keys.insert(keys.end(), window.order_by.begin(), window.order_by.end());
    WindowNode node{.calls = window.calls};
    if (!keys.empty()) {
      for (const SortKey& key : add_sort(keys, {})) {
        const bool is_partition_key = node.partition_keys.size() < window.partition_by.size();
        (is_partition_key ? node.partition_keys : node.order_keys)
            .push_back({key.slot, key.type_id});
      }
    }
    node.input = path_.plan;
    path_.total_cost += path_.rows;
    path_.is_ordered = false;
    path_ = attach_plan(path_, std::move(node));
  }

  [[nodiscard]] bool is_distinct_after_sort() const {
    return query_.is_distinct_on && !query_.order_by.empty();
  }

  // Then the rows of each call stay in the order in which it generates them, as in PostgreSQL.
  [[nodiscard]] bool can_generate_after_sort() const {
    const SlotSet slots = get_generator_slots(query_);
    return (query_.distinct_keys.empty() || is_distinct_after_sort()) &&
           std::ranges::none_of(query_.projections,
                                [&](const SlotAssignment& projection) {
                                  return reads_any_slot(*projection.value, slots);
                                }) &&
           std::ranges::none_of(query_.order_by, [&](const SortExpression& key) {
             return reads_any_slot(*key.expression, slots);
           });
  }

  void add_generators() {
    for (const std::vector<GeneratorCall>& calls : query_.generator_levels) {
      path_.rows *= kUnknownRowCount;
      path_.total_cost += path_.rows * kExpressionCost;
      path_.has_at_most_one_row = false;
      path_.is_ordered = false;
      path_ = attach_plan(path_, GenerateNode{.input = path_.plan, .calls = calls});
    }
  }

  void add_distinct_and_sort() {
    if (!query_.distinct_keys.empty() && !is_distinct_after_sort()) {
      path_ = add_distinct(state_, path_, query_.distinct_keys, false);
    }
    // The join cannot provide an order by a projection, which it takes for an invariant.
    const bool is_sorted = path_.is_ordered && query_.projections.empty();
    const bool has_volatile_key = std::ranges::any_of(
        query_.order_by, [](const SortExpression& key) { return key.expression->is_volatile(); });
    if (has_volatile_key ||
        (!query_.order_by.empty() && !is_sorted && !path_.has_at_most_one_row)) {
      const auto is_repeatable = [](const ExpressionPtr& count) {
        return count == nullptr || !count->is_volatile();
      };
      // These steps drop or add rows between the sort and the limit.
      const bool is_top_n = !is_distinct_after_sort() && join_.lock_targets.empty() &&
                            query_.generator_levels.empty() && is_repeatable(query_.limit) &&
                            is_repeatable(query_.offset);
      add_stable_outputs();
      add_sort(query_.order_by,
               is_top_n ? SortNode{.limit = query_.limit, .offset = query_.offset} : SortNode{});
    }
    if (is_distinct_after_sort()) path_ = add_distinct(state_, path_, query_.distinct_keys, true);
  }

  // A query with row locks or a side effect may pause after its sort. As in PostgreSQL, its outputs
  // then keep the settings of the first fetch.
  void add_stable_outputs() {
    BoundQuery& root = *state_.statement.query;
    if (&root != &query_ || !state_.defers_side_effects) return;
    const SlotSet late_slots = can_generate_after_sort() ? get_generator_slots(query_) : SlotSet{};
    for (ExpressionPtr& output : root.outputs) {
      if (is_immutable(output) || output->is_volatile() || output->has_subquery ||
          reads_any_slot(*output, late_slots))
        continue;
      stable_outputs_.push_back({state_.statement.allocate_slot(), output});
      output = make_slot_like(stable_outputs_.back().slot, *output);
    }
    path_ = add_projection(path_, stable_outputs_);
  }

  void add_row_locks() {
    if (join_.lock_targets.empty()) return;
    if (const auto* scan = std::get_if<ScanNode>(&path_.plan->operation)) {
      ScanNode locking_scan = *scan;
      locking_scan.lock = std::exchange(locking_scan.later_lock, std::nullopt);
      locking_scan.recheck = join_.recheck.condition;
      locking_scan.skips_own_writes = !query_.has_write();
      path_ = attach_plan(path_, std::move(locking_scan));
      return;
    }
    path_.total_cost += path_.rows * kRowLockCost;
    join_.recheck.add_assignments(query_.projections);
    join_.recheck.add_assignments(stable_outputs_);
    const SlotSet& slots = join_.recheck.modified_slots;
    LockRowsNode node{
        path_.plan, join_.lock_targets, join_.recheck.condition, {slots.begin(), slots.end()}};
    node.skips_own_writes = !query_.has_write();
    if (std::holds_alternative<SortNode>(path_.plan->operation)) choose_lock_order(node);
    path_ = attach_plan(path_, std::move(node));
  }

  void choose_lock_order(LockRowsNode& node) const {
    for (std::size_t index = 0; index < node.targets.size() && node.lock_order.empty(); ++index) {
      const LockRowsNode::Target& target = node.targets[index];
      if (target.lock.wait_action != ast::LockingClause::WaitAction::kWait) continue;
      SlotSet target_slots;
      for (const ColumnSlot& column : target.slots.columns) target_slots.insert(column.slot);
      node.ordered_target_index = index;
      for (const SortExpression& key : query_.order_by) {
        const Expression& value = *key.expression;
        if (value.is_volatile() || value.has_subquery ||
            !std::ranges::includes(target_slots, get_slots(value)))
          break;
        if (value.has_slot) node.lock_order.push_back(key);
      }
    }
  }

  void add_limit() {
    if (!query_.has_limit()) return;
    const double limit = estimate_row_count(query_.limit, kAllRows);
    path_.total_cost = get_request_cost(path_, {.row_goal = row_goal_});
    path_.rows = std::min(path_.rows, limit);
    path_.has_at_most_one_row |= limit <= 1;
    if (const auto* scan = std::get_if<ScanNode>(&path_.plan->operation)) {
      ScanNode limited_scan = *scan;
      limited_scan.is_limited = true;
      path_ = attach_plan(path_, std::move(limited_scan));
    }
    LimitNode node{path_.plan, query_.limit, query_.offset};
    if (query_.offset != nullptr) {
      std::ranges::copy_if(query_.outputs, std::back_inserter(node.volatile_outputs),
                           &Expression::is_volatile);
    }
    path_ = attach_plan(path_, std::move(node));
  }

  void add_write(std::monostate /*no_write*/) {}
  template <typename WriteNode>
  void add_write(WriteNode node) {
    node.input = path_.plan;
    path_ = attach_plan(path_, std::move(node));
  }

  PlannerState& state_;
  const BoundQuery& query_;
  double row_goal_;
  JoinPlan join_;
  std::vector<SlotAssignment> stable_outputs_;
  Path path_;
};

}  // namespace

Path plan_query(PlannerState& state, BoundQuery& query, double row_goal) {
  check_stack_depth();
  state.access.check_interrupts();
  simplify_query(state, query);
  Path path = QueryPlanner(state, query, row_goal).plan_clauses();
  ExpressionPtr check = state.has_view_rows ? make_operand_check(query) : nullptr;
  if (check == nullptr) return path;
  if (&query != state.statement.query.get()) {
    return attach_plan(path, FilterNode{.input = path.plan,
                                        .condition = std::move(check),
                                        .is_one_time = true,
                                        .is_operand_check = true});
  }
  state.operand_check = std::move(check);
  return path;
}

}  // namespace holdfast::sql
