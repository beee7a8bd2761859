#include "session/session_activity.h"

#include <gtest/gtest.h>

#include "support/virtual_event_loop.h"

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

}  // namespace
}  // namespace holdfast::testing
