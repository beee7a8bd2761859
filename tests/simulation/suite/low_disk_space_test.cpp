// Nodes that are short of disk space punch holes and take early checkpoints, and lose power.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

class LowDiskSpaceTest : public SalesFixture {
 protected:
  static constexpr std::uint64_t kReserveSize = std::uint64_t{1} << 30;

  void set_free_size(std::uint64_t free_size) {
    for (const auto& node : cluster.pair.nodes) {
      node->set_disk_faults({.reported_space = {8 * kReserveSize, free_size}});
    }
    run_monitored(std::chrono::milliseconds(250));
  }
};

TEST_P(LowDiskSpaceTest, KeepsCommitsThroughRollbacksAndPowerLosses) {
  run_query("CREATE TABLE notes (id int PRIMARY KEY, version int, body text)");
  run_query("INSERT INTO notes SELECT id, 0, rpad('', 2000, 'x') FROM generate_series(1, 1500) id");
  for (std::int64_t version = 1; version <= 3; ++version) {
    set_free_size(kReserveSize * 3 / 2);
    ASSERT_EQ(run_query("UPDATE notes SET version = version + 1").command_tag, "UPDATE 1500");
    BlockingClient client(cluster, generate_host());
    client.run_query("BEGIN");
    ASSERT_EQ(client.run_query("UPDATE notes SET version = -1").command_tag, "UPDATE 1500");
    set_free_size(kReserveSize / 4);
    ASSERT_EQ(client.run_query("INSERT INTO sales VALUES (2)").sqlstate, "53100");
    ASSERT_EQ(client.run_query("ROLLBACK").command_tag, "ROLLBACK");

    run_monitored(
        cluster.world.generate_duration(std::chrono::milliseconds(1), std::chrono::seconds(1)));
    for (const auto& node : cluster.pair.nodes) node->cut_power();
    cluster.start_nodes();
    ASSERT_TRUE(cluster.wait_until_healthy());
    EXPECT_THAT(run_query("SELECT count(*), min(version), max(version) FROM notes").rows,
                ::testing::ElementsAre(::testing::ElementsAre(1500, version, version)));
  }
  EXPECT_THAT(list_sales(), ::testing::ElementsAre(1));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LowDiskSpaceTest, ::testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace holdfast::testing
