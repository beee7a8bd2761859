#include "sql/planner/parallel_plans.h"

#include <algorithm>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "sql/binder/expression_builder.h"
#include "sql/planner/row_estimates.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// A part must take much longer than the thread wake-ups around it.
constexpr double kMinPartCost = 10'000;
// Each helper builds the hash tables of the joins that it probes.
constexpr double kMaxCopiedRowCount = 400'000;

// A stable function of a time type may read the catalog for an argument of another type.
bool may_read_catalog(const Expression& expression) {
  check_stack_depth();
  const auto has_catalog_names = [](TypeId type) {
    return is_user_type(type) || is_oid_alias_type(type) || is_array_type(type) ||
           type == TypeId::kRecord;
  };
  return (expression.function != nullptr &&
          expression.function->volatility != Volatility::kImmutable &&
          std::ranges::any_of(expression.argument_types, has_catalog_names)) ||
         std::ranges::any_of(expression.arguments, [](const ExpressionPtr& argument) {
           return may_read_catalog(*argument);
         });
}

bool can_helper_evaluate(const ExpressionPtr& expression) {
  return expression == nullptr ||
         (can_evaluate_in_planner(*expression) && !may_read_catalog(*expression));
}

template <typename Range, typename Projection = std::identity>
bool can_helper_evaluate_all(const Range& range, Projection projection = {}) {
  return std::ranges::all_of(range, can_helper_evaluate, projection);
}

bool has_key_conditions(const ScanNode& scan) {
  return !scan.equalities.empty() || !scan.lower_bounds.empty() || !scan.upper_bounds.empty();
}

// Finds out whether helpers can run a plan, and what it reads.
class PlanInspector {
 public:
  bool test_plan(const PlanPtr& plan) {
    check_stack_depth();
    return std::visit([this](const auto& node) { return this->test_node(node); }, plan->operation);
  }

  [[nodiscard]] const std::vector<const ScanNode*>& get_scans() const { return scans_; }

 private:
  template <typename Node>
  static bool test_node(const Node& /*node*/) {
    return false;
  }
  bool test_node(const ScanNode& node) {
    scans_.push_back(&node);
    const auto test_bound = [](const KeyBound& bound) {
      return can_helper_evaluate(bound.value) && can_helper_evaluate_all(bound.later_values);
    };
    return !node.lock && !node.later_lock &&
           can_helper_evaluate_all(node.search.conditions, &SearchCondition::value) &&
           can_helper_evaluate(node.filter) &&
           can_helper_evaluate_all(node.equalities, &KeyEquality::value) &&
           std::ranges::all_of(node.lower_bounds, test_bound) &&
           std::ranges::all_of(node.upper_bounds, test_bound);
  }
  bool test_node(const FilterNode& node) {
    return can_helper_evaluate(node.condition) && test_plan(node.input);
  }
  bool test_node(const ProjectNode& node) {
    return can_helper_evaluate_all(node.assignments, &SlotAssignment::value) &&
           test_plan(node.input);
  }
  bool test_node(const NestedLoopNode& node) {
    return can_helper_evaluate(node.condition) && test_plan(node.outer) && test_plan(node.inner);
  }
  bool test_node(const HashJoinNode& node) {
    return can_helper_evaluate(node.condition) && can_helper_evaluate_all(node.outer_keys) &&
           can_helper_evaluate_all(node.inner_keys) && test_plan(node.outer) &&
           test_plan(node.inner);
  }
  bool test_node(const LimitNode& node) {
    return can_helper_evaluate(node.limit) && can_helper_evaluate(node.offset) &&
           node.volatile_outputs.empty() && test_plan(node.input);
  }
  bool test_node(const AppendNode& node) {
    return std::ranges::all_of(node.inputs, [this](const RowSource& input) {
      return can_helper_evaluate_all(input.outputs) && test_plan(input.plan);
    });
  }
  bool test_node(const GenerateNode& node) {
    return can_helper_evaluate_all(node.calls, &GeneratorCall::call) &&
           (node.input == nullptr || test_plan(node.input));
  }
  static bool test_node(const ValuesNode& node) {
    return std::ranges::all_of(
        node.rows, [](const ExpressionList& row) { return can_helper_evaluate_all(row); });
  }
  bool test_node(const GatherNode& node) { return test_plan(node.input); }

  std::vector<const ScanNode*> scans_;
};

