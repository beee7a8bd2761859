#include "io/polling_policy.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

using namespace std::chrono_literals;

void record_waits(PollingPolicy& policy, int count, Duration wait_time) {
  for (int index = 0; index < count; ++index) policy.record_wait(wait_time);
}

PollingPolicy make_loaded_policy(PollingMode mode = PollingMode::kAdaptive) {
  PollingPolicy policy(mode);
  record_waits(policy, 100, 20us);
  return policy;
}

// Returns the time for which one contended sample suspends polling, and advances `now` by it.
Duration measure_suspension(PollingPolicy& policy, TimePoint& now) {
  policy.record_polling(now, 6ms, 6ms);
  const TimePoint start_time = now;
  while (!policy.should_poll(now)) now += 1ms;
  return now - start_time;
}

TEST(PollingPolicyTest, PollsOnlyWhileWaitsAreShort) {
  PollingPolicy policy(PollingMode::kAdaptive);
  EXPECT_FALSE(policy.should_poll({}));
  record_waits(policy, 20, 20us);
  EXPECT_TRUE(policy.should_poll({}));
  policy.record_wait(1h);
  record_waits(policy, 5, 20us);
  EXPECT_TRUE(policy.should_poll({}));
  record_waits(policy, 5, 10ms);
  EXPECT_FALSE(policy.should_poll({}));
}

TEST(PollingPolicyTest, DoesNotPollForAThousandRoundTripsPerSecond) {
  PollingPolicy policy(PollingMode::kAdaptive);
  for (int index = 0; index < 1000; ++index) {
    policy.record_wait(50us);
    ASSERT_FALSE(policy.should_poll({}));
    policy.record_wait(950us);
  }
}

TEST(PollingPolicyTest, PollsThroughLongerWaitsOnlyBetweenLongWork) {
  PollingPolicy policy(PollingMode::kAdaptive);
  for (const Duration work_time : {400us, 20us}) {
    for (int index = 0; index < 100; ++index) {
      policy.record_work(work_time);
      policy.record_wait(1ms);
    }
    EXPECT_EQ(policy.should_poll({}), work_time == 400us);
    EXPECT_EQ(policy.get_max_poll_time() > 1ms, work_time == 400us);
  }
}

TEST(PollingPolicyTest, NeverPollsWhenOff) {
  EXPECT_FALSE(make_loaded_policy(PollingMode::kOff).should_poll({}));
}

TEST(PollingPolicyTest, ToleratesBriefDisplacement) {
  PollingPolicy policy = make_loaded_policy();
  for (int index = 0; index < 1000; ++index) {
    policy.record_polling({}, 400us, 40us);
    ASSERT_TRUE(policy.should_poll({}));
  }
}

TEST(PollingPolicyTest, BacksOffWhileTheCoreIsContendedAndThenRecovers) {
  PollingPolicy policy = make_loaded_policy();
  TimePoint now;
  for (const Duration expected_time : {2ms, 8ms, 32ms, 128ms, 512ms, 2000ms, 2000ms}) {
    EXPECT_EQ(measure_suspension(policy, now), expected_time);
  }
  for (int index = 0; index < 20; ++index) policy.record_polling(now, 10ms, 0ms);
  EXPECT_EQ(measure_suspension(policy, now), 2ms);
}

TEST(PollingPolicyTest, BlocksOnceIfPollingFindsNoEvent) {
  PollingPolicy policy = make_loaded_policy();
  int poll_count = 0;
  int block_count = 0;
  const auto poll_once = [&] {
    ++poll_count;
    return false;
  };
  poll_then_block(policy, poll_once, [&] { ++block_count; });
  EXPECT_GT(poll_count, 0);
  EXPECT_EQ(block_count, 1);
}

TEST(PollingPolicyTest, DoesNotBlockIfPollingFindsAnEvent) {
  PollingPolicy policy = make_loaded_policy();
  bool has_blocked = false;
  poll_then_block(policy, [] { return true; }, [&] { has_blocked = true; });
  EXPECT_FALSE(has_blocked);
}

}  // namespace
}  // namespace holdfast
