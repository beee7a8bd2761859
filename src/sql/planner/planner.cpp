#include "sql/planner/planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/binder/query_lowering.h"
#include "sql/catalog/user_types.h"
#include "sql/distribution/query_splitter.h"
#include "sql/distribution/statement_route.h"
#include "sql/planner/implied_bounds.h"
#include "sql/planner/plan_finalizer.h"
#include "sql/planner/prefilters.h"
#include "sql/planner/query_planner.h"
#include "sql/planner/row_estimates.h"
#include "sql/planner/side_effects.h"
#include "sql/resolver/resolver.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

constexpr double kCursorRowGoal = 100;
constexpr double kOutdatedSizeRatio = 4;

std::vector<TypeId> get_declared_types(const PlanOptions& options) {
  std::vector<TypeId> types(options.parameter_types.begin(), options.parameter_types.end());
  types.resize(std::max(types.size(), static_cast<std::size_t>(options.parameter_count)));
  std::ranges::replace(types, TypeId::kUnspecified, TypeId::kUnknown);
  for (const TypeId type : types) check_value_type(type);
  return types;
}

// Marks the literals that turned out not to be usable as parameters. Returns whether there are any.
bool mark_constant_literals(std::vector<LiteralParameter>& literals) {
  bool has_new_constant = false;
  for (LiteralParameter& literal : literals) {
    if (literal.usage != nullptr && literal.usage->must_be_constant) {
      literal.is_constant = true;
      has_new_constant = true;
    }
  }
  return has_new_constant;
}

// Returns false if the statement must be lowered again, with more literals as constants.
bool try_lower_statement(BinderState& state, const ResolvedQuery& query) {
  try {
    state.statement.query = lower_query(state, query);
  } catch (const SqlException& exception) {
    // ON CONFLICT can match an index only after its constants are folded.
    if (exception.get_error().sqlstate != sqlstate::kInvalidColumnReference ||
        !mark_constant_literals(state.literals)) {
      throw;
    }
    return false;
  }
  return !mark_constant_literals(state.literals);
}

CommandKind get_command_kind(const BoundQuery& query) {
  if (const auto* insert = std::get_if<InsertNode>(&query.write)) {
    if (insert->replaced_event == TriggerEvent::kUpdate) return CommandKind::kUpdate;
    return insert->replaced_event == TriggerEvent::kDelete ? CommandKind::kDelete
                                                           : CommandKind::kInsert;
  }
  if (std::holds_alternative<UpdateNode>(query.write)) return CommandKind::kUpdate;
  if (std::holds_alternative<DeleteNode>(query.write)) return CommandKind::kDelete;
  if (std::holds_alternative<MergeNode>(query.write)) return CommandKind::kMerge;
  return CommandKind::kSelect;
}

const ScanNode* find_single_scan(const BoundStatement& statement, const PlanNode& root) {
  if (!statement.ctes.empty() || !statement.subqueries.empty()) return nullptr;
  const PlanNode* node = &root;
  if (const auto* limit = std::get_if<LimitNode>(&node->operation)) node = limit->input.get();
  return std::get_if<ScanNode>(&node->operation);
}

// Precondition: plan.is_single_scan.
bool is_plan_repeatable(const StatementPlan& plan) {
  const auto* limit = std::get_if<LimitNode>(&plan.root.plan->operation);
  if (limit != nullptr && (!is_immutable(limit->limit) || !is_immutable(limit->offset)))
    return false;
  const auto* scan =
      std::get_if<ScanNode>(&(limit != nullptr ? limit->input : plan.root.plan)->operation);
  if (scan->lock && scan->lock->wait_action == ast::LockingClause::WaitAction::kSkipLocked) {
    return false;
  }
  const auto is_bound_immutable = [](const KeyBound& bound) {
    return is_immutable(bound.value) && std::ranges::all_of(bound.later_values, is_immutable);
  };
  // The text of an OID alias is a name from the catalog.
  const auto reads_catalog = [](const ExpressionPtr& output) {
    const TypeId type = output->type_id;
    return is_oid_alias_type(is_array_type(type) ? get_element_type(type) : type);
  };
  return is_immutable(scan->filter) && std::ranges::all_of(plan.root.outputs, is_immutable) &&
         std::ranges::all_of(scan->equalities, is_immutable, &KeyEquality::value) &&
         std::ranges::all_of(scan->lower_bounds, is_bound_immutable) &&
         std::ranges::all_of(scan->upper_bounds, is_bound_immutable) &&
         std::ranges::none_of(plan.root.outputs, reads_catalog);
}

// A sample takes as long as thousands of short statements, which would wait for it after a
// takeover.
bool is_worth_sampling(const StatementPlan& plan) {
  // Without samples, the cost of a join is less certain than that of a key range.
  const double max_cost = plan.scanned_tree_ids.size() == 1 ? 3000 : 500;
  return get_total_cost(plan) > max_cost;
}

bool has_large_table(const BindingContext& context) {
  return std::ranges::any_of(context.catalog.get_found_tables(), [&](const auto& entry) {
    if (entry.second == nullptr) return false;
    const std::uint64_t count =
        context.execution.access.get_reader().estimate_entry_count(entry.second->tree_id);
    return static_cast<double>(count) >= kMinMeasuredRowCount;
  });
}

