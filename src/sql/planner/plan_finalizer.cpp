#include "sql/planner/plan_finalizer.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <span>
#include <utility>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "sql/binder/expression_builder.h"
#include "sql/catalog/index_versions.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/planner/call_effects.h"
#include "sql/planner/parallel_plans.h"
#include "sql/planner/planner.h"
#include "sql/planner/query_planner.h"
#include "sql/planner/side_effects.h"
#include "sql/types/key_encoding.h"

namespace holdfast::sql {
namespace {

bool is_index_only(const ScanNode& scan) {
  if (scan.index == nullptr || scan.index->is_primary || scan.lock || scan.later_lock) return false;
  if (has_reverse_entries(*scan.index)) return false;
  const IndexDefinition* primary_key = scan.target.table->find_primary_key();
  return std::ranges::all_of(scan.target.columns, [&](const ColumnSlot& column) {
    const auto has_column = [&](const IndexDefinition* index) {
      return index != nullptr &&
             std::ranges::count(index->keys, column.column_number, &IndexKey::column_number) > 0;
    };
    return (has_column(scan.index) || has_column(primary_key)) &&
           is_key_decoding_exact(scan.target.table->get_column(column.column_number).type_id);
  });
}

// Returns whether the only write of `statement` is an UPDATE or a DELETE at its top level.
bool is_sole_update_or_delete(const BoundStatement& statement) {
  const BoundQuery& query = *statement.query;
  return query.has_write() && !std::holds_alternative<InsertNode>(query.write) &&
         std::ranges::none_of(statement.ctes,
                              [](const BoundCtePtr& cte) { return cte->query->has_write(); });
}

bool is_final_sort(const PlanNode& root) {
  const auto* limit = std::get_if<LimitNode>(&root.operation);
  const auto* sort = std::get_if<SortNode>(&(limit != nullptr ? *limit->input : root).operation);
  return sort != nullptr && sort->presorted_key_count == 0;
}

// Visits consumers before producers, so that a producer knows which of its slots are read.
// Returns whether a trigger or a CHECK of `query` runs user code between its rows.
bool runs_routine_between_rows(const BoundQuery& query) {
  const auto* insert = std::get_if<InsertNode>(&query.write);
  if (insert != nullptr && insert->replaced_event) return true;
  return std::visit(
      Overloaded{[](std::monostate) { return false; },
                 [](const auto& node) { return node.write_plan->may_change_rows_early; }},
      query.write);
}

bool may_change_settings(const BoundStatement& statement) {
  return statement.changes_settings || runs_routine_between_rows(*statement.query) ||
         std::ranges::any_of(statement.ctes, [](const BoundCtePtr& cte) {
           return runs_routine_between_rows(*cte->query);
         });
}

class Finalizer {
 public:
  Finalizer(PlannerState& state, StatementPlan& plan) : state_(state), plan_(plan) {
    plan.subqueries.resize(state.statement.subqueries.size());
    plan.ctes.resize(state.statement.ctes.size());
  }

  void finalize_root(RowSource& root) {
    const bool has_output_effects = finalize_in_context(context_, [&] {
      for (ExpressionPtr& output : root.outputs) finalize_expression(output);
    });
    const Position start = get_position();
    const bool has_root_effects = finalize_in_context(context_, [&] { finalize_input(root.plan); });
    const bool defers_effects = state_.defers_side_effects;
    plan_.read_ahead = {
        .has_root_side_effects =
            defers_effects && (has_root_effects || state_.statement.changes_settings),
        .has_output_side_effects = defers_effects && has_output_effects,
        .reads_all_rows = !defers_effects && (is_final_sort(*root.plan) ||
                                              (has_stable_call_ && has_sort_or_distinct_)),
        .depends_on_settings = has_stable_call_};
    if (plan_.read_ahead.has_output_side_effects)
      plan_.read_ahead.output_slots = get_kept_slots(start, start);
    if (!state_.is_for_cursor && can_parallelize(start))
      parallelize_search(root.plan, get_kept_slots(start, start));
  }

