#include "sql/planner/query_planner.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/planner/condition_order.h"
#include "sql/planner/constant_operands.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/path_builder.h"
#include "sql/planner/planner.h"
#include "sql/planner/query_simplifier.h"
#include "sql/planner/row_estimates.h"

namespace holdfast::sql {
namespace {

constexpr double kMinSelectivity = 1e-9;

// Returns the value of LIMIT or OFFSET in this execution, or a guess.
double estimate_row_count(const PlannerState& state, const ExpressionPtr& count,
                          double default_count) {
  constexpr double kParameterRowCount = 20;
  if (count == nullptr) return default_count;
  if (count->kind != ExpressionKind::kConstant) {
    const double value = measure_size(state, count).value_or(kParameterRowCount);
    return value < 0 ? default_count : value;
  }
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

std::vector<SortExpression> list_window_keys(const BoundWindow& window) {
  std::vector<SortExpression> keys = make_ascending_keys(window.partition_by);
  keys.insert(keys.end(), window.order_by.begin(), window.order_by.end());
  return keys;
}

// Returns whether the first rows of `query` need only the first rows of its only window's input.
bool is_window_streamed(const BoundQuery& query) {
  const BoundWindow& window = query.windows.front();
  const auto reads_whole_partition = [](const WindowCall& call) {
    using Kind = WindowCall::Kind;
    return call.frame_end.kind == WindowFrameBound::Kind::kUnboundedFollowing ||
           call.kind == Kind::kNtile || call.kind == Kind::kPercentRank ||
           call.kind == Kind::kCumulativeDistribution;
  };
  return query.windows.size() == 1 && !window.order_by.empty() && query.distinct_keys.empty() &&
         is_order_prefix(query.order_by, list_window_keys(window)) &&
         std::ranges::none_of(window.calls, reads_whole_partition);
}

// Returns whether all aggregates of `query` are plain DISTINCT calls with the same argument.
bool has_one_distinct_argument(const BoundQuery& query) {
  return !query.aggregates.empty() && query.dependent_values.empty() &&
         std::ranges::all_of(query.aggregates, [&](const AggregateCall& aggregate) {
           const Expression& call = *aggregate.call;
           return aggregate.is_distinct && aggregate.filter == nullptr &&
                  aggregate.order_by.empty() && call.arguments.size() == 1 &&
                  call.arguments[0]->type_id == call.argument_types[0] &&
                  are_keys_equal(call.arguments[0], query.aggregates[0].call->arguments[0]);
         });
}

bool is_distinct_after_sort(const BoundQuery& query) {
  return query.is_distinct_on && !query.order_by.empty();
}

// Returns how many rows of the query's sort are read. `outer_bound` is that of its consumer.
RowBound find_sort_bound(const BoundQuery& query, const RowBound& outer_bound) {
  const auto is_volatile = [](const ExpressionPtr& count) {
    return count != nullptr && count->is_volatile();
  };
  // These steps drop or add rows between the sort and the limit.
  if (is_distinct_after_sort(query) || !query.generator_levels.empty() ||
      is_volatile(query.limit) || is_volatile(query.offset))
    return {};
  return query.has_limit() ? RowBound{query.limit, query.offset} : outer_bound;
}

// Adds the clauses after WHERE in their order of evaluation.
class QueryPlanner {
 public:
  QueryPlanner(PlannerState& state, const BoundQuery& query, double row_goal, const RowBound& bound)
      : state_(state),
        query_(query),
        row_goal_(estimate_row_count(state, query.offset, 0) +
                  std::min(row_goal, estimate_row_count(state, query.limit, kAllRows))),
        bound_(find_sort_bound(query, bound)) {}

  Path plan_clauses() {
    if (query_.is_aggregated) {
      plan_groups();
    } else {
      plan_rows();
    }
    return add_later_clauses();
  }

 private:
  // Not inlined, so that the recursion through FROM does not hold its stack frame.
  [[gnu::noinline]] Path add_later_clauses() {
    for (const BoundWindow& window : query_.windows) add_window(window);
    const bool are_generators_late = can_generate_after_sort();
    if (!are_generators_late) add_generators();
    path_ = add_projection(path_, query_.projections);
    add_distinct_and_sort();
    add_row_locks();
    if (are_generators_late) add_generators();
    add_limit();
    std::visit([this](const auto& node) { add_write(node); }, query_.write);
    // A fragment of a distributed query reads no CTE, so its statement has none.
    if (!query_.correlated_ctes.empty() && !state_.statement.ctes.empty()) {
      ResetCtesNode node{.input = path_.plan};
      for (const BoundCtePtr& cte : query_.correlated_ctes) node.cte_indexes.push_back(cte->index);
      path_ = attach_plan(path_, std::move(node));
    }
    return path_;
  }

  void plan_rows() {
    join_ = plan_join(state_, query_.from, query_.conditions, make_row_request());
    path_ = join_.path;
  }

  // With row locks or side effects, a query must read all the rows that PostgreSQL reads.
  [[nodiscard]] bool can_skip_rows() const {
    return state_.statistics != nullptr && !state_.defers_side_effects && !query_.is_volatile &&
           !has_locked_table(*query_.from);
  }

  [[nodiscard]] OrderRequest make_row_request() const {
    if (!query_.windows.empty()) {
      if (!can_skip_rows()) return {};
      return {.keys = list_window_keys(query_.windows.front()),
              .row_goal = is_window_streamed(query_) ? row_goal_ : kAllRows};
    }
    OrderRequest order{.keys = query_.order_by, .row_goal = row_goal_};
    if (!can_skip_rows()) return order;
    order.accepts_prefix = query_.generator_levels.empty();
    if (query_.distinct_keys.empty()) {
      order.bound = bound_;
    } else if (row_goal_ != kAllRows) {
      order.group_count = estimate_group_count(state_, query_.distinct_keys, kAllRows);
    }
    return order;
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

  [[gnu::noinline]] void plan_groups() {
    if (std::optional<Path> extrema = plan_index_extrema()) {
      path_ = std::move(*extrema);
    } else if (can_skip_rows() && query_.group_keys.empty() && has_one_distinct_argument(query_)) {
      add_two_aggregates();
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
      if (can_skip_rows() && row_goal_ != kAllRows) {
        order.row_goal =
            row_goal_ / std::max(guess_selectivity(state_, query_.having), kMinSelectivity);
        order.group_count = estimate_group_count(state_, keys, kAllRows);
      }
    }
    path_ = plan_join(state_, query_.from, query_.conditions, order).path;
    add_aggregate_node({path_.plan, query_.group_keys, query_.dependent_values, query_.aggregates,
                        path_.is_ordered});
    path_.is_ordered &= !order.is_grouping;
  }

  // Groups by the DISTINCT argument, which can use an index or run in parallel, and aggregates
  // that.
  void add_two_aggregates() {
    const SlotAssignment key{state_.statement.allocate_slot(),
                             query_.aggregates.front().call->arguments.front()};
    const OrderRequest order{.keys = make_ascending_keys({key.value}), .is_grouping = true};
    AggregateNode first{.group_keys = {key}};
    AggregateNode second{.calls = query_.aggregates};
    const ExpressionPtr argument = make_slot_like(key.slot, *key.value);
    for (AggregateCall& call : second.calls) {
      call.is_distinct = false;
      call.call = replace_arguments(*call.call, {argument});
    }
    path_ = plan_join(state_, query_.from, query_.conditions, order).path;
    first.is_input_grouped = path_.is_ordered;
    add_aggregate_node(std::move(first));
    add_aggregate_node(std::move(second));
    path_.is_ordered = false;
  }

  void add_aggregate_node(AggregateNode node) {
    ExpressionList keys;
    for (const SlotAssignment& key : node.group_keys) keys.push_back(key.value);
    path_.total_cost += path_.rows * (node.is_input_grouped ? kExpressionCost : kHashProbeCost);
    if (!node.is_input_grouped || keys.empty()) path_.startup_cost = path_.total_cost;
    path_.rows = estimate_group_count(state_, keys, path_.rows);
    for (const SlotAssignment& key : node.group_keys)
      state_.derived_columns.emplace(key.slot, DerivedColumn{key.value, path_.rows});
    node.input = path_.plan;
    path_ = attach_plan(path_, std::move(node));
  }

  std::vector<SortKey> add_key_projection(const std::vector<SortExpression>& keys) {
    std::vector<SortKey> sort_keys;
    std::vector<SlotAssignment> assignments;
    for (const SortExpression& key : keys) {
      const TypedSlot slot = assign_to_slot(state_, key.expression, assignments);
      sort_keys.push_back({slot.slot, slot.type_id, key.is_descending, key.is_nulls_first});
    }
    path_ = add_projection(path_, std::move(assignments));
    return sort_keys;
  }

  void add_sort(SortNode node, OrderedPrefix prefix = {}) {
    node.input = path_.plan;
    node.presorted_key_count = prefix.key_count;
    path_.total_cost += get_sort_cost(path_.rows);
    path_.startup_cost = std::lerp(path_.startup_cost, path_.total_cost, 1 / prefix.distinct_count);
    path_ = attach_plan(path_, std::move(node));
  }

  void add_window(const BoundWindow& window) {
    const bool is_input_ordered = &window == query_.windows.data() && !query_.is_aggregated &&
                                  can_skip_rows() && path_.is_ordered;
    const std::vector<SortKey> keys = add_key_projection(list_window_keys(window));
    if (!keys.empty() && !is_input_ordered) add_sort({.keys = keys});
    WindowNode node{.input = path_.plan, .calls = window.calls};
    for (const SortKey& key : keys) {
      const bool is_partition_key = node.partition_keys.size() < window.partition_by.size();
      (is_partition_key ? node.partition_keys : node.order_keys).push_back({key.slot, key.type_id});
    }
    path_.total_cost += path_.rows;
    path_.is_ordered =
        can_skip_rows() && is_order_prefix(query_.order_by, list_window_keys(window));
    path_ = attach_plan(path_, std::move(node));
  }

  // Then the rows of each call stay in the order in which it generates them, as in PostgreSQL.
  [[nodiscard]] bool can_generate_after_sort() const {
    const SlotSet slots = get_generator_slots(query_);
    return (query_.distinct_keys.empty() || is_distinct_after_sort(query_)) &&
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
    if (!query_.distinct_keys.empty() && !is_distinct_after_sort(query_)) {
      const bool is_streamed = query_.order_by.empty()
                                   ? row_goal_ != kAllRows
                                   : path_.is_ordered || join_.ordered_prefix.key_count > 0;
      path_ = add_distinct(
          state_, path_, query_.distinct_keys,
          is_streamed ? DistinctMethod::kHashInOrder : DistinctMethod::kHashInAnyOrder);
    }
    // The join cannot provide an order by a projection, which it takes for an invariant.
    const bool is_sorted = path_.is_ordered && query_.projections.empty();
    const bool has_volatile_key = std::ranges::any_of(
        query_.order_by, [](const SortExpression& key) { return key.expression->is_volatile(); });
    if (has_volatile_key ||
        (!query_.order_by.empty() && !is_sorted && !path_.has_at_most_one_row)) {
      // Row locks drop rows between the sort and the limit.
      const RowBound bound = join_.lock_targets.empty() ? bound_ : RowBound{};
      add_stable_outputs();
      add_sort({.keys = add_key_projection(query_.order_by),
                .limit = bound.limit,
                .offset = bound.offset},
               join_.ordered_prefix);
    }
    if (is_distinct_after_sort(query_))
      path_ = add_distinct(state_, path_, query_.distinct_keys, DistinctMethod::kAdjacent);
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
    const double limit = estimate_row_count(state_, query_.limit, kAllRows);
    path_.total_cost = get_request_cost(path_, {.row_goal = row_goal_});
    path_.rows = std::min(path_.rows, limit);
    path_.has_at_most_one_row |= limit <= 1 && query_.limit->kind == ExpressionKind::kConstant;
    if (const auto* scan = std::get_if<ScanNode>(&path_.plan->operation)) {
      ScanNode limited_scan = *scan;
      limited_scan.is_limited = !is_skip_scan(*scan);  // That locks its whole index.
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
    if (query_.written_row_check) path_ = add_filter(state_, path_, {query_.written_row_check});
  }

  PlannerState& state_;
  const BoundQuery& query_;
  double row_goal_;
  RowBound bound_;
  JoinPlan join_;
  std::vector<SlotAssignment> stable_outputs_;
  Path path_;
};

}  // namespace

Path plan_query(PlannerState& state, BoundQuery& query, double row_goal, const RowBound& bound) {
  check_stack_depth();
  state.access.check_interrupts();
  simplify_query(state, query);
  register_joined_tables(state, *query.from);
  if (state.statistics != nullptr)
    visit_expressions(
        query, [&](ExpressionPtr& expression) { collect_slots(*expression, state.read_slots); });
  Path path = QueryPlanner(state, query, row_goal, bound).plan_clauses();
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
