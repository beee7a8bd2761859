// Which request a cancel or a signal from another session hits.

#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kWait = "SELECT pg_advisory_lock_shared(1) AS locked";
constexpr std::string_view kWaitResult = "T:locked|D:|C:SELECT 1|Z:I";

class CancellationTest : public ::testing::Test {
 protected:
  CancellationTest() { holder.run_query("SELECT pg_advisory_lock(1)"); }

  void release_lock() { holder.run_query("SELECT pg_advisory_unlock(1)"); }
  // Starts a statement that calls `function` for `target`, and then waits for `holder`.
  void signal_target(const std::string& function) {
    EXPECT_EQ(sender.run_query("SELECT " + function + "(" + target.get_process_id() +
                               ") AS sent, pg_advisory_lock_shared(1) AS locked"),
              "(waiting)");
  }

  EnginePair pair;
  TestSession holder{pair};
  TestSession sender{pair};
  TestSession target{pair, {{"application_name", "target"}}};
};

TEST_F(CancellationTest, RestartedStatementDoesNotCancelAgain) {
  EXPECT_EQ(target.run_query(kWait), "(waiting)");
  signal_target("pg_cancel_backend");
  EXPECT_EQ(target.wait_for_result(), "E:57014|Z:I");
  EXPECT_EQ(target.run_query(kWait), "(waiting)");
  pair.take_over();
  EXPECT_EQ(target.wait_for_result(), "(waiting)");
  pair.switch_over();
  EXPECT_EQ(target.wait_for_result(), "(waiting)");
  EXPECT_TRUE(pair.are_digests_equal());
  release_lock();
  EXPECT_EQ(sender.wait_for_result(), "T:sent,locked|D:t,|C:SELECT 1|Z:I");
  EXPECT_EQ(target.wait_for_result(), kWaitResult);

  EXPECT_EQ(target.run_query("SELECT pg_sleep(100)"), "(waiting)");
  sender.run_query("SELECT pg_cancel_backend(" + target.get_process_id() + ")");
  EXPECT_EQ(target.wait_for_result(), "E:57014|Z:I");
}

TEST_F(CancellationTest, RestartedStatementReportsItsEarlierTermination) {
  signal_target("pg_terminate_backend");
  pair.take_over();
  release_lock();
  EXPECT_EQ(sender.wait_for_result(), "T:sent,locked|D:t,|C:SELECT 1|Z:I");
}

TEST_F(CancellationTest, RestartedStatementFailsIfItSelectsOtherSessions) {
  const std::string statement =
      "SELECT pg_terminate_backend(pid), pg_advisory_lock_shared(1) FROM pg_stat_activity "
      "WHERE application_name = 'target'";
  EXPECT_EQ(sender.run_query(statement), "(waiting)");
  TestSession successor(pair, {{"application_name", "target"}});
  pair.take_over();
  EXPECT_EQ(sender.wait_for_result(), "E:40001|Z:I");
  EXPECT_EQ(successor.run_query("SELECT 1 AS one"), "T:one|D:1|C:SELECT 1|Z:I");

  // This restart finds no row, although the statement has terminated a session.
  EXPECT_EQ(sender.run_query(statement), "(waiting)");
  pair.take_over();
  EXPECT_EQ(sender.wait_for_result(), "E:40001|Z:I");
}

TEST_F(CancellationTest, DelayedCancelMissesTheNextRequest) {
  EXPECT_EQ(target.run_query("SELECT pg_sleep(1.5) AS slept"), "(waiting)");
  const SequenceNumber number = target.look_up_cancel_target();
  EXPECT_EQ(target.wait_for_result(), "T:slept|D:|C:SELECT 1|Z:I");
  EXPECT_EQ(target.run_query(kWait), "(waiting)");
  target.send_numbered_cancel(number);
  release_lock();
  EXPECT_EQ(target.wait_for_result(), kWaitResult);
}

TEST_F(CancellationTest, CancelOfAnIdleSessionHitsOnlyARequestSentBeforeItsLookup) {
  for (const auto& [age, expected] : {std::pair(3s, "E:57014|Z:I"), std::pair(1s, "(waiting)")}) {
    const SequenceNumber number = target.look_up_cancel_target();
    pair.loop.run_for(2s);
    target.send_numbered_cancel(number);
    target.send_query(kWait, age);
    EXPECT_EQ(target.wait_for_result(), expected);
  }
}

TEST_F(CancellationTest, CancelOfAnIdleSessionMissesARequestThatOvertakesIt) {
  const SequenceNumber number = target.look_up_cancel_target();
  pair.loop.run_for(6s);
  EXPECT_EQ(target.run_query(kWait), "(waiting)");
  target.send_numbered_cancel(number);
  EXPECT_EQ(target.wait_for_result(), "(waiting)");
}

TEST_F(CancellationTest, NewPrimaryHitsOnlyARequestSentBeforeTheLookup) {
  for (const bool is_switchover : {false, true}) {
    for (const bool is_sent_before : {false, true}) {
      pair.loop.run_for(5s);  // The standby gets its images.
      const TimePoint start_time = pair.loop.get_time();
      const SequenceNumber number = target.look_up_cancel_target();
      const TimePoint send_time = is_sent_before ? start_time - 10ms : pair.loop.get_time();
      pair.loop.run_for(2s);
      target.send_numbered_cancel(number);
      pair.loop.run_for(1s);
      is_switchover ? pair.switch_over() : pair.take_over();
      target.send_query("SELECT 1 AS one", pair.loop.get_time() - send_time);
      EXPECT_EQ(target.wait_for_result(),
                is_sent_before ? "E:57014|Z:I" : "T:one|D:1|C:SELECT 1|Z:I");
    }
  }
}

TEST_F(CancellationTest, NewPrimaryIgnoresALookupWithoutItsCancel) {
  target.look_up_cancel_target();
  pair.take_over();
  target.send_query(kWait, 1h);
  EXPECT_EQ(target.wait_for_result(), "(waiting)");
}

// The driver may have sent its next statement before such a follower received the lookup.
TEST_F(CancellationTest, NewPrimaryDropsACancelWhoseAnswerDidNotWaitForIt) {
  for (const std::string_view cause : {"spare", "no standby", "later epoch"}) {
    SCOPED_TRACE(cause);
    pair.loop.run_for(5s);
    pair.is_standby_awaited = cause != "spare";
    pair.set_commits_enabled(cause != "no standby");
    target.send_cancel();
    pair.loop.run_for(1s);
    if (cause == "later epoch") pair.start_epoch(EpochKind::kContinuation);
    pair.loop.run_for(1s);
    pair.take_over();
    target.send_query("SELECT 1 AS one", 1h);
    EXPECT_EQ(target.wait_for_result(), "T:one|D:1|C:SELECT 1|Z:I");
  }
}

TEST_F(CancellationTest, CancelFollowsItsRequestThroughPartialReplies) {
  target.send_query("SELECT repeat('x', 100000) FROM generate_series(1, 10);" + std::string(kWait));
  const SequenceNumber number = target.look_up_cancel_target();
  EXPECT_EQ(target.wait_for_result(), "(waiting)");
  EXPECT_GT(target.partial_reply_count, 1U);
  pair.take_over();
  target.send_numbered_cancel(number);
  EXPECT_TRUE(target.wait_for_result().ends_with("C:SELECT 10|E:57014|Z:I"));
}

}  // namespace
}  // namespace holdfast::testing
