#include "io/blocking_call_pool.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <atomic>
#include <exception>

namespace holdfast {

struct BlockingCallPool::Call {
  std::function<void()> function;
  Signal completion;
  bool is_abandonable;
  std::exception_ptr failure;
  bool is_running = false;   // Guarded by mutex_.
  bool is_complete = false;  // Used only on the event loop.
};

struct BlockingCallPool::Worker {
  std::condition_variable wakeup;
  std::atomic<bool> is_idle = false;  // Written under mutex_.
  std::jthread thread;
};

BlockingCallPool::BlockingCallPool(SystemEventLoop& loop, Scheduler& scheduler,
                                   std::string thread_name, std::size_t max_thread_count,
                                   PollingMode polling_mode)
    : loop_(loop),
      scheduler_(scheduler),
      thread_name_(std::move(thread_name)),
      max_thread_count_(max_thread_count),
      polling_mode_(polling_mode) {}

BlockingCallPool::~BlockingCallPool() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  for (const auto& worker : workers_) worker->wakeup.notify_one();
  workers_.clear();
}

void BlockingCallPool::run_call(const std::function<void()>& function) {
  wait_for_call(std::make_shared<Call>(std::cref(function), Signal(scheduler_), false));
}

void BlockingCallPool::run_abandonable_call(std::function<void()> function) {
  wait_for_call(std::make_shared<Call>(std::move(function), Signal(scheduler_), true));
}

void BlockingCallPool::wait_for_call(const std::shared_ptr<Call>& call) {
  const auto withdraw_on_cancellation = absl::MakeCleanup([&] {
    if (!call->is_complete) withdraw_call(call);
  });
  submit_call(call);
  call->completion.wait_until([&] { return call->is_complete; });
  // The worker may hold the last reference to `call`, and must not free the exception.
  if (call->failure) std::rethrow_exception(std::exchange(call->failure, nullptr));
}

void BlockingCallPool::submit_call(const std::shared_ptr<Call>& call) {
  std::unique_lock lock(mutex_);
  queued_calls_.push_back(call);
  if (!idle_workers_.empty()) {
    Worker& worker = *idle_workers_.back();
    idle_workers_.pop_back();
    worker.is_idle = false;
    lock.unlock();
    worker.wakeup.notify_one();
  } else if (workers_.size() < max_thread_count_) {
    lock.unlock();
    Worker& worker = *workers_.emplace_back(std::make_unique<Worker>());
    worker.thread = std::jthread([this, &worker] { run_worker(worker); });
  }
}

void BlockingCallPool::withdraw_call(const std::shared_ptr<Call>& call) {
  std::unique_lock lock(mutex_);
  std::erase(queued_calls_, call);
  call_finished_.wait(lock, [&] { return call->is_abandonable || !call->is_running; });
}

void BlockingCallPool::run_worker(Worker& worker) {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  PollingPolicy polling_policy(polling_mode_);
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (queued_calls_.empty()) {
      worker.is_idle = true;
      idle_workers_.push_back(&worker);
      lock.unlock();
      poll_then_block(
          polling_policy, [&] { return !worker.is_idle && lock.try_lock(); },
          [&] {
            lock.lock();
            worker.wakeup.wait(lock, [&] { return !worker.is_idle || is_stopping_; });
          });
      continue;
    }
    std::shared_ptr<Call> call = std::move(queued_calls_.front());
    queued_calls_.pop_front();
    call->is_running = true;
    lock.unlock();
    try {
      call->function();
    } catch (const std::exception&) {
      call->failure = std::current_exception();
    }
    call->function = nullptr;  // It may own the last reference to a file, whose closing blocks.
    loop_.post_callback([call] {
      call->is_complete = true;
      call->completion.notify_all();
    });
    lock.lock();
    call->is_running = false;
    call_finished_.notify_all();
  }
}

}  // namespace holdfast
