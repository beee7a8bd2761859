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
  const CancelTarget cancel_target = target.look_up_cancel_target();
  EXPECT_EQ(target.wait_for_result(), "T:slept|D:|C:SELECT 1|Z:I");
  EXPECT_EQ(target.run_query(kWait), "(waiting)");
  target.send_numbered_cancel(cancel_target);
  release_lock();
  EXPECT_EQ(target.wait_for_result(), kWaitResult);
}

TEST_F(CancellationTest, CancelOfAnIdleSessionHitsOnlyARequestSentBeforeItsLookup) {
  for (const auto& [age, expected] : {std::pair(3s, "E:57014|Z:I"), std::pair(1s, "(waiting)")}) {
    const CancelTarget cancel_target = target.look_up_cancel_target();
    pair.loop.run_for(2s);
    target.send_numbered_cancel(cancel_target);
    target.send_query(kWait, age);
    EXPECT_EQ(target.wait_for_result(), expected);
  }
}

TEST_F(CancellationTest, CancelOfAnIdleSessionMissesARequestThatOvertakesIt) {
  const CancelTarget cancel_target = target.look_up_cancel_target();
  pair.loop.run_for(6s);
  EXPECT_EQ(target.run_query(kWait), "(waiting)");
  target.send_numbered_cancel(cancel_target);
  EXPECT_EQ(target.wait_for_result(), "(waiting)");
}

TEST_F(CancellationTest, CancelByNumberAwaitsItsRequestThroughTakeovers) {
  target.send_numbered_cancel({SequenceNumber{1}});
  pair.loop.run_for(1s);
  pair.take_over();
  pair.take_over();
  EXPECT_EQ(target.run_query(kWait), "E:57014|Z:I");
  EXPECT_EQ(target.run_query(kWait), "(waiting)");
}

TEST_F(CancellationTest, LookupOfAnIdleSessionAsksItsClient) {
  EXPECT_TRUE(target.look_up_cancel_target().next_send_deadline);
  const auto query = std::get<RequestNumberQuery>(pair.call_answers.at(1));
  EXPECT_EQ(query.token, target.get_token());
  pair.get_primary().handle_message(EnginePair::kClientId,
                                    RequestNumberReport{query.lookup_call, SequenceNumber{1}});
  pair.loop.run_for(1s);
  const auto reply = std::get<CancelTargetReply>(pair.call_answers.at(2));
  EXPECT_EQ(reply.target.value().sequence_number, SequenceNumber{1});
  EXPECT_FALSE(reply.target->next_send_deadline);
}

// The driver sends its next statement only after the cancel has completed.
TEST_F(CancellationTest, LaterPrimaryHitsOnlyARequestSentBeforeAProvisionalCancel) {
  for (const bool has_standby : {false, true}) {
    for (const bool is_sent_before : {false, true}) {
      pair.set_commits_enabled(has_standby);
      const TimePoint start_time = pair.loop.get_time();
      const CancelTarget cancel_target = target.look_up_cancel_target();
      pair.loop.run_for(2 * kCancelClockTolerance);
      target.send_numbered_cancel(cancel_target);
      const TimePoint send_time = is_sent_before ? start_time : pair.loop.get_time();
      pair.loop.run_for(1s);
      pair.take_over();
      pair.take_over();
      pair.switch_over();
      target.send_query("SELECT 1 AS one", pair.loop.get_time() - send_time);
      EXPECT_EQ(target.wait_for_result(),
                is_sent_before ? "E:57014|Z:I" : "T:one|D:1|C:SELECT 1|Z:I");
    }
  }
}

TEST_F(CancellationTest, ProvisionalCancelHitsARequestThatArrivedAfterItsLookup) {
  const CancelTarget cancel_target = target.look_up_cancel_target();
  pair.loop.run_for(900ms);
  target.send_query(kWait, 1s);
  EXPECT_EQ(target.wait_for_result(), "(waiting)");
  target.send_numbered_cancel(cancel_target);
  EXPECT_EQ(target.wait_for_result(), "E:57014|Z:I");
}

TEST_F(CancellationTest, NewPrimaryIgnoresALookupWithoutItsCancel) {
  target.look_up_cancel_target();
  pair.take_over();
  target.send_query(kWait, 1h);
  EXPECT_EQ(target.wait_for_result(), "(waiting)");
}

TEST_F(CancellationTest, CancelFollowsItsRequestThroughPartialReplies) {
  target.send_query("SELECT repeat('x', 100000) FROM generate_series(1, 10);" + std::string(kWait));
  const CancelTarget cancel_target = target.look_up_cancel_target();
  EXPECT_EQ(target.wait_for_result(), "(waiting)");
  EXPECT_GT(target.partial_reply_count, 1U);
  pair.take_over();
  target.send_numbered_cancel(cancel_target);
  EXPECT_TRUE(target.wait_for_result().ends_with("C:SELECT 10|E:57014|Z:I"));
}

}  // namespace
}  // namespace holdfast::testing
