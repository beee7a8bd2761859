#include "common/scheduler.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <deque>
#include <fstream>
#include <thread>

#include "common/sql_error.h"
#include "support/virtual_event_loop.h"

namespace holdfast {
namespace {

using namespace std::chrono_literals;

class SchedulerTest : public ::testing::Test, public testing::TaskRunner {};

TEST_F(SchedulerTest, GivesMaintenanceHalfOfTheSlicesBesideManyLongRequests) {
  constexpr int kRequestCount = 100;
  constexpr int kMaintenanceSliceCount = 50;
  int request_slice_count = 0;
  std::vector<Task> requests;
  requests.reserve(kRequestCount);
  for (int index = 0; index < kRequestCount; ++index) {
    requests.push_back(scheduler.start_task(
        [&] {
          while (true) {
            scheduler.yield_now();
            ++request_slice_count;
          }
        },
        TaskClass::kNewTransaction));
  }
  int concurrent_slice_count = 0;
  run_task([&] {
    const int initial_count = request_slice_count;
    for (int index = 0; index < kMaintenanceSliceCount; ++index) scheduler.yield_now();
    concurrent_slice_count = request_slice_count - initial_count;
    requests.clear();
  });
  EXPECT_NEAR(concurrent_slice_count, kMaintenanceSliceCount, 1);
}

TEST_F(SchedulerTest, PausesOnlyRequestsOfNormalPriority) {
  std::string order;
  run_task([&] {
    scheduler.set_requests_paused(true);
    const Task request = scheduler.start_task([&] { order += 'r'; }, TaskClass::kNewTransaction);
    const Task maintenance = scheduler.start_task([&] { order += 'm'; });
    const Task urgent_request = scheduler.start_task(
        [&] { order += 'u'; }, TaskClass::kOpenTransaction, TaskPriority::kHigh);
    scheduler.sleep_for(1s);
    EXPECT_EQ(order, "um");
    scheduler.set_requests_paused(false);
    scheduler.sleep_for(1ms);
    EXPECT_EQ(order, "umr");
  });
}

TEST_F(SchedulerTest, AlternatesBetweenRequestClassesOnlyWhileTheirSharesAreEqual) {
  const auto run_requests = [&] {
    std::string order;
    std::vector<Task> requests;
    for (int index = 0; index < 3; ++index) {
      requests.push_back(scheduler.start_task([&] { order += 'n'; }, TaskClass::kNewTransaction));
      requests.push_back(scheduler.start_task([&] { order += 'o'; }, TaskClass::kOpenTransaction));
    }
    scheduler.sleep_for(2s);
    return order;
  };
  run_task([&] {
    scheduler.equalize_request_shares(1s);
    EXPECT_EQ(run_requests(), "ononon");
    EXPECT_EQ(run_requests(), "ooonnn");
  });
}

TEST_F(SchedulerTest, RunsWokenMaintenanceBeforeABacklogOfRequests) {
  constexpr int kRequestCount = 2000;
  constexpr int kWaitCount = 20;
  Signal io_completed(scheduler);
  int finished_request_count = 0;
  std::vector<Task> requests(kRequestCount);
  run_task([&] {
    for (Task& request : requests) {
      request = scheduler.start_task(
          [&] {
            ++finished_request_count;
            io_completed.notify_all();
          },
          TaskClass::kOpenTransaction);
    }
    for (int index = 0; index < kWaitCount; ++index) io_completed.wait_for_notification();
    EXPECT_LT(finished_request_count, kRequestCount / 4);
  });
}

TEST_F(SchedulerTest, RunsARequestBesideABacklogOfMaintenance) {
  int finished_count = 0;
  std::vector<Task> tasks(2000);
  for (Task& task : tasks) task = scheduler.start_task([&] { ++finished_count; });
  const Task request =
      scheduler.start_task([&] { EXPECT_LT(finished_count, 100); }, TaskClass::kNewTransaction);
  EXPECT_TRUE(loop.run_until([&] { return !request.is_active(); }));
}

TEST_F(SchedulerTest, PrefersOpenTransactionsWithoutStarvingNewOnes) {
  std::string order;
  std::vector<Task> new_requests(3);
  std::vector<Task> open_requests(20);
  for (Task& task : new_requests)
    task = scheduler.start_task([&] { order += 'n'; }, TaskClass::kNewTransaction);
  for (Task& task : open_requests)
    task = scheduler.start_task([&] { order += 'o'; }, TaskClass::kOpenTransaction);
  loop.run_for(1ms);
  EXPECT_EQ(order, std::string(15, 'o') + "nooooonn");
}

TEST_F(SchedulerTest, ResumesAStartedRequestBeforeNewOnes) {
  Signal lock_granted(scheduler);
  std::string order;
  const Task waiter = scheduler.start_task(
      [&] {
        lock_granted.wait_for_notification();
        order += "waiter;";
      },
      TaskClass::kNewTransaction);
  loop.run_for(1ms);
  const Task request = scheduler.start_task([&] { order += "new;"; }, TaskClass::kNewTransaction);
  lock_granted.notify_all();
  loop.run_for(1ms);
  EXPECT_EQ(order, "waiter;new;");
}

TEST_F(SchedulerTest, RefusesLongWaitsAndKeepsRunningWhenNoStackCanBeMapped) {
#ifdef __has_feature
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "ThreadSanitizer aborts when RLIMIT_AS denies its own mappings";
#endif
#endif
  rlimit old_limit{};
  getrlimit(RLIMIT_AS, &old_limit);
  const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_AS, &old_limit); };
  std::size_t mapped_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count;
  const rlimit limit{mapped_page_count * getpagesize() + (std::size_t{2} << 30),
                     old_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_AS, &limit), 0);

  Signal lock_released(scheduler);
  std::size_t waiter_count = 0;
  std::size_t refusal_count = 0;
  std::vector<Task> requests(4000);
  const auto run_request = [&] {
    scheduler.sleep_for(1ms);
    try {
      scheduler.check_stack_for_long_wait();
    } catch (const SqlException&) {
      ++refusal_count;
      return;
    }
    ++waiter_count;
    lock_released.wait_for_notification();
    --waiter_count;
  };
  for (Task& task : requests) task = scheduler.start_task(run_request, TaskClass::kOpenTransaction);
  ASSERT_TRUE(loop.run_until([&] { return waiter_count + refusal_count == requests.size(); }));
  EXPECT_GT(waiter_count, 0U);
  EXPECT_GT(refusal_count, 0U);

  const Task commit =
      scheduler.start_task([&] { lock_released.notify_all(); }, TaskClass::kOpenTransaction);
  EXPECT_TRUE(loop.run_until([&] { return waiter_count == 0; }));
}

