#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/invariant_monitor.h"
#include "simulation/suite/cluster.h"

namespace holdfast::testing {

// The parameter is the seed. Each test starts with sale 1 committed on a primary, a standby and a
// spare.
class SalesFixture : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  explicit SalesFixture(std::size_t voter_count = 5) : cluster(GetParam(), 3, voter_count) {}

  void SetUp() override {
    cluster.start_nodes();
    ASSERT_TRUE(cluster.wait_until_healthy());
    primary = cluster.pair.find_node(Role::kPrimary);
    standby = cluster.pair.find_node(Role::kStandby);
    spare = cluster.pair.find_node(Role::kSpare);
    ASSERT_EQ(run_query("CREATE TABLE sales (id int PRIMARY KEY)").command_tag, "CREATE TABLE");
    commit_sale(1);
    run_monitored(std::chrono::seconds(1));
  }

  void TearDown() override { EXPECT_THAT(cluster.world.violations, ::testing::IsEmpty()); }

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
    for (Duration elapsed{}; elapsed < duration; elapsed += std::chrono::milliseconds(1)) {
      cluster.world.clock.run_for(std::chrono::milliseconds(1));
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
    EXPECT_TRUE(
        cluster.world.clock.run_until([&] { return is_connected; }, std::chrono::seconds(1)));
    cluster.world.clock.run_for(delay);
    standby->kill_process();
    run_monitored(std::chrono::seconds(6));
    EXPECT_FALSE(task.is_active());
    EXPECT_THAT(result.sqlstate, ::testing::AnyOf("", "40000"));
    return result.sqlstate.empty();
  }

  // Expects that no node serves, until `node` restarts with `disk`, which holds sales 1 and 2.
  void expect_wait_for_disk(SimulatedNode& node, const DiskContent& disk) {
    cluster.start_nodes();
    run_monitored(std::chrono::seconds(10));
    for (const auto& other : cluster.pair.nodes) EXPECT_EQ(other->get_status()->role, Role::kSpare);
    EXPECT_THAT(primary->get_status()->activity, ::testing::HasSubstr("cannot recover"));

    node.kill_process();
    node.disk_content = disk;
    node.start_process();
    ASSERT_TRUE(cluster.wait_until_healthy());
    EXPECT_THAT(list_sales(), ::testing::ElementsAre(1, 2));
  }

  void expect_wait_for_operator(const std::string& expected_cause,
                                OperatorAction expected_action = OperatorAction::kPromote) {
    run_monitored(std::chrono::seconds(3));
    EXPECT_FALSE(cluster.pair.has_primary());
    EXPECT_EQ(primary->get_status()->operator_action, expected_action);
    EXPECT_THAT(primary->get_status()->activity, ::testing::HasSubstr(expected_cause));
  }

  void remove_spare() {
    spare->kill_process();
    const VoterChange change{.removed_node_names = {spare->get_name()}};
    ASSERT_TRUE(std::holds_alternative<RecordReply>(cluster.change_record(*primary, change)));
  }

  void convert_spare_to_arbiter() {
    cluster.change_record(*primary,
                          VoterChange{{{spare->get_name(), spare->get_peer_address(), true}}});
    const auto node =
        std::ranges::find(cluster.pair.nodes, spare->get_name(), &SimulatedNode::get_name);
    cluster.pair.arbiters.push_back(std::move(*node));
    cluster.pair.nodes.erase(node);
    ASSERT_TRUE(cluster.wait_until_healthy());
  }

  void confirm_recovery() {
    cluster.run_command([](SimulatedOperator& admin) { admin.confirm_recovery(); });
  }

  PromotionPlan try_promotion(const PromotionInput& input = {}) {
    return cluster.run_command(
        [&](SimulatedOperator& admin) { return admin.force_promotion(input); });
  }

  PromotionPlan force_promotion(const PromotionInput& input = {}) {
    PromotionPlan plan = try_promotion(input);
    EXPECT_TRUE(cluster.wait_until_healthy());
    return plan;
  }

  [[nodiscard]] Configuration get_configuration() const {
    return cluster.world.records.get_latest();
  }

  Cluster cluster;
  InvariantMonitor monitor{cluster.world, cluster.pair};
  SimulatedNode* primary = nullptr;
  SimulatedNode* standby = nullptr;
  SimulatedNode* spare = nullptr;
  int host_count = 0;
};

}  // namespace holdfast::testing
