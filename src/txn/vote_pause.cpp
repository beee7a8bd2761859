#include "txn/vote_pause.h"

#include <algorithm>

#include "txn/system_trees.h"

namespace holdfast {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(1);
// A pause covers its own wait, that of the slowest other pair, and the work that follows.
constexpr int kPauseTimeoutFactor = 3;
constexpr Duration kMaxPauseTime = std::chrono::seconds(1);

// In kShardLockSpace. Shared by the transactions that have passed the pauses.
constexpr std::string_view kPassageLockKey = "v";

bool has_coordinator(DataAccess& access) {
  bool has_holder = false;
  access.get_locks().get_lock_state().find_conflicting_holders(
      access.get_session_id(),
      {kShardLockSpace, LockMode::kAccessExclusive, LockScope::kTransaction,
       LockTarget::make_key(kPassageLockKey)},
      [&](SessionId) { return has_holder = true; });
  return has_holder;
}

}  // namespace

void start_vote_pause(DataAccess& access, Duration timeout) {
  access.assert_write_thread();
  EventLoop& loop = access.get_scheduler().get_loop();
  const TimePoint start_time = loop.get_time();
  access.get_manager().vote_pause_deadlines[access.get_session_id()] =
      start_time + std::min(kPauseTimeoutFactor * timeout, kMaxPauseTime);
  while (has_coordinator(access) && loop.get_time() < start_time + timeout)
    access.sleep_for(kPollInterval);
}

void end_vote_pause(TransactionManager& manager, SessionId session_id) {
  manager.vote_pause_deadlines.erase(session_id);
}

void pass_vote_pauses(TransactionManager& manager, SessionId session_id) {
  end_vote_pause(manager, session_id);
  if (has_passed_vote_pauses(manager, session_id)) return;
  EventLoop& loop = manager.scheduler.get_loop();
  // The pauses of several sessions may overlap without end.
  for (const TimePoint deadline = loop.get_time() + kMaxPauseTime; loop.get_time() < deadline;) {
    absl::erase_if(manager.vote_pause_deadlines,
                   [&](const auto& entry) { return entry.second <= loop.get_time(); });
    if (manager.vote_pause_deadlines.empty()) break;
    manager.scheduler.sleep_for(kPollInterval);
  }
  Interrupts interrupts(manager.scheduler);
  DataAccess(manager, session_id, interrupts)
      .get_locks()
      .lock_key(kShardLockSpace, kPassageLockKey, LockMode::kAccessShare);
}

bool has_passed_vote_pauses(const TransactionManager& manager, SessionId session_id) {
  return manager.locks.get_state().is_held(
      session_id, {kShardLockSpace, LockMode::kAccessShare, LockScope::kTransaction,
                   LockTarget::make_key(kPassageLockKey)});
}

}  // namespace holdfast
