// Scripted handovers: requested, before a shutdown, and toward the clients.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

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

  void cut_link(const std::string& first_host, const std::string& second_host) {
    cluster.world.network.cut_one_way(first_host, second_host, CutMode::kLoss);
    cluster.world.network.cut_one_way(second_host, first_host, CutMode::kLoss);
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

TEST_F(SwitchoverTest, ClientThatLosesOnlyThePrimaryCausesOneHandover) {
  const BlockingClient other_client(cluster, "other");
  cluster.world.clock.run_for(seconds(1));
  cut_link("app", primary->get_name());
  expect_commit_within(seconds(1));
  cluster.world.clock.run_for(seconds(30));
  EXPECT_THAT(role_lines[standby->get_name()],
              ElementsAre(HasSubstr("because the standby heard 2 clients and the primary 1")));
}

TEST_F(SwitchoverTest, StandbyReplacesAPrimaryThatLosesTheClientsAndTheVoters) {
  cluster.world.clock.run_for(seconds(1));
  cluster.world.voter_faults.isolated_hosts.insert(primary->get_name());
  cut_link("app", primary->get_name());
  expect_commit_within(seconds(2));
}

TEST_F(SwitchoverTest, ClientWithPacketLossCausesAtMostOneHandover) {
  std::list<BlockingClient> lossy_clients;
  for (int count = 0; count < 4; ++count) lossy_clients.emplace_back(cluster, "lossy");
  cluster.world.clock.run_for(seconds(1));
  cluster.world.network.set_link_faults("lossy", {.loss_probability = 0.1});
  const Epoch epoch = cluster.world.records.get_latest().epoch;
  cluster.world.clock.run_for(seconds(90));
  EXPECT_LE(to_integer(cluster.world.records.get_latest().epoch), to_integer(epoch) + 2);
  expect_commit_within(milliseconds(100));
}

TEST_F(SwitchoverTest, ClientWithPacketLossNeitherCausesNorDelaysAHandover) {
  std::list<BlockingClient> lossy_clients;
  for (int count = 0; count < 4; ++count) lossy_clients.emplace_back(cluster, "lossy");
  cluster.world.clock.run_for(seconds(1));
  cluster.world.network.set_link_faults("lossy", {.loss_probability = 0.1});
  cluster.world.clock.run_for(seconds(10));
  for (int count = 0; count < 4; ++count) {
    role_lines.clear();
    cluster.world.clock.run_for(seconds(10));
    EXPECT_THAT(role_lines, IsEmpty());
    cut_link("app", cluster.pair.find_node(Role::kPrimary)->get_name());
    const TimePoint start_time = cluster.world.clock.get_time();
    ASSERT_EQ(client.run_query("SELECT 1").command_tag, "SELECT 1");
    EXPECT_LT(cluster.world.clock.get_time() - start_time, seconds(2));
    cluster.world.network.heal_all();
    cluster.world.clock.run_for(seconds(1));
  }
}

TEST_F(SwitchoverTest, ClientWithPacketLossThatLosesThePrimaryKeepsItsSession) {
  cluster.world.network.set_link_faults("app", {.loss_probability = 0.1});
  for (int count = 0; count < 3; ++count) {
    cluster.world.network.heal_all();
    cluster.world.clock.run_for(seconds(20));
    cut_link("app", cluster.pair.find_node(Role::kPrimary)->get_name());
    ASSERT_EQ(client.run_query("SELECT 1").command_tag, "SELECT 1");
  }
  expect_commit_within(seconds(9));
}

// The standby never hears the client for as long as a handover needs, except across its silences.
TEST_F(SwitchoverTest, LossyClientWithRecurringSilencesThatLosesThePrimaryGetsAHandover) {
  cluster.world.network.set_link_faults("app", {.loss_probability = 0.02});
  const BlockingClient other_client(cluster, "other");
  cluster.world.voter_faults.isolates_all_hosts = true;  // The primary keeps its role.
  cluster.world.clock.run_for(seconds(20));
  cluster.world.voter_faults = {};
  ASSERT_EQ(cluster.pair.find_node(Role::kPrimary), primary);
  for (int count = 0; count < 3; ++count) {
    for (const SimulatedNode* node : {primary, standby, spare}) cut_link("app", node->get_name());
    cluster.world.clock.run_for(milliseconds(400));
    cluster.world.network.heal_all();
    cut_link("app", primary->get_name());
    cluster.world.clock.run_for(seconds(1));
  }
  EXPECT_NE(cluster.pair.find_node(Role::kPrimary), primary);
  expect_commit_within(seconds(2));
}

TEST_F(SwitchoverTest, ClientWithPacketLossThatLosesThePrimaryGetsAPromptHandover) {
  std::list<BlockingClient> other_threads;
  for (int count = 0; count < 3; ++count) other_threads.emplace_back(cluster, "app");
  cluster.world.clock.run_for(seconds(1));
  cluster.world.network.set_link_faults("app", {.loss_probability = 0.1});
  cluster.world.clock.run_for(seconds(10));
  cut_link("app", cluster.pair.find_node(Role::kPrimary)->get_name());
  expect_commit_within(seconds(3));
}

TEST_F(SwitchoverTest, OnlyGatewayWithPacketLossGetsAPromptHandoverAfterEachCut) {
  std::list<BlockingClient> other_threads;
  for (int count = 0; count < 3; ++count) other_threads.emplace_back(cluster, "app");
  cluster.world.clock.run_for(seconds(1));
  cluster.world.network.set_link_faults("app", {.loss_probability = 0.1});
  for (int count = 0; count < 3; ++count) {
    cluster.world.network.heal_all();
    cluster.world.clock.run_for(seconds(10));
    SimulatedNode* successor = cluster.pair.find_node(Role::kStandby);
    cut_link("app", cluster.pair.find_node(Role::kPrimary)->get_name());
    cluster.world.clock.run_for(milliseconds(2500));
    EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), successor);
  }
}

