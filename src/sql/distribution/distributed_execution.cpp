#include "sql/distribution/distributed_execution.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/overloaded.h"
#include "common/scoped_assignment.h"
#include "sql/catalog/sequences.h"
#include "sql/ddl/index_build_stages.h"
#include "sql/distribution/catalog_changes.h"
#include "sql/distribution/distributed_tables.h"
#include "sql/distribution/map_changes.h"
#include "sql/distribution/object_ids.h"
#include "sql/distribution/paged_scan.h"
#include "sql/distribution/pair_changes.h"
#include "sql/distribution/pair_fence.h"
#include "sql/distribution/pair_repair.h"
#include "sql/distribution/plan_comparison.h"
#include "sql/distribution/restore_points.h"
#include "sql/distribution/returned_setvals.h"
#include "sql/distribution/row_forwarding.h"
#include "sql/distribution/sequential_write.h"
#include "sql/distribution/shard_move.h"
#include "sql/nested_execution.h"
#include "sql/notifications.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

using Kind = RepeatedStatement::Kind;

RepeatedStatement make_repetition(const StatementCall& call, Kind kind, ExecutionContext& context) {
  RepeatedStatement repetition{
      .kind = kind,
      .text = std::string(call.statement.get_text()),
      .is_inner = call.statement.is_inner(),
      .search_path = std::string(context.search_path),
      .role_id = context.role_id,
      .user_name = std::string(context.user_name),
      .parameter_types = {call.parameter_types.begin(), call.parameter_types.end()},
      .is_sole_ddl = context.is_sole_ddl};
  for (const Value& value : call.parameters) append_stored_value(repetition.parameters, value);
  return repetition;
}

RepeatedStatement make_query_repetition(const StatementCall& call, const PreparedPlan& plan,
                                        ExecutionContext& context) {
  RepeatedStatement repetition = make_repetition(call, Kind::kRead, context);
  if (!is_comparison_disabled(context)) return repetition;
  CatalogReader catalog(context);
  for (const TableLock& lock : plan.get_plan().table_locks) {
    if (const TablePtr table = catalog.find_table(lock.table_id))
      repetition.layout_hashes[table->id] = hash_unverified_layout(*table, context).value();
  }
  return repetition;
}

// Returns nothing for a statement that has a plan.
std::optional<Kind> classify_utility(const ast::Statement& syntax) {
  if (std::holds_alternative<ast::SetConstraints>(syntax.node)) return Kind::kWrite;
  const auto* ddl = std::get_if<ast::DdlStatement>(&syntax.node);
  if (ddl == nullptr) return std::nullopt;
  return std::holds_alternative<ast::LockTable>(*ddl) ? Kind::kRead : Kind::kDdl;
}

bool reads_local_snapshot(const ExecutionContext& context) {
  return context.concurrency_mode != ConcurrencyMode::kTwoPhaseLocking &&
         !context.distribution->has_global_snapshot;
}

// The snapshot lacks a commit that another pair may already have acknowledged.
void check_snapshot(const ExecutionContext& context) {
  if (reads_local_snapshot(context) && context.access.has_hidden_prepared_version()) {
    context.distribution->has_met_prepared_version = true;
    context.distribution->require_locks();
  }
}

void check_route(const StatementRoute& route, const ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  if (!route.local_object_name.empty() &&
      distribution.get_role() != DistributionContext::Role::kInspector) {
    throw_not_distributable(route.local_object_name,
                            "It describes one pair. Connect to that pair by its name.");
  }
  if (distribution.needs_global_snapshot && !distribution.has_global_snapshot) {
    distribution.lock_pair_list(context);
    distribution.throw_signal(sqlstate::kSnapshotRequired,
                              "statement needs a snapshot of every pair");
  }
  // A second run under locks would repeat the effects of its functions.
  if (reads_local_snapshot(context) && route.is_volatile) distribution.require_locks();
}

// The output of such a COPY TO is that of each pair's own rows, so it needs no transfer. A routine
// could need another pair.
bool can_copy_in_turn(const StatementCall& call, const PreparedPlan& plan,
                      const ExecutionContext& context) {
  const auto* copy = std::get_if<ast::CopyTo>(&call.statement.get_data().shape->syntax.node);
  return copy != nullptr && plan.get_route().is_plain_scan &&
         !plan.get_plan().effects.calls_routine && context.distribution->can_continue_copy;
}

// Returns 0 unless the query is a paged scan.
std::size_t choose_page_size(const StatementCall& call, const PreparedPlan& plan,
                             ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  const ast::Statement& syntax = call.statement.get_data().shape->syntax;
  if (!distribution.allows_paged_scan || !plan.get_route().is_plain_scan ||
      plan.get_plan().effects.calls_routine || syntax.has_write_or_lock ||
      (!std::holds_alternative<ast::QueryPtr>(syntax.node) && !call.statement.is_inner()))
    return 0;
  return compute_first_page_size(distribution.get_step_map(context).list_active_pairs().size());
}