  void finalize_cte(BoundCte& cte) {
    if (plan_.ctes[cte.index].source.plan != nullptr) return;
    const Position start = get_position();
    RowSource source = plan_source(*cte.query, kAllRows);
    cte_effects_[cte.index] =
        finalize_nested_source(source, *cte.query, {.is_restarted = cte.is_correlated});
    plan_.ctes[cte.index] = {cte.name, std::move(source), cte.query->has_write(),
                             cte.is_correlated};
    if (!cte.is_correlated) discard_accesses(start);
  }

 private:
  // What the ancestors of a node do with it.
  struct Context {
    bool is_restarted = false;
    // It is an independent input of the statement's only write, which joins it with its target. Its
    // rows must not depend on how the join order interleaves its reads with that write.
    bool precedes_all_writes = false;
  };

  // Calls `finalize` in `context`. Returns whether what it has visited, with its subqueries, locks
  // rows or is volatile.
  bool finalize_in_context(Context context, absl::FunctionRef<void()> finalize) {
    const Context outer_context = std::exchange(context_, context);
    const bool had_effects = std::exchange(has_effects_, false);
    finalize();
    context_ = outer_context;
    return std::exchange(has_effects_, has_effects_ || had_effects);
  }

  void record_row_locks() { plan_.effects.locks_rows = has_effects_ = true; }

  // A point in the traversal. The accesses after it belong to the subtrees visited since.
  struct Position {
    std::size_t needed_count = 0;
    std::size_t read_count = 0;
    std::size_t write_count = 0;
  };

  [[nodiscard]] Position get_position() const {
    return {need_order_.size(), reads_.size(), writes_.size()};
  }
  void discard_accesses(Position start) {
    reads_.resize(start.read_count);
    writes_.resize(start.write_count);
  }
  [[nodiscard]] bool is_needed(Slot slot) const { return need_order_.contains(slot); }
  void record_read(Slot slot) {
    need_order_.emplace(slot, need_order_.size());
    reads_.push_back(slot);
  }
  void record_writes(const std::vector<Slot>& slots) {
    writes_.insert(writes_.end(), slots.begin(), slots.end());
  }
  void record_writes(const std::vector<TypedSlot>& slots) {
    for (const TypedSlot& column : slots) writes_.push_back(column.slot);
  }
  [[nodiscard]] SlotSet get_writes(Position start) const {
    const std::span slots = std::span(writes_).subspan(start.write_count);
    return {slots.begin(), slots.end()};
  }

  // Returns the slots written since `start` that were needed before `consumer`.
  [[nodiscard]] std::vector<Slot> get_kept_slots(Position start, Position consumer) const {
    std::vector<Slot> slots;
    for (const Slot slot : get_writes(start)) {
      const auto entry = need_order_.find(slot);
      if (entry != need_order_.end() && entry->second < consumer.needed_count)
        slots.push_back(slot);
    }
    return slots;
  }

  [[nodiscard]] bool has_outer_reads(Position start) const {
    const SlotSet written_slots = get_writes(start);
    return std::ranges::any_of(std::span(reads_).subspan(start.read_count),
                               [&](Slot slot) { return !written_slots.contains(slot); });
  }

  RowSource plan_source(BoundQuery& query, double row_goal) {
    PlanPtr plan = plan_query(state_, query, row_goal).plan;
    return {std::move(plan), query.outputs};
  }

  void finalize_source(RowSource& source) {
    for (ExpressionPtr& output : source.outputs) finalize_expression(output);
    finalize_input(source.plan);
  }

  bool finalize_nested_source(RowSource& source, const BoundQuery& query, Context context) {
    return finalize_in_context(context, [&] {
      has_effects_ = query.is_volatile;
      const bool is_drained = std::exchange(is_drained_, false);
      finalize_source(source);
      is_drained_ = is_drained;
    });
  }

