#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "txn/lock_state.h"

namespace holdfast {

// Finds, in the background, the cycles of waits for which find_wait_path() has given up.
//
// A pass serves every waiter that has requested a search. It is a depth-first search along reversed
// edges: from a session to those that wait for its locks or behind its request. A finished waiter
// moves to a part of the WaiterIndex that the pass does not query. So a pass makes O(1) queries for
// each waiter that it reaches and each lock that those hold, however many edges there are.
//
// The graph changes while a pass yields. The edges of a deadlock persist, so it is found, and a
// cycle is verified in one step before it is reported.
class DeadlockDetector {
 public:
  // Gets a cycle that starts at its latest waiter with an unfinished search. It must break the
  // cycle, by setting Waiter::deadlock or Waiter::may_pass_queue, and must not suspend.
  using CycleHandler = std::function<void(WaitPath)>;

  DeadlockDetector(Scheduler& scheduler, LockState& state, CycleHandler break_cycle);

  // Once no cycle contains the active `waiter`, resets its search state and notifies its signal.
  void request_search(Waiter& waiter);

 private:
  struct Frame {
    SessionId session_id;
    HeldLockCursor cursor;  // Before the lock whose waiters are being searched.
    bool is_past_locks = false;
  };

  void run_pass();
  void push_waiter(Waiter& waiter);
  void pop_frames(std::size_t remaining_count);
  // Returns nullptr if the frame's waiter has left its queue.
  [[nodiscard]] Waiter* find_frame_waiter(std::size_t stack_index) const;
  void advance_search();
  void finish_frame();
  // Returns an unfinished waiter that waits for `lock`, or without a `lock`, behind `blocker`.
  [[nodiscard]] Waiter* find_dependent(const Waiter& blocker,
                                       const std::optional<LockRequest>& lock) const;
  [[nodiscard]] bool has_edge(const Waiter& waiter, const Frame& blocker) const;
  void report_cycle(std::size_t first_stack_index);

  Scheduler& scheduler_;
  LockState& state_;
  CycleHandler break_cycle_;
  std::vector<SessionId> requester_ids_;
  Ticket end_ticket_{};  // The pass ignores the waiters that queued after its start.
  std::deque<Frame> stack_;
  std::vector<SessionId> searched_ids_;
  Signal search_requested_;
  Task task_;
};

}  // namespace holdfast