// Returns the input whose rows `node` processes one by one and independently, or null.
template <typename Node>
auto* find_streamed_input(Node& node) {
  using Result = std::conditional_t<std::is_const_v<Node>, const PlanPtr*, PlanPtr*>;
  if (auto* filter = std::get_if<FilterNode>(&node.operation))
    return filter->is_one_time ? Result{} : &filter->input;
  if (auto* projection = std::get_if<ProjectNode>(&node.operation)) return &projection->input;
  if (auto* loop = std::get_if<NestedLoopNode>(&node.operation)) return &loop->outer;
  if (auto* join = std::get_if<HashJoinNode>(&node.operation)) return &join->outer;
  return Result{};
}

bool has_one_range(const ScanNode& scan) {
  return !scan.is_unique_lookup &&
         std::ranges::all_of(scan.equalities, [](const KeyEquality& equality) {
           return equality.kind == KeyEquality::Kind::kValue ||
                  equality.kind == KeyEquality::Kind::kIsNull;
         });
}

// Appends the scans whose ranges can be divided so that `plan` runs once for each part. Returns
// false if some rows of `plan` have no such scan. `scan` describes the nodes above `plan`.
bool try_append_divided_scans(const PlanNode& plan, DividedScan scan,
                              std::vector<DividedScan>& scans) {
  check_stack_depth();
  const PlanNode* node = &plan;
  while (const PlanPtr* input = find_streamed_input(*node)) {
    if (const auto* join = std::get_if<HashJoinNode>(&node->operation);
        join != nullptr &&
        (marks_inner_rows(join->kind) || join->inner->estimated_rows > kMaxCopiedRowCount ||
         join->inner->estimated_cost > join->outer->estimated_cost))
      return false;
    node = input->get();
  }
  if (const auto* filter = std::get_if<FilterNode>(&node->operation)) {
    scan.one_time_conditions.push_back(filter->condition);
    return try_append_divided_scans(*filter->input, std::move(scan), scans);
  }
  if (const auto* append = std::get_if<AppendNode>(&node->operation)) {
    if (append->has_fallback || !append->merge_keys.empty()) return false;
    for (std::size_t& index = scan.append_inputs.emplace_back(append, 0).second;
         index < append->inputs.size(); ++index) {
      if (!try_append_divided_scans(*append->inputs[index].plan, scan, scans)) return false;
    }
    return true;
  }
  scan.node = std::get_if<ScanNode>(&node->operation);
  return scan.node != nullptr && has_one_range(*scans.emplace_back(std::move(scan)).node);
}

template <typename Operation>
PlanPtr make_node_like(const PlanNode& estimate, Operation operation) {
  return std::make_shared<const PlanNode>(
      PlanNode{std::move(operation), estimate.estimated_rows, estimate.estimated_cost});
}

// A helper restarts the plan for each part.
PlanPtr make_tables_reusable(const PlanPtr& plan) {
  check_stack_depth();
  PlanNode node = *plan;
  if (auto* join = std::get_if<HashJoinNode>(&node.operation)) join->is_inner_reusable = true;
  if (PlanPtr* input = find_streamed_input(node)) *input = make_tables_reusable(*input);
  if (auto* filter = std::get_if<FilterNode>(&node.operation);
      filter != nullptr && filter->is_one_time)
    filter->input = make_tables_reusable(filter->input);
  if (auto* append = std::get_if<AppendNode>(&node.operation)) {
    for (RowSource& input : append->inputs) input.plan = make_tables_reusable(input.plan);
  }
  return std::make_shared<const PlanNode>(std::move(node));
}

// Returns the trees that `scans` read besides the divided ranges, if they read those whole.
std::optional<std::vector<TreeId>> list_other_trees(const std::vector<const ScanNode*>& scans,
                                                    const std::vector<DividedScan>& divided_scans) {
  std::vector<TreeId> tree_ids;
  auto divided_scan = divided_scans.begin();
  for (const ScanNode* scan : scans) {
    if (scan->hidden_rows != HiddenRows::kNone || scan->search.index != nullptr ||
        (is_secondary_scan(*scan) && !scan->is_index_only))
      return std::nullopt;
    if (divided_scan != divided_scans.end() && scan == divided_scan->node) {
      ++divided_scan;
      continue;
    }
    if (has_key_conditions(*scan)) return std::nullopt;
    tree_ids.push_back(get_scanned_tree(*scan));
  }
  return tree_ids;
}

