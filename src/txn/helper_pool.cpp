#include "txn/helper_pool.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "txn/transaction_handle.h"

namespace holdfast {

void HelperTask::cancel_task() {
  thread_.post_to_worker([task = shared_from_this()] {
    task->is_cancelled_ = true;
    if (task->handle_ != nullptr)
      task->handle_->raise_error({sqlstate::kQueryCanceled, "the statement has ended"});
  });
}

HelperPool::HelperPool(TransactionManager& manager, std::size_t thread_count,
                       ThreadFactory get_thread)
    : manager_(manager), thread_count_(thread_count), get_thread_(std::move(get_thread)) {
  if (thread_count > 0) manager.helpers = this;
}

HelperPool::~HelperPool() {
  manager_.helpers = nullptr;
  for (Helper& helper : helpers_) {
    helper.link.close_worker_queue();
    helper.link.stop_worker([&] { helper.tasks.clear(); });
  }
}

void HelperPool::run_task(Helper& helper, HelperTask& task, SessionId session_id,
                          const AccessOptions& options, const Body& body) {
  if (!task.is_cancelled_) {
    TransactionHandle handle(helper.link, session_id, /*is_inherited=*/false);
    task.handle_ = &handle;
    const absl::Cleanup forget_handle = [&] { task.handle_ = nullptr; };
    DataAccess access(handle, options);
    body(access);
  }
  helper.link.post_to_write_thread([&helper] { --helper.task_count; });
}

std::vector<std::shared_ptr<HelperTask>> HelperPool::start_tasks(std::size_t max_count,
                                                                 SessionId session_id,
                                                                 const AccessOptions& options,
                                                                 const Body& body) {
  while (helpers_.size() < thread_count_)
    helpers_.emplace_back(manager_, get_thread_(helpers_.size()));
  std::optional<TaskLabel> label;
  if (const TaskLabel* running_label = get_running_task_label()) label = *running_label;
  std::vector<std::shared_ptr<HelperTask>> tasks;
  while (tasks.size() < max_count) {
    Helper& helper = *std::ranges::min_element(helpers_, {}, &Helper::task_count);
    if (helper.task_count > 0 && !tasks.empty()) break;
    ++helper.task_count;
    auto run_body = [=, &helper,
                     task = tasks.emplace_back(std::make_shared<HelperTask>(helper.thread))] {
      helper.thread.get_scheduler().set_task_label(label);
      run_task(helper, *task, session_id, options, body);
    };
    // The batch of this message also brings a view that includes the snapshot.
    helper.link.post_to_worker([&helper, run_body = std::function(std::move(run_body))] {
      helper.tasks.remove_if([](const Task& task) { return !task.is_active(); });
      helper.tasks.push_back(helper.thread.get_scheduler().start_task(run_body));
    });
  }
  return tasks;
}

void CrossThreadSignal::wait_for_notification(StatementTask& task,
                                              std::unique_lock<std::mutex>& lock) {
  Interrupts& interrupts = task.get_interrupts();
  interrupts.throw_if_raised();
  const auto signal = std::make_shared<Signal*>(&interrupts.get_signal());
  const absl::Cleanup end_wait = [&] { *signal = nullptr; };
  const WorkerLink* link = task.find_worker_link();
  waiters_.push_back({link != nullptr ? link->get_thread() : nullptr, signal});
  lock.unlock();
  interrupts.get_signal().wait_for_notification();
  interrupts.throw_if_raised();
  lock.lock();
}

void CrossThreadSignal::notify_all(const StatementTask& task) {
  for (const Waiter& waiter : std::exchange(waiters_, {})) {
    const auto notify_waiter = [signal = waiter.signal] {
      if (*signal != nullptr) (*signal)->notify_all();
    };
    if (waiter.thread != nullptr) {
      waiter.thread->post_to_worker(notify_waiter);
    } else {
      task.find_worker_link()->get_thread()->post_to_write_thread(notify_waiter);
    }
  }
}

}  // namespace holdfast
