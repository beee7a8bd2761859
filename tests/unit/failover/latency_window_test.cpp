#include "failover/latency_window.h"

#include <gtest/gtest.h>

#include <string_view>

namespace holdfast {
namespace {

using std::chrono::milliseconds;

constexpr Duration kInterval = milliseconds(250);
constexpr Duration kFast = milliseconds(1);
constexpr Duration kSlow = milliseconds(400);

// Each character is an interval with a fast sample, a slow one, or none.
LatencyRange measure_range(std::string_view intervals) {
  LatencyWindow window;
  TimePoint now;
  for (const char sample : intervals) {
    if (sample != '-') window.add_sample(sample == 's' ? kSlow : kFast);
    now += kInterval;
    window.advance_time(now, kInterval);
  }
  return window.get_range();
}

TEST(LatencyWindowTest, NeedsMostIntervalsForEitherBound) {
  EXPECT_EQ(measure_range("fffffffsssssssss").low, kFast);
  EXPECT_EQ(measure_range("ffffffssssssssss").low, kSlow);
  EXPECT_EQ(measure_range("ffffffffffffssss").high, kFast);
  EXPECT_EQ(measure_range("fffffffffffsssss").high, kSlow);
  EXPECT_EQ(measure_range("ffffffffff-----f").high, Duration::max());
}

TEST(LatencyWindowTest, LongSampleCountsForTheIntervalsThatItSpans) {
  EXPECT_EQ(measure_range("-s-s-s-s-s-s-s-s").low, kSlow);
}

}  // namespace
}  // namespace holdfast
