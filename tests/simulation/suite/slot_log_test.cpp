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

// The spare asks both members for the WAL within one tick, so both find their damage.
TEST_P(SlotLogTest, PairContinuesIfBothMembersFindTheWalDamaged) {
  ASSERT_EQ(run_query("CREATE TABLE notes (note text)").sqlstate, "");
  ASSERT_EQ(
      run_query("SELECT 1 FROM pg_create_logical_replication_slot('feed', 'pgoutput')").sqlstate,
      "");
  const Lsn slot_lsn = primary->get_status()->end_position.lsn;
  spare->kill_process();
  for (int count = 0; count < 40; ++count) {
    ASSERT_EQ(run_query("INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 200)")
                  .sqlstate,
              "");
  }
  spare->disk_content = {};
  spare->start_process();
  spare->set_disk_faults({.reported_space = {std::uint64_t{1} << 40, std::uint64_t{3} << 29}});
  ASSERT_TRUE(cluster.wait_until_healthy());
  ASSERT_GT(spare->get_status()->log.base_lsn, slot_lsn);

  for (SimulatedNode* member : {primary, standby}) {
    std::vector<std::string> names = member->disk_content.list_files();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("wal-"); });
    member->disk_content.corrupt_byte(names.at(names.size() / 2), 32 << 10);
  }
  const std::uint64_t role_change_count = standby->get_status()->role_change_count;
  // After a common pause, the members have their ticks at the same times.
  for (const bool is_paused : {true, false}) {
    for (SimulatedNode* member : {primary, standby}) member->set_paused(is_paused);
    cluster.world.clock.run_for(milliseconds(30));
  }
  cluster.world.network.set_delay({.minimum = milliseconds(1), .maximum = milliseconds(2)});
  spare->set_disk_faults({});
  cluster.world.clock.run_for(std::chrono::seconds(10));
  ASSERT_TRUE(cluster.wait_until_healthy()) << primary->get_status()->activity;
  // The standby may have taken over, but has never been a spare.
  EXPECT_NE(standby->get_status()->role, Role::kSpare);
  EXPECT_LE(standby->get_status()->role_change_count, role_change_count + 1);
  commit_sale(2);
  EXPECT_THAT(list_sales(), ::testing::ElementsAre(1, 2));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlotLogTest, ::testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace holdfast::testing
