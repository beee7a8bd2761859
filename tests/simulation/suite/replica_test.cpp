// Scripted schedules that the random faults avoid or rarely produce.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "failover/voter_format.h"
#include "simulation/suite/cluster.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

DiskContent make_used_disk() {
  Cluster cluster(100, 2);
  cluster.start_nodes();
  EXPECT_TRUE(cluster.wait_until_healthy());
  // Another cluster has another pair id, so its voter's file would be ignored.
  DiskContent content = cluster.pair.nodes.front()->disk_content;
  SimulatedDisk disk(cluster.world.scheduler, content);
  cluster.run_command([&](SimulatedOperator&) { disk.remove_file(make_voter_file_name(kPairId)); });
  return content;
}

TEST(ReplicaTest, StopsOnTheDataOfAnotherCluster) {
  const DiskContent foreign_disk = make_used_disk();
  Cluster cluster(1, 3);
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  SimulatedNode& spare = *cluster.pair.find_node(Role::kSpare);
  spare.kill_process();
  spare.disk_content = foreign_disk;
  spare.start_process();
  cluster.world.clock.run_for(seconds(1));
  EXPECT_THAT(spare.fatal_errors, ElementsAre(HasSubstr("belongs to another cluster")));
}

TEST(ReplicaTest, EmptyNodeWaitsForACopySlotOnlyWhileThePairHasAStandby) {
  Cluster cluster(1, 3);
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.world.has_free_copy_slot = false;
  SimulatedNode& spare = *cluster.pair.find_node(Role::kSpare);
  spare.kill_process();
  spare.disk_content = {};
  spare.start_process();
  cluster.world.clock.run_for(seconds(3));
  EXPECT_THAT(spare.get_status()->activity, HasSubstr("to finish copying"));
  cluster.pair.find_node(Role::kStandby)->kill_process();
  cluster.world.clock.run_for(seconds(3));
  EXPECT_EQ(spare.get_status()->role, Role::kStandby);
}

TEST(ReplicaTest, DoesNotBootstrapBesideANodeWithData) {
  const DiskContent used_disk = make_used_disk();
  Cluster cluster(1, 3);
  cluster.pair.nodes.back()->disk_content = used_disk;
  cluster.start_nodes();
  cluster.world.clock.run_for(seconds(10));
  EXPECT_EQ(cluster.world.records.get_latest().epoch, Epoch{});
  EXPECT_THAT(cluster.pair.nodes.back()->get_status()->activity,
              HasSubstr("the record of a new pair"));
}

// The pause falls on each step of a request, including the one at which the standby's
// acknowledgement is on its way.
TEST(ReplicaTest, PausedPrimarySendsNoReplyAfterTheTakeover) {
  for (Duration delay{}; delay < Duration(800); delay += Duration(20)) {
    Cluster cluster(1, 3);
    cluster.start_nodes();
    ASSERT_TRUE(cluster.wait_until_healthy());
    SimulatedNode& primary = *cluster.pair.find_node(Role::kPrimary);
    ClientProcess process(cluster.world, "app", {primary.get_client_address()});
    SqlConnection connection(cluster.world, process, "agent");
    int reply_count = 0;
    const Task task = process.scheduler.start_task([&] {
      while (true) {
        connection.run_query("SELECT 1");
        ++reply_count;
      }
    });
    cluster.world.clock.run_for(std::chrono::milliseconds(100) + delay);
    primary.set_paused(true);
    ASSERT_TRUE(cluster.world.clock.run_until(
        [&] { return cluster.pair.find_node(Role::kPrimary) != &primary; }, seconds(1)));
    const int count_at_takeover = reply_count;
    // Otherwise it would relay the replies of its successor.
    cluster.world.network.cut_one_way(primary.get_name(),
                                      cluster.pair.find_node(Role::kPrimary)->get_name());
    primary.set_paused(false);
    cluster.world.clock.run_for(seconds(1));
    ASSERT_GT(count_at_takeover, 0);
    ASSERT_EQ(reply_count, count_at_takeover) << delay.count();
  }
}

// A member that began a takeover or an eviction could not finish it, and the pair would stand
// still.
TEST(ReplicaTest, PairContinuesAfterAPauseWithoutAQuorum) {
  Cluster cluster(1, 3);
  BlockingClient client(cluster, "app");
  cluster.start_nodes();
  ASSERT_EQ(client.run_query("CREATE TABLE entries (id int)").command_tag, "CREATE TABLE");
  for (const auto& node : cluster.pair.nodes) {
    cluster.world.voter_faults.isolated_hosts.insert(node->get_name());
  }
  for (const Role role : {Role::kPrimary, Role::kStandby}) {
    cluster.world.clock.run_for(seconds(1));
    SimulatedNode& member = *cluster.pair.find_node(role);
    member.set_paused(true);
    cluster.world.clock.run_for(seconds(2));
    member.set_paused(false);
    ASSERT_EQ(client.run_query("INSERT INTO entries VALUES (1)").command_tag, "INSERT 0 1");
  }
}

