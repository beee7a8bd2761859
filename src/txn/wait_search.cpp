#include "txn/wait_search.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace holdfast {
namespace {

constexpr std::size_t kMaxCheckedLockCount = 32;
constexpr std::size_t kMaxEdgeCount = 256;
// Lets a search get past a long queue, whose waiters mostly wait for the same holders.
constexpr std::size_t kMaxEdgeCountPerQuery = 16;

}  // namespace

bool may_be_awaited(const LockState& state, SessionId session_id) {
  HeldLockCursor cursor;
  for (std::size_t count = 1; const auto lock = state.read_next_lock(session_id, cursor); ++count) {
    if (count > kMaxCheckedLockCount || state.has_conflicting_waiter(session_id, *lock))
      return true;
  }
  const Waiter* waiter = state.find_waiter(session_id);
  return waiter != nullptr && state.has_conflicting_waiter(session_id, waiter->request,
                                                           {.begin_ticket = waiter->ticket});
}

WaitSearchResult find_wait_path(const LockState& state, SessionId start_id, EdgeKinds kinds,
                                absl::FunctionRef<bool(const Waiter&)> is_goal) {
  WaitSearchResult result{.is_complete = true};
  absl::flat_hash_map<SessionId, WaitEdge> incoming_edges;
  std::vector<const Waiter*> frontier{state.find_waiter(start_id)};
  std::size_t edge_count = 0;
  for (std::size_t index = 0; index < frontier.size() && result.path.empty(); ++index) {
    if (edge_count > kMaxEdgeCount) return {.is_complete = false};
    const Waiter& waiter = *frontier[index];
    WaitEdge edge{waiter.session_id, false};
    std::size_t max_edge_count = edge_count + kMaxEdgeCountPerQuery;
    const auto follow_edge = [&](SessionId blocker_id) {
      const Waiter* blocker = state.find_waiter(blocker_id);
      if (blocker != nullptr && blocker->deadlock.empty()) {
        if (is_goal(*blocker)) {
          result.path.push_back(edge);
          return true;
        }
        if (incoming_edges.try_emplace(blocker_id, edge).second) frontier.push_back(blocker);
      }
      if (++edge_count < max_edge_count) return false;
      result.is_complete = false;
      return true;
    };

    state.find_conflicting_holders(waiter.session_id, waiter.request, follow_edge);
    if (!result.path.empty() || kinds == EdgeKinds::kHoldersOnly || waiter.may_pass_queue) continue;
    edge.is_queue_order = true;
    max_edge_count = edge_count + kMaxEdgeCountPerQuery;
    state.find_conflicting_waiters(waiter.session_id, waiter.request, {.end_ticket = waiter.ticket},
                                   follow_edge);
  }

  while (!result.path.empty() && result.path.back().waiter_id != start_id) {
    result.path.push_back(incoming_edges.at(result.path.back().waiter_id));
  }
  std::ranges::reverse(result.path);
  return result;
}

}  // namespace holdfast
