// The lock request of DataAccess that leaves the queue instead of blocking later requests for long.

#include <algorithm>

#include "txn/data_access.h"

namespace holdfast {
namespace {

constexpr Duration kFirstAttemptTimeout = std::chrono::milliseconds(20);
constexpr Duration kAttemptInterval = std::chrono::milliseconds(100);
// No other lock has this number, so a release from it affects none.
constexpr SavepointNumber kProvisionalNumber{UINT64_MAX};

// The second member tells a session's transactions apart. It is 0 before the first write.
using Holder = std::pair<SessionId, WriteId>;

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

void DataAccess::lock_key_with_backoff(TreeId space, std::string_view key, LockMode mode,
                                       absl::FunctionRef<void()> prepare_attempt) {
  HOLDFAST_CHECK(is_on_write_thread());
  const LockRequest request{space, mode, LockScope::kTransaction, LockTarget::make_key(key),
                            kProvisionalNumber};
  Duration timeout = kFirstAttemptTimeout;
  std::set<Holder> blockers;  // Of the last attempt that used its timeout.
  for (Duration wait_time{};; wait_time += kAttemptInterval) {
    prepare_attempt();
    // While a known blocker remains, an attempt only looks for a deadlock.
    const bool has_known_blocker =
        std::ranges::any_of(list_conflicting_holders(manager_, session_id_, request),
                            [&](const Holder& holder) { return blockers.contains(holder); });
    const LockResult result = manager_.locks.acquire_lock(session_id_, request, WaitPolicy::kWait,
                                                          thread_.interrupts->get_signal());
    if (result == LockResult::kGranted ||
        wait_for_grant(has_known_blocker ? Duration::zero() : timeout))
      return;
    manager_.locks.cancel_wait(session_id_);
    if (!has_known_blocker) {
      blockers = list_conflicting_holders(manager_, session_id_, request);
      wait_time += timeout;
      timeout += timeout / 2;
    }
    if (lock_timeout_ != Duration::zero() && wait_time >= lock_timeout_) throw_lock_timeout();
    // Followers must know that the session waits. This inactive waiter delays only requests that
    // also conflict with the caller's lock.
    manager_.locks.reserve_queue_position(
        session_id_, {space, LockMode::kAccessShare, LockScope::kTransaction, request.target,
                      kProvisionalNumber});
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
