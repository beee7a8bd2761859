#include "io/send_thread.h"

#include <pthread.h>
#include <sched.h>
#include <sys/socket.h>

#include <cerrno>
#include <utility>

namespace holdfast {
namespace {

// The thread wakes at 2,000 calls a second.
constexpr int kCallsPerSample = 100;
constexpr auto kMaxSampleDuration = std::chrono::milliseconds(50);
constexpr auto kMaxPollTime = std::chrono::milliseconds(2);

constexpr auto kMaxCallTime = std::chrono::microseconds(60);

}  // namespace

std::size_t SendCall::run_call() const {
  const ssize_t size = send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size >= 0) return size;
  if (errno != EAGAIN && errno != EINTR) shutdown(descriptor, SHUT_RDWR);
  return 0;
}

bool SendThread::Slot::try_run_call() {
  State expected_state = State::kQueued;
  if (state_ != State::kQueued ||
      !state_.compare_exchange_strong(expected_state, State::kRunning)) {
    return false;
  }
  written_size_ = call_.run_call();
  state_.store(State::kFinished, std::memory_order_release);
  return true;
}

bool SendThread::Slot::is_overdue() const { return Clock::now() - start_time_ > kMaxCallTime; }

void SendThread::Slot::expedite_call() {
  if (!try_run_call()) sched_yield();
}

std::size_t SendThread::Slot::finish_call() {
  while (!is_finished()) expedite_call();
  state_.store(State::kFree, std::memory_order_relaxed);
  return written_size_;
}

SendThread::SendThread() : thread_([this] { run_thread(); }) {}

SendThread::~SendThread() {
  state_ = State::kStopping;
  state_.notify_one();
}

SendThread::Slot* SendThread::start_call(const SendCall& call) {
  if (state_ != State::kPolling) {
    wake_if_calls_are_frequent();
    return nullptr;
  }
  for (Slot& slot : slots_) {
    if (slot.state_ != Slot::State::kFree) continue;
    slot.call_ = call;
    slot.start_time_ = Clock::now();
    slot.state_ = Slot::State::kQueued;
    // The thread's last search follows its change of `state_`, so one of the two sees this call.
    if (state_ != State::kPolling) slot.try_run_call();
    return &slot;
  }
  return nullptr;
}

void SendThread::wake_if_calls_are_frequent() {
  if (++declined_call_count_ < kCallsPerSample) return;
  declined_call_count_ = 0;
  const Clock::time_point now = Clock::now();
  if (now - std::exchange(sample_start_time_, now) > kMaxSampleDuration) return;
  state_ = State::kPolling;
  state_.notify_one();
}

void SendThread::run_thread() {
  pthread_setname_np(pthread_self(), "send");
  while (state_ != State::kStopping) {
    state_.wait(State::kSleeping);
    poll_for_calls();
    State expected_state = State::kPolling;
    state_.compare_exchange_strong(expected_state, State::kSleeping);
    run_queued_calls();
  }
}

bool SendThread::run_queued_calls() {
  bool has_run_call = false;
  for (Slot& slot : slots_) has_run_call |= slot.try_run_call();
  return has_run_call;
}

void SendThread::poll_for_calls() {
  Clock::time_point last_call_time = Clock::now();
  while (Clock::now() - last_call_time < kMaxPollTime) {
    if (run_queued_calls()) {
      last_call_time = Clock::now();
    } else {
      sched_yield();
    }
  }
}

}  // namespace holdfast
