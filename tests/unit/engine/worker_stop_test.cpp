// Role changes while messages between the workers and the write thread are in transit. A sanitizer
// reports the faults that these tests target more reliably than their expectations do.

#include <gtest/gtest.h>

#include <deque>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

// The seed of an EnginePair selects the worker count of its first primary.
constexpr std::uint64_t kOneWorkerSeed = 0;
constexpr std::uint64_t kThreeWorkerSeed = 2;
constexpr Duration kMaxDelay{100};

TEST(WorkerStopTest, CallMayHaveMessagesToOtherWorkers) {
  for (Duration delay{}; delay < kMaxDelay; ++delay) {
    SCOPED_TRACE(delay.count());
    EnginePair pair(kThreeWorkerSeed);
    std::deque<TestSession> sessions;
    while (sessions.size() < 3) sessions.emplace_back(pair);
    ASSERT_TRUE(pair.are_digests_equal());
    for (TestSession& session : sessions)
      session.send_query("SELECT count(*) FROM pg_stat_activity");
    pair.loop.run_for(delay);
    delay.count() % 2 == 0 ? pair.switch_over() : pair.take_over();
    for (TestSession& session : sessions)
      EXPECT_EQ(session.wait_for_result(), "T:count|D:3|C:SELECT 1|Z:I");
  }
}

TEST(WorkerStopTest, LastBatchMayReleaseTheLockOfACancelledCall) {
  for (Duration delay{}; delay < kMaxDelay; ++delay) {
    SCOPED_TRACE(delay.count());
    EnginePair pair(kOneWorkerSeed);
    TestSession holder(pair);
    std::deque<TestSession> waiters;
    holder.run_query("BEGIN; SELECT pg_advisory_xact_lock(1)");
    while (waiters.size() < 30) {
      ASSERT_EQ(waiters.emplace_back(pair).run_query("SELECT pg_advisory_lock_shared(1) AS locked"),
                "(waiting)");
    }
    holder.send_query("ROLLBACK");
    pair.loop.run_for(delay);
    pair.switch_over();
    EXPECT_EQ(holder.wait_for_result(), "C:ROLLBACK|Z:I");
    for (TestSession& waiter : waiters)
      EXPECT_EQ(waiter.wait_for_result(), "T:locked|D:|C:SELECT 1|Z:I");
    EXPECT_TRUE(pair.are_digests_equal());
  }
}

// The statement fails only on the first primary, whose worker has not yet reported that.
TEST(WorkerStopTest, RollbackIsNotMirroredBeforeItsSessionRecord) {
  EnginePair pair(kOneWorkerSeed);
  TestSession session(pair);
  session.run_query("CREATE TABLE sales (id int)");
  ASSERT_EQ(session.run_query("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO sales VALUES (1)"),
            "C:BEGIN|C:INSERT 0 1|Z:T");
  ASSERT_TRUE(pair.are_digests_equal());
  pair.delay_worker_output(0, std::chrono::seconds(20));
  session.send_query("SELECT 1 / (clock_timestamp() > now() + '10 s')::int AS quotient");
  pair.loop.run_for(std::chrono::seconds(11));
  pair.take_over();
  EXPECT_EQ(session.wait_for_result(), "T:quotient|D:1|C:SELECT 1|Z:T");
  EXPECT_EQ(session.run_query("COMMIT; TABLE sales"), "C:COMMIT|T:id|D:1|C:SELECT 1|Z:I");
}

}  // namespace
}  // namespace holdfast::testing
