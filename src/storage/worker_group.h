#pragma once

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "common/scheduler.h"

namespace holdfast::storage {

// Up to `max_worker_count` tasks that exist only while there is work. Each runs `drain_queue`,
// which returns when its owner's queue is empty.
class WorkerGroup {
 public:
  WorkerGroup(Scheduler& scheduler, std::size_t max_worker_count, std::function<void()> drain_queue)
      : scheduler_(scheduler),
        max_worker_count_(max_worker_count),
        drain_queue_(std::move(drain_queue)) {}

  // Starts one more worker, unless all are active. Call it after adding an item to the queue.
  void start_worker() {
    auto worker = std::ranges::find_if_not(workers_, &Task::is_active);
    if (worker == workers_.end()) {
      if (workers_.size() == max_worker_count_) return;
      worker = workers_.emplace(worker);
    }
    *worker = scheduler_.start_task([this] { drain_queue_(); });
  }

 private:
  Scheduler& scheduler_;
  std::size_t max_worker_count_;
  std::function<void()> drain_queue_;
  std::vector<Task> workers_;
};

}  // namespace holdfast::storage
