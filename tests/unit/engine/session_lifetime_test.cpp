// Logins, and what a client learns about a session that has ended.

#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

class SessionLifetimeTest : public ::testing::Test {
 protected:
  SessionLifetimeTest() { TestSession(pair).run_query("CREATE TABLE seats (id int)"); }

  EnginePair pair;
  TestSession session{pair};
};

TEST_F(SessionLifetimeTest, KeepsAnOutcomeForTenMinutesAfterTheSessionHasEnded) {
  session.run_query("INSERT INTO seats VALUES (1)");
  pair.loop.run_for(39min);
  session.send_close();
  pair.loop.run_for(10min);
  EXPECT_EQ(session.repeat_request(), "C:INSERT 0 1|Z:I|E:08007");
  pair.loop.run_for(10min);
  EXPECT_EQ(session.repeat_request(), "E:08007");
}

TEST_F(SessionLifetimeTest, NeverReportsARollbackForARequestThatCommitted) {
  const std::pair<std::string, std::string> test_cases[] = {
      {"COMMIT AND CHAIN", "C:COMMIT|Z:T|E:08007"},
      {"COMMIT; BEGIN", "C:COMMIT|E:08007"},
      {"COMMIT; BEGIN; INSERT INTO seats VALUES (2)", "C:COMMIT|E:08007"},
  };
  for (const auto& [query, expected_reply] : test_cases) {
    TestSession closed_session(pair);
    closed_session.run_query("BEGIN; INSERT INTO seats VALUES (1)");
    closed_session.run_query(query);
    closed_session.send_close();
    EXPECT_EQ(closed_session.repeat_request(), expected_reply);
    EXPECT_EQ(closed_session.run_query("COMMIT"), "E:40P02");
  }
}

TEST_F(SessionLifetimeTest, ReportsARollbackForAnOldSessionThatNeverCommitted) {
  session.run_query("BEGIN; INSERT INTO seats VALUES (1)");
  pair.loop.run_for(39min);
  session.send_close();
  pair.loop.run_for(10min);
  EXPECT_EQ(session.run_query("COMMIT"), "E:40P02");
}

// The age of the repetition is 0, as if the client's clock had stopped.
TEST_F(SessionLifetimeTest, NewPrimaryReportsNoRollbackForACommitWhoseOutcomeWasErased) {
  for (const EpochKind kind : {EpochKind::kContinuation, EpochKind::kRecovery}) {
    TestSession closed_session(pair);
    closed_session.run_query("INSERT INTO seats VALUES (1)");
    closed_session.send_close();
    pair.loop.run_for(21min);
    for (int count = 0; count < 3; ++count) {
      pair.take_over(kind);
      EXPECT_EQ(closed_session.repeat_request(), "E:08007");
    }
  }
}

TEST_F(SessionLifetimeTest, NewPrimaryReportsARollbackForARequestAfterEveryErasedCommit) {
  TestSession closed_session(pair);
  closed_session.run_query("INSERT INTO seats VALUES (1)");
  closed_session.send_close();
  session.run_query("BEGIN; INSERT INTO seats VALUES (2)");
  pair.loop.run_for(21min);
  pair.take_over(EpochKind::kRecovery);
  session.send_query("COMMIT", 1h);
  EXPECT_EQ(session.wait_for_result(), "E:40P02");
}

TEST_F(SessionLifetimeTest, DoesNotKnowAnOutcomeThatALaterCommitReplaced) {
  session.run_query("INSERT INTO seats VALUES (1)");
  session.run_query("INSERT INTO seats VALUES (2)");
  session.send_close();
  EXPECT_EQ(session.repeat_request(-1), "E:08007");
}

TEST_F(SessionLifetimeTest, RefusesStatementsInATimeZoneThatTheNewPrimaryLacks) {
  pair.corrupt_mirrored_frame = [](std::string& records) {
    for (std::size_t offset = 0; (offset = records.find("Tokyo")) != std::string::npos;) {
      records[offset] = 'X';
    }
  };
  session.run_query("SET TIME ZONE 'Asia/Tokyo'");
  pair.take_over();
  const std::string query = "SELECT timestamptz '2030-01-01 00:00+00' AS departure";
  EXPECT_EQ(session.run_query(query), "E:22023|Z:I");
  EXPECT_EQ(session.run_query("SET TIME ZONE 'Asia/Seoul'"), "C:SET|S:TimeZone,Asia/Seoul|Z:I");
  EXPECT_EQ(session.run_query(query), "T:departure|D:2030-01-01 09:00:00+09|C:SELECT 1|Z:I");
}

TEST(SessionLimitTest, PreparesRollbackWithoutFreeMemory) {
  EnginePair pair(1, {.limits = {.total_memory_limit = std::size_t{8} << 20}});
  TestSession session(pair);
  const auto run_named_statement = [&](const std::string& name, std::string_view text) {
    std::string payload;
    postgres::append_parse(payload, {name, text});
    postgres::append_bind(payload, {name, name});
    postgres::append_execute(payload, {name});
    postgres::append_message(payload, postgres::FrontendType::kSync);
    return session.run_messages(std::move(payload));
  };
  // The last statement that fits takes the session beyond the limit.
  for (int count = 0; count < 100; ++count) {
    const std::string name = std::to_string(count) + std::string(100'000, 'x');
    std::string payload;
    postgres::append_parse(payload, {name, "SELECT 1"});
    postgres::append_message(payload, postgres::FrontendType::kSync);
    session.run_messages(std::move(payload));
  }
  std::deque<TestSession> small_sessions;
  while (small_sessions.size() < 8) {
    small_sessions.emplace_back(pair).run_query("PREPARE p AS SELECT '" +
                                                std::string(100'000, 'x') + "'");
  }
  session.run_query("BEGIN");
  EXPECT_EQ(run_named_statement("query", "SELECT 1"), "E:53200|Z:E");
  EXPECT_EQ(run_named_statement("undo", "ROLLBACK"), "1|2|C:ROLLBACK|Z:I");
}

TEST(SessionLimitTest, ReservesSessionsForAdministrators) {
  EnginePair pair(1, {.limits = {.max_session_count = 4}});
  TestSession(pair).run_query(
      "CREATE USER app PASSWORD '" +
      scram::format_verifier(scram::make_verifier("secret", EnginePair::kSalt, 1)) + "'");
  pair.user_name = "app";
  EXPECT_TRUE(pair.open_session().token);
  EXPECT_TRUE(pair.open_session().token);
  EXPECT_EQ(render_messages(pair.open_session().payload), "E:53300");
  pair.user_name = "agent";
  EXPECT_TRUE(pair.open_session().token);
  EXPECT_EQ(render_messages(pair.open_session().payload), "E:53300");
}

}  // namespace
}  // namespace holdfast::testing
