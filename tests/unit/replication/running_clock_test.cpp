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

TEST(RunningClockTest, StandsStillWhileSuspended) {
  testing::VirtualEventLoop loop;
  RunningClock clock(loop, milliseconds(100));
  const TimePoint start_time = loop.get_time();
  loop.run_for(milliseconds(10));
  clock.suspend_for(milliseconds(50));
  loop.run_for(milliseconds(20));
  EXPECT_EQ(clock.get_time_since(start_time), milliseconds(10));
  loop.run_for(milliseconds(35));
  EXPECT_EQ(clock.get_time_since(start_time), milliseconds(15));
}

}  // namespace
}  // namespace holdfast
