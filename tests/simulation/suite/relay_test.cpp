// Clients that lose their route to the primary continue through another node.

#include <list>

#include "protocol/session_envelopes.h"
#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Each test starts with a transaction that holds the uncommitted sale 2, and ends with its commit.
class RelayTest : public SalesFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    client.emplace(cluster, "app");
    client->run_query("BEGIN; INSERT INTO sales VALUES (2)");
    cluster.world.clock.run_for(milliseconds(1000 + 29 * GetParam()));
    expected_primary = primary;
  }

  void TearDown() override {
    EXPECT_EQ(client->run_query("COMMIT").command_tag, "COMMIT");
    EXPECT_THAT(list_sales(), ::testing::ElementsAre(1, 2));
    EXPECT_EQ(get_configuration().primary.node_name, expected_primary->get_name());
    SalesFixture::TearDown();
  }

  void cut_link(const std::string& host, const SimulatedNode& node) {
    network.cut_two_way(host, node.get_name(), CutMode::kLoss);
  }

  Duration measure_read(BlockingClient& reader) {
    const TimePoint start_time = cluster.world.clock.get_time();
    EXPECT_EQ(reader.run_query("SELECT 1").command_tag, "SELECT 1");
    return cluster.world.clock.get_time() - start_time;
  }

  SimulatedNetwork& network = cluster.world.network;
  std::optional<BlockingClient> client;
  SimulatedNode* expected_primary = nullptr;
};

TEST_P(RelayTest, CutFromThePrimaryInEitherDirectionStallsFor200Milliseconds) {
  const Epoch epoch = get_configuration().epoch;
  for (int count = 0; count < 6; ++count) {
    if (count % 3 != 0) network.cut_one_way("app", primary->get_name(), CutMode::kLoss);
    if (count % 3 != 1) network.cut_one_way(primary->get_name(), "app", CutMode::kLoss);
    const Duration duration = measure_read(*client);
    EXPECT_LT(duration, milliseconds(200));
    EXPECT_GT(duration, milliseconds(100)) << "the client had not returned to the direct route";
    network.heal_all();
    cluster.world.clock.run_for(seconds(4));
    measure_read(*client);
    cluster.world.clock.run_for(seconds(1));
  }
  EXPECT_EQ(get_configuration().epoch, epoch);
}

TEST_P(RelayTest, IdleSessionLivesWhileOnlyTheSpareHearsItsClient) {
  cut_link("app", *primary);
  cut_link("app", *standby);
  cluster.world.clock.run_for(seconds(30));
  EXPECT_LT(measure_read(*client), milliseconds(20));
}

TEST_P(RelayTest, NewClientThatNeverReachesThePrimaryIsServed) {
  cut_link("other", *primary);
  BlockingClient other_client(cluster, "other");
  EXPECT_LT(measure_read(other_client), milliseconds(200));
}

TEST_P(RelayTest, ClientsThatEachLoseAnotherMemberAreServedWithoutASpareOrAQuorum) {
  remove_spare();
  BlockingClient other_client(cluster, "other");
  measure_read(other_client);
  cluster.world.voter_faults.isolates_all_hosts = true;
  cut_link("app", *primary);
  cut_link("other", *standby);
  EXPECT_LT(measure_read(*client), milliseconds(300));
  EXPECT_LT(measure_read(other_client), milliseconds(20));
}

TEST_P(RelayTest, ClientThatReturnsOnlyToTheStandbyIsServed) {
  for (const auto& node : cluster.pair.nodes) cut_link("app", *node);
  cluster.world.clock.run_for(seconds(2));
  network.heal_link("app", standby->get_name());
  EXPECT_LT(measure_read(*client), milliseconds(1500));
}

TEST_P(RelayTest, RelayedClientFollowsATakeoverByANodeThatItCannotReach) {
  cut_link("app", *primary);
  cut_link("app", *standby);
  measure_read(*client);
  cluster.world.clock.run_for(seconds(2));
  primary->set_paused(true);
  expected_primary = standby;
  EXPECT_LT(measure_read(*client), milliseconds(350));
}

