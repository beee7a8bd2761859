#pragma once

#include <deque>
#include <vector>

#include "common/worker_thread.h"
#include "support/seeded_random.h"

namespace holdfast::testing {

// Worker threads as schedulers on the write thread's event loop. Their queues have seeded delays.
class SimulatedWorkerThreads {
 public:
  SimulatedWorkerThreads(EventLoop& loop, std::uint64_t seed, std::size_t thread_count)
      : random_(seed) {
    while (threads_.size() < thread_count) threads_.emplace_back(loop, random_);
  }

  [[nodiscard]] std::vector<WorkerThread*> list_threads() {
    std::vector<WorkerThread*> threads;
    threads.reserve(threads_.size());
    for (Thread& thread : threads_) threads.push_back(&thread);
    return threads;
  }
  // What the worker posts to the write thread arrives no earlier than `delay` from now.
  void delay_output(std::size_t index, Duration delay) { threads_.at(index).delay_output(delay); }

 private:
  class Thread final : public WorkerThread {
   public:
    Thread(EventLoop& loop, SeededRandom& random)
        : random_(random), scheduler_(loop, [](const std::exception_ptr& failure) {
            std::rethrow_exception(failure);
          }) {}

    Scheduler& get_scheduler() override { return scheduler_; }
    void post_to_worker(absl::AnyInvocable<void()> callback) override {
      post_callback(worker_arrival_time_, std::move(callback));
    }
    void post_to_write_thread(absl::AnyInvocable<void()> callback) override {
      post_callback(write_arrival_time_, std::move(callback));
    }
    void run_blocking(absl::FunctionRef<void()> function) override { function(); }
    void delay_output(Duration delay) {
      write_arrival_time_ = std::max(write_arrival_time_, scheduler_.get_loop().get_time() + delay);
    }

   private:
    // Mostly a few microseconds, and sometimes as long as a descheduled thread or a commit takes.
    void post_callback(TimePoint& last_arrival_time, absl::AnyInvocable<void()> callback) {
      EventLoop& loop = scheduler_.get_loop();
      const Duration delay(random_.generate_below(random_.generate_bool(0.05) ? 3000 : 40));
      last_arrival_time = std::max(last_arrival_time, loop.get_time() + delay);
      const auto shared = std::make_shared<decltype(callback)>(std::move(callback));
      loop.start_timer(last_arrival_time, [shared] { (*shared)(); });
    }

    SeededRandom& random_;
    Scheduler scheduler_;
    TimePoint worker_arrival_time_;
    TimePoint write_arrival_time_;
  };

  SeededRandom random_;
  std::deque<Thread> threads_;
};

}  // namespace holdfast::testing
