#include "txn/deadlock_detector.h"

#include <algorithm>

namespace holdfast {
namespace {

bool can_be_on_cycle(const Waiter& waiter) {
  return waiter.deadlock.empty() && waiter.has_started_search();
}

}  // namespace

DeadlockDetector::DeadlockDetector(Scheduler& scheduler, LockState& state, CycleHandler break_cycle)
    : scheduler_(scheduler),
      state_(state),
      break_cycle_(std::move(break_cycle)),
      search_requested_(scheduler),
      task_(scheduler.start_task([this] {
        while (true) {
          search_requested_.wait_until([this] { return !requester_ids_.empty(); });
          run_pass();
        }
      })) {}

void DeadlockDetector::request_search(Waiter& waiter) {
  waiter.search_state = SearchState::kRequested;
  requester_ids_.push_back(waiter.session_id);
  search_requested_.notify_all();
}

void DeadlockDetector::run_pass() {
  const auto visit_waiters = [this](const std::vector<SessionId>& session_ids, const auto& visit) {
    for (const SessionId session_id : session_ids) {
      if (Waiter* waiter = state_.find_waiter(session_id)) visit(*waiter);
      scheduler_.yield_if_due();
    }
  };
  const std::vector<SessionId> root_ids = std::exchange(requester_ids_, {});
  visit_waiters(root_ids, [](Waiter& waiter) {
    if (waiter.search_state == SearchState::kRequested) waiter.search_state = SearchState::kRunning;
  });
  end_ticket_ = state_.get_next_ticket();
  visit_waiters(root_ids, [this](Waiter& waiter) {
    if (waiter.search_state == SearchState::kRunning) push_waiter(waiter);
    for (; !stack_.empty(); scheduler_.yield_if_due()) advance_search();
  });
  visit_waiters(std::exchange(searched_ids_, {}), [this](Waiter& waiter) {
    if (waiter.is_searched) state_.set_searched(waiter, false);
  });
}

void DeadlockDetector::push_waiter(Waiter& waiter) {
  waiter.stack_index = stack_.size();
  stack_.push_back({waiter.session_id});
}

void DeadlockDetector::pop_frames(std::size_t remaining_count) {
  for (; stack_.size() > remaining_count; stack_.pop_back()) {
    if (Waiter* waiter = find_frame_waiter(stack_.size() - 1)) waiter->stack_index.reset();
  }
}

Waiter* DeadlockDetector::find_frame_waiter(std::size_t stack_index) const {
  Waiter* waiter = state_.find_waiter(stack_[stack_index].session_id);
  return waiter != nullptr && waiter->stack_index == stack_index ? waiter : nullptr;
}

void DeadlockDetector::advance_search() {
  Frame& frame = stack_.back();
  Waiter* waiter = find_frame_waiter(stack_.size() - 1);
  if (waiter != nullptr && can_be_on_cycle(*waiter)) {
    HeldLockCursor next_cursor = frame.cursor;
    const std::optional<LockRequest> lock =
        frame.is_past_locks ? std::nullopt : state_.read_next_lock(frame.session_id, next_cursor);
    frame.is_past_locks = !lock;
    if (Waiter* dependent = find_dependent(*waiter, lock)) {
      dependent->stack_index ? report_cycle(*dependent->stack_index) : push_waiter(*dependent);
      return;
    }
    if (lock) {
      frame.cursor = std::move(next_cursor);
      return;
    }
  }
  finish_frame();
}

void DeadlockDetector::finish_frame() {
  Waiter* waiter = find_frame_waiter(stack_.size() - 1);
  pop_frames(stack_.size() - 1);
  if (waiter == nullptr) return;
  state_.set_searched(*waiter, true);
  searched_ids_.push_back(waiter->session_id);
  if (waiter->search_state != SearchState::kRunning) return;
  waiter->search_state = SearchState::kNone;
  waiter->grant_signal->notify_all();
}

Waiter* DeadlockDetector::find_dependent(const Waiter& blocker,
                                         const std::optional<LockRequest>& lock) const {
  const WaiterFilter filter{.begin_ticket = lock ? Ticket{} : blocker.ticket,
                            .end_ticket = end_ticket_,
                            .skips_searched = true};
  Waiter* dependent = nullptr;
  const bool is_found = state_.find_conflicting_waiters(
      blocker.session_id, lock.value_or(blocker.request), filter, [&](SessionId session_id) {
        dependent = state_.find_waiter(session_id);
        return lock || !dependent->may_pass_queue;
      });
  return is_found ? dependent : nullptr;
}

bool DeadlockDetector::has_edge(const Waiter& waiter, const Frame& blocker) const {
  if (!can_be_on_cycle(waiter)) return false;
  if (blocker.is_past_locks) return !waiter.may_pass_queue;
  HeldLockCursor cursor = blocker.cursor;
  const std::optional<LockRequest> lock = state_.read_next_lock(blocker.session_id, cursor);
  return lock && lock->conflicts_with(waiter.request);
}

// Each frame waits for the one below it, and that at `first_stack_index` for the top one.
void DeadlockDetector::report_cycle(std::size_t first_stack_index) {
  WaitPath cycle;
  std::optional<std::pair<Ticket, std::ptrdiff_t>> requester;  // With its index in `cycle`.
  for (std::size_t index = stack_.size(); index-- > first_stack_index;) {
    const Frame& blocker = index == first_stack_index ? stack_.back() : stack_[index - 1];
    const Waiter* waiter = find_frame_waiter(index);
    if (waiter == nullptr || !has_edge(*waiter, blocker)) {
      pop_frames(first_stack_index + 1);
      return;
    }
    if (waiter->search_state != SearchState::kNone &&
        (!requester || waiter->ticket > requester->first)) {
      requester = {waiter->ticket, std::ssize(cycle)};
    }
    cycle.push_back({waiter->session_id, blocker.is_past_locks});
  }
  if (!requester) {
    // This node has become a follower during the pass.
    finish_frame();
    return;
  }
  pop_frames(first_stack_index + 1);
  std::ranges::rotate(cycle, cycle.begin() + requester->second);
  break_cycle_(std::move(cycle));
}

}  // namespace holdfast
