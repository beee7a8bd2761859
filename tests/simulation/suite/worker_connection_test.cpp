// Requests that bypass the write thread. The seed decides the worker count of each node.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "simulation/suite/cluster.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Sessions of one client, which have sent enough requests to open a connection to each worker.
struct BusyClient {
  explicit BusyClient(std::uint64_t seed) : cluster(seed, 3) {
    cluster.start_nodes();
    EXPECT_TRUE(cluster.wait_until_healthy());
    while (sessions.size() < 6) sessions.emplace_back(cluster.world, process, "agent");
    run_query(0, "CREATE TABLE counters AS SELECT 0 AS value");
    for (std::size_t count = 0; count < 300; ++count) run_query(count % sessions.size(), "SELECT");
  }

  // Returns an empty result if there is no reply within `timeout`.
  QueryResult run_query(std::size_t session_index, const std::string& text,
                        Duration timeout = std::chrono::seconds(10)) {
    QueryResult result;
    const Task task =
        process.scheduler.start_task([&] { result = sessions[session_index].run_query(text); });
    cluster.world.clock.run_until([&] { return !task.is_active(); }, timeout);
    return result;
  }

  Cluster cluster;
  ClientProcess process{cluster.world, "app", cluster.list_client_addresses()};
  std::deque<SqlConnection> sessions;
};

class WorkerConnectionTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      if (client.emplace(seed).process.client.count_worker_connections() >= 2) return;
    }
    FAIL() << "no primary had connections to two workers";
  }

  std::string find_host(Role role) { return client->cluster.pair.find_node(role)->get_name(); }

  std::optional<BusyClient> client;
};

TEST_F(WorkerConnectionTest, EveryWorkerSeesAnAcknowledgedCommit) {
  for (int value = 1; value <= 100; ++value) {
    client->run_query(0, "UPDATE counters SET value = value + 1");
    ASSERT_THAT(client->run_query(1 + value % 5, "SELECT value FROM counters").rows,
                ElementsAre(ElementsAre(value)));
  }
}

TEST_F(WorkerConnectionTest, ReplyWaitsForTheStandby) {
  client->run_query(1, "UPDATE counters SET value = 1");
  client->cluster.world.network.cut_one_way(find_host(Role::kPrimary), find_host(Role::kStandby));
  EXPECT_EQ(client->run_query(0, "BEGIN", milliseconds(30)).command_tag, "");
}

TEST_F(WorkerConnectionTest, RequestOnASilentConnectionRunsOnce) {
  SimulatedWorld& world = client->cluster.world;
  const std::string primary_host = find_host(Role::kPrimary);
  // The main connection may lose a heartbeat too, so each direction is cut several times.
  for (int value = 1; value <= 6; ++value) {
    world.network.cut_one_way(value % 2 == 0 ? "app" : primary_host,
                              value % 2 == 0 ? primary_host : "app", CutMode::kLoss);
    Timer repair_timer(world.clock, [&] { world.network.heal_all(); });
    repair_timer.start_after(milliseconds(20));
    ASSERT_THAT(client->run_query(0, "UPDATE counters SET value = value + 1 RETURNING value").rows,
                ElementsAre(ElementsAre(value)));
    world.clock.run_for(std::chrono::seconds(2));
    for (int count = 0; count < 100; ++count) client->run_query(0, "SELECT");
  }
  EXPECT_THAT(world.violations, IsEmpty());
}

TEST_F(WorkerConnectionTest, LongStatementKeepsItsConnection) {
  const std::size_t connection_count = client->process.client.count_worker_connections();
  EXPECT_THAT(client->run_query(0, "SELECT 1 FROM pg_sleep(2)").rows, ElementsAre(ElementsAre(1)));
  EXPECT_EQ(client->process.client.count_worker_connections(), connection_count);
}

}  // namespace
}  // namespace holdfast::testing
