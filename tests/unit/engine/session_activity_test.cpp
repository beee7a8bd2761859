#include "session/session_activity.h"

#include <gtest/gtest.h>

#include "support/virtual_event_loop.h"
#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

// The session is as a new primary inherits it, before it has run any step.
std::string get_inherited_statement_text(std::string request) {
  VirtualEventLoop loop;
  MemoryBudget memory_budget;
  Session session(memory_budget, SessionId{1});
  session.request.edit() = std::move(request);
  session.reply.start_reply(SequenceNumber{1});
  return describe_activity(session, loop).statement_text;
}

TEST(SessionActivityTest, ShowsTheStatementOfAStepThatHasNotRestarted) {
  std::string parse;
  postgres::append_parse(parse, {.text = "SELECT $1"});
  EXPECT_EQ(get_inherited_statement_text(parse), "SELECT $1");
  std::string query;
  postgres::append_query(query, "SELECT 1");
  EXPECT_EQ(get_inherited_statement_text(query), "SELECT 1");
}

TEST(SessionActivityTest, ShowsNoTextOfAnInvalidMessage) {
  std::string query;
  postgres::append_query(query, "SELECT '\xff'");
  EXPECT_EQ(get_inherited_statement_text(query), "");
  EXPECT_EQ(get_inherited_statement_text(query.substr(0, 8)), "");
}

// The state digest omits the text. The first new primary has it from a change record, and the
// second from an image.
TEST(SessionActivityTest, MirrorsTheStatementOfAnIdleSessionInRecordsAndImages) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    EnginePair pair(seed);
    TestSession idle_session(pair);
    TestSession observer(pair);
    idle_session.run_query("BEGIN");
    pair.loop.run_for(std::chrono::seconds(1));
    for (int takeover_index = 0; takeover_index < 2; ++takeover_index) {
      pair.take_over();
      EXPECT_EQ(observer.run_query("SELECT query FROM pg_stat_activity WHERE pid = " +
                                   idle_session.get_process_id()),
                "T:query|D:BEGIN|C:SELECT 1|Z:I")
          << "seed " << seed << ", takeover " << takeover_index;
    }
  }
}

}  // namespace
}  // namespace holdfast::testing
