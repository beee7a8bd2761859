// Recovery of a pair whose only member has lost its data. The random faults avoid this case,
// because the pair may then stay unavailable.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/invariant_monitor.h"
#include "simulation/suite/cluster.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::AnyOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// The parameter is the seed. Each test starts with sale 1 committed and the spare stopped.
class OnlyMemberTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    cluster.start_nodes();
    ASSERT_TRUE(cluster.wait_until_healthy());
    primary = cluster.pair.find_node(Role::kPrimary);
    standby = cluster.pair.find_node(Role::kStandby);
    spare = cluster.pair.find_node(Role::kSpare);
    ASSERT_EQ(run_query("CREATE TABLE sales (id int PRIMARY KEY)").command_tag, "CREATE TABLE");
    commit_sale(1);
    run_monitored(seconds(1));
    spare->kill_process();
  }

  void TearDown() override { EXPECT_THAT(cluster.world.violations, IsEmpty()); }

  std::string generate_host() { return fmt::format("app{}", ++host_count); }

  QueryResult run_query(const std::string& text) {
    return BlockingClient(cluster, generate_host()).run_query(text);
  }

  void commit_sale(int id) {
    ASSERT_EQ(run_query(fmt::format("INSERT INTO sales VALUES ({})", id)).command_tag,
              "INSERT 0 1");
  }

  std::vector<std::int64_t> list_sales() {
    std::vector<std::int64_t> ids;
    for (const auto& row : run_query("SELECT id FROM sales ORDER BY id").rows) {
      ids.push_back(row.at(0));
    }
    return ids;
  }

  void run_monitored(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += milliseconds(1)) {
      cluster.world.clock.run_for(milliseconds(1));
      monitor.check_invariants();
    }
  }

  // Inserts sale 100 and kills the standby `delay` later, so that the primary evicts it with the
  // commit at any stage. Returns whether the commit was acknowledged, and otherwise expects 40000.
  bool kill_standby_during_commit(Duration delay) {
    ClientProcess process(cluster.world, generate_host(), {primary->get_client_address()});
    SqlConnection connection(cluster.world, process, "agent");
    bool is_connected = false;
    QueryResult result;
    const Task task = process.scheduler.start_task([&] {
      connection.run_query("SELECT 1");
      is_connected = true;
      result = connection.run_query("INSERT INTO sales VALUES (100)");
    });
    EXPECT_TRUE(cluster.world.clock.run_until([&] { return is_connected; }, seconds(1)));
    cluster.world.clock.run_for(delay);
    standby->kill_process();
    run_monitored(seconds(6));
    EXPECT_FALSE(task.is_active());
    EXPECT_THAT(result.sqlstate, AnyOf("", "40000"));
    return result.sqlstate.empty();
  }

  DiskContent remove_primary_disk() {
    primary->kill_process();
    return std::exchange(primary->disk_content, DiskContent{});
  }

  [[nodiscard]] Configuration get_configuration() const {
    return cluster.world.etcd.get_configuration().value();
  }

  Cluster cluster{GetParam(), 3};
  InvariantMonitor monitor{cluster.world, cluster.pair};
  SimulatedNode* primary = nullptr;
  SimulatedNode* standby = nullptr;
  SimulatedNode* spare = nullptr;
  int host_count = 0;
};

TEST_P(OnlyMemberTest, WaitsWhileNoNodeHasEveryAcknowledgedCommit) {
  const DiskContent old_standby_disk = standby->disk_content;
  commit_sale(2);
  standby->kill_process();
  standby->disk_content = old_standby_disk;
  run_monitored(seconds(1));
  const DiskContent intact_disk = remove_primary_disk();

  cluster.start_nodes();
  run_monitored(seconds(10));
  for (const auto& node : cluster.pair.nodes) EXPECT_EQ(node->get_status()->role, Role::kSpare);
  EXPECT_THAT(primary->get_status()->activity, HasSubstr("cannot recover"));

  primary->kill_process();
  primary->disk_content = intact_disk;
  primary->start_process();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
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

// The repair abandons the start position of the record, and the spare still satisfies that record.
// When etcd serves it again, the primary must not replace its own log with the spare's.
TEST_P(OnlyMemberTest, KeepsItsCommitsWhenEtcdServesTheRecordFromBeforeARepair) {
  standby->set_disk_stalled(true);
  ASSERT_FALSE(kill_standby_during_commit(milliseconds(100)));
  const Configuration old_configuration = get_configuration();
  remove_primary_disk();
  primary->start_process();
  standby->start_process();
  run_monitored(seconds(3));
  commit_sale(2);
  standby->kill_process();
  run_monitored(seconds(1));

  primary->kill_process();
  cluster.world.etcd.faults.lagging_epoch = old_configuration.epoch;
  spare->start_process();
  primary->start_process();
  run_monitored(seconds(3));
  cluster.world.etcd.faults.lagging_epoch.reset();
  run_monitored(seconds(3));
  ASSERT_EQ(primary->get_status()->role, Role::kPrimary) << primary->get_status()->activity;
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OnlyMemberTest, ::testing::Range<std::uint64_t>(1, 25));

}  // namespace
}  // namespace holdfast::testing