  ExpressionPtr lower_subquery(const Expression& call) {
    const BoundSubquery& subquery = state_.statement.subqueries[call.index];
    if (plan_.subqueries[call.index].source.plan == nullptr) {
      const Position start = get_position();
      SubqueryPlan plan = subquery.plan;
      const bool is_exists = plan.kind == SubqueryKind::kExists;
      plan.source = plan_source(*subquery.query, is_exists ? 1 : kAllRows);
      if (is_exists) plan.source.outputs.clear();
      const bool was_caching = std::exchange(is_caching_, true);
      subquery_effects_[call.index] = finalize_nested_source(plan.source, *subquery.query,
                                                             {.is_restarted = plan.is_correlated});
      is_caching_ = was_caching;
      discard_accesses(start);
      plan_.subqueries[call.index] = std::move(plan);
    }
    has_effects_ |= subquery_effects_[call.index];
    ExpressionList arguments = call.arguments;
    for (ExpressionPtr& argument : arguments) argument = lower_expression(argument, is_caching_);
    const ExpressionList values(arguments.end() - std::ssize(subquery.parameters), arguments.end());
    arguments.resize(arguments.size() - values.size());
    ExpressionPtr result = replace_arguments(call, std::move(arguments));
    for (std::size_t index = 0; index < values.size(); ++index) {
      result = make_let(subquery.parameters[index].slot, values[index], std::move(result));
    }
    return result;
  }

  ExpressionPtr lower_expression(const ExpressionPtr& expression, bool is_caching) {
    return rewrite_expression(expression, [&](const ExpressionPtr& node) -> ExpressionPtr {
      state_.access.check_interrupts();
      if (node->kind == ExpressionKind::kSubquery) return lower_subquery(*node);
      if (node->kind == ExpressionKind::kConstant || node->kind == ExpressionKind::kParameter) {
        return node;
      }
      has_stable_call_ |=
          node->function != nullptr && node->function->volatility == Volatility::kStable;
      const bool is_scalar = node->function == nullptr || node->function->evaluate != nullptr;
      if (!is_caching || node->has_slot || node->is_volatile() || !is_scalar) return nullptr;
      if (may_change_settings_ && !is_immutable(node)) return nullptr;
      ExpressionPtr value = lower_expression(node, false);
      return make_expression({.kind = ExpressionKind::kCached,
                              .type_id = node->type_id,
                              .type_modifier = node->type_modifier,
                              .index = plan_.cache_count++,
                              .arguments = {std::move(value)}});
    });
  }

  // `expression` may be null.
  void finalize_expression(ExpressionPtr& expression) {
    if (expression == nullptr) return;
    state_.access.check_interrupts();
    add_call_effects(*expression, plan_.effects);
    has_effects_ |= expression->is_volatile();
    for (const Slot slot : get_slots(*expression)) record_read(slot);
    expression = lower_expression(expression, is_caching_);
  }
  // For an expression that is not evaluated for each row, so that caching would not pay.
  void finalize_uncached(ExpressionPtr& expression) {
    const bool was_caching = std::exchange(is_caching_, false);
    finalize_expression(expression);
    is_caching_ = was_caching;
  }
  ExpressionVisitor get_visitor() {
    return [this](ExpressionPtr& expression) { finalize_expression(expression); };
  }

  void finalize_input(PlanPtr& plan) {
    const auto* cte_scan = std::get_if<CteScanNode>(&plan->operation);
    if (cte_scan != nullptr && state_.defers_side_effects && !context_.is_restarted) {
      // An output of a CTE is evaluated even if nothing reads it.
      for (const Slot slot : cte_scan->slots) record_read(slot);
      plan = inline_unrepeatable_cte(state_, plan);
    }
    const bool removes_duplicates = std::holds_alternative<DistinctNode>(plan->operation) ||
                                    std::holds_alternative<SetOperationNode>(plan->operation);
    has_sort_or_distinct_ |=
        removes_duplicates || std::holds_alternative<SortNode>(plan->operation);
    removes_duplicates&& state_.defers_side_effects ? finalize_duplicate_removal(plan)
                                                    : finalize_operation(plan);
  }

