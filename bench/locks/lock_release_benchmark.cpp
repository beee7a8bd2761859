// Usage: lock_release_benchmark [TRANSACTION_COUNT [LOCK_COUNT_PER_SAVEPOINT]]
//
// Takes 3 million scattered point locks while another session waits for their whole range, releases
// them, and prints the steps of the event loop in CPU time of its thread, which omits preemption.

#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <string>
#include <vector>

#include "common/check.h"
#include "io/system_event_loop.h"
#include "txn/lock_table.h"
#include "txn/system_trees.h"

namespace holdfast {
namespace {

constexpr std::uint64_t kLockCount = 3'000'000;
constexpr Duration kMinObservationTime = std::chrono::seconds(1);
// Shorter steps are those of an idle loop.
constexpr double kMinStepUs = 50;

double get_cpu_time_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

void print_steps(std::string_view description, std::vector<double> steps_us) {
  if (steps_us.empty()) return;
  std::ranges::sort(steps_us);
  fmt::print("{}: {} steps, median {:.0f} us, p99 {:.0f} us, maximum {:.0f} us\n", description,
             steps_us.size(), steps_us[steps_us.size() / 2], steps_us[steps_us.size() * 99 / 100],
             steps_us.back());
}

void measure_release(Scheduler& scheduler, std::uint32_t transaction_count,
                     std::uint64_t group_size) {
  RecordWriter writer([] {});
  LockTable table(scheduler);
  table.set_record_writer(writer);
  Signal grant_signal(scheduler);
  const auto request_lock = [&](std::uint64_t session, LockTarget target,
                                SavepointNumber number = {}) {
    writer.start_frame(Lsn{1});
    HOLDFAST_CHECK(table.acquire_lock(SessionId{static_cast<std::uint32_t>(session)},
                                      {kFirstUserTree, LockMode::kForUpdate,
                                       LockScope::kTransaction, target, number},
                                      WaitPolicy::kWait, grant_signal) != LockResult::kUnavailable);
  };
  for (std::uint64_t index = 0; index < kLockCount; ++index) {
    const std::string key = fmt::format("{:08x}", static_cast<std::uint32_t>(index * 2654435761));
    request_lock(1 + index % transaction_count, LockTarget::make_key(key),
                 SavepointNumber{index / group_size});
  }
  request_lock(1 + transaction_count, LockTarget::make_range({}));

  std::vector<double> release_steps_us;
  for (std::uint32_t session = 1; session <= transaction_count; ++session) {
    const double start_time = get_cpu_time_us();
    table.release_transaction_locks(SessionId{session});
    release_steps_us.push_back(get_cpu_time_us() - start_time);
  }
  print_steps("release", release_steps_us);

  std::vector<double> cleanup_steps_us;
  const TimePoint end_time = scheduler.get_loop().get_time() + kMinObservationTime;
  while (scheduler.get_loop().get_time() < end_time || table.get_state().get_waiter_count() > 0) {
    const double start_time = get_cpu_time_us();
    scheduler.yield_now();
    const double step_us = get_cpu_time_us() - start_time;
    if (step_us >= kMinStepUs) cleanup_steps_us.push_back(step_us);
  }
  print_steps("cleanup", cleanup_steps_us);
}

}  // namespace
}  // namespace holdfast

int main(int argument_count, char** arguments) {
  const std::uint32_t transaction_count = argument_count > 1 ? std::stoul(arguments[1]) : 1;
  const std::uint64_t group_size =
      argument_count > 2 ? std::stoul(arguments[2]) : holdfast::kLockCount;
  holdfast::SystemEventLoop loop;
  holdfast::Scheduler scheduler(loop, [](const auto& failure) { std::rethrow_exception(failure); });
  const holdfast::Task task = scheduler.start_task([&] {
    holdfast::measure_release(scheduler, std::max(transaction_count, 1U),
                              std::max(group_size, 1UL));
    loop.request_stop();
  });
  loop.run_until_stopped();
}
