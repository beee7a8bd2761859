// A takeover keeps each commit that the former primary has acknowledged.

#include <numeric>

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// A client that reaches only the first primary commits the sales from 2 on, until one fails.
class FencingTest : public SalesFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    process.emplace(cluster.world, "agent", std::vector{primary->get_client_address()});
    connection.emplace(cluster.world, *process, "agent");
    task = process->scheduler.start_task([this] {
      while (connection->run_query(fmt::format("INSERT INTO sales VALUES ({})", last_id + 1))
                 .command_tag == "INSERT 0 1") {
        ++last_id;
      }
    });
    run_monitored(milliseconds(100 + 7 * GetParam()));
  }

  void wait_until(const std::function<bool()>& is_done) {
    ASSERT_TRUE(cluster.world.clock.run_until(is_done, seconds(3)));
  }

  void expect_acknowledged_sales() {
    std::vector<std::int64_t> expected_ids(static_cast<std::size_t>(last_id));
    std::iota(expected_ids.begin(), expected_ids.end(), 1);
    EXPECT_THAT(list_sales(), ::testing::IsSupersetOf(expected_ids));
  }

  std::optional<ClientProcess> process;
  std::optional<SqlConnection> connection;
  std::int64_t last_id = 1;
  Task task;
};

// Without a spare, the successor could not commit a voided record again.
TEST_P(FencingTest, TakeoverKeepsACommitWhosePublicationWasNotMirrored) {
  spare->kill_process();
  const std::int64_t previous_id = last_id;
  wait_until([&] { return last_id > previous_id; });
  const Lsn published_lsn = primary->get_status()->published_lsn;
  const std::int64_t pending_id = last_id + 1;
  wait_until([&] { return primary->get_status()->published_lsn > published_lsn; });
  cluster.world.network.cut_one_way(primary->get_name(), standby->get_name(), CutMode::kLoss);
  run_monitored(milliseconds(20));
  ASSERT_EQ(last_id, pending_id);
  primary->cut_power();
  run_monitored(seconds(1));
  expect_acknowledged_sales();
}

TEST_P(FencingTest, PrimaryThatResumesDuringASlowTakeoverAcknowledgesNoFurtherCommit) {
  cluster.world.voter_faults.max_request_delay = milliseconds(200);
  primary->set_paused(true);
  wait_until([&] { return standby->get_status()->activity == "taking over"; });
  const std::int64_t pending_id = last_id + 1;
  primary->set_paused(false);
  wait_until([&] { return standby->get_status()->role == Role::kPrimary; });
  EXPECT_LE(last_id, pending_id);
  cluster.world.voter_faults.max_request_delay = {};
  run_monitored(seconds(1));
  expect_acknowledged_sales();
}

INSTANTIATE_TEST_SUITE_P(Seeds, FencingTest, ::testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace holdfast::testing
