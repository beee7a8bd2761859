#pragma once

#include <optional>
#include <vector>

#include "txn/lock_state.h"

namespace holdfast {

// `waiter_id` waits for the next session on a cycle.
struct WaitEdge {
  SessionId waiter_id;
  bool is_queue_order;  // The next session only queued earlier; it does not hold the lock.
};

enum class EdgeKinds { kHoldersOnly, kHoldersAndQueueOrder };

// Returns a cycle of the wait-for graph that begins at the waiting session `start_id`, if any.
std::optional<std::vector<WaitEdge>> find_wait_cycle(const LockState& state, SessionId start_id,
                                                     EdgeKinds kinds);

}  // namespace holdfast
