// The only member and another data node reboot with snapshots from before that node's admission.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;

// Each test starts with the standby evicted, and `spare` as an arbiter.
class OnlyMemberSnapshotTest : public SalesFixture {
 protected:
  explicit OnlyMemberSnapshotTest(std::size_t voter_count = 3) : SalesFixture(voter_count) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    ASSERT_NO_FATAL_FAILURE(convert_spare_to_arbiter());
    standby->kill_process();
    run_monitored(seconds(2));
    ASSERT_FALSE(get_configuration().get_mirror());
    cluster.world.etcd.is_down = true;
  }

  void take_snapshots() {
    for (SimulatedNode* node : {primary, standby}) old_disks[node] = node->disk_content;
  }

  void admit_standby_and_commit() {
    standby->start_process();
    commit_sale(2);
  }

  void restore_snapshots() {
    for (const auto& [node, disk] : old_disks) {
      node->cut_power();
      node->disk_content = disk;
    }
    cluster.world.records.forget_records();
  }

  void cut_all_power() {
    for (SimulatedNode* node : cluster.pair.list_voters()) node->cut_power();
  }

  std::map<SimulatedNode*, DiskContent> old_disks;
};

TEST_P(OnlyMemberSnapshotTest, WaitsIfTheArbiterStoppedAfterTheSnapshots) {
  take_snapshots();
  run_monitored(milliseconds(2400));
  spare->cut_power();
  admit_standby_and_commit();
  restore_snapshots();
  cluster.start_nodes();
  expect_wait_for_operator("with old disks", OperatorAction::kConfirmRecovery);
}

TEST_P(OnlyMemberSnapshotTest, WaitsIfTheArbiterStoppedBeforeTheSnapshots) {
  spare->cut_power();
  run_monitored(milliseconds(1200));
  take_snapshots();
  admit_standby_and_commit();
  const std::map<SimulatedNode*, DiskContent> current_disks{{primary, primary->disk_content},
                                                            {standby, standby->disk_content}};
  restore_snapshots();
  cluster.start_nodes();
  expect_wait_for_operator("no other voter ran", OperatorAction::kConfirmRecovery);

  old_disks = current_disks;
  restore_snapshots();
  cluster.start_nodes();
  run_monitored(seconds(2));
  confirm_recovery();
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

// The power fails at another point of a generation with each seed.
TEST_P(OnlyMemberSnapshotTest, PowerFailureNeedsNoConfirmation) {
  run_monitored(milliseconds(260 * GetParam()));
  cut_all_power();
  cluster.start_nodes();
  commit_sale(2);
}

TEST_P(OnlyMemberSnapshotTest, OldDiskNeedsNoConfirmationIfTheOtherDataNodeHasNotRebooted) {
  old_disks[primary] = primary->disk_content;
  run_monitored(seconds(5));
  restore_snapshots();
  cluster.start_nodes();
  commit_sale(2);
}

// Both members stop in order, at the same time.
class StoppedMemberSnapshotTest : public OnlyMemberSnapshotTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(OnlyMemberSnapshotTest::SetUp());
    admit_standby_and_commit();
    run_monitored(seconds(3));
  }

  void stop_members() {
    for (SimulatedNode* member : {primary, standby}) member->start_shutdown();
    run_monitored(seconds(10));
  }
};

TEST_P(StoppedMemberSnapshotTest, WaitsIfTheArbiterStoppedBeforeTheMembers) {
  spare->cut_power();
  run_monitored(seconds(5));
  stop_members();
  take_snapshots();
  primary->start_process();
  standby->start_process();
  commit_sale(3);
  restore_snapshots();
  cluster.start_nodes();
  expect_wait_for_operator("no other voter ran", OperatorAction::kConfirmRecovery);
}

TEST_P(StoppedMemberSnapshotTest, RebootNeedsNoConfirmationIfTheArbiterOutlivedTheMembers) {
  stop_members();
  cut_all_power();
  cluster.start_nodes();
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

class FiveVoterSnapshotTest : public OnlyMemberSnapshotTest {
 protected:
  FiveVoterSnapshotTest() : OnlyMemberSnapshotTest(5) {}
};

TEST_P(FiveVoterSnapshotTest, WaitsIfTheOnlyArbiterThatVotedIsAbsent) {
  take_snapshots();
  run_monitored(milliseconds(2400));
  for (const auto& arbiter : cluster.pair.arbiters) {
    if (arbiter.get() != spare) arbiter->cut_power();
  }
  admit_standby_and_commit();
  spare->cut_power();
  restore_snapshots();
  for (SimulatedNode* node : cluster.pair.list_voters()) {
    if (node != spare) node->start_process();
  }
  expect_wait_for_operator("with old disks", OperatorAction::kConfirmRecovery);
}

TEST_P(FiveVoterSnapshotTest, OldDisksNeedNoConfirmationIfEveryArbiterAnswers) {
  take_snapshots();
  run_monitored(seconds(5));
  cut_all_power();
  restore_snapshots();
  cluster.start_nodes();
  commit_sale(2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OnlyMemberSnapshotTest, ::testing::Range<std::uint64_t>(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, StoppedMemberSnapshotTest, ::testing::Range<std::uint64_t>(1, 5));
INSTANTIATE_TEST_SUITE_P(Seeds, FiveVoterSnapshotTest, ::testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace holdfast::testing
