// A power failure, after which a voter that ran as long as the members starts late or is no voter.

#include "simulation/suite/sales_fixture.h"
#include "simulation/witness_tracker.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

using AbsentWitnessTest = SalesFixture;

// The parameter also selects whether the members return to snapshots.
TEST_P(AbsentWitnessTest, MembersWaitForTheOnlyVoterThatRanAsLongAsThey) {
  SimulatedNode& witness = *cluster.pair.arbiters.front();
  cluster.world.etcd.is_down = true;
  spare->cut_power();
  cluster.pair.arbiters.back()->cut_power();
  run_monitored(seconds(5));
  const std::map<SimulatedNode*, DiskContent> old_disks{{primary, primary->disk_content},
                                                        {standby, standby->disk_content}};
  run_monitored(seconds(3));
  witness.cut_power();
  commit_sale(2);
  const bool has_old_disks = GetParam() % 2 == 0;
  for (SimulatedNode* member : {primary, standby}) {
    member->cut_power();
    if (has_old_disks) member->disk_content = old_disks.at(member);
  }
  for (SimulatedNode* node : cluster.pair.list_voters()) {
    if (node != &witness) node->start_process();
  }
  expect_wait_for_operator("waiting for the voter", OperatorAction::kConfirmRecovery);
  witness.start_process();
  if (has_old_disks) {
    expect_wait_for_operator("with old disks", OperatorAction::kConfirmRecovery);
  } else {
    EXPECT_THAT(list_sales(), ::testing::ElementsAre(1, 2));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AbsentWitnessTest, ::testing::Range<std::uint64_t>(1, 5));

// The first arbiter is the only voter beside the members.
class RemovedWitnessTest : public SalesFixture {
 protected:
  void SetUp() override {
    SalesFixture::SetUp();
    remove_spare();
    change_voters({.removed_node_names = {cluster.pair.arbiters.back()->get_name()}});
    run_monitored(seconds(3));
    ASSERT_FALSE(tracker.was_primary_unwitnessed());
  }

  void change_voters(const VoterChange& change) {
    ASSERT_TRUE(std::holds_alternative<RecordReply>(cluster.change_record(*primary, change)));
  }

  void cut_all_power() {
    for (SimulatedNode* node : cluster.pair.list_voters()) node->cut_power();
  }

  void start_all_but_spare() {
    for (SimulatedNode* node : cluster.pair.list_voters()) {
      if (node != spare) node->start_process();
    }
  }

  void expect_recovery_without_operator() {
    cut_all_power();
    start_all_but_spare();
    run_monitored(seconds(3));
    EXPECT_FALSE(tracker.was_primary_unwitnessed());
    ASSERT_TRUE(cluster.pair.has_primary());
    EXPECT_THAT(list_sales(), ::testing::ElementsAre(1));
  }

  WitnessTracker tracker{cluster.world, cluster.pair};
};

// Even seeds continue after the snapshots, and odd seeds lose power at that time. The nodes start
// with equal disks in both cases, so a recovery without an operator would lose sale 2.
TEST_P(RemovedWitnessTest, RecoveryNeedsAConfirmationJustAfterTheRemoval) {
  cluster.world.etcd.is_down = true;
  change_voters({.removed_node_names = {cluster.pair.arbiters.front()->get_name()}});
  run_monitored(milliseconds(300));
  const std::map<SimulatedNode*, DiskContent> old_disks{{primary, primary->disk_content},
                                                        {standby, standby->disk_content}};
  const bool has_old_disks = GetParam() % 2 == 0;
  if (has_old_disks) commit_sale(2);
  cut_all_power();
  if (has_old_disks) {
    for (const auto& [member, disk] : old_disks) member->disk_content = disk;
  }
  start_all_but_spare();
  expect_wait_for_operator("no other voter ran", OperatorAction::kConfirmRecovery);
  if (has_old_disks) return;
  confirm_recovery();
  EXPECT_THAT(list_sales(), ::testing::ElementsAre(1));
}

TEST_P(RemovedWitnessTest, RecoveryIsAutomaticJustAfterAReplacement) {
  const SimulatedNode& successor = *cluster.pair.arbiters.back();
  change_voters({.added_voters = {{successor.get_name(), successor.get_peer_address(), true}},
                 .removed_node_names = {cluster.pair.arbiters.front()->get_name()}});
  run_monitored(milliseconds(300));
  expect_recovery_without_operator();
}

TEST_P(RemovedWitnessTest, RecoveryIsAutomaticJustAfterARename) {
  const PairRename rename{kPairName, get_successor(get_configuration().name_version)};
  ASSERT_TRUE(std::holds_alternative<RecordReply>(cluster.change_record(*primary, rename)));
  run_monitored(milliseconds(100 * GetParam()));
  expect_recovery_without_operator();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RemovedWitnessTest, ::testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace holdfast::testing
