#include "txn/index_build_gate.h"

#include <vector>

#include "txn/table_lock_key.h"

namespace holdfast {
namespace {

constexpr Duration kCommitPollInterval = std::chrono::microseconds(200);

std::vector<SessionId> list_writers(DataAccess& access, TreeId table_id) {
  const std::string key = make_table_lock_key(table_id);
  std::vector<SessionId> writer_ids;
  access.get_locks().get_lock_state().find_conflicting_holders(
      access.get_session_id(),
      {kTableLockSpace, LockMode::kShare, LockScope::kTransaction, LockTarget::make_key(key)},
      [&](SessionId writer_id) {
        writer_ids.push_back(writer_id);
        return false;
      });
  return writer_ids;
}

// Unlike a branch, such a transaction may stay prepared for any time.
bool has_writer_prepared_by_client(DataAccess& access, TreeId table_id) {
  access.assert_write_thread();
  const PreparedTransactionTable& table = access.get_manager().versions.get_prepared_transactions();
  return std::ranges::any_of(list_writers(access, table_id), [&](SessionId writer_id) {
    const PreparedTransaction* transaction = table.find_by_holder(writer_id);
    return transaction != nullptr && transaction->description.coordinator.empty();
  });
}

// The commit of one of `writer_ids` may prepare its transaction, which then has another id.
bool wait_for_commits(DataAccess& access, TreeId table_id, std::vector<SessionId> writer_ids,
                      Duration timeout) {
  access.assert_write_thread();
  const TransactionManager& manager = access.get_manager();
  const auto is_behind_gate = [&](SessionId writer_id) {
    return !manager.sessions_past_index_gates.contains(writer_id) &&
           !manager.versions.has_written_system_tree(writer_id, kCommitOutcomeTree);
  };
  EventLoop& loop = manager.scheduler.get_loop();
  for (const TimePoint deadline = loop.get_time() + timeout;;) {
    std::erase_if(writer_ids, is_behind_gate);
    if (writer_ids.empty()) {
      if (std::ranges::none_of(list_writers(access, table_id), is_prepared_holder)) return true;
      if (has_writer_prepared_by_client(access, table_id)) return false;
    }
    if (loop.get_time() >= deadline) return false;
    access.sleep_for(kCommitPollInterval);
  }
}

}  // namespace

bool try_close_index_gate(DataAccess& access, IndexBuildId build_id, Duration timeout) {
  access.assert_write_thread();
  LockBackoff backoff;
  if (has_writer_prepared_by_client(access, build_id.table_id) ||
      !access.get_locks().try_lock_key_with_backoff(
          kIndexBuildLockSpace, make_index_build_key(build_id), kIndexGateMode, backoff))
    return false;
  std::vector<SessionId> writer_ids = list_writers(access, build_id.table_id);
  std::erase_if(writer_ids, is_prepared_holder);
  for (const SessionId writer_id : writer_ids)
    access.get_manager().locks.mark_for_index_build(writer_id, build_id);
  if (wait_for_commits(access, build_id.table_id, std::move(writer_ids), timeout)) return true;
  access.get_locks().release_provisional_lock();
  return false;
}

}  // namespace holdfast
