// Both members reboot with snapshots of their disks that were taken after the last admission.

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
    run_monitored(seconds(2));
    for (SimulatedNode* node : cluster.pair.list_voters()) old_disks[node] = node->disk_content;
  }

  void restore_disk(SimulatedNode& node) {
    node.cut_power();
    node.disk_content = old_disks.at(&node);
  }

  void restore_member_disks() {
    restore_disk(*primary);
    restore_disk(*standby);
  }

  // Leaves no voter but the spare that knows of a later commit or record.
  void restore_other_voters() {
    restore_member_disks();
    for (const auto& arbiter : cluster.pair.arbiters) restore_disk(*arbiter);
    cluster.world.records.forget_records();
  }

  void cut_power_of_other_voters() {
    cluster.world.etcd.is_down = true;
    spare->cut_power();
    for (const auto& arbiter : cluster.pair.arbiters) arbiter->cut_power();
  }

  void start_other_voters() {
    for (SimulatedNode* node : cluster.pair.list_voters()) {
      if (node != spare) node->start_process();
    }
  }

  // Commits sale 2 so that the spare is its only witness.
  void commit_and_restore_voters() {
    cluster.world.etcd.is_down = true;
    commit_sale(2);
    run_monitored(milliseconds(300));
    restore_other_voters();
  }

  // The operator wrongly confirms the old disks, while the spare is down.
  void recover_without_spare() {
    spare->cut_power();
    start_other_voters();
    expect_wait_for_operator("the members have rebooted", OperatorAction::kConfirmRecovery);
    confirm_recovery();
    run_monitored(seconds(1));
    ASSERT_TRUE(cluster.pair.has_primary());
  }

  std::map<SimulatedNode*, DiskContent> old_disks;
};

