// Statements in lock queues that are too long for a search in one step.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

class LockQueueTest : public ::testing::Test {
 protected:
  static constexpr int kSessionCount = 300;

  LockQueueTest() {
    for (int index = 0; index < kSessionCount; ++index) sessions.emplace_back(pair);
    sessions[0].run_query(
        "CREATE TABLE seats (id int PRIMARY KEY, sold int);"
        "INSERT INTO seats SELECT n, 0 FROM generate_series(0, 999) n");
  }

  static std::string make_update(int id) {
    return fmt::format("UPDATE seats SET sold = sold + 1 WHERE id = {}", id);
  }

  EnginePair pair;
  std::deque<TestSession> sessions;
};

TEST_F(LockQueueTest, FindsALongCycleOfWaitersThatQueuedBeforeATakeoverAndASwitchover) {
  for (int index = 0; index < kSessionCount; ++index) {
    sessions[index].run_query("BEGIN;" + make_update(index));
    if (index == 0) continue;
    ASSERT_EQ(sessions[index].run_query(make_update(index - 1)), "(waiting)");
  }
  pair.take_over();
  pair.switch_over();
  EXPECT_TRUE(pair.are_digests_equal());
  EXPECT_EQ(sessions[0].run_query(make_update(kSessionCount - 1)), "E:40P01|Z:E");
  EXPECT_EQ(sessions[1].wait_for_result(), "C:UPDATE 1|Z:T");
}

}  // namespace
}  // namespace holdfast::testing
