// Reboots and clones, which have a voter's disk without its continuity memory.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;

// The parameter also selects three or five voters, and whether the spare is an arbiter instead.
class RebootTest : public SalesFixture {
 protected:
  RebootTest() : SalesFixture(GetParam() % 2 == 0 ? 3 : 5) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    cluster.world.etcd.is_down = true;
    if (GetParam() % 4 >= 2) convert_spare_to_arbiter();
  }

  // Leaves the members and the fewest other voters that make a majority.
  void leave_majority() {
    spare->cut_power();
    if (get_configuration().voters.size() > 3) cluster.pair.arbiters.front()->cut_power();
  }
};

TEST_P(RebootTest, PairRecoversFromAPowerFailureOfEveryNode) {
  for (int id = 2; id <= 3; ++id) {
    for (SimulatedNode* node : cluster.pair.list_voters()) node->cut_power();
    cluster.start_nodes();
    commit_sale(id);
  }
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.pair.find_node(Role::kPrimary)->cut_power();
  EXPECT_THAT(list_sales(), ElementsAre(1, 2, 3));
}

TEST_P(RebootTest, TransactionSurvivesARollingRebootWithAKillAfterEachStep) {
  BlockingClient client(cluster, "agent");
  client.run_query("BEGIN; INSERT INTO sales VALUES (2)");
  for (SimulatedNode* node : cluster.pair.list_voters()) {
    node->cut_power();
    node->start_process();
    ASSERT_TRUE(cluster.wait_until_healthy());
    cluster.pair.find_node(Role::kPrimary)->kill_process();
    ASSERT_EQ(client.run_query("SELECT id FROM sales").command_tag, "SELECT 2");
    cluster.start_nodes();
    ASSERT_TRUE(cluster.wait_until_healthy());
  }
  EXPECT_EQ(client.run_query("COMMIT").command_tag, "COMMIT");
}

TEST_P(RebootTest, MajorityWithARebootedVoterWaitsForAConfirmation) {
  BlockingClient client(cluster, "agent");
  client.run_query("BEGIN; INSERT INTO sales VALUES (2)");
  leave_majority();
  confirm_recovery();  // Nothing waits for this one.
  primary->cut_power();
  primary->start_process();
  expect_wait_for_operator("one more voter", OperatorAction::kConfirmRecovery);
  confirm_recovery();
  EXPECT_EQ(client.run_query("COMMIT").command_tag, "COMMIT");

  // The confirmation has lapsed.
  standby->cut_power();
  standby->start_process();
  expect_wait_for_operator("one more voter", OperatorAction::kConfirmRecovery);
}

// The parameter also selects whether the primary's log is the shorter one.
TEST_P(RebootTest, StandbyRecoversIfTheFormerPrimaryReachesNoQuorum) {
  // Two of three voters are a quorum.
  if (get_configuration().voters.size() == 3) return;
  const DiskContent old_disk = primary->disk_content;
  commit_sale(2);
  for (SimulatedNode* member : {primary, standby}) member->kill_process();
  if (GetParam() > 4) {
    primary->cut_power();
    primary->disk_content = old_disk;
  }
  for (SimulatedNode* node : cluster.pair.list_voters()) {
    if (node != primary && node != standby)
      cluster.world.network.cut_two_way(primary->get_name(), node->get_name(), CutMode::kLoss);
  }
  cluster.start_nodes();
  run_monitored(seconds(4));
  ASSERT_EQ(standby->get_status()->role, Role::kPrimary);
  commit_sale(3);
  EXPECT_THAT(list_sales(), ElementsAre(1, 2, 3));
}

// With a plain majority, the primary would evict the node that has replaced it.
TEST_P(RebootTest, VoterOnAnOldDiskDoesNotReviveAReplacedPrimary) {
  std::vector<SimulatedNode*> stale_voters{primary};
  if (get_configuration().voters.size() > 3)
    stale_voters.push_back(cluster.pair.arbiters.front().get());
  run_monitored(seconds(1));
  const DiskContent old_disk = spare->disk_content;
  const Epoch old_epoch = get_configuration().epoch;
  for (SimulatedNode* node : stale_voters)
    cluster.world.network.isolate_host(node->get_name(), CutMode::kLoss);
  cluster.world.clock.run_for(seconds(2));
  ASSERT_EQ(standby->get_status()->role, Role::kPrimary);
  for (SimulatedNode* node : cluster.pair.list_voters()) {
    if (std::ranges::count(stale_voters, node) == 0) node->cut_power();
  }
  spare->disk_content = old_disk;
  spare->start_process();
  cluster.world.network.heal_all();
  cluster.world.clock.run_for(seconds(10));
  EXPECT_EQ(primary->get_status()->epoch, old_epoch);
  EXPECT_EQ(run_query("SELECT 1").command_tag, "");
}

TEST_P(RebootTest, CloneDoesNotReplaceAnOnlyMemberThatAVoterHears) {
  // The other nodes vote, but cannot follow.
  cluster.world.network.set_link_faults(primary->get_name(), {.drops_inbound_syns = true});
  standby->kill_process();
  spare->kill_process();
  cluster.start_nodes();
  run_monitored(seconds(4));
  ASSERT_FALSE(get_configuration().get_mirror());
  const Epoch epoch = get_configuration().epoch;
  const std::unique_ptr<SimulatedNode> clone = primary->make_clone("clone");
  clone->start_process();
  run_monitored(seconds(5));
  EXPECT_THAT(clone->get_status()->activity, ::testing::HasSubstr("another running node"));
  EXPECT_EQ(get_configuration().epoch, epoch);
}

TEST_P(RebootTest, ClonesOnOtherHardwareDoNotReplaceMembersThatAreCutOff) {
  const Epoch epoch = get_configuration().epoch;
  for (SimulatedNode* member : {primary, standby}) member->replace_hardware();
  cluster.start_nodes();
  expect_wait_for_operator("other machines");
  run_monitored(milliseconds(2000));
  EXPECT_EQ(get_configuration().epoch, epoch);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RebootTest, ::testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace holdfast::testing
