#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>

#include "simulation/simulated_database.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

class DistributedDatabaseTest : public ::testing::Test {
 protected:
  // Runs `function` in a task of `gateway_`. The last `added_count` pairs are not active yet.
  void run_with_pairs(std::size_t pair_count, const std::function<void()>& function,
                      std::size_t added_count = 0) {
    for (std::size_t index = 0; index < pair_count; ++index)
      pairs_.emplace_back(world_, 3, 3, index);
    const Task task = world_.scheduler.start_task([&] {
      for (const SimulatedPair& pair : pairs_) {
        for (SimulatedNode* node : pair.list_voters()) node->start_process();
      }
      while (!std::ranges::all_of(pairs_, &SimulatedPair::is_healthy))
        world_.scheduler.sleep_for(20ms);
      gateway_.emplace(world_, "gateway").run_task([&] {
        join_pairs(world_, *gateway_, pair_count - added_count);
        function();
      });
    });
    world_.clock.run_until([&] { return !task.is_active(); }, 5min);
    EXPECT_FALSE(task.is_active());
    EXPECT_EQ(world_.violations, std::vector<std::string>{});
  }

  // Returns whether `ticket` alone opens a session on the first pair.
  bool is_ticket_accepted(const std::string& user, const std::string& ticket) {
    struct Observer final : SessionObserver {
      void handle_open_reply(const OpenReply& /*reply*/) override { is_answered = true; }
      void handle_reply(ReplyStatus /*status*/, std::string_view /*payload*/) override {}

      bool is_answered = false;
    } observer;
    ClientSession session(gateway_->clients.front(), observer);
    session.open_with_proof(user, {}, {{kTicketParameter, ticket}});
    while (!observer.is_answered) gateway_->scheduler.sleep_for(1ms);
    return session.is_open();
  }

  // Returns a key of each pair.
  static std::vector<std::int64_t> create_counters(DatabaseConnection& connection,
                                                   std::size_t pair_count) {
    const QueryResult result = connection.run_query(
        "CREATE TABLE counters (key bigint PRIMARY KEY, value bigint DEFAULT 0);"
        "SELECT count(create_distributed_table('counters', 'key'));"
        "INSERT INTO counters SELECT min(key) FROM generate_series(1, " +
        std::to_string(20 * pair_count) + ") key GROUP BY holdfast_key_pair(key)");
    EXPECT_EQ(result.error_message, "");
    std::vector<std::int64_t> keys;
    for (const auto& row :
         connection.run_query("SELECT key FROM counters ORDER BY holdfast_key_pair(key)").rows)
      keys.push_back(row.at(0));
    return keys;
  }

  static std::string format_increment(std::int64_t key) {
    return "UPDATE counters SET value = value + 1 WHERE key = " + std::to_string(key) + ";";
  }

  std::vector<std::uint64_t> count_requests_by_pair() {
    gateway_->scheduler.sleep_for(50ms);
    std::vector<std::uint64_t> counts;
    for (const SimulatedPair& pair : pairs_) {
      const auto buckets = pair.find_node(Role::kPrimary)
                               ->get_status()
                               ->engine.requests.request_latency.bucket_counts;
      counts.push_back(std::reduce(buckets.begin(), buckets.end()));
    }
    return counts;
  }

  SimulatedWorld world_{1, false};
  std::deque<SimulatedPair> pairs_;
  std::optional<SimulatedGateway> gateway_;
};

TEST_F(DistributedDatabaseTest, TicketEndsWithItsCredentials) {
  run_with_pairs(2, [&] {
    DatabaseConnection administrator(world_, *gateway_, "administrator");
    for (const char* revocation : {"ALTER ROLE clerk PASSWORD 'new'", "ALTER ROLE clerk NOLOGIN",
                                   "DROP ROLE clerk; CREATE USER clerk PASSWORD 'old'"}) {
      SCOPED_TRACE(revocation);
      ASSERT_EQ(administrator.run_query("CREATE USER clerk PASSWORD 'old'").sqlstate, "");
      DatabaseConnection clerk(world_, *gateway_, "clerk");
      clerk.user = "clerk";
      clerk.password = "old";
      ASSERT_EQ(clerk.run_query("SELECT 1").sqlstate, "");
      std::vector<Directive> directives;
      std::string buffer;
      split_directives(clerk.login_payload, directives, buffer);
      const std::string ticket(std::get<LoginTicket>(directives.at(0)).ticket);

      EXPECT_TRUE(is_ticket_accepted("clerk", ticket));
      ASSERT_EQ(administrator.run_query(revocation).sqlstate, "");
      EXPECT_FALSE(is_ticket_accepted("clerk", ticket));
      ASSERT_EQ(administrator.run_query("DROP ROLE clerk").sqlstate, "");
    }
  });
}

