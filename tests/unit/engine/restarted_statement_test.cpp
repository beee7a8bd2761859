// What a statement keeps of the attempt that a takeover has interrupted.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

class RestartedStatementTest : public ::testing::Test {
 protected:
  RestartedStatementTest() {
    holder.run_query(
        "CREATE SEQUENCE tickets; CREATE TABLE seats (id int PRIMARY KEY, fare int);"
        "INSERT INTO seats VALUES (3, 0), (6, 0)");
  }

  void expect_next_ticket(int value) {
    EXPECT_EQ(other.run_query("SELECT nextval('tickets')"),
              fmt::format("T:nextval|D:{}|C:SELECT 1|Z:I", value));
  }

  EnginePair pair;
  TestSession holder{pair};
  TestSession waiter{pair};
  TestSession other{pair};
};

TEST_F(RestartedStatementTest, DoesNotRepeatSetval) {
  holder.run_query("SELECT pg_advisory_lock(1)");
  EXPECT_EQ(waiter.run_query("SELECT setval('tickets', 1000), pg_advisory_lock(1)"), "(waiting)");
  expect_next_ticket(1001);
  pair.take_over();
  expect_next_ticket(1002);
  pair.switch_over();
  holder.run_query("SELECT pg_advisory_unlock(1)");
  EXPECT_EQ(waiter.wait_for_result(), "T:setval,pg_advisory_lock|D:1000,|C:SELECT 1|Z:I");
  expect_next_ticket(1003);
  waiter.run_query("SELECT setval('tickets', 1000)");
  expect_next_ticket(1001);
}

TEST_F(RestartedStatementTest, SetsAnotherPositionOnlyIfNoValueRepeats) {
  holder.run_query("SELECT pg_advisory_lock(1)");
  EXPECT_EQ(waiter.run_query("SELECT setval('tickets', max(id)), pg_advisory_lock(1) FROM seats"),
            "(waiting)");
  expect_next_ticket(7);
  expect_next_ticket(8);
  for (const auto& [max_id, expected_ticket] : {std::pair(7, 9), std::pair(50, 51)}) {
    other.run_query(fmt::format("INSERT INTO seats VALUES ({})", max_id));
    pair.take_over();
    EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
    expect_next_ticket(expected_ticket);
  }
}

}  // namespace
}  // namespace holdfast::testing
