// The image of a large session is interrupted by a takeover, while the session keeps changing.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "simulation/suite/cluster.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class LargeSessionTest : public ::testing::TestWithParam<int> {};

TEST_P(LargeSessionTest, SurvivesATakeoverDuringItsImage) {
  Cluster cluster(GetParam(), 3);
  BlockingClient writer(cluster, "writer");
  BlockingClient reader(cluster, "reader");
  for (const auto& node : cluster.pair.nodes)
    node->set_frame_buffer_size(ReplicaOptions{}.frame_buffer_size);
  cluster.start_nodes();
  writer.run_query("CREATE TABLE notes (id int PRIMARY KEY, body text)");
  writer.run_query("INSERT INTO notes VALUES (1, repeat('a', 5000000))");
  reader.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
  reader.run_query(
      "DECLARE report CURSOR FOR SELECT n, repeat('x', CASE n % 1000 WHEN 0 THEN 2000000 ELSE 1000 "
      "END) FROM generate_series(1, 4000) n ORDER BY -n");
  int moved_count = 0;
  const auto move_cursor = [&] {
    EXPECT_EQ(
        reader.run_query(fmt::format("PREPARE p{0} AS SELECT {0}; MOVE 7 FROM report", moved_count))
            .command_tag,
        "MOVE 7");
    moved_count += 7;
  };
  move_cursor();
  writer.run_query("DELETE FROM notes");
  ASSERT_TRUE(cluster.wait_until_healthy());

  SimulatedNode& spare = *cluster.pair.find_node(Role::kSpare);
  spare.kill_process();
  cluster.world.network.set_delay({milliseconds(2), milliseconds(5)});
  spare.start_process();
  for (int count = 0; count < 3 * GetParam(); ++count) move_cursor();
  // The second takeover leaves only nodes that got the session from images.
  for (int takeover_count = 0; takeover_count < 2; ++takeover_count) {
    SimulatedNode& primary = *cluster.pair.find_node(Role::kPrimary);
    primary.kill_process();
    for (int count = 0; count < 20; ++count) move_cursor();
    primary.start_process();
    ASSERT_TRUE(cluster.wait_until_healthy());
  }

  EXPECT_EQ(reader.run_query("MOVE ALL FROM report").command_tag,
            fmt::format("MOVE {}", 4000 - moved_count));
  EXPECT_EQ(reader.run_query("SELECT 1 FROM notes WHERE body = repeat('a', 5000000)").command_tag,
            "SELECT 1");
  for (int index = 0; index < moved_count; index += 7)
    EXPECT_EQ(reader.run_query(fmt::format("EXECUTE p{}", index)).command_tag, "SELECT 1");
}

TEST_P(LargeSessionTest, SurvivesATakeoverRightAfterTheAdmissionOfAJoiningNode) {
  Cluster cluster(GetParam(), 2);
  BlockingClient reader(cluster, "reader");
  for (const auto& node : cluster.pair.nodes)
    node->set_frame_buffer_size(ReplicaOptions{}.frame_buffer_size);
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  reader.run_query(
      "BEGIN; DECLARE report CURSOR FOR SELECT n, repeat('x', 5000) FROM generate_series(1, 4000) "
      "n ORDER BY -n; MOVE 1 FROM report");
  SimulatedNode& primary = *cluster.pair.find_node(Role::kPrimary);
  SimulatedNode& standby = *cluster.pair.find_node(Role::kStandby);
  const auto has_standby = [&] { return cluster.world.records.get_latest().standby.has_value(); };
  standby.kill_process();
  ASSERT_TRUE(cluster.world.clock.run_until([&] { return !has_standby(); }, seconds(3)));

  cluster.world.network.set_delay({milliseconds(2), milliseconds(5)});
  standby.start_process();
  ASSERT_TRUE(cluster.world.clock.run_until(has_standby, seconds(10)));
  primary.cut_power();
  EXPECT_TRUE(standby.get_status()->has_volatile_state);
  EXPECT_EQ(reader.run_query("MOVE ALL FROM report").command_tag, "MOVE 3999");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeSessionTest, ::testing::Range(1, 11));

}  // namespace
}  // namespace holdfast::testing