TEST_F(SchedulerTest, WakesWaitersInTheirOrder) {
  Signal signal(scheduler);
  std::string order;
  std::vector<Task> tasks;
  for (const char name : std::string("abc")) {
    tasks.push_back(scheduler.start_task([&, name] {
      signal.wait_for_notification();
      order += name;
    }));
  }
  loop.run_for(1ms);
  EXPECT_EQ(order, "");
  signal.notify_all();
  loop.run_for(1ms);
  EXPECT_EQ(order, "abc");
}

TEST_F(SchedulerTest, RunsAHighPriorityTaskBeforeEarlierOnes) {
  std::string order;
  const Task normal_task = scheduler.start_task([&] { order += "normal;"; });
  const Task high_task = scheduler.start_task([&] { order += "high;"; }, TaskPriority::kHigh);
  loop.run_for(1ms);
  EXPECT_EQ(order, "high;normal;");
}

TEST_F(SchedulerTest, RunsAWaiterThatIsNotifiedWithHighPriorityFirst) {
  Signal signal(scheduler);
  std::string order;
  const Task waiter_task = scheduler.start_task([&] {
    signal.wait_for_notification();
    order += "waiter;";
  });
  loop.run_for(1ms);
  const Task new_task = scheduler.start_task([&] { order += "new;"; });
  signal.notify_all(TaskPriority::kHigh);
  loop.run_for(1ms);
  EXPECT_EQ(order, "waiter;new;");
}

