// One arbiter has run for longer than the other voters, and starts late after a power failure.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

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

}  // namespace
}  // namespace holdfast::testing
