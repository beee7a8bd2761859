// One kind of operation on a member's data file stalls, while its WAL keeps working.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::seconds;

class DataFileStallTest : public SalesFixture {
 protected:
  // The updates fill the WAL, so checkpoints write and sync; the background verification reads.
  void expect_replacement(Role role, FileOperation operation) {
    SimulatedNode& member = *cluster.pair.find_node(role);
    BlockingClient client(cluster, generate_host());
    client.run_query("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    client.run_query("INSERT INTO notes SELECT id, '' FROM generate_series(1, 100) AS id");
    BlockingClient open_client(cluster, generate_host());
    open_client.run_query("BEGIN");
    open_client.run_query("INSERT INTO sales VALUES (2)");
    member.stall_data_file(operation);
    for (int count = 0; count < 40 && cluster.pair.find_node(role) == &member; ++count) {
      const TimePoint start_time = cluster.world.clock.get_time();
      ASSERT_EQ(client.run_query("UPDATE notes SET body = rpad('', 1000, 'x')").command_tag,
                "UPDATE 100");
      ASSERT_LT(cluster.world.clock.get_time() - start_time, seconds(3));
      run_monitored(std::chrono::milliseconds(250));
    }
    EXPECT_EQ(open_client.run_query("COMMIT").command_tag, "COMMIT");
    EXPECT_EQ(cluster.pair.find_node(Role::kSpare), &member);
    EXPECT_THAT(list_sales(), ::testing::ElementsAre(1, 2));
  }
};

TEST_P(DataFileStallTest, PrimaryWithStalledReadsIsReplaced) {
  expect_replacement(Role::kPrimary, FileOperation::kRead);
}

TEST_P(DataFileStallTest, PrimaryWithStalledWritesIsReplaced) {
  expect_replacement(Role::kPrimary, FileOperation::kWrite);
}

TEST_P(DataFileStallTest, PrimaryWithStalledSyncIsReplaced) {
  expect_replacement(Role::kPrimary, FileOperation::kSync);
}

TEST_P(DataFileStallTest, StandbyWithStalledReadsIsEvicted) {
  expect_replacement(Role::kStandby, FileOperation::kRead);
}

TEST_P(DataFileStallTest, StandbyWithStalledWritesIsEvicted) {
  expect_replacement(Role::kStandby, FileOperation::kWrite);
}

TEST_P(DataFileStallTest, StandbyWithStalledSyncIsEvicted) {
  expect_replacement(Role::kStandby, FileOperation::kSync);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DataFileStallTest, ::testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace holdfast::testing