TEST_F(SchedulerTest, RunsTheTimersOfARoundBeforeTheNextSlice) {
  std::string order;
  Timer output_timer(loop, [&] { order += "output;"; });
  Task request_task;
  run_task([&] {
    scheduler.yield_now();
    request_task = scheduler.start_task([&] {
      order += "request;";
      output_timer.start_soon();
    });
    scheduler.yield_now();
    order += "slice;";
  });
  EXPECT_EQ(order, "request;output;slice;");
}

TEST_F(SchedulerTest, ReportsWhetherADeadlinePassed) {
  Signal signal(scheduler);
  Timer notifier(loop, [&] { signal.notify_all(); });
  notifier.start_after(3s);
  run_task([&] {
    EXPECT_FALSE(signal.wait_until_deadline(loop.get_time() + 2s));
    EXPECT_TRUE(signal.wait_until_deadline(loop.get_time() + 2s));
  });
}

TEST_F(SchedulerTest, UnwindsACancelledTask) {
  std::string events;
  Task task = scheduler.start_task([&] {
    const absl::Cleanup cleanup = [&] { events += "unwound"; };
    scheduler.sleep_for(1s);
    events += "resumed";
  });
  loop.run_for(1ms);
  task = {};
  loop.run_for(2s);
  EXPECT_EQ(events, "unwound");
}

TEST_F(SchedulerTest, PassesAnEscapedExceptionToTheFailureHandler) {
  EXPECT_THROW(run_task([] { throw std::out_of_range("failure"); }), std::out_of_range);
}

TEST_F(SchedulerTest, ReusesTheStackOfAFinishedTaskWhoseHandleExists) {
  std::vector<const void*> frame_addresses;
  const auto record_address = [&] { frame_addresses.push_back(__builtin_frame_address(0)); };
  const Task first_task = scheduler.start_task(record_address);
  const Task second_task = scheduler.start_task(record_address);
  run_task([] {});
  ASSERT_EQ(frame_addresses.size(), 2U);
  EXPECT_EQ(frame_addresses[0], frame_addresses[1]);
}

void recurse_until_error(std::size_t& depth) {
  // With smaller frames, the depth would overflow the call stack that ThreadSanitizer keeps.
  std::array<char, 256> padding{};
  check_stack_depth();
  if (++depth < 100'000'000) recurse_until_error(depth);
  asm volatile("" : : "r"(padding.data()));  // Also prevents a tail call.
}

TEST(StackPoolTest, KeepsTheStacksOfABurstAndUnmapsThemGradually) {
  // A new thread has an empty pool.
  std::thread([] {
    constexpr std::size_t kFiberCount = 2000;
    std::deque<Fiber> fibers;
    for (std::size_t index = 0; index < kFiberCount; ++index)
      fibers.emplace_back([&, index] { fibers[index].suspend(); }).resume();
    for (Fiber& fiber : fibers) fiber.resume();
    const std::size_t idle_count = prepare_idle_stacks(0);
    EXPECT_GT(idle_count, kFiberCount * 2 / 3);

    std::this_thread::sleep_for(10ms);
    Fiber([] {}).resume();
    EXPECT_EQ(prepare_idle_stacks(0), idle_count - 1);
  }).join();
}

TEST_F(SchedulerTest, TurnsStackExhaustionIntoAnError) {
  run_task([] {
    std::size_t depth = 0;
    EXPECT_THROW(recurse_until_error(depth), SqlException);
    EXPECT_GT(depth, 10'000U);
  });
}

}  // namespace
}  // namespace holdfast