void route_copy_in_turn(ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  if (!distribution.is_copy_continued) distribution.require_pair(kFirstPair);
  if (reads_local_snapshot(context)) distribution.require_locks();
  distribution.lock_pair_list(context);
  const std::vector<PairIndex> pairs = distribution.list_other_pairs();
  const auto next = std::ranges::upper_bound(pairs, distribution.get_own_pair());
  if (next != pairs.end()) distribution.next_copy_pair = *next;
}

ExecutionResult run_and_repeat(RepeatedStatement repetition, ExecutionContext& context,
                               absl::FunctionRef<ExecutionResult()> run_locally) {
  DistributionContext& distribution = *context.distribution;
  distribution.require_pair(kFirstPair);
  std::optional<CatalogChanges> changes;
  if (distribution.lock_pair_list(context) && repetition.kind == Kind::kDdl &&
      !context.is_read_only) {
    repetition.choices.id_epoch =
        context.access.run_on_write_thread([&] { return require_id_epoch(context); });
    changes.emplace(context);
  }
  const ScopedAssignment choices(distribution.ddl_choices, &repetition.choices);
  ExecutionResult result = run_locally();
  if (changes) repetition.choices.catalog_hash = changes->compute_expected_hash();
  distribution.add_operation(std::move(repetition), context);
  return result;
}

}  // namespace

ShardList route_nested_plan(const PreparedPlan& plan, std::span<const Value> parameters,
                            ExecutionContext& context) {
  check_route(plan.get_route(), context);
  if (context.distribution->get_role() == DistributionContext::Role::kInspector) return {};
  auto shards = require_key_owner(plan.get_route(), plan.get_plan(), parameters, {}, context);
  if (!shards) throw_missing_key(plan.get_route());
  return std::move(*shards);
}

void wait_for_overdue_rows(const PreparedPlan& plan, const ShardList& shards,
                           const ExecutionContext& context) {
  if (context.distribution == nullptr || !plan.get_route().conflict_action) return;
  const auto may_conflict = [&](const LockState& locks, SessionId holder_id) {
    return std::ranges::any_of(plan.get_plan().table_locks, [&](const TableLock& lock) {
      return lock.mode != LockMode::kAccessShare &&
             may_have_used_rows(locks, holder_id, lock.table_id, shards);
    });
  };
  wait_for_overdue_branches(*plan.get_route().conflict_action, may_conflict, context);
}

ExecutionResult repeat_nested_utility(const StatementData& statement, ExecutionContext& context,
                                      absl::FunctionRef<ExecutionResult()> run_locally) {
  const std::optional<Kind> kind = classify_utility(statement.shape->syntax);
  if (!kind) return run_locally();
  if (find_table_creation(statement.shape->syntax) != nullptr)
    throw_not_distributable("CREATE TABLE AS in a routine", "Use CREATE TABLE and INSERT.");
  if (!context.distribution->is_origin() || context.distribution->is_in_ddl()) {
    throw_not_distributable("DDL in a routine that a statement of every pair calls");
  }
  return run_and_repeat({.kind = *kind,
                         .text = statement.text,
                         .search_path = std::string(context.search_path),
                         .role_id = context.role_id,
                         .user_name = std::string(context.user_name),
                         .is_nested = true},
                        context, run_locally);
}

