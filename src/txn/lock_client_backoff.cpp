// The lock request of LockClient that leaves the queue instead of blocking later requests for long.

#include <algorithm>

#include "txn/lock_client.h"

namespace holdfast {
namespace {

constexpr Duration kAttemptInterval = std::chrono::milliseconds(100);
// No other lock has this number, so a release from it affects none.
constexpr SavepointNumber kProvisionalNumber{UINT64_MAX};

using Holder = LockBackoff::Holder;

std::set<Holder> list_conflicting_holders(const TransactionManager& manager, SessionId session_id,
                                          const LockRequest& request) {
  std::set<Holder> holders;
  manager.locks.get_state().find_conflicting_holders(session_id, request, [&](SessionId holder_id) {
    const Transaction* transaction = manager.versions.get_table().find_transaction(holder_id);
    holders.emplace(holder_id, transaction != nullptr ? transaction->id : WriteId{});
    return false;
  });
  return holders;
}

}  // namespace

bool LockClient::try_lock_key_with_backoff(TreeId space, std::string_view key, LockMode mode,
                                           LockBackoff& backoff) {
  task_.assert_write_thread();
  const LockRequest request{space, mode, LockScope::kTransaction, LockTarget::make_key(key),
                            kProvisionalNumber};
  // While a known blocker remains, an attempt only looks for a deadlock.
  const bool has_known_blocker = std::ranges::any_of(
      list_conflicting_holders(task_.get_manager(), task_.get_session_id(), request),
      [&](const Holder& holder) { return backoff.blockers.contains(holder); });
  const LockResult result = task_.get_manager().locks.acquire_lock(
      task_.get_session_id(), request, WaitPolicy::kWait, task_.get_interrupts().get_signal());
  if (result == LockResult::kGranted ||
      wait_for_grant(has_known_blocker ? Duration::zero() : backoff.timeout)) {
    backoff.blockers.clear();
    return true;
  }
  task_.get_manager().locks.cancel_wait(task_.get_session_id());
  if (!has_known_blocker) {
    backoff.blockers =
        list_conflicting_holders(task_.get_manager(), task_.get_session_id(), request);
    backoff.wait_time += backoff.timeout;
    backoff.timeout += backoff.timeout / 2;
  }
  return false;
}

void LockClient::lock_key_with_backoff(TreeId space, std::string_view key, LockMode mode,
                                       absl::FunctionRef<void()> prepare_attempt) {
  task_.assert_write_thread();
  for (LockBackoff backoff;; backoff.wait_time += kAttemptInterval) {
    prepare_attempt();
    if (try_lock_key_with_backoff(space, key, mode, backoff)) return;
    if (lock_timeout_ != Duration::zero() && backoff.wait_time >= lock_timeout_)
      throw_lock_timeout();
    // Followers must know that the session waits. This inactive waiter delays only requests that
    // also conflict with the caller's lock.
    task_.get_manager().locks.reserve_queue_position(
        task_.get_session_id(), {space, LockMode::kAccessShare, LockScope::kTransaction,
                                 LockTarget::make_key(key), kProvisionalNumber});
    task_.sleep_for(kAttemptInterval);
    task_.get_manager().locks.cancel_wait(task_.get_session_id());
  }
}

void LockClient::release_provisional_lock() {
  task_.assert_write_thread();
  task_.get_manager().locks.cancel_wait(task_.get_session_id());
  task_.get_manager().locks.release_transaction_locks(task_.get_session_id(), kProvisionalNumber);
}

}  // namespace holdfast