TEST_F(SwitchoverTest, OnlyGatewayWithPacketLossThatLosesBothMembersGetsAPromptHandover) {
  std::list<BlockingClient> other_threads;
  for (int count = 0; count < 3; ++count) other_threads.emplace_back(cluster, "app");
  cluster.world.clock.run_for(seconds(1));
  cluster.world.network.set_link_faults("app", {.loss_probability = 0.1});
  cluster.world.clock.run_for(seconds(10));
  for (const SimulatedNode* member : {primary, standby}) cut_link("app", member->get_name());
  cluster.world.clock.run_for(milliseconds(2500));
  EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), spare);
  expect_commit_within(seconds(2));
}

TEST_F(SwitchoverTest, OneOfTwoGatewaysWithPacketLossGetsAPromptHandoverAfterEachLongCut) {
  const BlockingClient other_gateway(cluster, "other");
  std::list<BlockingClient> other_threads;
  for (int count = 0; count < 3; ++count) other_threads.emplace_back(cluster, "app");
  cluster.world.clock.run_for(seconds(1));
  cluster.world.network.set_link_faults("app", {.loss_probability = 0.1});
  for (const bool loses_standby : {true, false, false, true}) {
    cluster.world.network.heal_all();
    cluster.world.clock.run_for(seconds(10));
    SimulatedNode* successor =
        cluster.pair.find_node(loses_standby ? Role::kSpare : Role::kStandby);
    for (const auto& node : cluster.pair.nodes) {
      if (node.get() != successor) cut_link("app", node->get_name());
    }
    cluster.world.clock.run_for(milliseconds(2500));
    EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), successor);
    cluster.world.clock.run_for(seconds(5));
  }
}

TEST_F(SwitchoverTest, EachOfSeveralCutsFromBothMembersCausesAPromptHandover) {
  for (int count = 0; count < 4; ++count) {
    cluster.world.network.heal_all();
    cluster.world.clock.run_for(seconds(2));
    for (const Role role : {Role::kPrimary, Role::kStandby}) {
      cut_link("app", cluster.pair.find_node(role)->get_name());
    }
    const TimePoint start_time = cluster.world.clock.get_time();
    ASSERT_EQ(client.run_query("SELECT 1").command_tag, "SELECT 1");
    EXPECT_LT(cluster.world.clock.get_time() - start_time, milliseconds(2500));
  }
  expect_commit_within(milliseconds(100));
}

TEST_F(SwitchoverTest, ClientWithPacketLossThatLosesBothMembersKeepsItsSession) {
  cluster.world.network.set_link_faults("app", {.loss_probability = 0.1});
  for (int count = 0; count < 6; ++count) {
    cluster.world.network.heal_all();
    cluster.world.clock.run_for(seconds(20));
    for (const Role role : {Role::kPrimary, Role::kStandby}) {
      cut_link("app", cluster.pair.find_node(role)->get_name());
    }
    ASSERT_EQ(client.run_query("SELECT 1").command_tag, "SELECT 1");
  }
  expect_commit_within(seconds(9));
}

TEST_F(SwitchoverTest, EarlierLossAtOneFollowerDelaysNoHandover) {
  const BlockingClient other_client(cluster, "other");
  cluster.world.clock.run_for(seconds(1));
  cluster.world.voter_faults.isolates_all_hosts = true;  // The standby keeps its role.
  cluster.world.network.set_link_faults(standby->get_name(), {.loss_probability = 0.15});
  cluster.world.clock.run_for(seconds(4));
  cluster.world.network.set_link_faults(standby->get_name(), {});
  cluster.world.clock.run_for(seconds(2));
  cluster.world.voter_faults.isolates_all_hosts = false;
  ASSERT_EQ(cluster.pair.find_node(Role::kStandby), standby);
  cut_link("app", primary->get_name());
  expect_commit_within(seconds(1));
}

