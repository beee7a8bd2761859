#pragma once

// The locks of kShardLockSpace, with which transactions of a distributed database exclude changes
// of its shard map. See distributed/README.md.

#include <string>
#include <string_view>

#include "distributed/shard_map.h"
#include "txn/lock_state.h"
#include "txn/system_trees.h"

namespace holdfast {

// A change of the map locks this key on a pair before anything else there.
inline constexpr std::string_view kShardMapLockKey = "m";
// Shared by the transactions that send work to every pair.
inline constexpr std::string_view kPairListLockKey = "p";
// Shared by their branches that have used rows without locking the shards of those.
inline constexpr std::string_view kAnyShardLockKey = "a";
// Shared by the transactions whose commit the pair coordinates.
inline constexpr std::string_view kCoordinatorLockKey = "c";

inline constexpr std::string_view kShardLockKeyPrefix = "s";

inline std::string make_shard_lock_key(ShardNumber shard) {
  return {kShardLockKeyPrefix[0], static_cast<char>(to_integer(shard) >> 8),
          static_cast<char>(to_integer(shard))};
}

// Such a session is the victim of any deadlock, so that a move fails no application's transaction.
inline bool is_changing_shard_map(const LockState& locks, SessionId session_id) {
  const LockRequest request{kShardLockSpace, LockMode::kAccessExclusive, LockScope::kTransaction,
                            LockTarget::make_key(kShardMapLockKey)};
  const Waiter* waiter = locks.find_waiter(session_id);
  return locks.is_held(session_id, request) ||
         (waiter != nullptr && waiter->request.covers(request));
}

}  // namespace holdfast
