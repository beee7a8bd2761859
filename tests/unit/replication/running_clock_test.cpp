#include "replication/running_clock.h"

#include <gtest/gtest.h>

#include "support/virtual_event_loop.h"

namespace holdfast {
namespace {

using std::chrono::milliseconds;

TEST(RunningClockTest, CountsAPauseAsTwoTicks) {
  constexpr Duration kTickInterval = milliseconds(10);
  testing::VirtualEventLoop loop;
  RunningClock clock(loop, kTickInterval);
  const TimePoint start_time = loop.get_time();
  loop.run_for(kTickInterval);
  clock.record_tick();

  loop.run_for(milliseconds(4000));
  EXPECT_EQ(clock.get_time_since(start_time), milliseconds(30));
  const TimePoint resume_time = loop.get_time();
  clock.record_tick();

  loop.run_for(kTickInterval);
  EXPECT_EQ(clock.get_time_since(start_time), milliseconds(40));
  EXPECT_EQ(clock.get_time_since(resume_time), milliseconds(10));
}

}  // namespace
}  // namespace holdfast
