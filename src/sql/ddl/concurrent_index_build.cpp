#include "sql/ddl/concurrent_index_build.h"

#include <algorithm>
#include <utility>

#include "sql/ddl/index_build_stages.h"
#include "sql/ddl/table_data.h"
#include "sql/distribution/lock_polling.h"
#include "txn/index_build_gate.h"
#include "txn/table_lock_key.h"

namespace holdfast::sql {

void build_index_concurrently(CatalogEditor& editor, const TableDefinition& table,
                              ObjectId index_id) {
  ExecutionContext& context = editor.get_context();
  const bool has_stages = choose_index_stages(context);
  ConcurrentIndexBuild build(editor, table, index_id, std::nullopt);
  build.scan_table();
  if (has_stages) {
    start_index_stages({table.id, index_id, build.suspend_build()}, context);
  } else if (context.is_sole_ddl) {
    build.finish_behind_gate();
  } else {
    build.finish_under_table_lock();
  }
}

ConcurrentIndexBuild::ConcurrentIndexBuild(CatalogEditor& editor, const TableDefinition& table,
                                           ObjectId index_id,
                                           std::optional<CommitSequence> indexed_sequence)
    : context_(editor.get_context()),
      build_id_{table.id, table.find_index(index_id)->tree_id},
      builder_(editor, table, *table.find_index(index_id)),
      throttle_(access_, table.id),
      registration_(access_, table.tree_id),
      changes_(access_, table.tree_id, indexed_sequence, [this] { release_expired_lock(); }) {
  access_.get_locks().release_provisional_lock();
}

void ConcurrentIndexBuild::scan_table() {
  throttle_.start_round(changes_);
  registration_.get_progress().round_start_time = loop_.get_time();
  builder_.add_all_rows(
      [&](IndexBuilder::RowVisitor visit) {
        changes_.visit_snapshot([&](const Entry& row) {
          visit(row);
          count_steps(ChangeFeed::kStepCountPerChange);
        });
      },
      [&](std::size_t entry_count) { count_steps(entry_count); });
  registration_.get_progress().round_start_time.reset();
}

void ConcurrentIndexBuild::catch_up() {
  for (std::size_t row_count = apply_changes(); row_count > 0;) {
    const std::size_t previous_row_count = std::exchange(row_count, apply_changes());
    if (row_count >= previous_row_count) break;
  }
}

bool ConcurrentIndexBuild::wait_for_writers() {
  const std::string key = make_table_lock_key(build_id_.table_id);
  const auto probe_deadlock = make_deadlock_probe(key, LockMode::kShare, context_);
  return access_.get_locks().wait_for_current_holders(kTableLockSpace, key, LockMode::kShare, [&] {
    catch_up();
    throttle_.transfer_lock();
    probe_deadlock();
  });
}

bool ConcurrentIndexBuild::try_finish_behind_gate(Duration gate_timeout, Duration round_timeout) {
  return try_close_index_gate(access_, build_id_, gate_timeout) && run_final_round(round_timeout);
}

void ConcurrentIndexBuild::finish_behind_gate() {
  repeat_final_round([&] {
    while (!wait_for_writers() && !try_close_index_gate(access_, build_id_, kIndexGateTimeout)) {
    }
  });
}

void ConcurrentIndexBuild::finish_under_table_lock() {
  const std::string key = make_table_lock_key(build_id_.table_id);
  LockClient& locks = access_.get_locks();
  repeat_final_round([&] {
    const auto probe_deadlock = make_deadlock_probe(key, LockMode::kShare, context_);
    locks.lock_key_with_backoff(kTableLockSpace, key, LockMode::kShare, [&] {
      catch_up();
      throttle_.transfer_lock();
      probe_deadlock();
    });
  });
  lock_table(access_, build_id_.table_id, LockMode::kShare);
  locks.release_provisional_lock();
}

CommitSequence ConcurrentIndexBuild::suspend_build() {
  throttle_.transfer_lock();
  access_.get_locks().release_provisional_lock();
  changes_.record_inserts_until_end();
  return get_indexed_sequence();
}

std::size_t ConcurrentIndexBuild::apply_changes() {
  access_.advance_command();
  throttle_.start_round(changes_);
  registration_.get_progress().round_start_time = loop_.get_time();
  const std::size_t row_count =
      changes_.advance_snapshot([&](const Entry& row) { builder_.remove_row(row); },
                                [&](const Entry& row) { builder_.add_row(row); },
                                [&](std::size_t step_count) { count_steps(step_count); });
  registration_.get_progress().round_start_time.reset();
  return row_count;
}

void ConcurrentIndexBuild::count_steps(std::size_t step_count) {
  registration_.get_progress().applied_step_count += step_count;
  if (!lock_deadline_) throttle_.count_applied_steps(changes_, step_count);
}

void ConcurrentIndexBuild::release_expired_lock() {
  if (!lock_deadline_ || loop_.get_time() < *lock_deadline_) return;
  access_.get_locks().release_provisional_lock();
  lock_deadline_.reset();
}

bool ConcurrentIndexBuild::run_final_round(Duration timeout) {
  lock_deadline_ = loop_.get_time() + std::max(timeout, throttle_.get_hold_timeout());
  apply_changes();
  return lock_deadline_.has_value();
}

// One round must complete under the lock. Its timeout grows, because the throttle cannot make a
// round smaller than the transactions that it admits at a time.
void ConcurrentIndexBuild::repeat_final_round(absl::FunctionRef<void()> stop_commits) {
  for (Duration timeout = kFirstFinalRoundTimeout;; timeout += timeout / 2) {
    stop_commits();
    if (run_final_round(timeout)) return;
  }
}

}  // namespace holdfast::sql
