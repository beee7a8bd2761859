// A spare replaces a member that is slow or resigns, but only if the pair gains by it.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr DiskFaults kSlowDisk{.min_latency = milliseconds(100), .max_latency = milliseconds(150)};

class MemberReplacementTest : public SalesFixture {
 protected:
  // Commits for `duration`, and returns the latency of the slowest commit.
  Duration run_commits(Duration duration) {
    VirtualEventLoop& clock = cluster.world.clock;
    BlockingClient client(cluster, generate_host());
    Duration max_latency{};
    for (const TimePoint end_time = clock.get_time() + duration; clock.get_time() < end_time;) {
      if (resigning_node != nullptr && resigning_node->get_status()->is_in_sync) {
        resigning_node->start_resignation();
      }
      const TimePoint start_time = clock.get_time();
      EXPECT_EQ(client.run_query("UPDATE sales SET id = id + 1").command_tag, "UPDATE 1");
      max_latency = std::max(max_latency, clock.get_time() - start_time);
      clock.run_for(milliseconds(20));
    }
    return max_latency;
  }

  Task start_pauses(SimulatedNode& node, Duration pause_time, Duration run_time) {
    return cluster.world.scheduler.start_task([this, &node, pause_time, run_time] {
      while (true) {
        node.set_paused(true);
        cluster.world.scheduler.sleep_for(pause_time);
        node.set_paused(false);
        cluster.world.scheduler.sleep_for(run_time);
      }
    });
  }

  SimulatedNode* resigning_node = nullptr;  // Behaves like a node on a spare host.
};

TEST_P(MemberReplacementTest, SlowPrimaryLeavesThePair) {
  primary->set_disk_faults(kSlowDisk);
  run_commits(seconds(4));
  EXPECT_EQ(cluster.pair.find_node(Role::kSpare), primary);
  EXPECT_LT(run_commits(seconds(2)), milliseconds(50));
}

TEST_P(MemberReplacementTest, SlowStandbyReturnsOnlyAfterABackoffThatDoubles) {
  resigning_node = spare;
  for (const seconds backoff : {seconds(10), seconds(20)}) {
    standby->set_disk_faults(kSlowDisk);
    run_commits(seconds(4));
    ASSERT_EQ(cluster.pair.find_node(Role::kStandby), spare);
    standby->set_disk_faults({});
    run_commits(backoff - seconds(3));
    ASSERT_EQ(cluster.pair.find_node(Role::kStandby), spare);
    run_commits(seconds(4));
    ASSERT_EQ(cluster.pair.find_node(Role::kStandby), standby);
  }
}

TEST_P(MemberReplacementTest, BackoffDoesNotDelayTheReplacementOfAFailedMember) {
  standby->set_disk_faults(kSlowDisk);
  run_commits(seconds(4));
  standby->set_disk_faults({});
  run_commits(seconds(1));
  ASSERT_EQ(cluster.pair.find_node(Role::kSpare), standby);
  primary->kill_process();
  EXPECT_LT(run_commits(seconds(1)), milliseconds(150));
}

TEST_P(MemberReplacementTest, StandbyThatIsPausedHalfOfTheTimeLeavesThePair) {
  // It receives a status before each pause.
  const Task task = cluster.world.scheduler.start_task([this] {
    for (bool is_paused = true;; is_paused = !is_paused) {
      standby->set_paused(is_paused);
      cluster.world.scheduler.sleep_for(milliseconds(100));
    }
  });
  run_commits(seconds(4));
  EXPECT_EQ(cluster.pair.find_node(Role::kSpare), standby);
}

TEST_P(MemberReplacementTest, StandbyThatIsMostlyPausedLeavesThePairWhileAllDisksAreBusy) {
  for (const auto& node : cluster.pair.nodes) {
    node->set_disk_faults({.min_latency = milliseconds(14), .max_latency = milliseconds(15)});
  }
  const Task task = start_pauses(*standby, milliseconds(95), milliseconds(5));
  run_commits(seconds(5));
  EXPECT_EQ(cluster.pair.find_node(Role::kSpare), standby);
}

// The period of the pauses exceeds the age up to which the spare's last acknowledgement counts as
// recent.
TEST_P(MemberReplacementTest, PrimaryThatIsAlmostAlwaysPausedLeavesThePair) {
  run_commits(seconds(4));
  const Task task = start_pauses(*primary, milliseconds(120), milliseconds(6));
  cluster.world.clock.run_for(milliseconds(3200));
  EXPECT_FALSE(get_configuration().has_member(primary->get_name()));
}

TEST_P(MemberReplacementTest, NoRoleChangesWhenEveryDiskIsSlow) {
  const Epoch epoch = get_configuration().epoch;
  run_commits(seconds(4));
  for (const auto& node : cluster.pair.nodes) node->set_disk_faults(kSlowDisk);
  run_commits(seconds(10));
  for (const auto& node : cluster.pair.nodes) node->set_disk_faults({});
  run_commits(seconds(5));
  EXPECT_EQ(get_configuration().epoch, epoch);
}

TEST_P(MemberReplacementTest, NobodyResignsToANodeThatThePrimaryDoesNotHear) {
  resigning_node = spare;
  cluster.world.network.cut_one_way(standby->get_name(), primary->get_name());
  run_commits(seconds(2));
  const Epoch epoch = get_configuration().epoch;
  EXPECT_LT(run_commits(seconds(15)), milliseconds(50));
  EXPECT_EQ(get_configuration().epoch, epoch);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MemberReplacementTest, ::testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace holdfast::testing
