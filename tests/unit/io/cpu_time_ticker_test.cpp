#include <ctime>

#include "support/system_loop_test.h"

namespace holdfast {
namespace {

using CpuTimeTickerTest = SystemLoopTest;

std::chrono::nanoseconds get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

TEST_F(CpuTimeTickerTest, EndsASliceAfterAFewExpensiveCalls) {
  int call_count = 0;
  bool has_yielded = false;
  Timer timer(loop, [&] { has_yielded = true; });
  run_task([&] {
    timer.start_soon();
    while (!has_yielded) {
      ++call_count;
      const auto end_time = get_thread_cpu_time() + std::chrono::milliseconds(25);
      while (get_thread_cpu_time() < end_time) {
      }
      scheduler.yield_if_due();
    }
  });
  EXPECT_LE(call_count, 8);
}

}  // namespace
}  // namespace holdfast
