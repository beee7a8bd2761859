// Both members restart from snapshots of their disks that were taken after the last admission.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;

class OldDisksTest : public SalesFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    // The start position then stays where it is until a test commits again.
    run_monitored(seconds(2));
    old_primary_disk = primary->disk_content;
    old_standby_disk = standby->disk_content;
  }

  void restore_member_disks() {
    primary->kill_process();
    standby->kill_process();
    primary->disk_content = old_primary_disk;
    standby->disk_content = old_standby_disk;
  }

  // Commits sale 2 so that etcd does not learn of it.
  void commit_without_etcd() {
    cluster.world.voter_faults.isolates_all_hosts = true;
    commit_sale(2);
    run_monitored(milliseconds(300));
    restore_member_disks();
    cluster.world.voter_faults.isolates_all_hosts = false;
  }

  // The members resume without sale 2, whose only witness is the stopped spare.
  void recover_without_spare() {
    commit_without_etcd();
    spare->cut_power();
    primary->start_process();
    standby->start_process();
    run_monitored(seconds(3));
    ASSERT_TRUE(cluster.pair.has_primary());
  }

  DiskContent old_primary_disk;
  DiskContent old_standby_disk;
};

TEST_P(OldDisksTest, MembersCatchUpFromARunningSpare) {
  commit_without_etcd();
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(OldDisksTest, MembersWaitForASpareThatRestartsWithThem) {
  commit_without_etcd();
  spare->cut_power();
  primary->start_process();
  standby->start_process();
  run_monitored(milliseconds(500));
  spare->start_process();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(OldDisksTest, PairServesNothingThatIsOlderThanTheRecord) {
  spare->kill_process();
  commit_sale(2);
  run_monitored(seconds(2));
  const DiskContent current_disk = standby->disk_content;
  restore_member_disks();
  // The members first read the record as the admission wrote it, which their logs satisfy.
  cluster.world.etcd.faults.lagging_epoch = get_configuration().epoch;
  expect_wait_for_disk(*standby, current_disk);
}

// The spare has the commit record, but has missed the eviction that voided it.
TEST_P(OldDisksTest, SpareDoesNotReviveARefusedCommit) {
  standby->set_disk_stalled(true);
  const Task task = cluster.world.scheduler.start_task([&] {
    cluster.world.scheduler.sleep_for(milliseconds(400));
    spare->kill_process();
  });
  ASSERT_FALSE(kill_standby_during_commit(milliseconds(500)));
  restore_member_disks();
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(list_sales(), ElementsAre(1));
}

TEST_P(OldDisksTest, ShutdownRecordsTheLastCommit) {
  spare->kill_process();
  commit_sale(2);
  primary->start_shutdown();
  standby->start_shutdown();
  run_monitored(milliseconds(200));
  const DiskContent current_disk = standby->disk_content;
  restore_member_disks();
  primary = cluster.pair.find_node(Role::kPrimary);
  expect_wait_for_disk(*standby, current_disk);
}

TEST_P(OldDisksTest, RecordAdvancesWhileEtcdIsSlow) {
  cluster.world.etcd.faults.answer_delay = milliseconds(300) * GetParam();
  for (int id = 2; id < 6; ++id) {
    commit_sale(id);
    run_monitored(milliseconds(1100) + 2 * cluster.world.etcd.faults.answer_delay);
    EXPECT_EQ(get_configuration().start_position.lsn, primary->get_status()->published_lsn);
  }
}

TEST_P(OldDisksTest, ClientThatSawALostCommitPreventsTheRecovery) {
  spare->kill_process();
  cluster.world.voter_faults.isolates_all_hosts = true;
  BlockingClient witness(cluster, "witness");
  ASSERT_EQ(witness.run_query("INSERT INTO sales VALUES (2)").command_tag, "INSERT 0 1");
  const DiskContent current_disk = standby->disk_content;
  restore_member_disks();
  cluster.world.voter_faults.isolates_all_hosts = false;
  expect_wait_for_disk(*standby, current_disk);
}

TEST_P(OldDisksTest, LateClientIsNotServedAndStopsThePrimary) {
  spare->kill_process();
  BlockingClient witness(cluster, "witness");
  cluster.world.voter_faults.isolates_all_hosts = true;
  commit_sale(2);
  ASSERT_EQ(witness.run_query("SELECT id FROM sales").command_tag, "SELECT 2");
  for (const auto& node : cluster.pair.nodes) {
    cluster.world.network.cut_one_way("witness", node->get_name(), CutMode::kLoss);
  }
  restore_member_disks();
  cluster.world.voter_faults.isolates_all_hosts = false;
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  for (int id = 3; id < 10; ++id) commit_sale(id);

  for (const auto& node : cluster.pair.nodes)
    cluster.world.network.heal_link("witness", node->get_name());
  EXPECT_EQ(witness.run_query("SELECT id FROM sales").command_tag, "");
  expect_wait_for_operator("which a client has seen");
  EXPECT_EQ(force_promotion().lost_commit.value().witness, "a client");
  commit_sale(2);
}

TEST_P(OldDisksTest, LateSpareKeepsItsCommitsAndStopsThePrimary) {
  recover_without_spare();
  spare->start_process();
  expect_wait_for_operator(spare->get_name() + " has seen");
  const PromotionPlan plan = force_promotion();
  EXPECT_FALSE(plan.lost_commit);
  EXPECT_EQ(plan.loss_risk, LossRisk::kOnlyIfDiskIsOld);
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(OldDisksTest, OperatorChoosesBetweenTwoHistoriesWithCommits) {
  recover_without_spare();
  commit_sale(3);
  spare->start_process();
  expect_wait_for_operator(spare->get_name() + " has seen");
  EXPECT_THAT([&] { return cluster.pair.plan_promotion(); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("--node")));
  EXPECT_TRUE(force_promotion(primary->get_name()).lost_commit);
  EXPECT_THAT(list_sales(), ElementsAre(1, 3));
  EXPECT_THAT(spare->disk_content.list_files(),
              ::testing::Contains(::testing::StartsWith("superseded-")));
}

// The lost takeover and the recovery both continue the same record and the same log.
TEST_P(OldDisksTest, RecoveryOnARestoredEtcdDoesNotRepeatALostEpoch) {
  const SimulatedEtcd::Snapshot snapshot = cluster.world.etcd.take_snapshot();
  primary->kill_process();
  commit_sale(2);
  run_monitored(milliseconds(300));
  spare->kill_process();
  restore_member_disks();
  cluster.world.etcd.restore_snapshot(snapshot);
  primary->start_process();
  standby->start_process();
  for (int id = 3; id < 10; ++id) commit_sale(id);

  spare->start_process();
  expect_wait_for_operator(spare->get_name() + " has seen");
}

// The primary has missed a takeover, and finds the record as it knew it. The standby dies before it
// has synced the publication of its commit.
TEST_P(OldDisksTest, EvictionOnARestoredEtcdDoesNotRepeatALostEpoch) {
  run_monitored(seconds(1));
  const SimulatedEtcd::Snapshot snapshot = cluster.world.etcd.take_snapshot();
  const Epoch lost_epoch = get_successor(get_configuration().epoch);
  cluster.world.network.isolate_host(primary->get_name(), CutMode::kLoss);
  cluster.world.voter_faults.isolated_hosts = {primary->get_name()};
  commit_sale(2);
  standby->kill_process();
  spare->kill_process();
  run_monitored(milliseconds(300));
  cluster.world.etcd.restore_snapshot(snapshot);
  cluster.world.voter_faults.isolated_hosts.clear();
  cluster.world.network.heal_all();
  spare->disk_content = {};
  spare->start_process();
  for (int id = 3; id < 10; ++id) commit_sale(id);
  // Every eviction skips some epochs, but too few for a longer lost history.
  EXPECT_GE(to_integer(primary->get_status()->end_position.epoch),
            to_integer(lost_epoch) + 1'000'000);

  standby->start_process();
  expect_wait_for_operator(standby->get_name() + " has seen");
  EXPECT_TRUE(force_promotion(primary->get_name()).lost_commit);
  EXPECT_THAT(standby->disk_content.list_files(),
              ::testing::Contains(::testing::StartsWith("superseded-")));
}

TEST_P(OldDisksTest, EvictionRightAfterARestoreDoesNotRepeatALostEpoch) {
  run_monitored(seconds(1));
  const SimulatedEtcd::Snapshot snapshot = cluster.world.etcd.take_snapshot();
  const Epoch epoch = get_configuration().epoch;
  cluster.world.network.isolate_host(primary->get_name(), CutMode::kLoss);
  cluster.world.voter_faults.isolated_hosts = {primary->get_name()};
  const auto has_new_epoch = [&] { return get_configuration().epoch > epoch; };
  ASSERT_TRUE(cluster.world.clock.run_until(has_new_epoch, seconds(1)));
  const Epoch lost_epoch = get_configuration().epoch;
  standby->kill_process();
  spare->kill_process();
  cluster.world.etcd.restore_snapshot(snapshot);
  cluster.world.voter_faults.isolated_hosts.clear();
  cluster.world.network.heal_all();
  ASSERT_TRUE(cluster.world.clock.run_until(has_new_epoch, seconds(5)));
  EXPECT_EQ(get_configuration().primary.node_name, primary->get_name());
  EXPECT_GT(get_configuration().epoch, get_successor(lost_epoch));
}

TEST_P(OldDisksTest, OrdinaryRoleChangesSkipFewEpochs) {
  for (const Role role : {Role::kPrimary, Role::kStandby}) {
    const Epoch epoch = get_configuration().epoch;
    SimulatedNode& member = *cluster.pair.find_node(role);
    member.set_paused(true);
    run_monitored(seconds(1));
    member.set_paused(false);
    ASSERT_TRUE(cluster.wait_until_healthy());
    EXPECT_EQ(cluster.world.records.count_epochs_after(epoch), 2);
    EXPECT_LE(to_integer(get_configuration().epoch) - to_integer(epoch),
              role == Role::kPrimary ? 2 : 10'100);
    run_monitored(seconds(1));
  }
}

TEST_P(OldDisksTest, MembersMoveToOtherMachinesOnlyAfterAShutdown) {
  for (const auto& node : cluster.pair.nodes) node->start_shutdown();
  run_monitored(seconds(1));
  for (const auto& node : cluster.pair.nodes) node->replace_machine();
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());

  primary = cluster.pair.find_node(Role::kPrimary);
  for (const auto& node : cluster.pair.nodes) node->replace_machine();
  cluster.start_nodes();
  expect_wait_for_operator("other data directories");
}

INSTANTIATE_TEST_SUITE_P(Seeds, OldDisksTest, ::testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace holdfast::testing
