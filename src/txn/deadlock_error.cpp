#include "txn/deadlock_error.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/encoding.h"
#include "txn/system_trees.h"

namespace holdfast {

std::vector<DeadlockEdge> copy_deadlock_edges(const LockState& state, const WaitPath& cycle) {
  constexpr std::size_t kMaxReportedEdgeCount = 100;
  std::vector<DeadlockEdge> edges;
  for (std::size_t index = 0; index < std::min(cycle.size(), kMaxReportedEdgeCount); ++index) {
    DeadlockEdge& edge = edges.emplace_back(
        DeadlockEdge{cycle[index].waiter_id, cycle[(index + 1) % cycle.size()].waiter_id});
    const SessionLocks* locks = state.find_session(edge.waiter_id);
    if (locks != nullptr && locks->waiter) edge.request_bytes = get_awaited_request(*locks);
  }
  return edges;
}

SqlError make_deadlock_error(const std::vector<DeadlockEdge>& edges,
                             const RelationFinder& find_relation) {
  SqlError error{.sqlstate = sqlstate::kDeadlockDetected,
                 .message = "deadlock detected",
                 .hint = "Retry the transaction."};
  for (const DeadlockEdge& edge : edges) {
    const bool is_first = error.detail.empty();
    std::string lock_name = "a lock";
    std::optional<LockedRelation> relation;
    if (!edge.request_bytes.empty()) {
      const auto request = decode_value<LockRequest>(edge.request_bytes);
      if (request.space == kAdvisoryLockSpace) lock_name = "an advisory lock";
      if (request.space == kCatalogTree) lock_name = "a catalog lock";
      if (find_relation) relation = find_relation(request);
    }
    if (relation) {
      lock_name = fmt::format("a lock on {} \"{}.{}\"", relation->kind_name, relation->schema_name,
                              relation->name);
    }
    if (relation && is_first) {
      error.schema_name = relation->schema_name;
      error.table_name = relation->name;
    }
    error.detail +=
        fmt::format("{}Process {} waits for {} held by process {}.", is_first ? "" : "\n",
                    to_integer(edge.waiter_id), lock_name, to_integer(edge.blocker_id));
  }
  return error;
}

}  // namespace holdfast
