// Recovery of a pair whose only member has lost its data. The random faults avoid this case,
// because the pair may then stay unavailable.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;

// Each test starts with the spare stopped.
class OnlyMemberTest : public SalesFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    spare->kill_process();
  }

  DiskContent remove_primary_disk() {
    primary->kill_process();
    return std::exchange(primary->disk_content, DiskContent{});
  }
};

TEST_P(OnlyMemberTest, WaitsWhileNoNodeHasEveryAcknowledgedCommit) {
  const DiskContent old_standby_disk = standby->disk_content;
  commit_sale(2);
  standby->kill_process();
  standby->disk_content = old_standby_disk;
  run_monitored(seconds(1));
  const DiskContent intact_disk = remove_primary_disk();

  expect_wait_for_disk(*primary, intact_disk);
}

TEST_P(OnlyMemberTest, IsRepairedWithEveryAcknowledgedCommitAndNoRefusedOne) {
  commit_sale(2);
  std::vector<std::int64_t> expected_ids{1, 2};
  if (kill_standby_during_commit(Duration(20 * GetParam() * GetParam()))) {
    expected_ids.push_back(100);
  }
  remove_primary_disk();

  cluster.start_nodes();
  run_monitored(seconds(3));
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_EQ(list_sales(), expected_ids);
}

// The repair bypasses the epoch of the standby's commit record, which an eviction has voided.
TEST_P(OnlyMemberTest, StandbyWithARefusedCommitFollowsARepairFromAnOlderEpoch) {
  spare->start_process();
  ASSERT_TRUE(cluster.wait_until_healthy());
  run_monitored(seconds(1));
  standby->kill_process();
  run_monitored(seconds(1));
  std::swap(standby, spare);
  primary->set_disk_stalled(true);
  const Task task = cluster.world.scheduler.start_task([&] {
    cluster.world.scheduler.sleep_for(milliseconds(400));
    primary->set_disk_stalled(false);
  });
  ASSERT_FALSE(kill_standby_during_commit(milliseconds(200)));
  remove_primary_disk();
  primary->start_process();
  spare->start_process();
  run_monitored(seconds(3));
  ASSERT_TRUE(cluster.pair.has_primary());

  standby->start_process();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(list_sales(), ElementsAre(1));
}

TEST_P(OnlyMemberTest, IsRepairedAfterRestartsWithItsDisk) {
  std::vector<std::int64_t> expected_ids{1};
  if (kill_standby_during_commit(Duration(20 * GetParam() * GetParam())))
    expected_ids.push_back(100);
  for (int count = 0; count < 2; ++count) {
    primary->kill_process();
    primary->start_process();
    run_monitored(seconds(2));
    ASSERT_TRUE(cluster.pair.has_primary());
  }
  remove_primary_disk();

  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_EQ(list_sales(), expected_ids);
}

TEST_P(OnlyMemberTest, AnotherMachineWithItsNameNeedsAForcedPromotion) {
  standby->kill_process();
  run_monitored(seconds(1));
  primary->replace_machine();
  if (GetParam() % 2 == 0) primary->disk_content = {};

  cluster.start_nodes();
  expect_wait_for_operator("another machine");
  EXPECT_EQ(force_promotion().loss_risk, LossRisk::kNone);
  EXPECT_THAT(list_sales(), ElementsAre(1));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OnlyMemberTest, ::testing::Range<std::uint64_t>(1, 25));

}  // namespace
}  // namespace holdfast::testing
