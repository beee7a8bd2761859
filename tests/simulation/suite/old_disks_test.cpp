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
    cluster.world.etcd.faults.is_dropping_writes = true;
    commit_sale(2);
    run_monitored(milliseconds(300));
    restore_member_disks();
    cluster.world.etcd.faults.is_dropping_writes = false;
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

INSTANTIATE_TEST_SUITE_P(Seeds, OldDisksTest, ::testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace holdfast::testing
