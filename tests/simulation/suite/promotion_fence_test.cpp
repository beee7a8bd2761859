// A forced promotion of the spare while the members still run behind a partition.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// A client that knows only the old primary reads from it throughout each test.
class PromotionFenceTest : public SalesFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    process.emplace(cluster.world, "reader", std::vector{primary->get_client_address()});
    connection.emplace(cluster.world, *process, "reader");
    task = process->scheduler.start_task([this] {
      while (true) {
        connection->run_query("SELECT 1");
        last_reply_time = cluster.world.clock.get_time();
        process->scheduler.sleep_for(milliseconds(5));
      }
    });
    for (const SimulatedNode* member : {primary, standby}) {
      cluster.world.network.cut_two_way(member->get_name(), spare->get_name());
    }
    cluster.world.clock.run_for(seconds(1) + milliseconds(210 * GetParam()));
  }

  void cut_members_from_etcd() {
    cluster.world.voter_faults.isolated_hosts = {primary->get_name(), standby->get_name()};
    cluster.world.clock.run_for(seconds(1));
  }

  // The operator reaches only the spare.
  void write_promotion() {
    cluster.world.etcd.write_configuration(
        plan_forced_promotion(get_configuration(), {spare->inspect_node()}, 2, {}).record);
  }

  // Returns when the spare began to serve.
  TimePoint wait_for_successor() {
    EXPECT_TRUE(cluster.world.clock.run_until(
        [&] { return spare->get_status()->role == Role::kPrimary; }, seconds(5)));
    return cluster.world.clock.get_time();
  }

  void expect_no_reply_after(TimePoint time) {
    cluster.world.clock.run_for(seconds(3));
    EXPECT_LT(last_reply_time.value(), time);
    EXPECT_NE(primary->get_status()->role, Role::kPrimary);
  }

  void expect_steady_replies() {
    for (int count = 0; count < 200; ++count) {
      cluster.world.clock.run_for(milliseconds(50));
      ASSERT_LT(cluster.world.clock.get_time() - last_reply_time.value(), milliseconds(20));
    }
    commit_sale(2);
  }

  std::optional<ClientProcess> process;
  std::optional<SqlConnection> connection;
  std::optional<TimePoint> last_reply_time;
  Task task;
};

TEST_P(PromotionFenceTest, PrimaryThatReachesEtcdStopsFirst) {
  write_promotion();
  expect_no_reply_after(wait_for_successor());
}

TEST_P(PromotionFenceTest, PrimaryStopsFirstAlthoughItsEpochIsHigher) {
  const SimulatedEtcd::Snapshot snapshot = cluster.world.etcd.take_snapshot();
  standby->kill_process();
  standby->start_process();
  cluster.world.voter_faults.isolated_hosts = {spare->get_name()};
  cluster.world.clock.run_for(seconds(2));
  cluster.world.etcd.restore_snapshot(snapshot);
  cluster.world.voter_faults.isolated_hosts.clear();
  // The lost epochs exceed even those that the promotion skips.
  Configuration record =
      plan_forced_promotion(get_configuration(), {spare->inspect_node()}, 2, {}).record;
  record.forced_epoch = record.epoch = get_successor(get_configuration().epoch);
  cluster.world.etcd.write_configuration(record);
  ASSERT_GT(primary->get_status()->epoch, get_configuration().epoch);
  expect_no_reply_after(wait_for_successor());
}

TEST_P(PromotionFenceTest, OnlyMemberSendsNoReplyAfterItsPause) {
  standby->kill_process();
  cluster.world.clock.run_for(seconds(1));
  primary->set_paused(true);
  write_promotion();
  const TimePoint successor_time = wait_for_successor();
  primary->set_paused(false);
  expect_no_reply_after(successor_time);
}

TEST_P(PromotionFenceTest, PrimaryWhoseStandbyReachesTheSuccessorStopsFirst) {
  cut_members_from_etcd();
  write_promotion();
  cluster.world.network.heal_link(standby->get_name(), spare->get_name());
  expect_no_reply_after(wait_for_successor());
}

TEST_P(PromotionFenceTest, PrimaryThatTheSuccessorNoLongerListsStopsFirst) {
  cut_members_from_etcd();
  spare->set_peers({});
  write_promotion();
  cluster.world.network.heal_all();
  expect_no_reply_after(wait_for_successor());
}

TEST_P(PromotionFenceTest, PrimaryThatSharesAClientWithTheSuccessorStopsFirst) {
  const BlockingClient gateway(cluster, "gateway");
  cut_members_from_etcd();
  write_promotion();
  expect_no_reply_after(wait_for_successor());
}

