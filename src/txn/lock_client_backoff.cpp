// The lock request of LockClient that leaves the queue instead of blocking later requests for long.

#include <algorithm>

#include "txn/lock_client.h"
#include "txn/provisional_lock.h"

namespace holdfast {
namespace {

constexpr Duration kAttemptInterval = std::chrono::milliseconds(100);

using Holder = LockBackoff::Holder;

absl::flat_hash_set<Holder> list_conflicting_holders(const TransactionManager& manager,
                                                     SessionId session_id,
                                                     const LockRequest& request) {
  absl::flat_hash_set<Holder> holders;
  manager.locks.get_state().find_conflicting_holders(session_id, request, [&](SessionId holder_id) {
    holders.insert(manager.locks.get_state().find_session(holder_id)->transaction_number);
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
    pause_attempts(space, key, backoff.wait_time);
  }
}

bool LockClient::wait_for_current_holders(TreeId space, std::string_view key, LockMode mode,
                                          absl::FunctionRef<void()> prepare_attempt) {
  task_.assert_write_thread();
  const auto list_holders = [&]() HOLDFAST_ON_WRITE_THREAD {
    return list_conflicting_holders(
        task_.get_manager(), task_.get_session_id(),
        {space, mode, LockScope::kTransaction, LockTarget::make_key(key)});
  };
  const absl::flat_hash_set<Holder> first_holders = list_holders();
  for (Duration wait_time{};; wait_time += kAttemptInterval) {
    prepare_attempt();
    // Without a timeout, an attempt that is not granted at once only looks for a deadlock.
    LockBackoff backoff{.timeout = Duration::zero(), .blockers = first_holders};
    if (try_lock_key_with_backoff(space, key, mode, backoff)) return true;
    if (std::ranges::none_of(list_holders(),
                             [&](const Holder& holder) { return first_holders.contains(holder); }))
      return false;
    pause_attempts(space, key, wait_time);
  }
}

void LockClient::pause_attempts(TreeId space, std::string_view key, Duration wait_time) {
  if (lock_timeout_ != Duration::zero() && wait_time >= lock_timeout_) throw_lock_timeout();
  // Followers must know that the session waits. This inactive waiter delays only requests that
  // also conflict with the caller's lock.
  task_.get_manager().locks.reserve_queue_position(
      task_.get_session_id(), {space, LockMode::kAccessShare, LockScope::kTransaction,
                               LockTarget::make_key(key), kProvisionalNumber});
  task_.sleep_for(kAttemptInterval);
  task_.get_manager().locks.cancel_wait(task_.get_session_id());
}

void LockClient::release_provisional_lock() {
  task_.assert_write_thread();
  task_.get_manager().locks.cancel_wait(task_.get_session_id());
  task_.get_manager().locks.release_transaction_locks(task_.get_session_id(), kProvisionalNumber);
}

}  // namespace holdfast