TEST_P(OldDisksTest, MembersCatchUpFromARunningSpare) {
  commit_and_restore_voters();
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(OldDisksTest, MembersWaitForTheSpareWithoutLimit) {
  commit_and_restore_voters();
  spare->cut_power();
  start_other_voters();
  cluster.world.clock.run_for(seconds(60));
  ASSERT_FALSE(cluster.pair.has_primary());
  spare->start_process();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(OldDisksTest, ConfirmationDoesNotCoverAMemberThatReturnsLater) {
  commit_and_restore_voters();
  spare->cut_power();
  for (SimulatedNode* node : cluster.pair.list_voters()) {
    if (node != spare && node != standby) node->start_process();
  }
  run_monitored(seconds(2));
  confirm_recovery();
  standby->start_process();
  expect_wait_for_operator("the members have rebooted", OperatorAction::kConfirmRecovery);
  spare->start_process();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(OldDisksTest, EachWitnessAlonePreventsTheRecovery) {
  enum Witness : std::uint8_t {
    kEtcd,
    kArbiterDisk,
    kPrimaryMemory,
    kStandbyMemory,
    kWitnessCount
  };
  const std::uint64_t witness = GetParam() % kWitnessCount;
  spare->kill_process();
  cluster.world.etcd.is_down = witness != kEtcd;
  commit_sale(2);
  if (witness != kPrimaryMemory) run_monitored(seconds(2));
  const DiskContent current_disk = standby->disk_content;
  SimulatedNode& arbiter = *cluster.pair.arbiters.front();
  if (witness == kArbiterDisk) old_disks[&arbiter] = arbiter.disk_content;
  SimulatedNode& member = witness == kPrimaryMemory ? *primary : *standby;
  const SimulatedMemory memory = member.memory;
  restore_other_voters();
  if (witness >= kPrimaryMemory) member.memory = memory;
  expect_wait_for_disk(*standby, current_disk);
}

TEST_P(OldDisksTest, PowerFailureAtTheReplyToACommitLeavesAWitness) {
  cluster.world.etcd.is_down = true;
  if (GetParam() % 2 == 0) spare->kill_process();
  commit_sale(2);
  for (SimulatedNode* node : cluster.pair.list_voters()) node->cut_power();
  const DiskContent current_disk = standby->disk_content;
  restore_member_disks();
  cluster.start_nodes();
  // The spare may have synced the commit itself.
  if (cluster.wait_until_healthy()) {
    EXPECT_THAT(list_sales(), ElementsAre(1, 2));
  } else {
    expect_wait_for_disk(*standby, current_disk);
  }
}

TEST_P(OldDisksTest, BusyPairLeavesAWitnessAgainstSnapshotsOf120Milliseconds) {
  cluster.world.etcd.is_down = true;
  spare->kill_process();
  {
    BlockingClient client(cluster, "agent");
    int id = 1;
    const auto commit_for = [&](Duration duration) {
      const TimePoint end_time = cluster.world.clock.get_time() + duration;
      while (cluster.world.clock.get_time() < end_time)
        client.run_query(fmt::format("INSERT INTO sales VALUES ({})", ++id));
    };
    commit_for(milliseconds(110 * GetParam()));
    for (SimulatedNode* member : {primary, standby}) old_disks[member] = member->disk_content;
    commit_for(milliseconds(120));
    for (SimulatedNode* node : cluster.pair.list_voters()) node->cut_power();
  }
  restore_member_disks();
  cluster.start_nodes();
  expect_wait_for_operator("has seen");
}

// The parameter selects whether the other voters stop before the snapshots or after them.
TEST_P(OldDisksTest, MembersThatCommittedWithoutAWitnessWaitForAConfirmation) {
  const bool is_snapshot_first = GetParam() % 2 == 0;
  if (is_snapshot_first) run_monitored(milliseconds(2400));
  cut_power_of_other_voters();
  if (!is_snapshot_first) {
    run_monitored(milliseconds(1200));
    for (SimulatedNode* member : {primary, standby}) old_disks[member] = member->disk_content;
  }
  commit_sale(2);
  const DiskContent current_disk = standby->disk_content;
  restore_member_disks();
  cluster.start_nodes();
  expect_wait_for_operator(is_snapshot_first ? "with old disks" : "no other voter ran",
                           OperatorAction::kConfirmRecovery);

  standby->cut_power();
  standby->disk_content = current_disk;
  standby->start_process();
  run_monitored(seconds(2));
  confirm_recovery();
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(OldDisksTest, WitnessThatReturnsMakesAConfirmationUnnecessary) {
  cut_power_of_other_voters();
  commit_sale(2);
  run_monitored(seconds(10));
  cluster.pair.arbiters.front()->start_process();
  run_monitored(seconds(1));
  for (SimulatedNode* node : cluster.pair.list_voters()) node->cut_power();
  cluster.start_nodes();
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(OldDisksTest, WitnessesThatOnlyTheStandbyReachesMakeAConfirmationUnnecessary) {
  for (SimulatedNode* node : cluster.pair.list_voters()) {
    if (node != primary && node != standby)
      cluster.world.network.cut_two_way(primary->get_name(), node->get_name(), CutMode::kLoss);
  }
  commit_sale(2);
  run_monitored(milliseconds(1500));
  for (SimulatedNode* node : cluster.pair.list_voters()) node->cut_power();
  cluster.world.network.heal_all();
  cluster.start_nodes();
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(OldDisksTest, OrderlyStopWithoutAWitnessNeedsNoConfirmation) {
  cut_power_of_other_voters();
  commit_sale(2);
  run_monitored(seconds(5));
  for (SimulatedNode* member : {primary, standby}) member->start_shutdown();
  run_monitored(seconds(3));
  for (SimulatedNode* member : {primary, standby}) member->cut_power();
  cluster.start_nodes();
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

// The power fails at another point of a generation in each round.
TEST_P(OldDisksTest, OneOldDiskNeedsNoConfirmation) {
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(cluster.wait_until_healthy());
    SimulatedNode& member = *cluster.pair.find_node(round % 2 ? Role::kPrimary : Role::kStandby);
    old_disks[&member] = member.disk_content;
    run_monitored(milliseconds(4000 + 5 * (4 * GetParam() + round)));
    for (SimulatedNode* node : cluster.pair.list_voters()) node->cut_power();
    restore_disk(member);
    cluster.start_nodes();
    commit_sale(2 + round);
  }
}

TEST_P(OldDisksTest, CommitDoesNotNeedAThirdDisk) {
  spare->set_disk_stalled(true);
  for (const auto& arbiter : cluster.pair.arbiters) arbiter->set_disk_stalled(true);
  const TimePoint start_time = cluster.world.clock.get_time();
  commit_sale(2);
  EXPECT_LT(cluster.world.clock.get_time() - start_time, milliseconds(200));
}

// The voters have been told that the commit is published.
TEST_P(OldDisksTest, EvictionPublishesACommitThatWaitsForAThirdDisk) {
  spare->kill_process();
  const auto set_disks_stalled = [&](bool is_stalled) {
    for (const auto& arbiter : cluster.pair.arbiters) arbiter->set_disk_stalled(is_stalled);
  };
  set_disks_stalled(true);
  Timer timer(cluster.world.clock, [&] { set_disks_stalled(false); });
  timer.start_after(milliseconds(110));
  Timer shutdown_timer(cluster.world.clock, [&] { standby->start_shutdown(); });
  shutdown_timer.start_after(milliseconds(80));
  EXPECT_TRUE(kill_standby_during_commit(milliseconds(200)));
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
  cluster.world.etcd.is_down = true;
  run_monitored(milliseconds(200));
  for (const auto& arbiter : cluster.pair.arbiters) arbiter->cut_power();
  const DiskContent current_disk = standby->disk_content;
  restore_member_disks();
  primary = cluster.pair.find_node(Role::kPrimary);
  expect_wait_for_disk(*standby, current_disk);
}

TEST_P(OldDisksTest, ClientThatSawALostCommitPreventsTheRecovery) {
  spare->kill_process();
  cluster.world.etcd.is_down = true;
  BlockingClient witness(cluster, "witness");
  ASSERT_EQ(witness.run_query("INSERT INTO sales VALUES (2)").command_tag, "INSERT 0 1");
  const DiskContent current_disk = standby->disk_content;
  restore_other_voters();
  expect_wait_for_disk(*standby, current_disk);
}

TEST_P(OldDisksTest, LateClientIsNotServedAndStopsThePrimary) {
  spare->kill_process();
  BlockingClient witness(cluster, "witness");
  cluster.world.etcd.is_down = true;
  commit_sale(2);
  ASSERT_EQ(witness.run_query("SELECT id FROM sales").command_tag, "SELECT 2");
  for (const auto& node : cluster.pair.nodes) {
    cluster.world.network.cut_one_way("witness", node->get_name(), CutMode::kLoss);
  }
  restore_other_voters();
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
  commit_and_restore_voters();
  recover_without_spare();
  spare->start_process();
  expect_wait_for_operator(spare->get_name() + " has seen");
  const PromotionPlan plan = force_promotion();
  EXPECT_FALSE(plan.lost_commit);
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

// The node has the commit's record, but not that of its publication.
TEST_P(OldDisksTest, LateStandbyOfALostEpochStopsThePrimary) {
  cluster.world.etcd.is_down = true;
  standby->kill_process();
  run_monitored(seconds(1));
  ASSERT_EQ(spare->get_status()->role, Role::kStandby);
  commit_sale(2);
  spare->cut_power();
  restore_other_voters();
  recover_without_spare();
  spare->start_process();
  expect_wait_for_operator("the WAL of node " + spare->get_name());
}

// After two checkpoint intervals without a write, the commit starts a checkpoint.
TEST_P(OldDisksTest, LateStandbyWithTheCommitInItsCheckpointStopsThePrimary) {
  cluster.world.etcd.is_down = true;
  standby->kill_process();
  cluster.world.clock.run_for(seconds(62));
  ASSERT_EQ(spare->get_status()->role, Role::kStandby);
  commit_sale(2);
  run_monitored(milliseconds(5));
  spare->cut_power();
  restore_other_voters();
  recover_without_spare();
  spare->start_process();
  expect_wait_for_operator("node " + spare->get_name());
}

// The commit of the new history has a higher epoch than the one that the late voter has seen.
TEST_P(OldDisksTest, LateArbiterKeepsItsWitnessedCommitThroughReboots) {
  SimulatedNode& witness = *cluster.pair.arbiters.front();
  cluster.world.etcd.is_down = true;
  spare->kill_process();
  commit_sale(2);
  run_monitored(seconds(2));
  old_disks[&witness] = witness.disk_content;
  restore_other_voters();
  restore_disk(*spare);
  for (SimulatedNode* node : cluster.pair.list_voters()) {
    if (node != &witness) node->start_process();
  }
  commit_sale(3);

  witness.start_process();
  expect_wait_for_operator(witness.get_name() + " has seen");
  for (SimulatedNode* node : cluster.pair.list_voters()) node->cut_power();
  cluster.start_nodes();
  expect_wait_for_operator(witness.get_name() + " has seen");
  EXPECT_TRUE(force_promotion().lost_commit);
  commit_sale(4);
}

TEST_P(OldDisksTest, LateArbiterAdvancesToTheCommitsOfLaterEpochs) {
  SimulatedNode& witness = *cluster.pair.arbiters.front();
  witness.cut_power();
  primary->kill_process();
  commit_sale(2);
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  primary = cluster.pair.find_node(Role::kPrimary);
  standby = cluster.pair.find_node(Role::kStandby);
  spare = cluster.pair.find_node(Role::kSpare);
  run_monitored(seconds(2));
  for (SimulatedNode* node : cluster.pair.list_voters()) old_disks[node] = node->disk_content;
  cluster.world.etcd.is_down = true;
  commit_sale(3);
  run_monitored(seconds(2));
  old_disks[&witness] = witness.disk_content;
  restore_other_voters();
  restore_disk(*spare);
  cluster.start_nodes();
  expect_wait_for_operator(witness.get_name() + " has seen");
}

TEST_P(OldDisksTest, ChangeOfVotersKeepsTheTimeOfTheStartPosition) {
  const Configuration record = get_configuration();
  run_monitored(seconds(2));
  commit_sale(2);
  cluster.pair.arbiters.front()->cut_power();
  cluster.start_nodes();
  run_monitored(seconds(1));
  ASSERT_GT(get_configuration().version, record.version);
  EXPECT_EQ(get_configuration().start_position, record.start_position);
  EXPECT_EQ(get_configuration().write_time, record.write_time);
}

TEST_P(OldDisksTest, OperatorChoosesBetweenTwoHistoriesWithCommits) {
  commit_and_restore_voters();
  recover_without_spare();
  commit_sale(3);
  spare->start_process();
  expect_wait_for_operator(spare->get_name() + " has seen");
  EXPECT_THAT([&] { return try_promotion(); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("--node")));
  EXPECT_TRUE(force_promotion({.node_name = primary->get_name()}).lost_commit);
  EXPECT_THAT(list_sales(), ElementsAre(1, 3));
  EXPECT_THAT(spare->disk_content.list_files(),
              ::testing::Contains(::testing::StartsWith("superseded-")));
}

// The lost takeover and the recovery both continue the same record and the same log.
TEST_P(OldDisksTest, RecoveryDoesNotRepeatALostEpoch) {
  cluster.world.etcd.is_down = true;
  primary->kill_process();
  commit_and_restore_voters();
  recover_without_spare();
  for (int id = 3; id < 10; ++id) commit_sale(id);
  cluster.world.records.forget_records();
  spare->start_process();
  cluster.world.clock.run_for(seconds(3));
  EXPECT_FALSE(cluster.pair.has_primary());
  EXPECT_THAT(primary->get_status()->activity,
              ::testing::HasSubstr(spare->get_name() + " has seen"));
}

TEST_P(OldDisksTest, OrdinaryRoleChangesSkipNoEpoch) {
  for (const Role role : {Role::kPrimary, Role::kStandby}) {
    const Epoch epoch = get_configuration().epoch;
    SimulatedNode& member = *cluster.pair.find_node(role);
    member.set_paused(true);
    run_monitored(seconds(1));
    member.set_paused(false);
    ASSERT_TRUE(cluster.wait_until_healthy());
    EXPECT_EQ(cluster.world.records.count_epochs_after(epoch), 2);
    EXPECT_EQ(to_integer(get_configuration().epoch) - to_integer(epoch), 2);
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
  expect_wait_for_operator("other machines");
}

INSTANTIATE_TEST_SUITE_P(Seeds, OldDisksTest, ::testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace holdfast::testing
