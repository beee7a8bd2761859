#include "sql/plan_dispatch.h"

#include <absl/cleanup/cleanup.h>

#include "sql/executor/speculation.h"
#include "sql/plan_locking.h"
#include "sql/plan_properties.h"
#include "sql/routine_runner.h"

namespace holdfast::sql {

bool needs_write_thread(const StatementPlan& plan, const ExecutionContext& context) {
  const PlanEffects& effects = plan.effects;
  if (effects.uses_shared_state || plan.command != CommandKind::kSelect || has_nested_write(plan))
    return true;
  // Each statement of the routine records its own list.
  if (effects.calls_volatile_routine && plan.scanned_tree_ids.empty()) return false;
  if (effects.scans_catalog && plan.scanned_tree_ids.empty()) return false;
  return context.concurrency_mode == ConcurrencyMode::kTwoPhaseLocking &&
                 !is_in_snapshot_phase(context)
             ? effects.may_read_many_ranges || !effects.scans_range
             : effects.locks_rows;
}

bool run_on_best_thread(ExecutablePlan& plan, const PauseOptions& pause, ExecutionContext& context,
                        RowSink& sink, absl::FunctionRef<bool(RowSink&)> run) {
  const bool allows_list = std::exchange(context.allows_write_list, false) &&
                           !context.can_end_transaction &&
                           !(pause.has_row_limit && plan.get_plan().can_pause);
  if (!needs_write_thread(plan.get_plan(), context) || context.access.find_write_list() != nullptr)
    return run(sink);
  bool result = false;
  const absl::Cleanup discard_values = [&] {
    if (!context.access.is_on_write_thread()) context.access.get_writer().discard_drawn_values();
  };
  if (allows_list) context.access.pace_round_trips();
  if (allows_list && try_run_speculatively(plan.get_speculation_backoff(), context, sink,
                                           [&](RowSink& buffer) { result = run(buffer); }))
    return result;
  // The first run may have started the snapshot phase.
  if (!needs_write_thread(plan.get_plan(), context)) return run(sink);
  // Only an SqlException propagates from the write thread.
  std::optional<TransactionEnd> transaction_end;
  context.access.run_on_write_thread([&] {
    try {
      result = run(sink);
    } catch (TransactionEnd& end) {
      transaction_end = std::move(end);
    }
  });
  if (transaction_end) throw TransactionEnd(std::move(*transaction_end));
  return result;
}

}  // namespace holdfast::sql
