// What requests do while the process is past the bound of its resident memory.

#include <gtest/gtest.h>

#include <deque>

#include "common/heap_limit.h"
#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

class HeapPressureTest : public ::testing::Test {
 protected:
  ~HeapPressureTest() override { heap_detail::pressure = HeapPressure::kNone; }

  EnginePair pair{1};
  TestSession holder{pair};
};

TEST_F(HeapPressureTest, NewTransactionsWaitAndOpenOnesDoNot) {
  constexpr std::string_view kResult = "T:one|D:1|C:SELECT 1|Z:I";
  std::deque<TestSession> sessions;
  for (int count = 0; count < 1000; ++count) sessions.emplace_back(pair);
  holder.run_query("BEGIN");
  heap_detail::pressure = HeapPressure::kHigh;
  for (TestSession& session : sessions) session.send_query("SELECT 1 AS one");
  holder.send_query("COMMIT");
  EXPECT_EQ(holder.wait_for_result(50ms), "C:COMMIT|Z:I");
  EXPECT_EQ(sessions[10].wait_for_result(100ms), kResult);
  EXPECT_EQ(sessions[999].wait_for_result(100ms), "(waiting)");
  sessions[999].send_cancel();
  EXPECT_EQ(sessions[999].wait_for_result(150ms), "E:57014|Z:I");
  EXPECT_EQ(sessions[998].wait_for_result(1ms), "(waiting)");
  heap_detail::pressure = HeapPressure::kNone;
  EXPECT_EQ(sessions[998].wait_for_result(150ms), kResult);
}

TEST_F(HeapPressureTest, NoFurtherStatementWaitsForALock) {
  TestSession first_waiter(pair);
  TestSession second_waiter(pair);
  holder.run_query("SELECT pg_advisory_lock(1)");
  EXPECT_EQ(first_waiter.run_query("SELECT pg_advisory_lock(1)"), "(waiting)");
  heap_detail::pressure = HeapPressure::kCritical;
  EXPECT_EQ(second_waiter.run_query("SELECT pg_advisory_lock(1)"), "E:53200|Z:I");
  EXPECT_EQ(second_waiter.run_query("SELECT pg_sleep(9)"), "E:53200|Z:I");
  holder.run_query("SELECT pg_advisory_unlock(1)");
  EXPECT_TRUE(first_waiter.wait_for_result().ends_with("C:SELECT 1|Z:I"));
}

}  // namespace
}  // namespace holdfast::testing
