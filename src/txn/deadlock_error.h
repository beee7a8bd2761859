#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/sql_error.h"
#include "txn/lock_state.h"

namespace holdfast {

struct LockedRelation {
  std::string kind_name;  // Such as "table".
  std::string schema_name;
  std::string name;
};

// Returns nothing if the lock belongs to no known relation. May suspend.
using RelationFinder = std::function<std::optional<LockedRelation>(const LockRequest&)>;

struct DeadlockEdge {
  SessionId waiter_id;
  SessionId blocker_id;
  std::string request_bytes;  // A LockRequest. Empty if the waiter has left its queue.
};

// Copies the first edges of `cycle`, so that they outlive the waits.
std::vector<DeadlockEdge> copy_deadlock_edges(const LockState& state, const WaitPath& cycle);

// Returns 40P01 for the waiter of the first edge. The error holds no key, so it may be logged.
// `find_relation` may be empty.
SqlError make_deadlock_error(const std::vector<DeadlockEdge>& edges,
                             const RelationFinder& find_relation);

}  // namespace holdfast