// A simulated fleet has no etcd. HOLDFAST_PAIR_COUNT=1000 takes minutes.
TEST_F(DistributedDatabaseTest, JourneyInvolvesOnlyItsOwnPairs) {
  const char* variable = std::getenv("HOLDFAST_PAIR_COUNT");  // NOLINT(concurrency-mt-unsafe)
  const std::size_t pair_count = variable != nullptr ? std::stoul(variable) : 16;
  run_with_pairs(pair_count, [&] {
    DatabaseConnection connection(world_, *gateway_, "buyer");
    const std::vector<std::int64_t> keys = create_counters(connection, pair_count);
    ASSERT_EQ(keys.size(), pair_count);
    ASSERT_EQ(connection.run_query(format_increment(keys.front())).sqlstate, "");
    std::vector<std::uint64_t> expected_counts = count_requests_by_pair();
    ASSERT_EQ(connection.run_query(format_increment(keys.front()) + format_increment(keys.back()))
                  .sqlstate,
              "");
    expected_counts.front() += 3;  // The statement, the vote and the decision.
    expected_counts.back() += 1;
    EXPECT_EQ(count_requests_by_pair(), expected_counts);
  });
}

TEST_F(DistributedDatabaseTest, DeadlockEndsWhileOnlyOneOfItsPairsReachesTheFirst) {
  run_with_pairs(3, [&] {
    DatabaseConnection first(world_, *gateway_, "first");
    DatabaseConnection second(world_, *gateway_, "second");
    const std::vector<std::int64_t> keys = create_counters(first, 3);
    for (const auto& node : pairs_[0].nodes)
      world_.network.cut_two_way(node->get_name(), pairs_[1].find_node(Role::kPrimary)->get_name());
    first.run_query("BEGIN;" + format_increment(keys.at(1)));
    second.run_query("BEGIN;" + format_increment(keys.at(2)));
    std::optional<QueryResult> first_result;
    const Task task = gateway_->scheduler.start_task(
        [&] { first_result = first.run_query(format_increment(keys[2])); });
    const QueryResult result = second.run_query(format_increment(keys[1]));
    EXPECT_EQ(result.sqlstate, "40P01");
    EXPECT_LT(result.latency, 3s);
    second.run_query("ROLLBACK");
    while (!first_result) gateway_->scheduler.sleep_for(10ms);
    EXPECT_EQ(first_result->sqlstate, "");
  });
}

TEST_F(DistributedDatabaseTest, BranchEndsWhileItReachesNeitherGatewayNorCoordinator) {
  run_with_pairs(3, [&] {
    DatabaseConnection reader(world_, *gateway_, "reader");
    const std::vector<std::int64_t> keys = create_counters(reader, 3);
    for (const auto& node : pairs_[1].nodes) {
      for (const auto& other : pairs_[2].nodes)
        world_.network.cut_two_way(node->get_name(), other->get_name());
    }
    gateway_->scheduler.sleep_for(50ms);
    SimulatedGateway other_gateway(world_, "other");
    const Task journey = other_gateway.scheduler.start_task([&] {
      DatabaseConnection(world_, other_gateway, "buyer")
          .run_query(format_increment(keys.at(1)) + format_increment(keys.at(2)));
    });
    const auto count_commits = [&] {
      return pairs_[2].find_node(Role::kPrimary)->get_status()->engine.requests.commit_count;
    };
    for (const std::uint64_t count = count_commits(); count_commits() == count;)
      gateway_->scheduler.sleep_for(5us);
    world_.network.isolate_host("other");
    reader.run_query("SET lock_timeout = '4s'");
    const QueryResult result = reader.run_query("SELECT sum(value)::bigint FROM counters");
    ASSERT_EQ(result.sqlstate, "");
    EXPECT_EQ(result.rows.at(0).at(0), 2);
    EXPECT_GT(result.latency, 1s);
  });
}

TEST_F(DistributedDatabaseTest, WaitingGatewayRelaysTheDecisionBetweenTwoPairs) {
  run_with_pairs(2, [&] {
    DatabaseConnection reader(world_, *gateway_, "reader");
    const std::vector<std::int64_t> keys = create_counters(reader, 2);
    for (const auto& node : pairs_[0].nodes) {
      for (const auto& other : pairs_[1].nodes)
        world_.network.cut_two_way(node->get_name(), other->get_name());
    }
    gateway_->scheduler.sleep_for(50ms);
    SimulatedGateway other_gateway(world_, "other");
    const Task journey = other_gateway.scheduler.start_task([&] {
      DatabaseConnection(world_, other_gateway, "buyer")
          .run_query(format_increment(keys.at(0)) + format_increment(keys.at(1)));
    });
    const auto count_commits = [&] {
      return pairs_[1].find_node(Role::kPrimary)->get_status()->engine.requests.commit_count;
    };
    for (const std::uint64_t count = count_commits(); count_commits() == count;)
      gateway_->scheduler.sleep_for(5us);
    world_.network.isolate_host("other");
    reader.run_query("SET lock_timeout = '10s'");
    const QueryResult result = reader.run_query("SELECT sum(value)::bigint FROM counters");
    ASSERT_EQ(result.sqlstate, "");
    EXPECT_EQ(result.rows.at(0).at(0), 2);
    EXPECT_GT(result.latency, 1s);
  });
}

