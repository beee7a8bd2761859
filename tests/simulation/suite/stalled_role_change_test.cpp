// One stalled disk or cut link beside an eviction, a handover, a rename or a change of voters.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;

class StalledRoleChangeTest : public SalesFixture {
 protected:
  void open_transaction() { client.run_query("BEGIN; INSERT INTO sales VALUES (2)"); }

  void expect_commit_before(TimePoint deadline) {
    EXPECT_EQ(client.run_query("COMMIT").command_tag, "COMMIT");
    EXPECT_LT(cluster.world.clock.get_time(), deadline);
    EXPECT_THAT(list_sales(), ElementsAre(1, 2));
  }

  void rename_pair() {
    const AdminReply reply = cluster.change_record(*spare, PairRename{"other", NameVersion{1}});
    ASSERT_TRUE(std::holds_alternative<RecordReply>(reply));
  }

  BlockingClient client{cluster, "app"};
};

TEST_P(StalledRoleChangeTest, StoppingStandbyReplacesAPrimaryWhoseEvictionStalls) {
  const TimePoint deadline = cluster.world.clock.get_time() + seconds(3);
  primary->set_disk_stalled(true);
  open_transaction();
  run_monitored(milliseconds(230 * GetParam()));
  standby->start_shutdown();
  while (!cluster.pair.find_node(Role::kPrimary) || primary->get_status()->role == Role::kPrimary) {
    ASSERT_LT(cluster.world.clock.get_time(), deadline);
    run_monitored(milliseconds(10));
  }
  // The stalled node is no standby, so commits need the stopping one again.
  cluster.world.clock.run_until([&] { return !standby->is_running(); }, seconds(40));
  standby->start_process();
  expect_commit_before(cluster.world.clock.get_time() + seconds(3));
}

TEST_P(StalledRoleChangeTest, SpareReplacesAStandbyWhoseTakeoverStalls) {
  standby->set_disk_stalled(true);
  open_transaction();
  const TimePoint deadline = cluster.world.clock.get_time() + seconds(2);
  ASSERT_TRUE(primary->start_switchover());
  run_monitored(milliseconds(10));
  expect_commit_before(deadline);
}

TEST_P(StalledRoleChangeTest, MemberContinuesIfItsPartnerReachesNoQuorumAfterARename) {
  const SimulatedNode& member = *(GetParam() % 2 == 0 ? primary : standby);
  for (const SimulatedNode* node : cluster.pair.list_voters()) {
    if (node != primary && node != standby)
      cluster.world.network.cut_two_way(member.get_name(), node->get_name(), CutMode::kLoss);
  }
  rename_pair();
  run_monitored(seconds(1));
  commit_sale(2);
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

INSTANTIATE_TEST_SUITE_P(Seeds, StalledRoleChangeTest, ::testing::Range<std::uint64_t>(1, 9));

class ThreeVoterTest : public SalesFixture {
 protected:
  ThreeVoterTest() : SalesFixture(3) {}
};

TEST_P(ThreeVoterTest, PendingRemovalSparesTheVoterThatRestoresTheQuorum) {
  spare->kill_process();
  standby->kill_process();
  run_monitored(seconds(1));
  Timer timer(cluster.world.clock, [&] { spare->start_process(); });
  timer.start_after(milliseconds(100 * GetParam()));
  const VoterChange change{.removed_node_names = {spare->get_name()}};
  EXPECT_TRUE(std::holds_alternative<AdminError>(cluster.change_record(*primary, change)));
  commit_sale(2);
}

TEST_P(ThreeVoterTest, NodesThatStoppedInTurnMoveToOtherMachines) {
  for (SimulatedNode* node : {primary, standby, spare}) {
    node->start_shutdown();
    ASSERT_TRUE(cluster.world.clock.run_until([&] { return !node->is_running(); }, seconds(60)));
    run_monitored(milliseconds(300 * GetParam()));
  }
  for (const auto& node : cluster.pair.nodes) node->replace_machine();
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(list_sales(), ElementsAre(1));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ThreeVoterTest, ::testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace holdfast::testing