TEST(ReplicaTest, FollowerTakesOverWithoutHavingHeardOfItsAdmission) {
  Cluster cluster(1, 2);
  const SimulatedPair& pair = cluster.pair;
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  SimulatedNode& follower = *pair.find_node(Role::kStandby);
  follower.kill_process();
  cluster.world.clock.run_for(seconds(1));
  follower.start_process();
  SimulatedNode& primary = *pair.find_node(Role::kPrimary);
  bool is_admitted = false;
  cluster.world.on_mark = [&](const std::string&, CoverageMark mark) {
    is_admitted |= mark == CoverageMark::kRecordChosen;
  };
  ASSERT_TRUE(cluster.world.clock.run_until([&] { return is_admitted; }, seconds(5)));
  cluster.world.on_mark = nullptr;
  cluster.world.network.isolate_host(primary.get_name(), CutMode::kLoss);
  primary.cut_power();
  cluster.world.clock.run_for(milliseconds(100));
  ASSERT_EQ(follower.get_status()->role, Role::kSpare);
  cluster.world.clock.run_for(milliseconds(400));
  EXPECT_EQ(follower.get_status()->role, Role::kPrimary);
}

// The delay rises in steps, so that neither member is silent for failure_timeout.
TEST(ReplicaTest, KeepsRolesWhileCongestionDelaysEchoes) {
  Cluster cluster(1, 3);
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.world.clock.run_for(seconds(1));
  const Epoch epoch = cluster.world.records.get_latest().epoch;
  for (const milliseconds delay : {milliseconds(100), milliseconds(200), milliseconds(1)}) {
    cluster.world.network.set_delay({delay, delay});
    cluster.world.clock.run_for(milliseconds(1500));
  }
  EXPECT_EQ(cluster.world.records.get_latest().epoch, epoch);
}

// Restarts both followers of a primary that keeps 16 MB of undo, the second after `start_delay`.
// Returns the time until the pair has a standby.
Duration measure_admission_time(Duration start_delay) {
  Cluster cluster(1, 3);
  BlockingClient client(cluster, "app");
  for (const auto& node : cluster.pair.nodes)
    node->set_frame_buffer_size(ReplicaOptions{}.frame_buffer_size);
  cluster.world.max_disk_latency = Duration(101);  // Both followers open their data equally fast.
  cluster.start_nodes();
  client.run_query("CREATE TABLE notes (id int PRIMARY KEY, body text)");
  client.run_query(
      "INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 16000) n");
  BlockingClient reader(cluster, "reader");
  reader.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
  reader.run_query("SELECT body FROM notes WHERE id = 1");
  EXPECT_EQ(client.run_query("UPDATE notes SET body = ''").command_tag, "UPDATE 16000");
  cluster.world.clock.run_for(seconds(5));
  SimulatedNode& standby = *cluster.pair.find_node(Role::kStandby);
  SimulatedNode& spare = *cluster.pair.find_node(Role::kSpare);
  spare.kill_process();
  standby.kill_process();
  cluster.world.clock.run_for(seconds(2));
  cluster.world.network.set_delay({milliseconds(25), milliseconds(25)});

  const TimePoint start_time = cluster.world.clock.get_time();
  const auto has_standby = [&] { return cluster.pair.find_node(Role::kStandby) != nullptr; };
  standby.start_process();
  if (!cluster.world.clock.run_until(has_standby, start_delay)) spare.start_process();
  EXPECT_TRUE(cluster.world.clock.run_until(has_standby, seconds(30)));
  return cluster.world.clock.get_time() - start_time;
}

TEST(ReplicaTest, SecondFollowerDoesNotRestartTheImageRoundOfTheFirst) {
  const Duration single_follower_time = measure_admission_time(seconds(30));
  EXPECT_LT(measure_admission_time(milliseconds(200)).count(),
            (single_follower_time + milliseconds(100)).count());
}

// More takeovers than the epoch history holds.
TEST(ReplicaTest, TransactionStaysOpenThroughManyTakeovers) {
  constexpr std::int64_t kTakeoverCount = 300;
  Cluster cluster(1, 3);
  BlockingClient client(cluster, "app");
  cluster.start_nodes();
  client.run_query("CREATE TABLE counters (id int PRIMARY KEY, value int)");
  client.run_query("INSERT INTO counters VALUES (1, 0)");
  client.run_query("BEGIN");

  for (std::int64_t count = 1; count <= kTakeoverCount; ++count) {
    ASSERT_TRUE(cluster.wait_until_healthy());
    cluster.pair.find_node(Role::kPrimary)->kill_process();
    ASSERT_THAT(client.run_query("UPDATE counters SET value = value + 1 RETURNING value").rows,
                ElementsAre(ElementsAre(count)));
    cluster.start_nodes();
  }
  EXPECT_EQ(client.run_query("COMMIT").command_tag, "COMMIT");
  EXPECT_THAT(cluster.world.violations, IsEmpty());
}

}  // namespace
}  // namespace holdfast::testing
