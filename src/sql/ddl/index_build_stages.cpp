#include "sql/ddl/index_build_stages.h"

#include <algorithm>
#include <utility>

#include "sql/ddl/concurrent_index_build.h"
#include "sql/distribution/distribution_context.h"
#include "txn/index_build_gate.h"
#include "txn/vote_pause.h"

namespace holdfast::sql {
namespace {

using Kind = IndexStage::Kind;

// A pair throttles its writers only during its own steps, so those of several pairs can outpace the
// build together. kLockTable follows once one of these bounds shows that.
constexpr Duration kMaxRoundTimeout = std::chrono::milliseconds(1500);
constexpr std::uint8_t kMaxGrowthCount = 3;

// Returns whether the stage has succeeded.
bool run_build_stage(const IndexStage& stage, ConcurrentIndexBuild& build,
                     std::optional<StagedIndexBuild>& staged_build) {
  if (stage.kind == Kind::kLockTable) {
    build.finish_under_table_lock();
    staged_build.reset();
    return true;
  }
  if (stage.kind == Kind::kCloseGate &&
      build.try_finish_behind_gate(std::max(stage.round_timeout, kIndexGateTimeout),
                                   stage.round_timeout)) {
    staged_build->indexed_sequence = build.get_indexed_sequence();
    return true;
  }
  if (stage.kind == Kind::kWait) build.wait_for_writers();
  if (stage.kind == Kind::kCatchUp) build.catch_up();
  staged_build->indexed_sequence = build.suspend_build();
  return stage.kind != Kind::kCloseGate;
}

// Admits the commits that kPause or kCloseGate has stopped.
void admit_commits(DataAccess& access) {
  access.assert_write_thread();
  end_vote_pause(access.get_manager(), access.get_session_id());
  access.get_locks().release_provisional_lock();
}

IndexStageResult run_stage(const IndexStage& stage, ExecutionContext& context) {
  DataAccess& access = context.access;
  EventLoop& loop = access.get_scheduler().get_loop();
  const TimePoint start_time = loop.get_time();
  if (stage.kind == Kind::kPause) {
    start_vote_pause(access, std::max(stage.round_timeout, kIndexGateTimeout));
    return {};
  }
  if (stage.kind != Kind::kCloseGate) admit_commits(access);
  // IF NOT EXISTS may have skipped the build on this pair alone, during a repair.
  std::optional<StagedIndexBuild>& staged_build = context.distribution->index_build;
  if (!staged_build) return {};
  try {
    CatalogEditor editor(context);
    const TablePtr table = editor.open_reader().find_table(staged_build->table_id);
    if (!table || table->find_index(staged_build->index_id) == nullptr) return {};  // Rolled back.
    ConcurrentIndexBuild build(editor, *table, staged_build->index_id,
                               staged_build->indexed_sequence);
    const bool has_succeeded = run_build_stage(stage, build, staged_build);
    return {loop.get_time() - start_time, !has_succeeded};
  } catch (const SqlException&) {
    admit_commits(access);
    throw;
  }
}

// Returns the stage that follows a kCatchUp whose slowest pair has taken `run_time`.
Kind choose_stage_after_catch_up(IndexStageContinuation& continuation, Duration run_time) {
  const std::optional<Duration> last_time =
      std::exchange(continuation.last_catch_up_time, run_time);
  if (run_time > continuation.stage.round_timeout && (!last_time || run_time < *last_time))
    return Kind::kCatchUp;
  if (run_time > kMaxRoundTimeout)
    return ++continuation.growth_count < kMaxGrowthCount ? Kind::kCatchUp : Kind::kLockTable;
  return continuation.can_use_gate && continuation.stage.round_timeout <= kMaxRoundTimeout
             ? Kind::kPause
             : Kind::kLockTable;
}

Kind abandon_gates(IndexStageContinuation& continuation, DataAccess& access) {
  admit_commits(access);
  continuation.stage.round_timeout += continuation.stage.round_timeout / 2;
  continuation.last_catch_up_time.reset();
  return Kind::kWait;
}

// Runs the first pair's part, and returns the next stage of the other pairs, if any. The first pair
// follows them in the stages before kCloseGate, and precedes them from there on.
std::optional<Kind> advance_stages(IndexStageContinuation& continuation,
                                   ExecutionContext& context) {
  const IndexStageResult other_result = std::exchange(context.distribution->index_stage_result, {});
  const auto run_own_stage = [&](Kind kind) {
    return run_stage({kind, continuation.stage.round_timeout}, context);
  };
  switch (continuation.stage.kind) {
    case Kind::kScan:
      return Kind::kWait;
    case Kind::kWait:
      run_own_stage(Kind::kWait);
      return Kind::kCatchUp;
    case Kind::kCatchUp: {
      const Duration own_time = run_own_stage(Kind::kCatchUp).run_time;
      const Kind kind =
          choose_stage_after_catch_up(continuation, std::max(own_time, other_result.run_time));
      if (kind == Kind::kLockTable) run_own_stage(kind);
      return kind;
    }
    case Kind::kPause:
      run_own_stage(Kind::kPause);
      return run_own_stage(Kind::kCloseGate).has_failed
                 ? abandon_gates(continuation, context.access)
                 : Kind::kCloseGate;
    case Kind::kCloseGate:
      if (other_result.has_failed) return abandon_gates(continuation, context.access);
      return std::nullopt;
    case Kind::kLockTable:
      return std::nullopt;
  }
  HOLDFAST_UNREACHABLE();
}

}  // namespace

// A routine continues in the same step, and needs the complete index.
bool choose_index_stages(ExecutionContext& context) {
  DistributionContext* distribution = context.distribution;
  if (distribution == nullptr || !distribution->is_in_ddl()) return false;
  bool& has_stages = distribution->ddl_choices->has_index_stages;
  if (distribution->is_origin())
    has_stages = context.caller == nullptr && distribution->lock_pair_list(context);
  return has_stages;
}

void start_index_stages(const StagedIndexBuild& build, ExecutionContext& context) {
  context.distribution->index_build = build;
  if (!context.distribution->is_origin()) return;
  context.distribution->set_continuation(IndexStageContinuation{
      .stage = {Kind::kScan, kFirstFinalRoundTimeout}, .can_use_gate = context.is_sole_ddl});
}

void run_operation(const IndexStage& stage, ExecutionContext& context) {
  context.distribution->add_operation(kFirstPair, run_stage(stage, context));
}

void run_operation(const IndexStageResult& result, ExecutionContext& context) {
  IndexStageResult& worst_result = context.distribution->index_stage_result;
  worst_result.run_time = std::max(worst_result.run_time, result.run_time);
  worst_result.has_failed |= result.has_failed;
}

void run_operation(IndexStageContinuation continuation, ExecutionContext& context) {
  const std::optional<Kind> kind = advance_stages(continuation, context);
  if (!kind) return;
  continuation.stage.kind = *kind;
  context.distribution->add_operation(continuation.stage, context);
  context.distribution->set_continuation(continuation);
}

}  // namespace holdfast::sql
