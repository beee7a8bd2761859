#include "io/system_worker_thread.h"

#include <future>

#include "io/crash_handler.h"

namespace holdfast {
namespace {

// Each round causes a frame, its acknowledgement and a send to each gateway.
constexpr Duration kMaxRoundBudget{400};

}  // namespace

SystemWorkerThread::SystemWorkerThread(SystemEventLoop& write_loop, std::string name,
                                       Duration watchdog_interval, Duration max_step_cpu_time)
    : write_loop_(write_loop),
      name_(std::move(name)),
      loop_(write_loop.get_polling_mode()),
      // Storage failures occur only on the write thread.
      scheduler_(loop_, abort_with_exception, kMaxRoundBudget),
      thread_([=, this] {
        pthread_setname_np(pthread_self(), name_.c_str());
        install_signal_stack();
        Scheduler::prepare_reserve_stacks();
        const StepWatchdog watchdog(loop_, write_loop_, watchdog_interval, max_step_cpu_time);
        loop_.run_until_stopped();
      }) {}

SystemWorkerThread::~SystemWorkerThread() { loop_.request_stop(); }

void SystemWorkerThread::wait_if_stuck() {
  const Duration previous_cpu_time =
      std::exchange(cpu_time_, get_thread_cpu_time(thread_.native_handle()));
  if (!has_iterated_ && cpu_time_ == previous_cpu_time) run_blocking([] {});
  has_iterated_ = false;
  post_to_worker([this] { has_iterated_ = true; });
}

void SystemWorkerThread::run_blocking(absl::FunctionRef<void()> function) {
  const auto task = std::make_shared<std::packaged_task<void()>>(function);
  std::future<void> completion = task->get_future();
  post_to_worker([task] { (*task)(); });
  completion.get();
}

}  // namespace holdfast
