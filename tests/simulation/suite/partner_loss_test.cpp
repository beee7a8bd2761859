// When the members lose each other, the one that can form a new pair must win.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;

// Each test starts with a transaction that holds the uncommitted sale 2.
class PartnerLossTest : public SalesFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    client.emplace(cluster, "agent");
    client->run_query("BEGIN; INSERT INTO sales VALUES (2)");
    run_monitored(milliseconds(300 + 7 * GetParam()));
  }

  void cut_link(const SimulatedNode& first, const SimulatedNode& second) {
    cluster.world.network.cut_two_way(first.get_name(), second.get_name());
  }

  void expect_commit_after_death(SimulatedNode& node) {
    run_monitored(seconds(1));
    node.kill_process();
    ASSERT_EQ(client->run_query("COMMIT").command_tag, "COMMIT");
    EXPECT_THAT(list_sales(), ElementsAre(1, 2));
  }

  void expect_commit_after_pauses() {
    for (SimulatedNode* member : {primary, standby}) {
      member->set_paused(true);
      cluster.world.clock.run_for(milliseconds(600));
      member->set_paused(false);
      cluster.world.clock.run_for(seconds(4));
    }
    ASSERT_EQ(client->run_query("COMMIT").command_tag, "COMMIT");
    for (const auto& node : cluster.pair.nodes) EXPECT_FALSE(node->get_status()->is_ready);
  }

  std::optional<BlockingClient> client;
};

TEST_P(PartnerLossTest, PrimaryLosesBothNodes) {
  cut_link(*primary, *standby);
  cut_link(*primary, *spare);
  expect_commit_after_death(*primary);
}

TEST_P(PartnerLossTest, StandbyLosesBothNodes) {
  cut_link(*standby, *primary);
  cut_link(*standby, *spare);
  expect_commit_after_death(*standby);
}

TEST_P(PartnerLossTest, PrimaryLosesTheSpareJustBeforeTheTimeout) {
  cut_link(*primary, *standby);
  run_monitored(milliseconds(190));
  cut_link(*primary, *spare);
  expect_commit_after_death(*primary);
}

TEST_P(PartnerLossTest, PrimaryStillHearsTheSpare) {
  cut_link(*primary, *standby);
  cluster.world.network.cut_one_way(primary->get_name(), spare->get_name());
  expect_commit_after_death(*primary);
}

TEST_P(PartnerLossTest, PrimaryStillSendsToBothNodes) {
  for (const SimulatedNode* node : {standby, spare}) {
    cluster.world.network.cut_one_way(node->get_name(), primary->get_name());
  }
  expect_commit_after_death(*primary);
}

TEST_P(PartnerLossTest, PrimaryLosesTheStandbyAndItsIdleDisk) {
  cut_link(*primary, *standby);
  primary->set_disk_stalled(true);
  expect_commit_after_death(*primary);
}

TEST_P(PartnerLossTest, PrimaryReachesOnlyTheArbiters) {
  spare->kill_process();
  cut_link(*primary, *standby);
  cut_link(*primary, *spare);
  cluster.world.network.cut_two_way(primary->get_name(), "agent");
  run_monitored(seconds(1));
  spare->start_process();
  expect_commit_after_death(*primary);
}

TEST_P(PartnerLossTest, PrimaryWithoutASpareLosesTheStandbyAndTheArbiters) {
  remove_spare();
  cut_link(*primary, *standby);
  for (const auto& arbiter : cluster.pair.arbiters) cut_link(*primary, *arbiter);
  run_monitored(seconds(1));
  primary->kill_process();
  EXPECT_THAT(client->run_query("SELECT max(id) FROM sales").rows, ElementsAre(ElementsAre(2)));
}

TEST_P(PartnerLossTest, SpareWithAnUnappliedBacklogDoesNotThrottleTheNewPrimary) {
  run_query("CREATE TABLE notes (id int PRIMARY KEY, body text)");
  run_query("INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 6000) n");
  ASSERT_TRUE(cluster.wait_until_healthy());
  run_monitored(seconds(2));
  spare->set_disk_faults({.min_latency = milliseconds(300), .max_latency = milliseconds(400)});
  client->run_query(
      "UPDATE notes SET body = '' WHERE id = ANY (ARRAY(SELECT 50 * n FROM generate_series(1, 100) "
      "n))");
  run_monitored(milliseconds(6));
  primary->kill_process();
  for (int count = 0; count < 20; ++count) {
    const TimePoint start_time = cluster.world.clock.get_time();
    ASSERT_EQ(client->run_query("SELECT 1").command_tag, "SELECT 1");
    ASSERT_LT(cluster.world.clock.get_time() - start_time, milliseconds(500));
    run_monitored(milliseconds(50));
  }
}

TEST_P(PartnerLossTest, RetiredNodeIsNotAdmitted) {
  cluster.change_record(*primary, VoterChange{.removed_node_names = {spare->get_name()}});
  standby->kill_process();
  run_monitored(seconds(2));
  EXPECT_FALSE(get_configuration().get_mirror().has_value());
}

TEST_P(PartnerLossTest, PairContinuesAfterAPauseWithoutAQuorum) {
  cluster.world.voter_faults.isolates_all_hosts = true;
  expect_commit_after_pauses();
}

TEST_P(PartnerLossTest, MemberIsReplacedWhileEtcdIsDownOrEmpty) {
  cluster.world.etcd = {.is_down = GetParam() > 4};
  (GetParam() % 2 == 0 ? primary : standby)->kill_process();
  const TimePoint start_time = cluster.world.clock.get_time();
  ASSERT_EQ(client->run_query("COMMIT").command_tag, "COMMIT");
  EXPECT_LT(cluster.world.clock.get_time() - start_time, milliseconds(150));
}

TEST_P(PartnerLossTest, MembersServeWithoutAnyOtherVoterAndEtcd) {
  cluster.world.etcd.is_down = true;
  spare->cut_power();
  for (const auto& arbiter : cluster.pair.arbiters) arbiter->cut_power();
  cluster.world.clock.run_for(seconds(20));
  EXPECT_EQ(client->run_query("COMMIT").command_tag, "COMMIT");
}

TEST_P(PartnerLossTest, LostCheckOfTheQuorumIsRepeated) {
  cluster.world.voter_faults.isolates_all_hosts = true;
  (GetParam() % 2 == 0 ? primary : standby)->set_paused(true);
  run_monitored(milliseconds(500));
  cluster.world.voter_faults = {};
  const TimePoint start_time = cluster.world.clock.get_time();
  ASSERT_EQ(client->run_query("COMMIT").command_tag, "COMMIT");
  EXPECT_LT(cluster.world.clock.get_time() - start_time, milliseconds(500));
}

TEST_P(PartnerLossTest, MemberDiesDuringTheCheckOfTheQuorum) {
  cluster.world.voter_faults.isolates_all_hosts = true;
  standby->set_paused(true);
  run_monitored(milliseconds(500));
  primary->kill_process();
  standby->set_paused(false);
  cluster.world.voter_faults = {};
  EXPECT_EQ(client->run_query("COMMIT").command_tag, "COMMIT");
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartnerLossTest, ::testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace holdfast::testing
