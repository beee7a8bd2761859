#pragma once

#include <boost/intrusive/list.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/scheduler.h"
#include "txn/lock_request.h"

namespace holdfast {

// `waiter_id` waits for the next session on a path or a cycle.
struct WaitEdge {
  SessionId waiter_id;
  bool is_queue_order;  // The next session only queued earlier; it does not hold the lock.
};
using WaitPath = std::vector<WaitEdge>;

// The progress of a waiter's own search in the DeadlockDetector.
enum class SearchState : std::uint8_t { kNone, kRequested, kRunning };

// A queued request. On the primary, an active one is linked into the list of a session that blocks
// it, or into a list of waiters that the LockTable has yet to reconsider.
struct Waiter
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  SessionId session_id{};
  std::string request_bytes;
  LockRequest request{};  // Points into `request_bytes`.
  Ticket ticket{};
  TimePoint enqueue_time;
  // See EnqueueRecord.
  bool may_pass_queue = false;
  bool is_cycle_free = false;

  // The other fields are not mirrored.
  Signal* grant_signal = nullptr;  // Null while the waiter is inactive.
  SearchState search_state = SearchState::kNone;
  WaitPath deadlock;  // If not empty, the waiter is about to fail, and so waits for nobody.
  // Whether the DeadlockDetector's current pass has finished with the waiter, or has it on its
  // stack.
  bool is_searched = false;
  std::optional<std::size_t> stack_index;

  // If not, the waiter searches for a deadlock when it becomes active.
  [[nodiscard]] bool has_started_search() const { return is_cycle_free || grant_signal != nullptr; }
};

using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

}  // namespace holdfast