  // PostgreSQL reads, and so locks, all input rows of such a node before it returns one.
  void finalize_duplicate_removal(PlanPtr& plan) {
    const Position start = get_position();
    if (!finalize_in_context(context_, [&] { finalize_operation(plan); })) return;
    plan = attach_plan({.rows = plan->estimated_rows, .total_cost = plan->estimated_cost},
                       SortNode{.input = plan, .kept_slots = get_kept_slots(start, start)})
               .plan;
  }

  void finalize_operation(PlanPtr& plan) {
    check_stack_depth();
    PlanNode node = *plan;
    const Position start = get_position();
    const bool is_drained = std::exchange(is_drained_, drains_input(node, is_drained_));
    std::visit([this](auto& operation) { this->finalize_node(operation); }, node.operation);
    is_drained_ = is_drained;
    optimize_node(node, start);
    const auto* projection = std::get_if<ProjectNode>(&node.operation);
    plan = projection != nullptr && projection->assignments.empty()
               ? projection->input
               : std::make_shared<const PlanNode>(std::move(node));
  }

  // For the subtree that was visited since `start`.
  [[nodiscard]] bool can_parallelize(Position start) const {
    return state_.statistics != nullptr && !context_.is_restarted && !has_lock_rows_node_ &&
           !has_outer_reads(start);
  }

  [[nodiscard]] bool is_worth_batches(const PlanNode& input) const {
    constexpr double kMinRowCount = 1000;
    return state_.statistics != nullptr && input.estimated_rows >= kMinRowCount;
  }

  [[gnu::noinline]] void optimize_node(PlanNode& node, Position start) const {
    if (const auto* distinct = std::get_if<DistinctNode>(&node.operation);
        distinct != nullptr && distinct->may_aggregate)
      node.operation = make_equivalent_aggregate(*distinct);
    if (auto* aggregate = std::get_if<AggregateNode>(&node.operation)) {
      aggregate->reads_batches =
          !has_effects_ && !has_lock_rows_node_ && is_worth_batches(*aggregate->input);
      if (drains_input(node, is_drained_) && can_parallelize(start))
        parallelize_aggregate(*aggregate, node.estimated_rows);
    } else if (auto* sort = std::get_if<SortNode>(&node.operation)) {
      if (can_parallelize(start)) parallelize_sort(*sort);
    } else if (auto* join = std::get_if<HashJoinNode>(&node.operation)) {
      if (join->is_lazy || join->unbuffered_probe_count > 0) return;
      join->has_many_outer_rows = is_worth_batches(*join->outer);
      join->reads_ahead = is_drained_ && !has_effects_ && !has_lock_rows_node_;
      if (!can_parallelize(start)) return;
      SlotSet slots(join->inner_slots.begin(), join->inner_slots.end());
      for (const ExpressionPtr& key : join->inner_keys) collect_slots(*key, slots);
      parallelize_input(join->inner, {slots.begin(), slots.end()});
    }
  }

  void remove_unneeded_columns(TableSlots& target) const {
    std::erase_if(target.columns,
                  [&](const ColumnSlot& column) { return !is_needed(column.slot); });
    if (!is_needed(*target.key_slot)) target.key_slot.reset();
  }

  void finalize_target(TableSlots& target) {
    remove_unneeded_columns(target);
    for (const ColumnSlot& column : target.columns) writes_.push_back(column.slot);
    if (target.key_slot) writes_.push_back(*target.key_slot);
  }

  void finalize_node(ScanNode& node) {
    for (KeyEquality& equality : node.equalities) finalize_uncached(equality.value);
    for (SearchCondition& condition : node.search.conditions) finalize_uncached(condition.value);
    if (node.search.index != nullptr) {
      plan_.scanned_tree_ids.push_back(node.search.index->tree_id);
      plan_.scanned_index_ids.push_back(node.search.index->id);
    }
    for (std::vector<KeyBound>* bounds : {&node.lower_bounds, &node.upper_bounds}) {
      for (KeyBound& bound : *bounds) {
        finalize_uncached(bound.value);
        for (ExpressionPtr& value : bound.later_values) finalize_uncached(value);
      }
    }
    finalize_expression(node.filter);
    finalize_uncached(node.recheck);
    finalize_target(node.target);
    node.is_index_only = is_index_only(node);
    node.skips_own_writes &= !context_.precedes_all_writes;
    plan_.scanned_tree_ids.push_back(get_scanned_tree(node));
    if (node.index != nullptr && !node.index->is_unique)
      plan_.scanned_index_ids.push_back(node.index->id);
    record_scan_effects(node);
  }