std::optional<std::span<const std::string_view>> route_statement(const StatementCall& call,
                                                                 BoundPlan& bound,
                                                                 ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  const PreparedPlan& plan = *bound.plan;
  const StatementRoute& route = plan.get_route();
  check_route(route, context);
  if (!distribution.is_origin()) return {};
  // A definition that is only prepared here may have sent the step, which must not be sent back.
  if (distribution.is_redirected()) check_snapshot(context);
  if (distribution.is_copy_continued) {
    route_copy_in_turn(context);
    return {};
  }
  const bool can_split = plan.get_plan().can_pause || route.is_plain_insert;
  const bool is_run = is_executed(call.statement.get_data().shape->syntax);
  const auto gather_rows = [&]() -> std::span<const std::string_view> {
    if (!is_run) return {};
    // After a later redirect, the query would claim other rows, and keep the locks of the first.
    if (route.conflict_action && route.writes_copied_table && !distribution.is_redirected() &&
        !distribution.gathers_keyed_queries)
      distribution.require_pair(kFirstPair);
    RepeatedStatement repetition = make_query_repetition(call, plan, context);
    repetition.page_size = distribution.page_size = choose_page_size(call, plan, context);
    repetition.is_opening_query = distribution.is_opening_query;
    const auto results = distribution.require_rows(std::move(repetition), context);
    if (!results.empty() && call.statement.get_data().shape->syntax.has_write_or_lock)
      distribution.row_quotas = decode_value<OperationResult>(results.front()).row_quotas;
    return results;
  };
  if (distribution.gathers_keyed_queries && can_split && route.first_table &&
      !distribution.is_only_pair(context))
    return gather_rows();
  if (auto shards =
          require_key_owner(route, plan.get_plan(), call.parameters, bound.literals, context)) {
    bound.shards = std::move(*shards);
    return {};
  }
  if (can_copy_in_turn(call, plan, context)) {
    route_copy_in_turn(context);
    return {};
  }
  if (can_split) return gather_rows();
  if (!route.is_partitionable_write || has_cascaded_statement_trigger(route, context))
    throw_missing_key(route);
  if (!is_run) return {};
  distribution.require_pair(kFirstPair);  // Two such statements then queue there.
  RepeatedStatement repetition = make_repetition(call, Kind::kWrite, context);
  repetition.choices.catalog_hash = hash_bound_objects(plan, context);
  distribution.add_operation(std::move(repetition), context);
  choose_write_order(plan, context);
  return {};
}

ExecutionResult SqlProcessor::execute_distributed(const Statement& statement,
                                                  std::span<const TypeId> parameter_types,
                                                  std::span<const Value> parameters,
                                                  const PauseOptions& pause,
                                                  ExecutionContext& context, RowSink& sink) {
  DistributionContext& distribution = *context.distribution;
  const auto execute = [&] {
    return execute_on_own_pair(statement, parameter_types, parameters, pause, context, sink);
  };
  const std::optional<Kind> kind = classify_utility(statement.data_->shape->syntax);
  // A pair that has left its database has an outdated catalog, and redirects the statement here.
  if (!has_query(statement.data_->shape->syntax)) distribution.get_step_map(context);
  if (kind && distribution.is_origin()) {
    const StatementCall call{statement, parameter_types, parameters};
    const auto run_on_all_pairs = [&] {
      return run_and_repeat(make_repetition(call, *kind, context), context, execute);
    };
    return find_table_creation(statement.data_->shape->syntax) != nullptr
               ? create_copied_table_as(call, context, run_on_all_pairs)
               : run_on_all_pairs();
  }

  ExecutionResult result;
  try {
    result = execute();
  } catch (const SqlException& exception) {
    const SqlState state = exception.get_error().sqlstate;
    if (!distribution.is_signal(state) && !state.code.starts_with("57")) check_snapshot(context);
    throw;
  }
  check_snapshot(context);
  // Once rows have been sent, the query could no longer start again.
  if (result.state && reads_local_snapshot(context)) distribution.require_locks();
  return result;
}

