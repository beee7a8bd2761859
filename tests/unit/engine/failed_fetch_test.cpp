// What remains of a cursor or a portal whose rows the client has discarded after an error.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

class FailedFetchTest : public ::testing::Test {
 protected:
  FailedFetchTest() {
    session.run_query(
        "CREATE TABLE notes (id int PRIMARY KEY, note text);"
        "INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 1000) n");
  }

  // The client reads the first chunk, and asks for the second after the statement's timeout.
  void expect_timeout_between_chunks() {
    std::optional<Reply> reply;
    pair.loop.run_until([&] { return reply || (reply = pair.take_reply(session.get_token())); });
    ASSERT_EQ(reply->status, ReplyStatus::kPartial);
    pair.loop.run_for(2s);
    pair.take_over();
    session.send_messages({});
    EXPECT_EQ(session.wait_for_result(), "E:57014|Z:E");
    session.run_query("ROLLBACK TO attempt");
  }

  EnginePair pair{1};
  TestSession session{pair};
};

TEST_F(FailedFetchTest, CursorCannotBeRunAfterAnErrorInAnyChunk) {
  for (const int failing_id : {5, 900}) {
    session.run_query(
        fmt::format("BEGIN; DECLARE c CURSOR FOR SELECT note, 1 / (id - {}) FROM notes ORDER BY id;"
                    "SAVEPOINT attempt",
                    failing_id));
    EXPECT_TRUE(session.run_query("FETCH ALL FROM c").ends_with("E:22012|Z:E"));
    pair.take_over();
    EXPECT_EQ(session.run_query("ROLLBACK TO attempt; FETCH c"), "C:ROLLBACK|E:55000|Z:E");
    EXPECT_EQ(session.run_query("ROLLBACK TO attempt; CLOSE c; COMMIT"),
              "C:ROLLBACK|C:CLOSE CURSOR|C:COMMIT|Z:I");
  }
}

TEST_F(FailedFetchTest, CursorCannotBeRunAfterATimeoutBetweenChunks) {
  session.run_query("DECLARE held CURSOR WITH HOLD FOR TABLE notes");
  session.run_query(
      "BEGIN; DECLARE plain CURSOR FOR TABLE notes; SET statement_timeout = '1s'; SAVEPOINT "
      "attempt");
  for (const char* name : {"plain", "held"}) {
    session.send_query(fmt::format("FETCH ALL FROM {}", name));
    expect_timeout_between_chunks();
    EXPECT_EQ(session.run_query(fmt::format("FETCH {}", name)), "E:55000|Z:E");
    session.run_query("ROLLBACK TO attempt");
  }
  EXPECT_EQ(session.run_query("COMMIT; FETCH held"), "C:COMMIT|E:55000|Z:I");
  EXPECT_TRUE(pair.are_digests_equal());
}

TEST_F(FailedFetchTest, PortalEndsAfterATimeoutBetweenChunks) {
  session.run_query("BEGIN; DECLARE c CURSOR FOR TABLE notes; SET statement_timeout = '1s'");
  session.run_query("SAVEPOINT attempt");
  std::string messages;
  postgres::append_execute(messages, {"c", 0});
  postgres::append_message(messages, postgres::FrontendType::kSync);
  session.send_messages(messages);
  expect_timeout_between_chunks();
  EXPECT_EQ(session.run_query("FETCH c"), "E:34000|Z:E");
}

}  // namespace
}  // namespace holdfast::testing