TEST_P(PromotionFenceTest, PrimaryThatReachesOnlyItsStandbyStopsFirst) {
  cut_members_from_etcd();
  write_promotion();
  const TimePoint successor_time = wait_for_successor();
  cluster.world.clock.run_for(seconds(5));
  EXPECT_LT(last_reply_time.value(), successor_time);
}

// A rename moves the record, and with it any promotion, to another key.
TEST_P(PromotionFenceTest, AbsentRecordRenewsNoLease) {
  cluster.world.etcd.restore_snapshot({{}});
  const TimePoint removal_time = cluster.world.clock.get_time();
  cluster.world.clock.run_for(seconds(6));
  EXPECT_LT(last_reply_time.value(), removal_time + seconds(3));
}

TEST_P(PromotionFenceTest, AbsentRecordIsReadOnceASecond) {
  cluster.world.network.heal_all();
  cluster.world.clock.run_for(seconds(5));
  cluster.world.etcd.restore_snapshot({{}});
  const std::uint64_t initial_count = cluster.world.etcd.get_read_count();
  cluster.world.clock.run_for(seconds(10));
  EXPECT_LE(cluster.world.etcd.get_read_count() - initial_count, 3 * 11);
}

TEST_P(PromotionFenceTest, ReplacedPrimaryDoesNotResumeWhenEtcdLosesThePromotion) {
  cut_members_from_etcd();
  write_promotion();
  const TimePoint successor_time = wait_for_successor();
  cluster.world.etcd.restore_snapshot({{}});
  cluster.world.voter_faults.isolated_hosts.clear();
  cluster.world.clock.run_for(seconds(5));
  EXPECT_LT(last_reply_time.value(), successor_time);
}

TEST_P(PromotionFenceTest, PairServesWithoutTheSpare) { expect_steady_replies(); }

TEST_P(PromotionFenceTest, PairServesWithoutEtcd) {
  cluster.world.network.heal_all();
  cut_members_from_etcd();
  expect_steady_replies();
}

TEST_P(PromotionFenceTest, PairServesWhileOnlyTheStandbyReachesEtcd) {
  cluster.world.voter_faults.isolated_hosts = {primary->get_name()};
  expect_steady_replies();
}

TEST_P(PromotionFenceTest, PairServesWhileOnlyTheStandbyReachesTheSpare) {
  cluster.world.network.heal_link(standby->get_name(), spare->get_name());
  cut_members_from_etcd();
  expect_steady_replies();
}

TEST_P(PromotionFenceTest, PairWithoutASpareServesWithoutEtcd) {
  for (const auto& [node, partner] : {std::pair(primary, standby), std::pair(standby, primary)}) {
    node->set_peers({{partner->get_name(), partner->get_name() + ":2"}});
  }
  cut_members_from_etcd();
  expect_steady_replies();
}

TEST_P(PromotionFenceTest, PrimaryWithoutALeaseReportsThatItIsStalled) {
  int report_count = 0;
  cluster.world.on_log_line = [&](const std::string&, std::string_view line) {
    report_count += line.starts_with("holding all replies");
  };
  cut_members_from_etcd();
  cluster.world.clock.run_for(seconds(5));
  cluster.world.on_log_line = nullptr;
  EXPECT_EQ(report_count, 1);
}

TEST_P(PromotionFenceTest, StandbyIsNotInSyncWhileThePrimaryHasNoLease) {
  cut_members_from_etcd();
  cluster.world.clock.run_for(seconds(5));
  EXPECT_FALSE(standby->get_status()->is_in_sync);
  cluster.world.voter_faults.isolated_hosts.clear();
  cluster.world.clock.run_for(seconds(1));
  EXPECT_TRUE(standby->get_status()->is_in_sync);
}

TEST_P(PromotionFenceTest, PairResumesWhenEtcdReturns) {
  cut_members_from_etcd();
  cluster.world.clock.run_for(seconds(5));
  ASSERT_GT(cluster.world.clock.get_time() - last_reply_time.value(), seconds(3));
  cluster.world.voter_faults.isolated_hosts.clear();
  cluster.world.clock.run_for(milliseconds(600));
  expect_steady_replies();
}

INSTANTIATE_TEST_SUITE_P(Seeds, PromotionFenceTest, ::testing::Range<std::uint64_t>(1, 6));

}  // namespace
}  // namespace holdfast::testing