StatementPlanPtr plan_bound_statement(BinderState& binder, const PlanOptions& options,
                                      Sampling sampling) {
  BoundStatement& statement = binder.statement;
  BoundQuery& query = *statement.query;
  const auto is_data_modifying = [](const auto& cte) { return cte->query->has_write(); };
  if (options.is_for_cursor && std::ranges::any_of(statement.ctes, is_data_modifying))
    throw_unsupported("a data-modifying statement in the WITH clause of DECLARE CURSOR");
  PlannerState state{.statement = statement,
                     .access = binder.context.execution.access,
                     .statistics = has_large_table(binder.context) ? options.statistics : nullptr,
                     .is_for_cursor = options.is_for_cursor,
                     .defers_side_effects = is_select_with_side_effects(statement)};
  if (state.statistics != nullptr) state.statistics->start_planning(sampling);
  auto plan = std::make_shared<StatementPlan>();
  const Path path = plan_query(state, query, options.is_for_cursor ? kCursorRowGoal : kAllRows);
  finalize_plan(state, {path.plan, query.outputs}, *plan);

  plan->operand_check = std::move(state.operand_check);
  plan->command = get_command_kind(query);
  if (!query.has_write() || !query.columns.empty()) plan->columns = query.columns;
  plan->slot_count = static_cast<Slot>(statement.slots.size());
  plan->parameter_types = binder.parameter_types;
  plan->folded_parameter_indexes = binder.folded_parameter_indexes;
  for (const LiteralParameter& literal : binder.literals) {
    plan->literal_types.push_back(literal.type_id);
  }
  plan->table_locks = statement.table_locks;
  plan->required_privileges = {statement.required_privileges, statement.used_columns};
  plan->table_sizes = std::move(state.table_sizes);
  plan->can_pause = !query.has_write() && std::ranges::none_of(statement.ctes, is_data_modifying);
  // A confirmation can gather the rows again only in the first step.
  if (options.part != nullptr && options.part->has_confirmation) plan->can_pause = false;
  plan->is_single_scan = find_single_scan(statement, *plan->root.plan) != nullptr;
  plan->is_repeatable = plan->is_single_scan && !binder.has_regclass_constant &&
                        !plan->effects.calls_routine && is_plan_repeatable(*plan);
  plan->has_session_dependent_literal = binder.has_session_dependent_literal;
  if (options.is_for_explain) {
    for (const SlotDescription& slot : statement.slots) plan->slot_names.push_back(slot.name);
  }
  return plan;
}

}  // namespace

double get_total_cost(const StatementPlan& plan) {
  double cost = plan.root.plan->estimated_cost;
  for (const CtePlan& cte : plan.ctes)
    cost += cte.source.plan ? cte.source.plan->estimated_cost : 0;
  for (const SubqueryPlan& subquery : plan.subqueries)
    cost += subquery.source.plan ? subquery.source.plan->estimated_cost : 0;
  return cost;
}

bool is_immutable(const ExpressionPtr& expression) {
  if (expression == nullptr || expression->volatility == Volatility::kImmutable) return true;
  const Function* function = expression->function;
  return (function == nullptr || function->volatility == Volatility::kImmutable) &&
         std::ranges::all_of(expression->arguments, is_immutable);
}

StatementPlanPtr plan_statement(const ast::Query& query, const PlanOptions& options,
                                const BindingContext& context) {
  ResolvedStatement statement;
  call_with_type_names(context.execution, [&] {
    statement = resolve_query(query, get_declared_types(options), context);
  });
  std::vector<LiteralParameter> literals;
  for (const ast::Location location : options.literal_locations) {
    literals.push_back({.location = location, .is_constant = statement.has_compared_literals});
  }
  Sampling sampling = Sampling::kDisabled;
  // Each pass that is repeated has enabled sampling, or turned another literal into a constant.
  while (true) {
    BinderState binder{context, statement.parameter_types, literals};
    binder.parameter_values = options.parameter_values;
    if (try_lower_statement(binder, *statement.query)) {
      if (options.part != nullptr) select_query_part(binder, *options.part);
      if (options.route != nullptr)
        *options.route = analyze_route(binder.statement, context.execution.access);
      StatementPlanPtr plan = plan_bound_statement(binder, options, sampling);
      if (!mark_constant_literals(binder.literals)) {
        if (sampling == Sampling::kEnabled || options.statistics == nullptr ||
            options.is_only_described || !is_worth_sampling(*plan) || !has_large_table(context))
          return plan;
        sampling = Sampling::kEnabled;
      }
    }
    for (std::size_t index = 0; index < literals.size(); ++index) {
      literals[index].is_constant = binder.literals[index].is_constant;
    }
  }
}

FunctionTable make_planner_functions() {
  FunctionTable table{.internal_functions = list_bound_functions()};
  table.internal_functions.push_back(&kErrorGuardFunction);
  return table;
}

std::vector<ObjectId> list_written_tables(const StatementPlan& plan) {
  std::vector<ObjectId> table_ids;
  for (const TableLock& lock : plan.table_locks) {
    if (lock.mode == LockMode::kRowExclusive) table_ids.push_back(lock.table_id);
  }
  return table_ids;
}

bool is_plan_outdated(const StatementPlan& plan, const DataAccess& access) {
  // Beside a large table, the size of a small one decides the join order.
  constexpr double kMinJoinedRowCount = 50;
  const bool is_measured = std::ranges::any_of(plan.table_sizes, [](const TableSize& table) {
    return static_cast<double>(table.entry_count) >= kMinMeasuredRowCount;
  });
  const auto get_rows = [&](std::uint64_t entry_count) {
    return std::max(static_cast<double>(entry_count),
                    is_measured ? kMinJoinedRowCount : kMinMeasuredRowCount);
  };
  return std::ranges::any_of(plan.table_sizes, [&](const TableSize& table) {
    const double ratio = get_rows(access.get_reader().estimate_entry_count(table.tree_id)) /
                         get_rows(table.entry_count);
    return ratio > kOutdatedSizeRatio || ratio < 1 / kOutdatedSizeRatio;
  });
}

}  // namespace holdfast::sql