TEST_F(DistributedDatabaseTest, DeadlockEndsWhileOneOfItsPairsReachesNoneOfTheFirstThree) {
  run_with_pairs(5, [&] {
    DatabaseConnection first(world_, *gateway_, "first");
    DatabaseConnection second(world_, *gateway_, "second");
    const std::vector<std::int64_t> keys = create_counters(first, 5);
    const std::string primary_name = pairs_[3].find_node(Role::kPrimary)->get_name();
    for (std::size_t index = 0; index < 3; ++index) {
      for (const auto& node : pairs_[index].nodes)
        world_.network.cut_two_way(node->get_name(), primary_name);
    }
    first.run_query("BEGIN;" + format_increment(keys.at(3)));
    second.run_query("BEGIN;" + format_increment(keys.at(4)));
    std::optional<QueryResult> first_result;
    const Task task = gateway_->scheduler.start_task(
        [&] { first_result = first.run_query(format_increment(keys[4])); });
    EXPECT_EQ(second.run_query("SET lock_timeout = '20s';" + format_increment(keys[3])).sqlstate,
              "40P01");
    second.run_query("ROLLBACK");
    while (!first_result) gateway_->scheduler.sleep_for(10ms);
    EXPECT_EQ(first_result->sqlstate, "");
  });
}

TEST_F(DistributedDatabaseTest, QueryOfAllPairsMissesNoRowThatMovesToANewPair) {
  const auto run_test = [&] {
    DatabaseConnection writer(world_, *gateway_, "writer");
    DatabaseConnection reader(world_, *gateway_, "reader");
    DatabaseConnection mover(world_, *gateway_, "mover");
    const std::vector<std::int64_t> keys = create_counters(writer, 2);
    mover.run_query("SELECT count(holdfast_add_pair($1))",
                    {static_cast<std::int64_t>(pairs_[2].get_first_record().pair_id)});
    reader.run_query(format_increment(keys.at(0)));
    writer.run_query("BEGIN;" + format_increment(keys.at(1)));

    Scheduler& scheduler = gateway_->scheduler;
    const Task query = scheduler.start_task(
        [&] { EXPECT_EQ(reader.run_query("SELECT value FROM counters").rows.size(), 2U); });
    scheduler.sleep_for(1s);
    const Task move = scheduler.start_task([&] {
      EXPECT_EQ(mover.run_query("SELECT count(holdfast_activate_pair(3))").sqlstate, "");
      EXPECT_EQ(mover.run_query("SELECT count(holdfast_move_shards(0, 8191, 3))").sqlstate, "");
    });
    scheduler.sleep_for(1s);
    writer.run_query("COMMIT");
    while (query.is_active() || move.is_active()) scheduler.sleep_for(10ms);
  };
  run_with_pairs(3, run_test, /*added_count=*/1);
}

TEST_F(DistributedDatabaseTest, RequestWaitsUntilTheGatewayKnowsItsPair) {
  run_with_pairs(2, [&] {
    std::vector<DatabasePair> pairs{{&gateway_->clients.front()}};
    gateway_->database.emplace(gateway_->loop, pairs);
    const Task update = gateway_->scheduler.start_task([&] {
      gateway_->scheduler.sleep_for(2s);
      pairs.push_back({&gateway_->clients.back()});
      gateway_->database->update_pairs(pairs);
    });
    DatabaseConnection connection(world_, *gateway_, "creator");
    const QueryResult result = connection.run_query("CREATE TABLE stations ()");
    EXPECT_EQ(result.sqlstate, "");
    EXPECT_GT(result.latency, 1s);
  });
}

TEST_F(DistributedDatabaseTest, SnapshotWaitsForABranchOfARemovedPair) {
  run_with_pairs(3, [&] {
    DatabaseConnection reader(world_, *gateway_, "reader");
    const std::vector<std::int64_t> keys = create_counters(reader, 3);
    reader.run_query("SELECT count(holdfast_move_shards(5462, 16383, 1))");
    reader.run_query(format_increment(keys.at(0)));
    gateway_->scheduler.sleep_for(50ms);

    // The decision reaches the first pair, and the third only through that pair's resolver.
    SimulatedGateway other_gateway(world_, "other");
    const Task removal = other_gateway.scheduler.start_task([&] {
      DatabaseConnection(world_, other_gateway, "administrator")
          .run_query("SELECT count(holdfast_remove_pair(2))");
    });
    const auto count_commits = [&] {
      return pairs_[1].find_node(Role::kPrimary)->get_status()->engine.requests.commit_count;
    };
    for (const std::uint64_t count = count_commits(); count_commits() == count;)
      gateway_->scheduler.sleep_for(5us);
    for (const auto& node : pairs_[2].nodes) world_.network.cut_two_way("other", node->get_name());
    gateway_->scheduler.sleep_for(30ms);
    ASSERT_TRUE(removal.is_active());
    reader.run_query("BEGIN READ ONLY DEFERRABLE");
    EXPECT_EQ(reader.run_query("SELECT value FROM counters").rows.size(), 3U);
  });
}

}  // namespace
}  // namespace holdfast::testing
