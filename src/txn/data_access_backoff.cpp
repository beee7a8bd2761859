// The lock request of DataAccess that leaves the queue instead of blocking later requests for long.

#include <algorithm>

#include "txn/data_access.h"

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

bool DataAccess::try_lock_key_with_backoff(TreeId space, std::string_view key, LockMode mode,
                                           LockBackoff& backoff) {
  HOLDFAST_CHECK(is_on_write_thread());
  const LockRequest request{space, mode, LockScope::kTransaction, LockTarget::make_key(key),
                            kProvisionalNumber};
  // While a known blocker remains, an attempt only looks for a deadlock.
  const bool has_known_blocker =
      std::ranges::any_of(list_conflicting_holders(manager_, session_id_, request),
                          [&](const Holder& holder) { return backoff.blockers.contains(holder); });
  const LockResult result = manager_.locks.acquire_lock(session_id_, request, WaitPolicy::kWait,
                                                        thread_.interrupts->get_signal());
  if (result == LockResult::kGranted ||
      wait_for_grant(has_known_blocker ? Duration::zero() : backoff.timeout)) {
    backoff.blockers.clear();
    return true;
  }
  manager_.locks.cancel_wait(session_id_);
  if (!has_known_blocker) {
    backoff.blockers = list_conflicting_holders(manager_, session_id_, request);
    backoff.wait_time += backoff.timeout;
    backoff.timeout += backoff.timeout / 2;
  }
  return false;
}

void DataAccess::lock_key_with_backoff(TreeId space, std::string_view key, LockMode mode,
                                       absl::FunctionRef<void()> prepare_attempt) {
  for (LockBackoff backoff;; backoff.wait_time += kAttemptInterval) {
    prepare_attempt();
    if (try_lock_key_with_backoff(space, key, mode, backoff)) return;
    if (lock_timeout_ != Duration::zero() && backoff.wait_time >= lock_timeout_)
      throw_lock_timeout();
    // Followers must know that the session waits. This inactive waiter delays only requests that
    // also conflict with the caller's lock.
    manager_.locks.reserve_queue_position(session_id_,
                                          {space, LockMode::kAccessShare, LockScope::kTransaction,
                                           LockTarget::make_key(key), kProvisionalNumber});
    sleep_for(kAttemptInterval);
    manager_.locks.cancel_wait(session_id_);
  }
}

void DataAccess::release_provisional_lock() {
  HOLDFAST_CHECK(is_on_write_thread());
  manager_.locks.cancel_wait(session_id_);
  manager_.locks.release_transaction_locks(session_id_, kProvisionalNumber);
}

}  // namespace holdfast