TEST_P(RelayTest, ClientChangesToAnotherRelay) {
  cut_link("app", *primary);
  for (const SimulatedNode* relay : {standby, spare, standby}) {
    cut_link("app", *relay);
    EXPECT_LT(measure_read(*client), milliseconds(500));
    network.heal_link("app", relay->get_name());
    cluster.world.clock.run_for(seconds(3));
  }
}

TEST_P(RelayTest, ClientAvoidsAnIntermittentLinkUntilItIsReliable) {
  cut_link("app", *primary);
  measure_read(*client);
  for (int count = 0; count < 10; ++count) {
    network.heal_all();
    cluster.world.clock.run_for(milliseconds(1500));
    cut_link("app", *primary);
    EXPECT_LT(measure_read(*client), milliseconds(20));
    cluster.world.clock.run_for(milliseconds(400));
  }
}

TEST_P(RelayTest, LossyClientThatLosesThePrimaryOrBothMembersStallsWithinTheBound) {
  network.set_link_faults("app", {.loss_probability = 0.1});
  for (int count = 0; count < 6; ++count) {
    network.heal_all();
    cluster.world.clock.run_for(seconds(10));
    cut_link("app", *primary);
    if (count % 2 == 1) cut_link("app", *standby);
    EXPECT_LT(measure_read(*client), seconds(3));
  }
}

TEST_P(RelayTest, LossyClientWithRecurringSilencesThatLosesThePrimaryIsServed) {
  network.set_link_faults("app", {.loss_probability = 0.02});
  const BlockingClient other_client(cluster, "other");
  cluster.world.clock.run_for(seconds(20));
  for (int count = 0; count < 3; ++count) {
    for (const auto& node : cluster.pair.nodes) cut_link("app", *node);
    cluster.world.clock.run_for(milliseconds(400));
    network.heal_all();
    cut_link("app", *primary);
    cluster.world.clock.run_for(seconds(1));
  }
  EXPECT_LT(measure_read(*client), seconds(2));
}

TEST_P(RelayTest, LossyClientsNeitherChangeARoleNorDelayAnotherClient) {
  std::list<BlockingClient> lossy_clients;
  for (int count = 0; count < 4; ++count) lossy_clients.emplace_back(cluster, "lossy");
  network.set_link_faults("lossy", {.loss_probability = 0.15});
  const Epoch epoch = get_configuration().epoch;
  cluster.world.clock.run_for(seconds(90));
  cut_link("app", *primary);
  EXPECT_LT(measure_read(*client), milliseconds(300));
  EXPECT_EQ(get_configuration().epoch, epoch);
}

TEST_P(RelayTest, ClientWithSlowHeartbeatsStallsFor500Milliseconds) {
  std::list<BlockingClient> other_clients;
  for (std::size_t count = 0; count < kMaxFastClientCount; ++count)
    other_clients.emplace_back(cluster, "others");
  cluster.world.clock.run_for(milliseconds(100));
  BlockingClient late_client(cluster, "late");
  measure_read(late_client);
  cluster.world.clock.run_for(seconds(1));
  cut_link("late", *primary);
  EXPECT_LT(measure_read(late_client), milliseconds(500));
}

// A new route would restart it, which on a slow link would repeat without end.
TEST_P(RelayTest, TransferKeepsItsRouteForLonger) {
  cut_link("app", *primary);
  const TimePoint start_time = cluster.world.clock.get_time();
  EXPECT_EQ(client->run_query("SELECT 1 --" + std::string(1 << 20, 'x')).command_tag, "SELECT 1");
  const Duration duration = cluster.world.clock.get_time() - start_time;
  EXPECT_GT(duration, seconds(1));
  EXPECT_LT(duration, seconds(2));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RelayTest, ::testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace holdfast::testing
