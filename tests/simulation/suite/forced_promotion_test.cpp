// Forced promotions, with the steps of the operator's command.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;

class ForcedPromotionTest : public SalesFixture {
 protected:
  // Leaves the commit record of a refused sale on the disks of the nodes other than `stalled_node`.
  void refuse_commit(SimulatedNode& stalled_node) {
    stalled_node.set_disk_stalled(true);
    Timer timer(cluster.world.clock, [&] {
      spare->kill_process();
      standby->kill_process();
      stalled_node.set_disk_stalled(false);
    });
    timer.start_after(milliseconds(300));
    ASSERT_FALSE(kill_standby_during_commit(milliseconds(400)));
  }

  // Also stops the arbiters and etcd.
  void leave_only(SimulatedNode& survivor) {
    cluster.world.etcd.is_down = true;
    for (SimulatedNode* node : cluster.pair.list_voters()) {
      if (node != &survivor) node->cut_power();
    }
    survivor.start_process();
    cluster.world.clock.run_for(seconds(3));
  }
};

TEST_P(ForcedPromotionTest, RefusesWhileTheMembersAreOnlySuspended) {
  primary->suspend_clock();
  standby->suspend_clock();
  cluster.world.clock.run_for(seconds(60));
  EXPECT_THAT(try_promotion().unfenced_node_names,
              ::testing::UnorderedElementsAre(primary->get_name(), standby->get_name()));
  primary->set_paused(false);
  standby->set_paused(false);
  commit_sale(2);
  EXPECT_EQ(spare->get_status()->role, Role::kSpare);
}

TEST_P(ForcedPromotionTest, RefusedCommitIsInDoubtWithoutTheOtherVoters) {
  const bool promotes_spare = GetParam() % 2 == 0;
  refuse_commit(promotes_spare ? *standby : *primary);
  leave_only(promotes_spare ? *spare : *standby);
  EXPECT_EQ(try_promotion().commits_in_doubt.size(), 1);
  cluster.world.clock.run_for(seconds(3));
  ASSERT_FALSE(cluster.pair.has_primary());

  const bool keeps_commit = GetParam() > 2;
  try_promotion({.in_doubt_choice = keeps_commit ? InDoubtChoice::kKeep : InDoubtChoice::kDiscard});
  EXPECT_EQ(list_sales().size(), keeps_commit ? 2 : 1);
}

TEST_P(ForcedPromotionTest, OneArbiterSettlesARefusedCommit) {
  refuse_commit(*primary);
  leave_only(*standby);
  cluster.pair.arbiters.front()->start_process();
  cluster.world.clock.run_for(seconds(1));
  EXPECT_TRUE(try_promotion().is_executable());
  EXPECT_THAT(list_sales(), ElementsAre(1));
}

TEST_P(ForcedPromotionTest, RunningSpareWhoseLogEndsInVolatileFramesIsPromoted) {
  list_sales();
  run_monitored(milliseconds(100));
  primary->kill_process();
  standby->kill_process();
  cluster.world.clock.run_for(seconds(1));
  ASSERT_TRUE(try_promotion().is_executable());
  EXPECT_THAT(list_sales(), ElementsAre(1));
}

TEST_P(ForcedPromotionTest, InterruptedCommandAsksToBeRepeated) {
  leave_only(*primary);
  cluster.run_command([](SimulatedOperator& admin) {
    admin.plan_promotion({}, admin.plan_promotion().record.forced_epoch);
  });
  cluster.world.clock.run_for(seconds(10));
  expect_wait_for_operator("repeat `holdfast promote`");
  ASSERT_TRUE(try_promotion().is_executable());
  EXPECT_THAT(list_sales(), ElementsAre(1));
}

