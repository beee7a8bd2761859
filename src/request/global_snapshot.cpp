#include "request/global_snapshot.h"

#include <algorithm>

#include "txn/commit_decisions.h"

namespace holdfast {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(100);

bool has_decided_branch(const TransactionManager& manager,
                        const UndecidedIdsByPair& undecided_ids) {
  return std::ranges::any_of(
      list_prepared_branches(manager), [&](const CommitReference& reference) {
        // A pair that has just left or joined the database has not paused, and may have decided.
        const auto entry = undecided_ids.find(reference.coordinator);
        if (entry == undecided_ids.end()) return true;
        const UndecidedIds& ids = entry->second;
        return reference.transaction_id < ids.next_id &&
               std::ranges::count(ids.open_ids, reference.transaction_id) == 0;
      });
}

UndecidedIds list_undecided_ids(const TransactionIdTable& table) {
  UndecidedIds ids{.next_id = table.get_next_id()};
  for (const auto& [session_id, id] : table.get_state().open_ids) {
    if (!is_prepared_holder(session_id)) ids.open_ids.push_back(id);
  }
  return ids;
}

}  // namespace

SnapshotAnswer run_snapshot_stage(CommitCoordinator& commits, Session& session,
                                  const SnapshotWork& work) {
  SnapshotAnswer answer;
  session.handle->call_write_thread([&](Interrupts&) {
    TransactionManager& manager = session.handle->get_link().get_manager();
    const auto wait_while = [&](const auto& is_blocked) {
      while (commits.is_paused_by(session.id) && is_blocked())
        manager.scheduler.sleep_for(kPollInterval);
    };
    if (work.stage == SnapshotStage::kPause) {
      commits.pause_commits(session.id);
      const auto pending_lsns = manager.versions.get_pending_commit_lsns();
      const Lsn last_lsn = pending_lsns.empty() ? Lsn{} : pending_lsns.back();
      wait_while([&] { return manager.versions.get_published_lsn() < last_lsn; });
      answer.undecided_ids[session.distribution->get_own_pair()] =
          list_undecided_ids(manager.versions.get_transaction_ids());
    } else if (work.stage == SnapshotStage::kTake) {
      wait_while([&] { return has_decided_branch(manager, work.undecided_ids); });
    }
    answer.is_paused = commits.is_paused_by(session.id);
    if (work.stage >= SnapshotStage::kResume) commits.resume_commits(session.id);
  });
  if (work.stage == SnapshotStage::kTake) {
    const DataAccess access(*session.handle, {});
    const CommitSequence sequence = access.get_reader().get_snapshot_sequence();
    session.transaction.edit().snapshot_sequence = sequence;
    session.snapshot_pin = session.handle->get_link().pin_snapshot(sequence);
  }
  return answer;
}

bool needs_global_snapshot(const Session& session) {
  const TransactionState& transaction = *session.transaction;
  return transaction.block_state >= BlockState::kExplicit && session.identity->is_routed &&
         (transaction.is_deferrable ||
          transaction.isolation_level == sql::IsolationLevel::kRepeatableRead) &&
         transaction.concurrency_mode != sql::ConcurrencyMode::kTwoPhaseLocking &&
         session.is_permanently_read_only();
}

}  // namespace holdfast
