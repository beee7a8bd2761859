// A node that copies the data also gets the WAL of the replication slots.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;

class SlotLogTest : public SalesFixture {
 protected:
  static bool is_fetching(const SimulatedNode& node) {
    return node.get_status().value_or(ReplicaStatus{}).activity.starts_with("copying the WAL");
  }
};

TEST_P(SlotLogTest, TransferContinuesAfterEachInterruption) {
  ASSERT_EQ(run_query("CREATE TABLE notes (note text)").sqlstate, "");
  ASSERT_EQ(
      run_query("SELECT 1 FROM pg_create_logical_replication_slot('feed', 'pgoutput')").sqlstate,
      "");
  const Lsn slot_lsn = primary->get_status()->end_position.lsn;
  for (int count = 0; count < 40; ++count) {
    ASSERT_EQ(run_query("INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 200)")
                  .sqlstate,
              "");
  }
  spare->kill_process();
  spare->disk_content = {};
  spare->start_process();

  // The transfer takes 1 s, and its connection fails every 100 ms.
  cluster.world.network.set_link_faults(spare->get_name(), {.bytes_per_second = 8 << 20});
  int interruption_count = 0;
  ASSERT_TRUE(
      cluster.world.clock.run_until([&] { return is_fetching(*spare); }, milliseconds(9000)));
  for (int step = 0; step < 200 && !spare->get_status()->is_ready; ++step) {
    cluster.world.clock.run_for(milliseconds(100));
    if (!is_fetching(*spare)) continue;
    ++interruption_count;
    for (const SimulatedNode* member : {primary, standby})
      cluster.world.network.reset_connections(spare->get_name(), member->get_name());
  }
  EXPECT_GT(interruption_count, 7);
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_LE(spare->get_status()->log.base_lsn, slot_lsn);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlotLogTest, ::testing::Range<std::uint64_t>(1, 3));

}  // namespace
}  // namespace holdfast::testing