TEST_P(ForcedPromotionTest, RunningMemberWithoutAQuorumIsPromoted) {
  leave_only(GetParam() % 2 == 0 ? *primary : *standby);
  EXPECT_TRUE(try_promotion().is_executable());
  spare->start_process();
  commit_sale(2);
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(ForcedPromotionTest, FencedMembersOfLaterEpochsRejoinAndRegainTheirVotes) {
  spare->kill_process();
  ASSERT_TRUE(primary->start_switchover());
  run_monitored(seconds(1));
  commit_sale(2);
  run_monitored(seconds(5));
  leave_only(*spare);
  ASSERT_TRUE(try_promotion().is_executable());
  cluster.world.etcd.is_down = false;
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_EQ(spare->get_status()->role, Role::kPrimary);
  spare->cut_power();
  commit_sale(3);
  EXPECT_THAT(list_sales(), ElementsAre(1, 3));
}

TEST_P(ForcedPromotionTest, EarlierPromotionDoesNotSupersedeTheCommitsOfALaterOne) {
  leave_only(*spare);
  ASSERT_TRUE(try_promotion().is_executable());
  leave_only(*primary);
  ASSERT_TRUE(try_promotion().is_executable());
  standby->start_process();
  commit_sale(2);
  cluster.start_nodes();
  cluster.world.clock.run_for(seconds(5));
  // Which lineage has the higher id is random.
  if (!cluster.pair.has_primary()) force_promotion();
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(ForcedPromotionTest, FormerOnlyMemberDoesNotServeWithArbitersThatMissedThePromotion) {
  convert_spare_to_arbiter();
  standby->kill_process();
  run_monitored(seconds(2));
  leave_only(*standby);
  ASSERT_TRUE(try_promotion().is_executable());
  cluster.world.network.isolate_host(standby->get_name(), CutMode::kLoss);
  cluster.start_nodes();
  cluster.world.clock.run_for(seconds(5));
  EXPECT_NE(primary->get_status()->role, Role::kPrimary);
  EXPECT_EQ(primary->get_status()->operator_action, OperatorAction::kConfirmRecovery);
}

TEST_P(ForcedPromotionTest, RebootedMembersWaitForANodeThatAnEarlierPromotionFenced) {
  spare->cut_power();
  primary->cut_power();
  standby->replace_machine();
  primary->replace_machine();
  for (SimulatedNode* member : {primary, standby}) member->start_process();
  cluster.world.clock.run_for(seconds(3));
  ASSERT_TRUE(try_promotion().is_executable());
  commit_sale(2);
  leave_only(*spare);
  ASSERT_TRUE(try_promotion().is_executable());
  cluster.world.network.isolate_host(spare->get_name(), CutMode::kLoss);
  cluster.start_nodes();
  cluster.world.clock.run_for(seconds(5));
  for (SimulatedNode* member : {primary, standby})
    EXPECT_NE(member->get_status()->role, Role::kPrimary);
}

// The operator has named members as powered off that still run behind a partition.
TEST_P(ForcedPromotionTest, AnyWitnessOfTheNewLineageStopsTheOldOne) {
  SimulatedNetwork& network = cluster.world.network;
  cluster.world.etcd.is_down = true;
  for (const SimulatedNode* node : cluster.pair.list_voters()) {
    if (node == spare) continue;
    network.cut_two_way(node->get_name(), spare->get_name(), CutMode::kLoss);
    network.cut_two_way(node->get_name(), SimulatedOperator::kHost, CutMode::kLoss);
  }
  cluster.world.clock.run_for(seconds(1));
  const PromotionPlan plan =
      try_promotion({.fenced_node_names = {primary->get_name(), standby->get_name()}});
  ASSERT_EQ(primary->get_status()->role, Role::kPrimary);

  std::optional<BlockingClient> gateway;
  if (GetParam() == 1) gateway.emplace(cluster, "gateway");
  if (GetParam() == 2) cluster.world.etcd = {{plan.record}};
  if (GetParam() == 3) network.heal_link(standby->get_name(), spare->get_name());
  if (GetParam() == 4)
    network.heal_link(cluster.pair.arbiters.front()->get_name(), spare->get_name());
  cluster.world.clock.run_for(seconds(3));
  EXPECT_NE(primary->get_status()->role, Role::kPrimary);
  EXPECT_NE(standby->get_status()->role, Role::kPrimary);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForcedPromotionTest, ::testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace holdfast::testing
