#include "io/job_pool.h"

#include <sys/resource.h>
#include <unistd.h>

#include <system_error>

#include "io/crash_handler.h"

namespace holdfast {
namespace {

constexpr std::size_t kSlotCount = 4;
constexpr std::size_t kMaxThreadCount = 256;
constexpr std::chrono::milliseconds kMaxSlotTime{100};
// Many long jobs must not take the CPU from the event loops.
constexpr int kNiceIncrement = 10;

}  // namespace

JobPool::JobPool() {
  for (std::size_t count = 0; count < kSlotCount; ++count) add_worker();
  supervisor_ = std::jthread([this] { demote_long_jobs(); });
}

JobPool::~JobPool() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  job_queued_.notify_all();
  backlog_started_.notify_all();
}

void JobPool::start_job(absl::AnyInvocable<void()> job) {
  const std::scoped_lock lock(mutex_);
  queued_jobs_.push_back(std::move(job));
  job_queued_.notify_one();
  backlog_started_.notify_one();
}

void JobPool::add_worker() {
  Worker& worker = workers_.emplace_back();
  worker.thread = std::jthread([this, &worker] { run_worker(worker); });
}

void JobPool::run_worker(Worker& worker) {
  install_signal_stack();
  std::unique_lock lock(mutex_);
  worker.thread_id = gettid();
  // An unprivileged thread cannot raise its priority again.
  while (!worker.is_demoted) {
    job_queued_.wait(lock, [this] { return is_stopping_ || !queued_jobs_.empty(); });
    if (is_stopping_) break;
    absl::AnyInvocable<void()> job = std::move(queued_jobs_.front());
    queued_jobs_.pop_front();
    worker.job_start_time = Clock::now();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
    worker.job_start_time.reset();
  }
  worker.has_ended = true;
}

void JobPool::demote_long_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    backlog_started_.wait(lock, [this] { return is_stopping_ || !queued_jobs_.empty(); });
    if (backlog_started_.wait_for(lock, kMaxSlotTime / 10, [this] { return is_stopping_; })) return;
    workers_.remove_if([](const Worker& worker) { return worker.has_ended; });
    std::size_t waiting_count = queued_jobs_.size();
    for (Worker& worker : workers_) {
      if (waiting_count == 0 || workers_.size() == kMaxThreadCount) break;
      if (worker.is_demoted || !worker.job_start_time ||
          Clock::now() - *worker.job_start_time < kMaxSlotTime) {
        continue;
      }
      try {
        add_worker();
      } catch (const std::system_error&) {  // The process is at its limit of threads.
        workers_.pop_back();
        break;
      }
      worker.is_demoted = true;
      setpriority(PRIO_PROCESS, worker.thread_id, getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
      --waiting_count;
    }
  }
}

}  // namespace holdfast
