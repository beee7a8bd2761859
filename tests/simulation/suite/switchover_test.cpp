// Scripted handovers: requested, and before a shutdown.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/suite/cluster.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// Each test starts with a transaction that holds an uncommitted row.
class SwitchoverTest : public ::testing::Test {
 protected:
  SwitchoverTest() {
    cluster.start_nodes();
    client.run_query("CREATE TABLE entries (id int PRIMARY KEY)");
    client.run_query("BEGIN; INSERT INTO entries VALUES (1)");
    EXPECT_TRUE(cluster.wait_until_healthy());
    primary = cluster.pair.find_node(Role::kPrimary);
    standby = cluster.pair.find_node(Role::kStandby);
    spare = cluster.pair.find_node(Role::kSpare);
    cluster.world.on_log_line = [this](const std::string& host, std::string_view line) {
      if (line.find("role ") != line.npos) role_lines[host].emplace_back(line);
    };
  }
  ~SwitchoverTest() override { cluster.world.on_log_line = nullptr; }

  void expect_commit_within(Duration limit) {
    const TimePoint start_time = cluster.world.clock.get_time();
    EXPECT_EQ(client.run_query("COMMIT").command_tag, "COMMIT");
    EXPECT_LE(cluster.world.clock.get_time() - start_time, limit);
    EXPECT_THAT(client.run_query("SELECT id FROM entries").rows, ElementsAre(ElementsAre(1)));
    EXPECT_THAT(cluster.world.violations, IsEmpty());
  }

  Cluster cluster{1, 3};
  BlockingClient client{cluster, "app"};
  SimulatedNode* primary = nullptr;
  SimulatedNode* standby = nullptr;
  SimulatedNode* spare = nullptr;
  std::map<std::string, std::vector<std::string>> role_lines;
};

TEST_F(SwitchoverTest, SwapsTheMembersAndLogsEachRoleChangeOnce) {
  EXPECT_FALSE(standby->start_switchover());
  ASSERT_TRUE(primary->start_switchover());
  cluster.world.clock.run_for(seconds(1));
  EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), standby);
  EXPECT_EQ(cluster.pair.find_node(Role::kStandby), primary);
  EXPECT_THAT(role_lines[standby->get_name()],
              ElementsAre(HasSubstr("ms, because a switchover was requested")));
  EXPECT_THAT(role_lines[primary->get_name()],
              ElementsAre(HasSubstr("as primary: handed over"), HasSubstr("as spare: admitted")));
  EXPECT_THAT(role_lines[spare->get_name()], IsEmpty());
  expect_commit_within(milliseconds(100));
}

TEST_F(SwitchoverTest, StoppingPrimaryWaitsWhileClientsConnectToTheStandby) {
  constexpr int kClientCount = 60;
  std::list<BlockingClient> clients;
  for (int index = 0; index < kClientCount; ++index) {
    const std::string host = "app" + std::to_string(index);
    cluster.world.network.cut_two_way(host, standby->get_name(), CutMode::kDelay);
    clients.emplace_back(cluster, host).run_query("SELECT 1");
  }
  cluster.world.clock.run_for(seconds(1));
  primary->start_shutdown();
  for (int index = 0; index < kClientCount; ++index) {
    if (index < kClientCount / 2) {
      ASSERT_EQ(cluster.pair.find_node(Role::kPrimary), primary);
    }
    cluster.world.network.heal_link("app" + std::to_string(index), standby->get_name());
    cluster.world.clock.run_for(milliseconds(40));
  }
  cluster.world.clock.run_for(seconds(1));
  EXPECT_FALSE(primary->is_running());
  expect_commit_within(milliseconds(100));
}

TEST_F(SwitchoverTest, PrimaryResumesIfTheStandbyCannotReachAQuorum) {
  cluster.world.voter_faults.isolated_hosts.insert(standby->get_name());
  ASSERT_TRUE(primary->start_switchover());
  cluster.world.clock.run_for(milliseconds(10));
  expect_commit_within(milliseconds(1200));
  EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), primary);
  EXPECT_THAT(role_lines[primary->get_name()], IsEmpty());
}

TEST_F(SwitchoverTest, PrimaryKeepsServingIfItCannotReachAQuorum) {
  cluster.world.voter_faults.isolated_hosts.insert(primary->get_name());
  cluster.world.clock.run_for(seconds(1));
  ASSERT_TRUE(primary->start_switchover());
  expect_commit_within(milliseconds(100));
  cluster.world.clock.run_for(seconds(1));
  cluster.world.voter_faults.isolated_hosts.clear();
  cluster.world.clock.run_for(seconds(1));
  EXPECT_THAT(role_lines, IsEmpty());
}

TEST_F(SwitchoverTest, RequestSurvivesOneUnansweredCheckOfTheQuorum) {
  cluster.world.voter_faults.isolates_all_hosts = true;
  cluster.world.clock.run_for(milliseconds(100));
  ASSERT_TRUE(primary->start_switchover());
  cluster.world.clock.run_for(milliseconds(320));
  cluster.world.voter_faults.isolates_all_hosts = false;
  cluster.world.clock.run_for(seconds(1));
  EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), standby);
}

TEST_F(SwitchoverTest, StoppingMembersPassTheirRolesToTheSpare) {
  primary->start_shutdown();
  standby->start_shutdown();
  cluster.world.clock.run_for(milliseconds(500));
  EXPECT_FALSE(primary->is_running() || standby->is_running());
  EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), spare);
  cluster.start_nodes();
  expect_commit_within(seconds(1));
}

TEST_F(SwitchoverTest, NodeThatHasJustResignedIsAdmittedAtOnce) {
  standby->start_resignation();
  cluster.world.clock.run_for(milliseconds(200));
  ASSERT_EQ(cluster.pair.find_node(Role::kStandby), spare);
  primary->kill_process();
  cluster.world.clock.run_for(milliseconds(1));
  expect_commit_within(milliseconds(150));
}

TEST_F(SwitchoverTest, NodesThatAllStopDoNotWaitForEachOther) {
  for (const auto& node : cluster.pair.nodes) node->start_shutdown();
  cluster.world.clock.run_for(milliseconds(100));
  EXPECT_FALSE(primary->is_running() || standby->is_running() || spare->is_running());
}

TEST_F(SwitchoverTest, StoppingPrimaryExitsAtItsTimeoutWithoutAQuorum) {
  cluster.world.voter_faults.isolated_hosts.insert(primary->get_name());
  cluster.world.clock.run_for(seconds(1));
  primary->start_shutdown();
  cluster.world.clock.run_for(seconds(9));
  EXPECT_TRUE(primary->is_running());
  cluster.world.clock.run_for(seconds(2));
  EXPECT_FALSE(primary->is_running());
  expect_commit_within(milliseconds(100));
}

}  // namespace
}  // namespace holdfast::testing