  void record_scan_effects(const ScanNode& node) {
    const bool has_key_list =
        std::ranges::count(node.equalities, KeyEquality::Kind::kAnyOf, &KeyEquality::kind) > 0;
    const bool skips_locked =
        node.lock && node.lock->wait_action == ast::LockingClause::WaitAction::kSkipLocked;
    if (node.lock) record_row_locks();
    plan_.effects.scans_range |= !node.is_unique_lookup;
    plan_.effects.may_read_many_ranges |=
        std::exchange(has_scan_or_loop_, true) || !plan_.subqueries.empty() ||
        !plan_.ctes.empty() || is_secondary_scan(node) || node.is_limited || has_key_list ||
        skips_locked || node.search.index != nullptr;
  }

  void finalize_node(VirtualScanNode& node) {
    (is_definition_table(*node.target.table) ? plan_.effects.scans_catalog
                                             : plan_.effects.uses_shared_state) = true;
    finalize_uncached(node.key.value);
    finalize_target(node.target);
  }

  void finalize_node(ValuesNode& node) {
    for (ExpressionList& row : node.rows) {
      for (ExpressionPtr& value : row) finalize_uncached(value);
    }
    record_writes(node.slots);
  }

  void finalize_node(GenerateNode& node) {
    for (GeneratorCall& call : node.calls) {
      finalize_uncached(call.call);
      record_writes(call.result_slots);
    }
    if (node.ordinality_slot) writes_.push_back(*node.ordinality_slot);
    if (node.input != nullptr) finalize_input(node.input);
  }

  void finalize_node(FilterNode& node) {
    finalize_expression(node.condition);
    finalize_input(node.input);
  }

  void finalize_assignments(std::vector<SlotAssignment>& assignments) {
    for (SlotAssignment& assignment : assignments) {
      finalize_expression(assignment.value);
      writes_.push_back(assignment.slot);
    }
  }

  void remove_unneeded_assignments(std::vector<SlotAssignment>& assignments) const {
    std::erase_if(assignments, [&](const SlotAssignment& assignment) {
      return !is_needed(assignment.slot) && !assignment.value->is_volatile();
    });
  }

  template <typename Call>
  void remove_unneeded_calls(std::vector<Call>& calls) const {
    std::erase_if(
        calls, [&](Call& call) { return !is_needed(call.result_slot) && !is_call_volatile(call); });
  }

  void finalize_node(ProjectNode& node) {
    remove_unneeded_assignments(node.assignments);
    finalize_assignments(node.assignments);
    finalize_input(node.input);
  }

  void finalize_node(NestedLoopNode& node) {
    has_scan_or_loop_ = true;
    const Position consumer = get_position();
    finalize_expression(node.condition);
    const Position start = get_position();
    Context context = context_;
    context.is_restarted |= !node.has_single_outer_row;
    context.precedes_all_writes &= !node.is_lateral;
    finalize_in_context(context, [&] { finalize_input(node.inner); });
    node.inner_slots = get_kept_slots(start, consumer);
    finalize_input(node.outer);
  }

