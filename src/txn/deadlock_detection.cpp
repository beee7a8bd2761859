#include "txn/deadlock_detection.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace holdfast {

std::optional<std::vector<WaitEdge>> find_wait_cycle(const LockState& state, SessionId start_id,
                                                     EdgeKinds kinds) {
  absl::flat_hash_map<SessionId, WaitEdge> incoming_edges;
  std::vector<SessionId> frontier{start_id};
  for (std::size_t index = 0; index < frontier.size() && !incoming_edges.contains(start_id);
       ++index) {
    const SessionId waiter_id = frontier[index];
    const Waiter& waiter = *state.find_waiter(waiter_id);
    const auto follow_edge = [&](SessionId blocker_id, bool is_queue_order) {
      if (state.find_waiter(blocker_id) != nullptr &&
          incoming_edges.try_emplace(blocker_id, WaitEdge{waiter_id, is_queue_order}).second) {
        frontier.push_back(blocker_id);
      }
      return blocker_id == start_id;
    };

    state.find_conflicting_holders(waiter_id, waiter.request, [&](SessionId holder_id) {
      return follow_edge(holder_id, false);
    });
    if (kinds == EdgeKinds::kHoldersOnly || waiter.may_pass_queue) continue;

    // An earlier identical request waits for nobody new except this waiter itself, which matters
    // only at the start. Skipping the others keeps the search linear in the length of a queue.
    bool needs_identical_request = waiter_id == start_id;
    state.find_conflicting_waiters(
        waiter_id, waiter.request, [&](SessionId earlier_id, Ticket ticket) {
          if (ticket > waiter.ticket) return false;
          const bool is_redundant =
              earlier_id != start_id &&
              state.find_waiter(earlier_id)->request.has_same_conflicts(waiter.request) &&
              !std::exchange(needs_identical_request, false);
          return !is_redundant && follow_edge(earlier_id, true);
        });
  }
  if (!incoming_edges.contains(start_id)) return std::nullopt;

  std::vector<WaitEdge> cycle{incoming_edges.at(start_id)};
  while (cycle.back().waiter_id != start_id) {
    cycle.push_back(incoming_edges.at(cycle.back().waiter_id));
  }
  std::ranges::reverse(cycle);
  return cycle;
}

}  // namespace holdfast
