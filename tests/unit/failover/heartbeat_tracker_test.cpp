#include "failover/heartbeat_tracker.h"

#include <gtest/gtest.h>

#include <cstdint>

namespace holdfast {
namespace {

using namespace std::chrono_literals;

constexpr Incarnation kSelf{1};
constexpr Incarnation kPartner{2};
constexpr Incarnation kSpare{3};

// This node is the standby, and has had one heartbeat from its partner.
class HeartbeatTrackerTest : public ::testing::Test {
 protected:
  // Returns when the loss is detected, or 1 s. The partner's heartbeat is replayed throughout.
  Duration measure_detection_time() {
    HeartbeatTracker tracker({250ms, 2s});
    tracker.set_roles(roles);
    tracker.finish_interval(longest_interval);
    Duration elapsed_time{};
    for (std::uint64_t number = 1; elapsed_time < 1s; ++number, elapsed_time += 10ms) {
      tracker.add_heartbeat({kPartner, 1});
      tracker.add_heartbeat({kSpare,
                             is_spare_silent ? 1 : number,
                             {{kSelf, spare_has_lost_self ? elapsed_time : 10ms},
                              {kPartner, spare_has_lost_partner ? elapsed_time : 10ms}}});
      tracker.finish_interval(10ms);
      if (tracker.detect_loss() != HeartbeatLoss::kNone) break;
    }
    return elapsed_time;
  }

  HeartbeatRoles roles{
      .self = kSelf, .peers = {kPartner, kSpare}, .partner = kPartner, .ready_spares = {kSpare}};
  bool spare_has_lost_partner = true;
  bool spare_has_lost_self = false;
  bool is_spare_silent = false;
  Duration longest_interval = 10ms;
};

TEST_F(HeartbeatTrackerTest, StandbyWaitsTwiceAsLongWhileTheSpareReceivesFromBoth) {
  EXPECT_EQ(measure_detection_time(), 60ms);
  spare_has_lost_partner = false;
  EXPECT_EQ(measure_detection_time(), 120ms);
  roles.is_primary = true;
  EXPECT_EQ(measure_detection_time(), 60ms);
}

TEST_F(HeartbeatTrackerTest, NeedsAReadySpareThatReceivesFromThisNode) {
  spare_has_lost_self = true;
  EXPECT_EQ(measure_detection_time(), 1s);
  spare_has_lost_self = false;
  is_spare_silent = true;
  EXPECT_EQ(measure_detection_time(), 1s);
  is_spare_silent = false;
  roles.ready_spares.clear();
  EXPECT_EQ(measure_detection_time(), 1s);
}

TEST_F(HeartbeatTrackerTest, LateIntervalRaisesTheTimeoutUnlessItWasAFailure) {
  for (const auto& [interval, expected_time] :
       {std::pair(40ms, 120ms), {200ms, 250ms}, {5000ms, 60ms}}) {
    longest_interval = interval;
    EXPECT_EQ(measure_detection_time(), expected_time);
  }
}

}  // namespace
}  // namespace holdfast
