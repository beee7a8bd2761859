#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/simulated_database.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

class DistributedDatabaseTest : public ::testing::Test {
 protected:
  // Runs `function` in a task of `gateway_`.
  void run_with_pairs(std::size_t pair_count, const std::function<void()>& function) {
    for (std::size_t index = 0; index < pair_count; ++index)
      pairs_.emplace_back(world_, 3, 3, index);
    const Task task = world_.scheduler.start_task([&] {
      for (const SimulatedPair& pair : pairs_) {
        for (SimulatedNode* node : pair.list_voters()) node->start_process();
      }
      while (!std::ranges::all_of(pairs_, &SimulatedPair::is_healthy))
        world_.scheduler.sleep_for(20ms);
      gateway_.emplace(world_, "gateway").run_task([&] {
        join_pairs(world_, *gateway_, pair_count);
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

}  // namespace
}  // namespace holdfast::testing
