#include "logical/lag_tracker.h"

#include <gtest/gtest.h>

namespace holdfast::logical {
namespace {

constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20;
constexpr std::uint64_t kMaxWalSize = 1024 * kMebibyte;

class LagTrackerTest : public testing::Test {
 protected:
  LagTrackerTest() { tracker_.add_sample(sample_); }

  // Each step takes 100 ms. Returns whether writers wait after the last one.
  bool run_steps(int step_count, std::uint64_t written_size, std::uint64_t scanned_size) {
    for (int step = 0; step < step_count; ++step) {
      sample_.time += std::chrono::milliseconds(100);
      sample_.written_size += written_size;
      sample_.scanned_size = std::min(sample_.scanned_size + scanned_size, sample_.written_size);
      sample_.unread_size = sample_.written_size - sample_.scanned_size;
      tracker_.add_sample(sample_);
    }
    return tracker_.is_falling_behind(kMaxWalSize);
  }

  LagTracker tracker_;
  LagTracker::Sample sample_;
};

TEST_F(LagTrackerTest, WritersWaitOnceTheLagExceedsAQuarterOfTheLimit) {
  EXPECT_FALSE(run_steps(25, 11 * kMebibyte, kMebibyte));
  EXPECT_TRUE(run_steps(1, 11 * kMebibyte, kMebibyte));
}

TEST_F(LagTrackerTest, IdlePairDoesNotWait) {
  ASSERT_TRUE(run_steps(50, 11 * kMebibyte, kMebibyte));
  // A stream scans nothing while it sends a large transaction.
  EXPECT_FALSE(run_steps(20, 100, 0));
  EXPECT_FALSE(run_steps(20, 0, kMebibyte));
}

TEST_F(LagTrackerTest, WritersDoNotWaitForAStreamThatCatchesUp) {
  ASSERT_TRUE(run_steps(50, 11 * kMebibyte, kMebibyte));
  EXPECT_FALSE(run_steps(20, kMebibyte / 3, kMebibyte));
  EXPECT_TRUE(run_steps(20, 2 * kMebibyte, kMebibyte));
}

TEST_F(LagTrackerTest, LagStaysBoundedUnderOverload) {
  for (const std::uint64_t burst_size : {4 * kMebibyte, 20 * kMebibyte, 100 * kMebibyte}) {
    bool must_wait = false;
    for (int step = 0; step < 10'000; ++step) {
      must_wait = must_wait ? run_steps(1, 0, 10 * kMebibyte) : run_steps(1, burst_size, kMebibyte);
      ASSERT_LT(sample_.unread_size, kMaxWalSize / 2) << "burst_size " << burst_size;
    }
  }
}

}  // namespace
}  // namespace holdfast::logical
