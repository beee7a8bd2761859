#include "txn/lock_claims.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>

#include "txn/lock_client.h"
#include "txn/transaction_manager.h"

namespace holdfast {
namespace {

// These bound one step of the write thread to some tens of milliseconds.
constexpr std::size_t kMaxClaimCount = std::size_t{1} << 19;
constexpr std::size_t kMaxLockCount = std::size_t{1} << 17;

std::uint64_t hash_key(TreeId space, std::string_view key) {
  key = truncate_bound(key);
  return XXH3_64bits_withSeed(key.data(), key.size(), to_integer(space));
}

}  // namespace

void LockClaims::add_key(TreeId space, std::string_view key) {
  has_overflowed_ |= key_hashes_.size() == kMaxClaimCount;
  if (!has_overflowed_) key_hashes_.push_back(hash_key(space, key));
}

void LockClaims::add_routine_group(SavepointNumber number) {
  first_number_ = std::min(number, first_number_.value_or(number));
}

void LockClaims::release_unclaimed_locks(TransactionManager& manager, SessionId session_id) const {
  const absl::flat_hash_set<std::uint64_t> claimed(key_hashes_.begin(), key_hashes_.end());
  manager.versions.roll_back_writes(session_id, manager.versions.get_next_write_id());
  manager.locks.release_transaction_locks_if(
      session_id, *first_number_, kMaxLockCount, [&](const LockRequest& lock) {
        return (lock.space >= kFirstUserTree || lock.space == kAdvisoryLockSpace) &&
               lock.target.kind == LockTarget::Kind::kKey &&
               !claimed.contains(hash_key(lock.space, lock.target.begin));
      });
  manager.locks.wake_waiters(session_id, kTransactionLockSpace);
}

}  // namespace holdfast
