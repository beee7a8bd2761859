#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "simulation/suite/cluster.h"

namespace holdfast::testing {
namespace {

// Sends one request, whose `parse_count` Parse messages shift the point at which its task yields.
class Waiter final : private SessionObserver {
 public:
  Waiter(PairClient& client, std::size_t parse_count) : session_(client, *this) {
    for (; parse_count > 0; --parse_count) {
      postgres::append_parse(request_, {.text = "DELETE FROM counters WHERE id = 1"});
    }
    postgres::append_bind(request_, {});
    postgres::append_execute(request_, {});
    postgres::append_message(request_, postgres::FrontendType::kSync);
    session_.open_with_password(kUserName, kPassword);
  }

 private:
  void handle_open_reply(const OpenReply&) override { session_.send_request(request_); }
  void handle_reply(ReplyStatus, std::string_view) override {
    ADD_FAILURE() << "the statement did not wait for the lock";
  }

  std::string request_;
  ClientSession session_;
};

// For some waiters, a frame is sealed between Parse and the Execute that starts the transaction.
TEST(WaitingStatementTest, StandbyHasTheImplicitTransactionOfEveryWaiter) {
  constexpr std::size_t kWaiterCount = 300;
  Cluster cluster(1, 2);
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  BlockingClient holder(cluster, "holder");
  holder.run_query("CREATE TABLE counters (id int PRIMARY KEY); INSERT INTO counters VALUES (1)");
  holder.run_query("BEGIN; DELETE FROM counters");

  ClientProcess process(cluster.world, "waiters", cluster.list_client_addresses());
  std::list<Waiter> waiters;
  for (std::size_t parse_count = 1; parse_count <= kWaiterCount; ++parse_count) {
    waiters.emplace_back(process.client, parse_count);
    cluster.world.clock.run_for(std::chrono::milliseconds(20));
  }
  ASSERT_EQ(cluster.pair.find_node(Role::kPrimary)->get_status()->engine.waiter_count,
            kWaiterCount);

  std::vector<std::uint64_t> digests;
  const Task task = cluster.world.scheduler.start_task([&] {
    for (const auto& node : cluster.pair.nodes) digests.push_back(node->compute_digest());
  });
  cluster.world.clock.run_until([&] { return !task.is_active(); });
  EXPECT_EQ(digests.at(0), digests.at(1));
  EXPECT_THAT(cluster.world.violations, ::testing::IsEmpty());
}

}  // namespace
}  // namespace holdfast::testing
