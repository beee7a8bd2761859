#pragma once

// Searches of the wait-for graph that take one short step, and give up if that is not enough.

#include "txn/lock_state.h"

namespace holdfast {

// Returns false only if no other session waits for a lock or for the queued request of
// `session_id`.
bool may_be_awaited(const LockState& state, SessionId session_id);

enum class EdgeKinds { kHoldersOnly, kHoldersAndQueueOrder };

struct WaitSearchResult {
  WaitPath path;     // Empty if none was found.
  bool is_complete;  // If so, an empty `path` means that there is none.
};

// Searches for a path from the waiter `start_id` to a waiter for which `is_goal` holds.
WaitSearchResult find_wait_path(const LockState& state, SessionId start_id, EdgeKinds kinds,
                                absl::FunctionRef<bool(const Waiter&)> is_goal);

}  // namespace holdfast