  void finalize_node(HashJoinNode& node) {
    finalize_expression(node.condition);
    const Position consumer = get_position();
    const CteScanNode* cte_scan = state_.defers_side_effects ? find_lazy_cte_scan(node) : nullptr;
    const std::uint32_t cte_index = cte_scan != nullptr ? cte_scan->cte_index : 0;
    const bool may_be_lazy =
        cte_scan != nullptr && !state_.statement.ctes[cte_index]->is_correlated;
    const bool is_restarted =
        context_.is_restarted || node.unbuffered_probe_count > 0 || may_be_lazy;
    const Context inner_context{.is_restarted = is_restarted,
                                .precedes_all_writes = context_.precedes_all_writes};
    finalize_in_context(inner_context, [&] {
      for (ExpressionPtr& key : node.inner_keys) finalize_expression(key);
      finalize_input(node.inner);
    });
    node.is_lazy = may_be_lazy && cte_effects_[cte_index];
    node.inner_slots = get_kept_slots(consumer, consumer);
    node.is_inner_reusable = context_.is_restarted && !has_outer_reads(consumer);
    const Position outer_start = get_position();
    for (ExpressionPtr& key : node.outer_keys) finalize_expression(key);
    finalize_input(node.outer);
    node.outer_slots = get_kept_slots(outer_start, consumer);
  }

  void finalize_node(AggregateNode& node) {
    remove_unneeded_assignments(node.dependent_values);
    remove_unneeded_calls(node.calls);
    finalize_assignments(node.dependent_values);
    for (AggregateCall& call : node.calls) {
      visit_expressions(call, get_visitor());
      writes_.push_back(call.result_slot);
    }
    const Position consumer = get_position();
    finalize_assignments(node.group_keys);
    const Position start = get_position();
    finalize_input(node.input);
    node.input_slots = get_kept_slots(start, consumer);
  }

  // Returns the slots that a node must keep to buffer the rows of `input`.
  std::vector<Slot> finalize_buffered_input(PlanPtr& input, const SlotSet& key_slots) {
    for (const Slot slot : key_slots) record_read(slot);
    const Position start = get_position();
    finalize_input(input);
    // A key can also be the slot of an enclosing node.
    SlotSet slots = key_slots;
    for (const Slot slot : get_kept_slots(start, start)) slots.insert(slot);
    return {slots.begin(), slots.end()};
  }

  void finalize_node(SortNode& node) {
    finalize_uncached(node.limit);
    finalize_uncached(node.offset);
    SlotSet key_slots;
    for (const SortKey& key : node.keys) key_slots.insert(key.slot);
    node.kept_slots = finalize_buffered_input(node.input, key_slots);
  }

  void finalize_node(DistinctNode& node) {
    SlotSet key_slots;
    for (const TypedSlot& key : node.keys) key_slots.insert(key.slot);
    node.kept_slots = finalize_buffered_input(node.input, key_slots);
  }

  void finalize_node(LimitNode& node) {
    finalize_uncached(node.limit);
    finalize_uncached(node.offset);
    for (ExpressionPtr& output : node.volatile_outputs) finalize_expression(output);
    finalize_input(node.input);
  }

  void finalize_node(WindowNode& node) {
    remove_unneeded_calls(node.calls);
    for (WindowCall& call : node.calls) {
      visit_expressions(call, get_visitor());
      writes_.push_back(call.result_slot);
    }
    SlotSet key_slots;
    for (const TypedSlot& key : node.partition_keys) key_slots.insert(key.slot);
    for (const TypedSlot& key : node.order_keys) key_slots.insert(key.slot);
    node.kept_slots = finalize_buffered_input(node.input, key_slots);
  }

  void finalize_node(AppendNode& node) {
    for (const SortKey& key : node.merge_keys) record_read(key.slot);
    // The outputs are slots, so the projections below them decide what is still evaluated.
    for (std::size_t index = node.slots.size(); index-- > 0;) {
      if (is_needed(node.slots[index])) continue;
      const auto offset = static_cast<std::ptrdiff_t>(index);
      node.slots.erase(node.slots.begin() + offset);
      for (RowSource& input : node.inputs) input.outputs.erase(input.outputs.begin() + offset);
    }
    for (RowSource& input : node.inputs) finalize_source(input);
    record_writes(node.slots);
  }

  void finalize_node(SetOperationNode& node) {
    finalize_source(node.left);
    finalize_source(node.right);
    record_writes(node.slots);
  }