TEST_F(SwitchoverTest, SingleClientWithHeavyPacketLossCausesAtMostOneHandover) {
  cluster.world.network.set_link_faults("app", {.loss_probability = 0.15});
  cluster.world.clock.run_for(seconds(5));
  const Epoch epoch = cluster.world.records.get_latest().epoch;
  cluster.world.clock.run_for(seconds(300));
  EXPECT_LE(to_integer(cluster.world.records.get_latest().epoch), to_integer(epoch) + 2);
}

TEST_F(SwitchoverTest, EachOfSeveralCutsFromThePrimaryCausesAPromptHandover) {
  for (int count = 0; count < 4; ++count) {
    cluster.world.clock.run_for(seconds(2));
    cut_link("app", cluster.pair.find_node(Role::kPrimary)->get_name());
    const TimePoint start_time = cluster.world.clock.get_time();
    ASSERT_EQ(client.run_query("SELECT 1").command_tag, "SELECT 1");
    EXPECT_LT(cluster.world.clock.get_time() - start_time, seconds(1));
    cluster.world.network.heal_all();
  }
}

TEST_F(SwitchoverTest, ClientThatReturnsToTheStandbyFirstCausesNoHandover) {
  const BlockingClient other_client(cluster, "other");
  for (const SimulatedNode* node : {primary, standby, spare}) cut_link("other", node->get_name());
  cluster.world.clock.run_for(seconds(5));
  cluster.world.network.heal_link("other", standby->get_name());
  cluster.world.clock.run_for(milliseconds(300));
  cluster.world.network.heal_all();
  cluster.world.clock.run_for(seconds(30));
  EXPECT_THAT(role_lines, IsEmpty());
}

TEST_F(SwitchoverTest, ClientThatReturnsOnlyToTheStandbyCausesOneHandover) {
  const BlockingClient other_client(cluster, "other");
  for (const SimulatedNode* node : {primary, standby, spare}) cut_link("app", node->get_name());
  cluster.world.clock.run_for(seconds(2));
  cluster.world.network.heal_link("app", standby->get_name());
  expect_commit_within(seconds(3));
  EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), standby);
}

TEST_F(SwitchoverTest, ClientThatReachesOnlyTheSpareCausesOneHandover) {
  const BlockingClient other_client(cluster, "other");
  for (const SimulatedNode* node : {primary, standby}) cut_link("other", node->get_name());
  cluster.world.clock.run_for(seconds(5));
  EXPECT_THAT(role_lines[primary->get_name()],
              ElementsAre(HasSubstr("handed over"), HasSubstr("admitted")));
  EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), spare);
  role_lines.clear();
  cluster.world.network.heal_link("other", standby->get_name());
  cluster.world.clock.run_for(milliseconds(300));
  cluster.world.network.heal_all();
  cluster.world.clock.run_for(seconds(30));
  EXPECT_THAT(role_lines, IsEmpty());
  expect_commit_within(milliseconds(100));
}

TEST_F(SwitchoverTest, ClientThatTheSpareServesCausesNoHandoverByReturningToTheStandby) {
  const BlockingClient other_client(cluster, "other");
  for (const SimulatedNode* node : {primary, standby}) cut_link("app", node->get_name());
  cluster.world.clock.run_for(seconds(2));
  cluster.world.network.heal_link("app", standby->get_name());
  role_lines.clear();
  expect_commit_within(seconds(3));
  cluster.world.clock.run_for(seconds(30));
  EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), spare);
  EXPECT_THAT(role_lines, IsEmpty());
}

TEST_F(SwitchoverTest, SpareServesClientsThatEachLoseAnotherMember) {
  const BlockingClient other_client(cluster, "other");
  cluster.world.clock.run_for(seconds(1));
  cut_link("app", primary->get_name());
  cut_link("other", standby->get_name());
  expect_commit_within(milliseconds(2500));
  cluster.world.clock.run_for(seconds(1));
  EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), spare);
  role_lines.clear();
  cluster.world.clock.run_for(seconds(30));
  EXPECT_THAT(role_lines, IsEmpty());
}

TEST_F(SwitchoverTest, ClientsThatEachLoseAnotherNodeCauseNoHandover) {
  const BlockingClient other_client(cluster, "other");
  cluster.world.clock.run_for(seconds(1));
  cut_link("app", spare->get_name());
  cut_link("other", primary->get_name());
  cut_link("app", standby->get_name());
  cluster.world.clock.run_for(seconds(30));
  EXPECT_THAT(role_lines, IsEmpty());
  expect_commit_within(milliseconds(100));
}

}  // namespace
}  // namespace holdfast::testing
