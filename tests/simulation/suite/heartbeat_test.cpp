// Failure detection by datagrams.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Each test starts with a transaction that holds the uncommitted sale 2.
class HeartbeatTest : public SalesFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    client.emplace(cluster, "agent");
    client->run_query("BEGIN; INSERT INTO sales VALUES (2)");
    run_monitored(milliseconds(1000 + 3 * GetParam()));
    epoch = get_configuration().epoch;
  }

  Duration measure_commit() {
    const TimePoint start_time = cluster.world.clock.get_time();
    EXPECT_EQ(client->run_query("COMMIT").command_tag, "COMMIT");
    return cluster.world.clock.get_time() - start_time;
  }

  void pause_node(SimulatedNode& node, Duration duration) {
    node.set_paused(true);
    run_monitored(duration);
    node.set_paused(false);
    run_monitored(milliseconds(1500));
  }

  std::optional<BlockingClient> client;
  Epoch epoch{};
};

TEST_P(HeartbeatTest, PausedMemberIsReplacedWithin120Milliseconds) {
  (GetParam() % 2 == 0 ? primary : standby)->set_paused(true);
  EXPECT_LT(measure_commit(), milliseconds(120));
}

TEST_P(HeartbeatTest, IsolatedPrimaryIsReplacedWithin120Milliseconds) {
  cluster.world.network.isolate_host(primary->get_name());
  EXPECT_LT(measure_commit(), milliseconds(120));
}

TEST_P(HeartbeatTest, TakeoverNeedsNoNewConnection) {
  run_monitored(milliseconds(500));
  cluster.world.network.set_link_faults(standby->get_name(), {.drops_inbound_syns = true});
  primary->set_paused(true);
  EXPECT_LT(measure_commit(), milliseconds(120));
}

TEST_P(HeartbeatTest, PrimaryWinsACutBetweenTheMembers) {
  cluster.world.network.cut_two_way(primary->get_name(), standby->get_name());
  EXPECT_LT(measure_commit(), milliseconds(120));
  EXPECT_EQ(get_configuration().primary.node_name, primary->get_name());
}

TEST_P(HeartbeatTest, PairWithoutAReadySpareWaitsForTheFailureTimeout) {
  spare->set_paused(true);
  run_monitored(milliseconds(30));
  pause_node(*primary, milliseconds(180));
  EXPECT_EQ(get_configuration().epoch, epoch);
}

TEST_P(HeartbeatTest, JitterRaisesTheTimeoutForAWhile) {
  pause_node(*spare, milliseconds(70));
  pause_node(*primary, milliseconds(150));
  EXPECT_EQ(get_configuration().epoch, epoch);
  cluster.world.clock.run_for(seconds(62));
  primary->set_paused(true);
  EXPECT_LT(measure_commit(), milliseconds(120));
}

TEST_P(HeartbeatTest, BriefPausesDeposeOnlyOnePrimary) {
  for (int count = 0; count < 5; ++count)
    pause_node(*cluster.pair.find_node(Role::kPrimary), milliseconds(120));
  EXPECT_EQ(cluster.world.records.count_epochs_after(epoch), 2);
}

TEST_P(HeartbeatTest, NetworkThatDropsDatagramsOnlySlowsTheDetection) {
  cluster.world.drops_datagrams = true;
  cluster.world.clock.run_for(seconds(5));
  EXPECT_EQ(get_configuration().epoch, epoch);
  primary->set_paused(true);
  EXPECT_LT(measure_commit(), milliseconds(350));
}

TEST_P(HeartbeatTest, RepliesContinueWhenTheRoundTripExceedsTheShortTimeout) {
  for (const int delay_ms : {15, 30, 45}) {
    cluster.world.network.set_delay({milliseconds(delay_ms), milliseconds(delay_ms)});
    run_monitored(milliseconds(100));
  }
  // One round trip of the client, and one of the stream.
  const TimePoint start_time = cluster.world.clock.get_time();
  EXPECT_EQ(client->run_query("INSERT INTO sales VALUES (3)").command_tag, "INSERT 0 1");
  EXPECT_LT(cluster.world.clock.get_time() - start_time, milliseconds(200));
  EXPECT_EQ(get_configuration().epoch, epoch);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HeartbeatTest, ::testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace holdfast::testing
