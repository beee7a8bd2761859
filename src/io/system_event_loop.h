#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>
#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "common/event_loop.h"
#include "common/latch.h"
#include "io/file_descriptor.h"
#include "io/handshake_queue.h"
#include "io/polling_policy.h"

namespace holdfast {

class JobPool;

class SystemEventLoop;

enum class PollPriority : std::uint8_t {
  kNormal,
  // All such descriptors share a short time budget in each iteration, so any number of them can be
  // ready without delaying the others. Timers do not wait for their input.
  kBackground,
};

// A file descriptor in the poll set of a loop, level-triggered. Destruction closes it.
class PolledDescriptor : public boost::intrusive::list_base_hook<
                             boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  PolledDescriptor(const PolledDescriptor&) = delete;
  PolledDescriptor& operator=(const PolledDescriptor&) = delete;
  virtual ~PolledDescriptor() { close_descriptor(); }

 protected:
  explicit PolledDescriptor(SystemEventLoop& loop) : loop_(&loop) {}

  // `events` is a set of EPOLL flags.
  void start_polling(FileDescriptor descriptor, std::uint32_t events);
  void set_polled_events(std::uint32_t events);
  void set_priority(PollPriority priority);
  void close_descriptor();
  FileDescriptor release_descriptor();
  // Each is called on the thread of its loop. A requested flush is dropped.
  void detach_from_loop();
  void attach_to_loop(SystemEventLoop& loop);
  // Calls flush_output once, at the end of the current phase of the loop iteration.
  void request_flush();
  // Descriptors are flushed in the order of their groups, and then of their requests. The default
  // is 0.
  void set_flush_group(std::uint32_t group) { flush_group_ = group; }

  // Both may destroy the object.
  virtual void handle_events(std::uint32_t events) = 0;
  virtual void flush_output() {}
  // Starts to load what handle_events() reads beyond the object itself.
  virtual void prefetch_state() const {}

  [[nodiscard]] bool is_open() const { return descriptor_.is_valid(); }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get_value(); }
  [[nodiscard]] SystemEventLoop& get_loop() const { return *loop_; }

 private:
  friend class SystemEventLoop;

  // `operation` is that of epoll_ctl. Returns whether it succeeded.
  bool change_poll_set(int operation);
  void enter_poll_set();
  void leave_poll_set();

  SystemEventLoop* loop_;
  FileDescriptor descriptor_;
  std::uint32_t polled_events_ = 0;
  std::uint32_t flush_group_ = 0;
  PollPriority priority_ = PollPriority::kNormal;
  bool is_in_poll_set_ = false;
};

// The EventLoop of a real process, on epoll (see journal/event-loop.md). An iteration polls,
// handles ready descriptors, flushes output, and runs timers. Each timer that was due at once is
// followed by a flush, so that its output does not wait for the next one.
//
// A timer expires only after every descriptor has been polled since its deadline. So after a
// process pause, a timeout never precedes input that arrived during the pause.
//
// Thread safety: only post_callback, request_stop, get_iteration_count and get_busy_time may be
// called from another thread.
class SystemEventLoop final : public EventLoop {
 public:
  explicit SystemEventLoop(PollingMode polling_mode = PollingMode::kOff);
  ~SystemEventLoop() override;

  // Returns after request_stop, and may be called again. An exception from a callback propagates.
  void run_until_stopped();
  void request_stop();
  // Runs `callback` on the loop's thread.
  void post_callback(absl::AnyInvocable<void()> callback);
  [[nodiscard]] PollingMode get_polling_mode() const { return polling_policy_.get_mode(); }
  [[nodiscard]] HandshakeQueue& get_handshakes() { return handshakes_; }
  // Returns whether a timer is due, so that the loop will not wait for events.
  [[nodiscard]] bool has_due_work() const { return !due_timers_.empty(); }
  // Increases before each poll.
  [[nodiscard]] std::uint64_t get_iteration_count() const {
    return iteration_count_.load(std::memory_order_relaxed);
  }

  // Returns the total time outside waiting and polling.
  [[nodiscard]] Duration get_busy_time() const {
    return busy_time_.load(std::memory_order_relaxed);
  }

  TimePoint get_time() override;
  WallTime get_wall_time() override;
  bool has_used_budget(TimePoint start_time, Duration budget) override;
  TimerId start_timer(TimePoint deadline, std::function<void()> callback) override;
  void cancel_timer(TimerId timer_id) override;
  void start_job(std::function<void()> job, std::function<void()> on_finished) override;

 private:
  friend class PolledDescriptor;
  class BackgroundSet;
  class CallbackQueue;

  struct DueTimer {
    TimerId timer_id;
    std::function<void()> callback;  // Empty if cancelled.
  };

  static constexpr int kMaxEventsPerPoll = 256;

  void run_iteration();
  // Fills events_, and returns the result of epoll_wait.
  int wait_for_events(int timeout_ms);
  [[nodiscard]] int get_poll_timeout_ms(TimePoint now) const;
  void prefetch_next_descriptors() const;
  void flush_descriptors();
  void run_expired_timers();
  void run_due_timers();

  FileDescriptor epoll_descriptor_;
  PollingPolicy polling_policy_;
  std::size_t descriptor_count_ = 0;
  std::array<epoll_event, kMaxEventsPerPoll> events_{};
  std::span<epoll_event> unhandled_events_;
  boost::intrusive::list<PolledDescriptor, boost::intrusive::constant_time_size<false>>
      unflushed_descriptors_;

  // A sweep is a series of polls that covers every descriptor: one poll, unless it fills events_.
  TimePoint sweep_start_time_;
  std::size_t sweep_event_count_ = 0;
  // The start time of the last complete sweep.
  TimePoint expiry_time_;

  TimerId last_timer_id_{};
  std::deque<DueTimer> due_timers_;  // Started with a deadline up to expiry_time_, in id order.
  absl::btree_map<std::pair<TimePoint, TimerId>, std::function<void()>> future_timers_;
  absl::flat_hash_map<TimerId, TimePoint> deadlines_by_timer_;

  bool is_stopping_ = false;
  std::unique_ptr<BackgroundSet> background_set_;
  HandshakeQueue handshakes_{*this};
  TimePoint wake_time_;
  Duration busy_time_at_wait_{};  // When the loop last had nothing to do.
  std::atomic<Duration> busy_time_{};
  std::atomic<std::uint64_t> iteration_count_ = 0;
  alignas(kFalseSharingSize) std::unique_ptr<CallbackQueue> callback_queue_;
  std::unique_ptr<JobPool> job_threads_;  // Started by the first job.
};

}  // namespace holdfast