OperationResult SqlProcessor::run_remote_operations(std::span<const RemoteOperation> operations,
                                                    ExecutionContext& context) {
  OperationResult result;
  DataAccess& access = context.access;
  context.distribution->read_map(context);  // Waits if this pair's activation is still prepared.
  OverrideApplier override_applier(context.session);
  const auto repeat_statement = [&](const RepeatedStatement& repetition) {
    DistributionContext::lock_any_shard(context);
    Statement statement = parse_script(repetition.text).at(0);
    if (repetition.is_inner) statement = statement.get_inner_statement();
    if (repetition.kind == Kind::kRead &&
        find_table_creation(statement.data_->shape->syntax) != nullptr)
      statement = make_source_statement(statement);
    std::vector<Value> parameters;
    for (std::string_view bytes = repetition.parameters; !bytes.empty();) {
      read_stored_value(bytes, parameters.emplace_back());
    }
    DdlChoices choices = repetition.choices;
    choices.copied_value_hash = 0;
    const ScopedAssignment ddl_choices(context.distribution->ddl_choices,
                                       statement.is_ddl() ? &choices : nullptr);
    const ScopedAssignment search_path(context.search_path,
                                       std::string_view(repetition.search_path));
    const ScopedAssignment role(context.role_id, repetition.role_id);
    const ScopedAssignment user_name(context.user_name, std::string_view(repetition.user_name));
    const ScopedAssignment literal_settings(
        context.literal_settings, repetition.is_nested ? nullptr : context.literal_settings);
    context.is_sole_ddl = repetition.is_sole_ddl;
    if (repetition.kind == Kind::kRead && !statement.is_ddl()) {
      for (const auto& [table_id, hash] : repetition.layout_hashes) {
        const TablePtr table = CatalogReader(context).find_table(table_id);
        check_layout(table ? *table : TableDefinition{.name = std::to_string(to_integer(table_id))},
                     hash);
      }
      result.row_quotas = context.distribution->row_quotas = repetition.row_quotas;
      context.distribution->page_size = repetition.page_size;
      const ScopedAssignment opening(context.distribution->is_opening_query,
                                     repetition.is_opening_query);
      SettingNames read_names;
      const ScopedAssignment recording(context.distribution->read_setting_names, &read_names);
      result.fragment_rows =
          run_fragments(statement, repetition.parameter_types, parameters, context);
      if (!read_names.empty())
        result.returned_operations.emplace_back(read_setting_values(read_names, context));
      result.paused_scan = std::exchange(context.distribution->paused_scan, {});
      return;
    }
    std::optional<CatalogChanges> changes;
    if (repetition.kind == Kind::kDdl) {
      access.run_on_write_thread([&] { admit_object_ids(choices, context); });
      changes.emplace(context);
    }
    const auto check_binding = [&] {
      if (repetition.kind != Kind::kWrite || !choices.catalog_hash) return;
      const BoundPlan bound =
          plans_->bind_plan(*statement.data_, {repetition.parameter_types, parameters}, context);
      if (hash_bound_objects(*bound.plan, context) != choices.catalog_hash)
        throw_different_binding();
    };
    check_binding();
    const absl::Cleanup reset_callback = [&] {
      context.distribution->on_rows_written = nullptr;
      context.distribution->read_setting_names = nullptr;
    };
    if (is_sequential_write(operations) && !repetition.is_nested) {
      context.distribution->on_rows_written = [&](ExecutionContext& statement_context) {
        override_applier.finish_row_phase(statement_context);
      };
    }
    DiscardingSink sink;
    const ExecutionResult execution =
        execute_statement(statement, repetition.parameter_types, parameters, {}, context, sink);
    override_applier.check_after_trigger_reads();
    if (choices.copied_value_hash != repetition.choices.copied_value_hash) {
      throw_not_distributable(
          "filling a column of a copied table with values that differ between pairs",
          "Add the column without a default, and fill it with UPDATE.");
    }
    check_binding();
    if (changes) changes->check_hash(choices.catalog_hash);
    if (repetition.kind == Kind::kWrite) result.row_count += execution.row_count.value_or(0);
  };
  if (context.distribution->is_origin()) run_returned_assignments(operations, context);
  std::optional<RowBatchApplier> applier;
  const Overloaded dispatch_operation{
      [&](const RepeatedStatement& repetition) {
        // The DDL of a trigger must not invalidate the entries that earlier actions have queued.
        std::vector<TreeId> used_ids;
        if (applier) used_ids = applier->list_used_objects();
        used_ids.insert(used_ids.end(), context.cursor_object_ids.begin(),
                        context.cursor_object_ids.end());
        const ScopedAssignment<std::span<const TreeId>> use_ids(context.cursor_object_ids,
                                                                used_ids);
        repeat_statement(repetition);
      },
      [&](const SettingOverrides& overrides) { override_applier.apply_overrides(overrides); },
      [&](const auto& operation) {
        access.run_on_write_thread([&] { run_operation(operation, context); });
      },
      [&](const RowBatch& batch) { applier->apply_batch(batch); },
      [&](const PausedScan& scan) {
        ScanPage page = read_next_page(scan, *plans_, context);
        result.fragment_rows.push_back(std::move(page.rows));
        result.paused_scan = std::move(page.paused_scan);
      },
      [&](const ClockRead& read) {
        result.clock_time = access.run_on_write_thread([&] { return read_clock(read, context); });
      },
      [&](const ForwardedNotification& message) {
        send_notification(message.channel, message.payload, context);
      },
      [&](const SequenceRead& read) {
        result.sequence = {read.sequence_id, read_sequence_position(read.sequence_id, context)};
      },
      [&](const SequenceAssignment& assignment) {
        if (!context.distribution->is_origin()) merge_assignment(assignment, context);
      }};
  const auto run_operations = [&] {
    for (const RemoteOperation& operation : operations) {
      std::visit(dispatch_operation, operation);
      access.advance_command();
    }
  };
  const auto is_row_batch = [](const RemoteOperation& operation) {
    return std::holds_alternative<RowBatch>(operation);
  };
  if (std::ranges::none_of(operations, is_row_batch)) {
    run_operations();
  } else {
    access.run_on_write_thread([&] {
      const absl::Cleanup destroy_applier = [&] { applier.reset(); };
      applier.emplace(context, result);
      run_operations();
      applier->finish_statements();
    });
  }
  override_applier.apply_overrides({});
  if (context.distribution->is_origin()) return result;
  std::ranges::move(take_returned_operations(context),
                    std::back_inserter(result.returned_operations));
  return result;
}

}  // namespace holdfast::sql
