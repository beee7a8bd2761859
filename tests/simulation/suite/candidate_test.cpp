// A role change names the next standby in its first record, so that no single faulty machine
// becomes the only member.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;

// In each test, an open transaction increments sale 2 until the test commits it.
class CandidateTest : public SalesFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    process.emplace(cluster.world, "agent", cluster.list_client_addresses());
    connection.emplace(cluster.world, *process, "agent");
    task = process->scheduler.start_task([this] {
      connection->run_query("BEGIN; INSERT INTO sales VALUES (2)");
      while (!is_commit_due) {
        const QueryResult result =
            connection->run_query("UPDATE sales SET id = id + 1 WHERE id > 1 RETURNING id");
        ASSERT_THAT(result.rows, ElementsAre(ElementsAre(++last_id)));
        process->scheduler.sleep_for(milliseconds(1));
      }
      commit_tag = connection->run_query("COMMIT").command_tag;
    });
    run_monitored(milliseconds(300 + 7 * GetParam()));
  }

  void wait_until(const std::function<bool()>& is_done) {
    ASSERT_TRUE(cluster.world.clock.run_until(is_done, seconds(3)));
  }

  void wait_for_next_epoch() {
    const Epoch epoch = get_configuration().epoch;
    wait_until([&] { return get_configuration().epoch > epoch; });
  }

  void expect_commit() {
    is_commit_due = true;
    wait_until([&] { return !task.is_active(); });
    EXPECT_EQ(commit_tag, "COMMIT");
    EXPECT_THAT(list_sales(), ElementsAre(1, last_id));
  }

  void expect_commit_without(const SimulatedNode& faulty_node) {
    expect_commit();
    EXPECT_FALSE(get_configuration().has_member(faulty_node.get_name()));
  }

  void kill_next_primary() {
    wait_for_next_epoch();
    SimulatedNode& node = *cluster.pair.find_node(Role::kPrimary);
    node.kill_process();
    expect_commit_without(node);
  }

  SimulatedNetwork& network = cluster.world.network;
  std::optional<ClientProcess> process;
  std::optional<SqlConnection> connection;
  std::int64_t last_id = 2;
  bool is_commit_due = false;
  std::string commit_tag;
  Task task;
};

TEST_P(CandidateTest, WinnerOfACutDiesAsItsRecordIsWritten) {
  network.cut_two_way(primary->get_name(), standby->get_name());
  kill_next_primary();
}

TEST_P(CandidateTest, StandbyDiesAsItAcceptsASwitchover) {
  primary->start_switchover();
  kill_next_primary();
}

TEST_P(CandidateTest, PrimaryDiesAsItEvictsAStoppingStandby) {
  standby->start_shutdown();
  wait_for_next_epoch();
  primary->kill_process();
  run_monitored(milliseconds(500));
  standby->start_process();
  expect_commit_without(*primary);
}

// The spare stops receiving, and the standby continues to acknowledge.
TEST_P(CandidateTest, RepliesDoNotOutrunTheCandidateOfASlowEviction) {
  cluster.world.voter_faults.max_request_delay = milliseconds(200);
  standby->start_resignation();
  wait_until([&] { return primary->get_status()->activity == "evicting the standby"; });
  network.cut_one_way(primary->get_name(), spare->get_name(), CutMode::kLoss);
  wait_for_next_epoch();
  cluster.world.voter_faults.max_request_delay = {};
  primary->kill_process();
  expect_commit_without(*primary);
}

TEST_P(CandidateTest, SpareThatLagsIsNotNamed) {
  network.cut_one_way(primary->get_name(), spare->get_name());
  run_monitored(milliseconds(50));
  standby->start_resignation();
  run_monitored(milliseconds(50));
  primary->cut_power();
  expect_commit_without(*primary);
}

TEST_P(CandidateTest, StandbyThatAcceptsNoConnectionDoesNotTakeOver) {
  network.set_link_faults(standby->get_name(), {.drops_inbound_syns = true});
  network.cut_one_way(primary->get_name(), standby->get_name());
  run_monitored(seconds(2));
  standby->kill_process();
  expect_commit_without(*standby);
}

TEST_P(CandidateTest, StandbyThatAcceptsNoConnectionGetsNoHandover) {
  network.set_link_faults(standby->get_name(), {.drops_inbound_syns = true});
  primary->start_switchover();
  run_monitored(milliseconds(100));
  expect_commit_without(*standby);
}

TEST_P(CandidateTest, StandbyThatGetsOnlySmallMessagesDoesNotTakeOver) {
  run_query("CREATE TABLE notes (body text)");
  network.set_link_faults(standby->get_name(), {.max_message_size = 1500});
  const TimePoint start_time = cluster.world.clock.get_time();
  EXPECT_EQ(run_query("INSERT INTO notes VALUES (repeat('x', 2000))").command_tag, "INSERT 0 1");
  EXPECT_LT(cluster.world.clock.get_time() - start_time, milliseconds(500));
  EXPECT_EQ(cluster.pair.find_node(Role::kPrimary), primary);
  expect_commit_without(*standby);
}

TEST_P(CandidateTest, CandidateTakesOverFromAPrimaryThatCannotAdmitIt) {
  standby->start_resignation();
  wait_for_next_epoch();
  cluster.world.voter_faults.isolated_hosts.insert(primary->get_name());
  expect_commit();
}

TEST_P(CandidateTest, StandbyTakesOverFromAPrimaryThatCannotFinishItsEviction) {
  standby->start_resignation();
  wait_until([&] { return primary->get_status()->activity == "evicting the standby"; });
  cluster.world.voter_faults.isolated_hosts.insert(primary->get_name());
  expect_commit();
}

TEST_P(CandidateTest, RestartedPrimaryLeavesTheSessionsToItsCandidate) {
  standby->start_resignation();
  wait_for_next_epoch();
  spare->set_paused(true);
  primary->kill_process();
  primary->start_process();
  run_monitored(milliseconds(1500));
  spare->set_paused(false);
  expect_commit();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CandidateTest, ::testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace holdfast::testing
