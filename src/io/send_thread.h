#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <string_view>
#include <thread>

namespace holdfast {

// One call of send().
struct SendCall {
  int descriptor = -1;
  std::string_view bytes;

  // Returns the number of bytes written. After an error the socket is shut down, so that the read
  // path reports the closure after the input that preceded it.
  [[nodiscard]] std::size_t run_call() const;
};

// Makes the send() calls of one busy event loop, for which each would cost as much as half a
// statement. The thread polls for calls while they are frequent and sleeps otherwise, so the loop
// never waits for it to wake. See journal/busy-polling.md.
class SendThread {
 public:
  class Slot;

  SendThread();
  ~SendThread();

  // Returns nullptr if the caller has to make the call itself. Otherwise the call is made without
  // the caller's help, and everything that it refers to must stay untouched until finish_call().
  [[nodiscard]] Slot* start_call(const SendCall& call);

  class alignas(64) Slot {
   public:
    [[nodiscard]] bool is_finished() const { return state_ == State::kFinished; }
    // Returns whether the call has taken so long that the thread has probably lost its core.
    [[nodiscard]] bool is_overdue() const;
    // Makes the call if the thread has not begun it, and otherwise offers that thread the core.
    void expedite_call();
    // Waits for the result, and frees the slot.
    std::size_t finish_call();

   private:
    friend class SendThread;
    enum class State : std::uint8_t { kFree, kQueued, kRunning, kFinished };

    bool try_run_call();

    std::atomic<State> state_ = State::kFree;
    SendCall call_;
    std::size_t written_size_ = 0;
    std::chrono::steady_clock::time_point start_time_;
  };

 private:
  using Clock = std::chrono::steady_clock;
  enum class State : std::uint8_t { kSleeping, kPolling, kStopping };

  void wake_if_calls_are_frequent();
  void run_thread();
  void poll_for_calls();
  // Returns whether there was a call.
  bool run_queued_calls();

  std::array<Slot, 16> slots_;
  std::atomic<State> state_ = State::kSleeping;
  // The calls that were declined since the start of the sample.
  int declined_call_count_ = 0;
  Clock::time_point sample_start_time_;
  std::jthread thread_;
};

}  // namespace holdfast