  void finalize_node(RecursiveUnionNode& node) {
    finalize_source(node.initial);
    finalize_in_context({.is_restarted = true}, [&] { finalize_source(node.recursive); });
    record_writes(node.slots);
    writes_.push_back(state_.statement.ctes[node.cte_index]->dependency_slot);
  }

  void finalize_node(CteScanNode& node) {
    BoundCte& cte = *state_.statement.ctes[node.cte_index];
    if (node.is_work_table || cte.is_correlated) {
      reads_.push_back(cte.dependency_slot);
    } else {
      finalize_cte(cte);
      has_effects_ |= cte_effects_[cte.index];
    }
    record_writes(node.slots);
  }

  static void finalize_node(GatherNode& /*node*/) { HOLDFAST_UNREACHABLE(); }

  void finalize_node(ResetCtesNode& node) {
    for (const std::uint32_t index : node.cte_indexes) {
      BoundCte& cte = *state_.statement.ctes[index];
      finalize_cte(cte);
      writes_.push_back(cte.dependency_slot);
    }
    finalize_input(node.input);
  }

  void finalize_node(LockRowsNode& node) {
    has_lock_rows_node_ = true;
    plan_.effects.may_read_many_ranges = true;
    node.skips_own_writes &= !context_.precedes_all_writes;
    finalize_uncached(node.recheck);
    for (SortExpression& key : node.lock_order) finalize_expression(key.expression);
    for (LockRowsNode::Target& target : node.targets) {
      record_read(*target.slots.key_slot);
      remove_unneeded_columns(target.slots);
      for (TableSlots& member : target.members) remove_unneeded_columns(member);
      if (!target.members.empty()) node.lock_order.clear();
    }
    // An input with side effects cannot run twice.
    if (finalize_in_context(context_, [&] { finalize_input(node.input); })) node.lock_order.clear();
    record_row_locks();
  }

  void finalize_node(InsertNode& node) {
    const bool is_single_row = std::holds_alternative<ValuesNode>(node.input->operation);
    const bool was_caching = std::exchange(is_caching_, !is_single_row);
    visit_expressions(node, get_visitor());
    is_caching_ = was_caching;
    finalize_input(node.input);
  }

  template <typename Node>
  void finalize_old_row_input(Node& node) {
    record_read(node.key_slot);
    for (Slot offset = 0; offset < node.write_plan->table->columns.size(); ++offset) {
      record_read(node.old_row_slot + offset);
    }
    finalize_input(node.input);
  }

  void finalize_node(UpdateNode& node) {
    visit_expressions(node, get_visitor());
    finalize_old_row_input(node);
  }

  void finalize_node(MergeNode& node) {
    visit_expressions(node, get_visitor());
    finalize_input(node.input);
  }

  void finalize_node(DeleteNode& node) { finalize_old_row_input(node); }

  PlannerState& state_;
  StatementPlan& plan_;
  bool has_scan_or_loop_ = false;
  bool has_lock_rows_node_ = false;
  bool is_drained_ = false;                 // Of the next node. See drains_input().
  std::map<Slot, std::size_t> need_order_;  // Numbers the slots in the order of their first read.
  std::vector<Slot> reads_;
  std::vector<Slot> writes_;
  Context context_{.precedes_all_writes = is_sole_update_or_delete(state_.statement)};
  bool has_effects_ = false;  // Since the innermost finalize_in_context() began.
  std::map<std::uint32_t, bool> subquery_effects_;
  std::map<std::uint32_t, bool> cte_effects_;
  const bool may_change_settings_ = may_change_settings(state_.statement);
  bool has_stable_call_ = false;
  bool has_sort_or_distinct_ = false;
  bool is_caching_ = true;
};

}  // namespace

void finalize_plan(PlannerState& state, RowSource root, StatementPlan& plan) {
  Finalizer finalizer(state, plan);
  finalizer.finalize_root(root);
  plan.root = std::move(root);
  for (const BoundCtePtr& cte : state.statement.ctes) {
    if (cte->query->has_write()) finalizer.finalize_cte(*cte);
  }
}

}  // namespace holdfast::sql