std::optional<GatherNode> try_make_gather(const PlanPtr& input, const std::vector<Slot>& slots) {
  if (input->estimated_cost < 2 * kMinPartCost) return std::nullopt;
  std::vector<DividedScan> scans;
  PlanInspector inspector;
  if (!try_append_divided_scans(*input, {}, scans) || !inspector.test_plan(input))
    return std::nullopt;
  double entry_count = 0;
  for (const DividedScan& scan : scans) entry_count += scan.node->estimated_entry_count;
  const auto part_size = static_cast<std::uint32_t>(
      std::clamp(kMinPartCost * entry_count / input->estimated_cost, 1.0, kMinPartCost));
  return GatherNode{.input = make_tables_reusable(input),
                    .slots = slots,
                    .min_part_size = part_size,
                    .preferred_part_size = 2 * part_size,
                    .other_tree_ids = list_other_trees(inspector.get_scans(), scans)};
}

// Adds the slots that `plan` and its streamed inputs assign.
void collect_streamed_slots(const PlanNode& plan, SlotSet& slots) {
  check_stack_depth();
  std::visit(Overloaded{[&](const ScanNode& node) {
                          for (const ColumnSlot& column : node.target.columns)
                            slots.insert(column.slot);
                          if (node.target.key_slot) slots.insert(*node.target.key_slot);
                        },
                        [&](const ProjectNode& node) {
                          for (const SlotAssignment& assignment : node.assignments)
                            slots.insert(assignment.slot);
                        },
                        [&](const FilterNode& node) {
                          if (node.is_one_time) collect_streamed_slots(*node.input, slots);
                        },
                        [&](const AppendNode& node) {
                          if (!node.slots.empty())
                            return slots.insert(node.slots.begin(), node.slots.end());
                          for (const RowSource& input : node.inputs)
                            collect_streamed_slots(*input.plan, slots);
                        },
                        [&](const auto& node) {
                          if constexpr (requires { node.inner_slots; })
                            slots.insert(node.inner_slots.begin(), node.inner_slots.end());
                        }},
             plan.operation);
  if (const PlanPtr* input = find_streamed_input(plan)) collect_streamed_slots(**input, slots);
}

// Copying a row between threads costs about as much as scanning it.
bool is_worth_gathering(const PlanNode& input) {
  constexpr double kMinCostPerRow = 2;
  return input.estimated_cost >= kMinCostPerRow * input.estimated_rows;
}

bool can_aggregate_in_parts(const AggregateNode& node) {
  return can_helper_evaluate_all(node.group_keys, &SlotAssignment::value) &&
         can_helper_evaluate_all(node.dependent_values, &SlotAssignment::value) &&
         (!node.group_keys.empty() || node.dependent_values.empty()) &&
         std::ranges::all_of(node.calls, [](const AggregateCall& call) {
           return !call.is_distinct && call.order_by.empty() && can_helper_evaluate(call.call) &&
                  can_helper_evaluate(call.filter) &&
                  call.call->function->create_accumulator()->can_merge();
         });
}

}  // namespace

bool drains_input(const PlanNode& node, bool is_drained) {
  return std::visit(
      Overloaded{[&](const AggregateNode& aggregate) {
                   return is_drained || !aggregate.is_input_grouped || aggregate.group_keys.empty();
                 },
                 [&](const SortNode& sort) { return is_drained || sort.presorted_key_count == 0; },
                 [&](const NestedLoopNode& loop) {
                   return is_drained && loop.kind != JoinKind::kSemi &&
                          loop.kind != JoinKind::kAnti;
                 },
                 [&]<typename Node>(const Node&) {
                   return is_drained &&
                          (std::is_same_v<Node, FilterNode> || std::is_same_v<Node, ProjectNode> ||
                           std::is_same_v<Node, HashJoinNode> || std::is_same_v<Node, AppendNode>);
                 }},
      node.operation);
}

AggregateNode make_equivalent_aggregate(const DistinctNode& node) {
  AggregateNode aggregate{.input = node.input};
  SlotSet other_slots(node.kept_slots.begin(), node.kept_slots.end());
  for (const TypedSlot& key : node.keys) {
    aggregate.group_keys.push_back({key.slot, make_slot(key.slot, key.type_id)});
    other_slots.erase(key.slot);
  }
  for (const Slot slot : other_slots) {
    aggregate.dependent_values.push_back({slot, make_slot(slot, TypeId::kUnspecified)});
    aggregate.input_slots.push_back(slot);
  }
  return aggregate;
}

