#include "failover/restart_tracker.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

using std::chrono::seconds;

class RestartTrackerTest : public testing::Test {
 protected:
  // Starts a new incarnation, which sends a status in each of the next `second_count` seconds.
  void run_incarnation(int second_count, bool has_volatile_state) {
    status_.member.incarnation = Incarnation{++incarnation_count_};
    status_.has_volatile_state = has_volatile_state;
    for (int index = 0; index < second_count; ++index)
      tracker_.record_status(status_, now_ += seconds(1));
  }

  Duration get_loop_duration() const { return tracker_.get_loop_duration("a", now_); }

 private:
  RestartTracker tracker_;
  PeerStatus status_{.member = {.node_name = "a"}};
  std::uint64_t incarnation_count_ = 0;
  TimePoint now_;
};

TEST_F(RestartTrackerTest, CountsFromTheLastStableIncarnation) {
  run_incarnation(10, true);
  for (int count = 0; count < 3; ++count) run_incarnation(2, true);
  EXPECT_EQ(get_loop_duration(), Duration{});
  run_incarnation(2, true);
  EXPECT_EQ(get_loop_duration(), seconds(8));
  run_incarnation(6, true);
  EXPECT_EQ(get_loop_duration(), Duration{});
}

TEST_F(RestartTrackerTest, DoesNotCountALongCopyAfterALoop) {
  for (int count = 0; count < 10; ++count) run_incarnation(1, false);
  EXPECT_EQ(get_loop_duration(), seconds(9));
  run_incarnation(31, false);
  EXPECT_EQ(get_loop_duration(), Duration{});
}

}  // namespace
}  // namespace holdfast
