// Forced promotion of the only surviving node, under a record that lacks the pair's last epochs.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;

class OutdatedRecordTest : public SalesFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    run_monitored(seconds(1));
    snapshot = cluster.world.etcd.take_snapshot();
  }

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

  PromotionPlan promote_survivor(SimulatedNode& survivor, bool is_etcd_restored) {
    for (const auto& node : cluster.pair.nodes) node->kill_process();
    cluster.world.clock.run_for(milliseconds(100));
    cluster.world.etcd.restore_snapshot(snapshot);
    survivor.start_process();
    cluster.world.clock.run_for(seconds(3));
    PromotionPlan plan = cluster.pair.plan_promotion({}, is_etcd_restored);
    cluster.world.etcd.write_configuration(plan.record);
    EXPECT_TRUE(
        cluster.world.clock.run_until([&] { return cluster.pair.has_primary(); }, seconds(20)));
    return plan;
  }

  SimulatedEtcd::Snapshot snapshot;
};

TEST_P(OutdatedRecordTest, SpareDoesNotPublishARefusedCommit) {
  refuse_commit(*standby);
  EXPECT_EQ(promote_survivor(*spare, false).loss_risk, LossRisk::kAfterRecord);
  EXPECT_THAT(list_sales(), ElementsAre(1));
}

TEST_P(OutdatedRecordTest, StandbyDoesNotPublishARefusedCommit) {
  refuse_commit(*primary);
  EXPECT_EQ(promote_survivor(*standby, true).loss_risk, LossRisk::kUnknown);
  EXPECT_THAT(list_sales(), ElementsAre(1));
}

TEST_P(OutdatedRecordTest, MembersOfLaterEpochsAreSuperseded) {
  spare->kill_process();
  ASSERT_TRUE(primary->start_switchover());
  run_monitored(seconds(1));
  commit_sale(2);
  run_monitored(seconds(5));
  promote_survivor(*spare, false);

  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_EQ(spare->get_status()->role, Role::kPrimary);
  EXPECT_THAT(list_sales(), ElementsAre(1));
}

TEST_P(OutdatedRecordTest, ExitOfADeposedPrimaryKeepsTheWriteTime) {
  run_monitored(seconds(2));
  snapshot = cluster.world.etcd.take_snapshot();
  const Configuration record = get_configuration();
  cluster.world.network.isolate_host(primary->get_name(), CutMode::kLoss);
  cluster.world.voter_faults.isolated_hosts = {primary->get_name()};
  cluster.world.clock.run_for(seconds(3));
  standby->kill_process();
  spare->kill_process();
  cluster.world.etcd.restore_snapshot(snapshot);
  cluster.world.voter_faults.isolated_hosts.clear();
  primary->start_shutdown();
  cluster.world.clock.run_for(seconds(3));
  ASSERT_EQ(get_configuration().epoch, record.epoch);
  ASSERT_EQ(get_configuration().primary.resources, ExclusiveResources{});
  EXPECT_EQ(get_configuration().write_time, record.write_time);
}

TEST_P(OutdatedRecordTest, NodeWhoseRecordLagsAsksForNoOperator) {
  const Epoch old_epoch = get_configuration().epoch;
  standby->kill_process();
  run_monitored(seconds(2));
  standby->start_process();
  run_monitored(seconds(2));
  standby->kill_process();
  cluster.world.network.isolate_host(standby->get_name(), CutMode::kLoss);
  int refusal_count = 0;
  cluster.world.on_log_line = [&](const std::string&, std::string_view line) {
    refusal_count += line.starts_with("cannot recover");
  };
  cluster.world.etcd.faults.lagging_epoch = old_epoch;
  standby->start_process();
  EXPECT_TRUE(cluster.world.clock.run_until(
      [&] {
        const auto status = standby->get_status();
        return status->epoch == old_epoch && status->log.condition == DataCondition::kIntact;
      },
      seconds(2)));
  cluster.world.etcd.faults.lagging_epoch.reset();
  cluster.world.clock.run_for(seconds(2));
  cluster.world.on_log_line = nullptr;
  EXPECT_EQ(refusal_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutdatedRecordTest, ::testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace holdfast::testing