void parallelize_input(PlanPtr& input, const std::vector<Slot>& slots) {
  check_stack_depth();
  if (input->estimated_cost < 2 * kMinPartCost || !is_worth_gathering(*input)) return;
  if (std::optional<GatherNode> gather = try_make_gather(input, slots)) {
    input = make_node_like(*input, std::move(*gather));
    return;
  }
  PlanNode node = *input;
  if (PlanPtr* streamed_input = find_streamed_input(node)) {
    SlotSet streamed_slots;
    collect_streamed_slots(**streamed_input, streamed_slots);
    parallelize_input(*streamed_input, {streamed_slots.begin(), streamed_slots.end()});
    input = std::make_shared<const PlanNode>(std::move(node));
  }
}

void parallelize_sort(SortNode& node) {
  if (node.presorted_key_count > 0) return;
  std::optional<GatherNode> gather;
  if (node.limit != nullptr && can_helper_evaluate(node.limit) && can_helper_evaluate(node.offset))
    gather = try_make_gather(node.input, node.kept_slots);
  if (!gather) return parallelize_input(node.input, node.kept_slots);
  SortNode partial_sort = node;
  partial_sort.input = gather->input;
  gather->input = make_node_like(*node.input, std::move(partial_sort));
  node.input = make_node_like(*node.input, std::move(*gather));
}

void parallelize_aggregate(AggregateNode& node, double group_count) {
  constexpr double kMinRowsPerGroup = 8;
  constexpr double kPreferredRowsPerGroup = 100;  // In each part.
  std::optional<GatherNode> gather;
  if (can_aggregate_in_parts(node) &&
      (node.group_keys.empty() ||
       node.input->estimated_rows >= (node.is_input_grouped ? 3 : kMinRowsPerGroup) * group_count))
    gather = try_make_gather(node.input, {});
  if (!gather) {
    SlotSet slots(node.input_slots.begin(), node.input_slots.end());
    for (const SlotAssignment& key : node.group_keys) collect_slots(*key.value, slots);
    return parallelize_input(node.input, {slots.begin(), slots.end()});
  }
  constexpr double kMaxPartSize = 1e9;
  gather->preferred_part_size = static_cast<std::uint32_t>(
      std::clamp<double>(node.is_input_grouped ? 0 : kPreferredRowsPerGroup * group_count,
                         gather->preferred_part_size, kMaxPartSize));
  AggregateNode partial_aggregate = node;
  partial_aggregate.input = gather->input;
  partial_aggregate.phase = AggregatePhase::kPartial;
  gather->input = make_node_like(*node.input, std::move(partial_aggregate));

  node.phase = AggregatePhase::kFinal;
  for (std::vector<SlotAssignment>* assignments : {&node.group_keys, &node.dependent_values}) {
    for (SlotAssignment& assignment : *assignments) {
      assignment.value = make_slot_like(assignment.slot, *assignment.value);
      gather->slots.push_back(assignment.slot);
    }
  }
  for (const AggregateCall& call : node.calls) gather->slots.push_back(call.result_slot);
  node.input_slots = gather->slots;
  node.input = make_node_like(*node.input, std::move(*gather));
}

void parallelize_search(PlanPtr& root, const std::vector<Slot>& slots) {
  constexpr double kMinCostPerRow = 50;
  if (root->estimated_cost < kMinCostPerRow * root->estimated_rows) return;
  if (std::optional<GatherNode> gather = try_make_gather(root, slots))
    root = make_node_like(
        *root, SortNode{.input = make_node_like(*root, std::move(*gather)), .kept_slots = slots});
}

std::vector<DividedScan> list_divided_scans(const PlanNode& plan) {
  const PlanNode* node = &plan;
  if (const auto* sort = std::get_if<SortNode>(&node->operation)) node = sort->input.get();
  if (const auto* aggregate = std::get_if<AggregateNode>(&node->operation))
    node = aggregate->input.get();
  std::vector<DividedScan> scans;
  HOLDFAST_CHECK(try_append_divided_scans(*node, {}, scans));
  return scans;
}

}  // namespace holdfast::sql
