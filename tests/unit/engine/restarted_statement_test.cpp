// What a statement keeps of the attempt that a takeover has interrupted.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

const std::string kBegin = "BEGIN ISOLATION LEVEL READ COMMITTED;";
// False in a restart.
const std::string kIsFirst = "clock_timestamp() < now() + interval '50 ms'";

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

  EnginePair pair{1, {.limits = {.transaction_memory_limit = std::size_t{2} << 20}}};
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

TEST_F(RestartedStatementTest, RunsItsLastSetvalEvenAfterFewerCalls) {
  for (const int last_value : {500, 900}) {
    other.run_query("UPDATE seats SET fare = id");
    holder.run_query("SELECT pg_advisory_lock(1)");
    EXPECT_EQ(waiter.run_query(
                  "SELECT count(setval('tickets', fare)), pg_advisory_xact_lock(1) FROM seats"),
              "(waiting)");
    if (last_value == 900) expect_next_ticket(7);
    other.run_query(fmt::format("UPDATE seats SET fare = CASE id WHEN 3 THEN {} END", last_value));
    pair.take_over();
    holder.run_query("SELECT pg_advisory_unlock(1)");
    EXPECT_TRUE(waiter.wait_for_result().ends_with("D:1,|C:SELECT 1|Z:I"));
    expect_next_ticket(last_value + 1);
  }
}

TEST_F(RestartedStatementTest, ReleasesAnAdvisoryLockAtOnceAndForGood) {
  waiter.run_query("SELECT pg_advisory_lock(3)");
  waiter.send_query(
      fmt::format("SELECT CASE WHEN {} THEN pg_advisory_unlock(3) END, pg_sleep(2)", kIsFirst));
  EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
  EXPECT_TRUE(other.run_query("SELECT pg_try_advisory_lock(3)").ends_with("D:t|C:SELECT 1|Z:I"));
  pair.take_over();
  EXPECT_EQ(waiter.wait_for_result(3s), "E:40001|Z:I");
  EXPECT_TRUE(waiter.run_query("SELECT pg_advisory_unlock(3)").ends_with("D:f|C:SELECT 1|Z:I"));
}

TEST_F(RestartedStatementTest, ReplaysItsSequenceCalls) {
  holder.run_query("SELECT pg_advisory_lock(1)");
  waiter.send_query(
      "SELECT setval('tickets', nextval('tickets') + 99), setval('tickets', 5), nextval('tickets'),"
      "setval('tickets', 50, false), nextval('tickets'), pg_advisory_lock(1)");
  EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
  for (int ticket = 51; ticket < 55; ++ticket) {
    expect_next_ticket(ticket);
    ticket % 2 == 0 ? pair.take_over() : pair.switch_over();
    EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
    EXPECT_TRUE(pair.are_digests_equal());
  }
  holder.run_query("SELECT pg_advisory_unlock(1)");
  EXPECT_TRUE(waiter.wait_for_result().ends_with("D:100,5,6,50,50,|C:SELECT 1|Z:I"));
  EXPECT_EQ(waiter.run_query("SELECT lastval()"), "T:lastval|D:50|C:SELECT 1|Z:I");
  expect_next_ticket(55);
}

TEST_F(RestartedStatementTest, ReplaysWhatItDidUnderAnAdvisoryLock) {
  holder.run_query("SELECT pg_advisory_lock(2), pg_advisory_lock(3)");
  waiter.send_query(
      "SELECT pg_try_advisory_lock(3), pg_advisory_lock(1), (SELECT last_value FROM tickets),"
      "nextval('tickets'), nextval('tickets'), pg_advisory_unlock(1), pg_advisory_lock(2)");
  EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
  holder.run_query("SELECT pg_advisory_lock(1), pg_advisory_unlock(3)");
  expect_next_ticket(3);
  pair.take_over();
  pair.take_over();
  holder.run_query("SELECT pg_advisory_unlock(2)");
  EXPECT_TRUE(waiter.wait_for_result().ends_with("D:f,,1,1,2,t,|C:SELECT 1|Z:I"));
  EXPECT_EQ(other.run_query("SELECT objid FROM pg_locks WHERE locktype = 'advisory' ORDER BY 1"),
            "T:objid|D:1|D:2|C:SELECT 2|Z:I");
  expect_next_ticket(4);
}

TEST_F(RestartedStatementTest, MakesNoNewSequenceCallUnderALockThatItHasReleased) {
  for (const char* call : {"nextval('tickets')", "setval('tickets', 9)"}) {
    waiter.send_query(
        fmt::format("SELECT pg_advisory_lock(1), CASE WHEN NOT {} THEN {} END,"
                    "pg_advisory_unlock(1), pg_advisory_lock(1), pg_sleep(2)",
                    kIsFirst, call));
    EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
    pair.take_over();
    EXPECT_TRUE(waiter.wait_for_result(3s).ends_with("E:40001|Z:I"));
    EXPECT_EQ(other.run_query("SELECT FROM pg_locks WHERE locktype = 'advisory'"),
              other.run_query("SELECT WHERE false"));
  }
  expect_next_ticket(1);
}

TEST_F(RestartedStatementTest, ReplaysALongLoop) {
  holder.run_query("SELECT pg_advisory_lock(2)");
  waiter.send_query(
      "SELECT count(*) FILTER (WHERE pg_try_advisory_lock(1) AND nextval('tickets') > 0 AND "
      "pg_advisory_unlock(1)), pg_advisory_lock(2) FROM generate_series(1, 20000)");
  EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
  pair.take_over();
  EXPECT_TRUE(pair.are_digests_equal());
  holder.run_query("SELECT pg_advisory_unlock(2)");
  EXPECT_TRUE(waiter.wait_for_result().ends_with("D:20000,|C:SELECT 1|Z:I"));
  expect_next_ticket(20001);
}

// No two calls are equal, so the image of the log needs several fragments.
TEST_F(RestartedStatementTest, ReplaysALargeLog) {
  holder.run_query("SELECT pg_advisory_lock(0)");
  waiter.send_query(
      "SELECT sum(CASE WHEN pg_try_advisory_lock(n) AND pg_advisory_unlock(n) THEN "
      "nextval('tickets') END), pg_advisory_lock(0) FROM generate_series(1, 20000) n");
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
    pair.take_over();
    EXPECT_TRUE(pair.are_digests_equal());
  }
  holder.run_query("SELECT pg_advisory_unlock(0)");
  EXPECT_TRUE(waiter.wait_for_result().ends_with("D:200010000,|C:SELECT 1|Z:I"));
  expect_next_ticket(20001);
}

TEST_F(RestartedStatementTest, IsChargedForItsLog) {
  const std::size_t initial_size = pair.get_primary().get_statistics().used_memory_size;
  const std::string rows = " FROM generate_series(1, 300000) n";
  EXPECT_EQ(waiter.run_query("SELECT max(nextval('tickets'))" + rows),
            "T:max|D:300000|C:SELECT 1|Z:I");
  EXPECT_TRUE(waiter.run_query("SELECT max(setval('tickets', n))" + rows).ends_with("E:53200|Z:I"));
  EXPECT_LT(pair.get_primary().get_statistics().used_memory_size, initial_size + 500'000);
}

TEST_F(RestartedStatementTest, RemembersASignalThatFollowsADivergence) {
  holder.run_query("SELECT pg_advisory_lock(1), pg_advisory_lock(2)");
  EXPECT_EQ(other.run_query("SELECT pg_sleep(1000)"), "(waiting)");
  waiter.send_query(fmt::format(
      "SELECT CASE WHEN NOT {} THEN nextval('tickets') + length(pg_advisory_lock(2)::text) END,"
      "pg_cancel_backend({}), pg_advisory_lock(1)",
      kIsFirst, other.get_process_id()));
  EXPECT_TRUE(other.wait_for_result().ends_with("E:57014|Z:I"));
  other.send_query("SELECT pg_sleep(1000)");
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
    pair.take_over();
  }
  holder.run_query("SELECT pg_advisory_unlock_all()");
  EXPECT_TRUE(waiter.wait_for_result().ends_with("D:1,t,|C:SELECT 1|Z:I"));
  EXPECT_EQ(other.wait_for_result(), "(waiting)");
}

TEST_F(RestartedStatementTest, KeepsALockThatItTookAfterReleasingAll) {
  waiter.run_query("SELECT pg_advisory_lock(1)");
  waiter.send_query("SELECT pg_advisory_unlock_all(), pg_advisory_lock(2), pg_sleep(3)");
  EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
  EXPECT_EQ(other.run_query("SELECT pg_advisory_lock(1), pg_advisory_lock(2)"), "(waiting)");
  pair.take_over();
  EXPECT_TRUE(waiter.wait_for_result(4s).ends_with("C:SELECT 1|Z:I"));
  EXPECT_EQ(other.wait_for_result(), "(waiting)");
  waiter.run_query("SELECT pg_advisory_unlock_all()");
  EXPECT_TRUE(other.wait_for_result().ends_with("C:SELECT 1|Z:I"));
}

TEST_F(RestartedStatementTest, ReadsNothingOfTheNextHolderOfAnAdvisoryLock) {
  waiter.run_query("SELECT pg_advisory_lock(1)");
  waiter.send_query("SELECT fare, pg_advisory_unlock(1), pg_sleep(2) FROM seats WHERE id = 3");
  EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
  other.run_query("SELECT pg_advisory_xact_lock(1); UPDATE seats SET fare = 1");
  for (int count = 0; count < 2; ++count) {
    pair.take_over();
    EXPECT_TRUE(pair.are_digests_equal());
  }
  EXPECT_TRUE(waiter.wait_for_result(3s).ends_with("D:0,t,|C:SELECT 1|Z:I"));
  EXPECT_EQ(waiter.run_query("SELECT max(fare) FROM seats"), "T:max|D:1|C:SELECT 1|Z:I");
}

TEST_F(RestartedStatementTest, FailsIfItReleasesAnAdvisoryLockWithoutItsSnapshot) {
  for (const char* statement :
       {"SELECT fare, pg_advisory_unlock(1), pg_sleep(2) FROM seats WHERE id = 3",
        "SELECT fare, pg_advisory_unlock_all(), pg_sleep(2) FROM seats WHERE id = 3",
        "UPDATE seats SET fare = 0 WHERE id = 6 RETURNING pg_advisory_unlock(1), pg_sleep(2)"}) {
    SCOPED_TRACE(statement);
    waiter.run_query("SELECT pg_advisory_lock(1)");
    waiter.run_query(kBegin);
    EXPECT_EQ(waiter.run_query(statement), "(waiting)");
    other.run_query("SELECT pg_advisory_xact_lock(1); UPDATE seats SET fare = 1 WHERE id = 3");
    EXPECT_EQ(other.run_query(fmt::format("COMMENT ON TABLE seats IS '{}'", statement)),
              "C:COMMENT|Z:I");
    pair.take_over();
    EXPECT_TRUE(waiter.wait_for_result(3s).ends_with("E:40001|Z:E"));
    waiter.run_query("ROLLBACK");
    EXPECT_TRUE(waiter.run_query("SELECT pg_advisory_unlock(1)").ends_with("D:f|C:SELECT 1|Z:I"));
  }
}

TEST_F(RestartedStatementTest, LocksNoRowThatItsSnapshotLacked) {
  const std::string update = kBegin + "UPDATE seats SET fare = fare + 1";
  holder.run_query(update + " WHERE id = 6");
  EXPECT_EQ(waiter.run_query(update + "; COMMIT"), "(waiting)");
  other.run_query("INSERT INTO seats VALUES (1, 0)");
  EXPECT_EQ(other.run_query(update + "; COMMIT"), "(waiting)");
  for (int count = 0; count < 4; ++count) {
    count < 2 ? pair.take_over() : pair.switch_over();
    EXPECT_TRUE(pair.are_digests_equal());
  }
  EXPECT_EQ(holder.run_query("SELECT count(*) FROM pg_locks WHERE NOT granted; COMMIT"),
            "T:count|D:2|C:SELECT 1|C:COMMIT|Z:I");
  EXPECT_EQ(waiter.wait_for_result(), "C:BEGIN|C:UPDATE 2|C:COMMIT|Z:I");
  EXPECT_EQ(other.wait_for_result(), "C:BEGIN|C:UPDATE 3|C:COMMIT|Z:I");
  EXPECT_EQ(waiter.run_query(update), "C:BEGIN|C:UPDATE 3|Z:T");
}

TEST_F(RestartedStatementTest, IsChargedForOneAttempt) {
  holder.run_query(
      "CREATE TABLE notes (id int PRIMARY KEY, note text);"
      "INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 1000) n");
  const std::string update =
      "UPDATE notes SET note = note WHERE id < 1000 OR pg_advisory_xact_lock(1) IS NOT NULL";
  holder.run_query("SELECT pg_advisory_lock(1)");
  EXPECT_EQ(waiter.run_query("BEGIN;" + update), "(waiting)");
  for (int count = 0; count < 2; ++count) {
    pair.take_over();
    EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
  }
  holder.run_query("SELECT pg_advisory_unlock(1)");
  EXPECT_EQ(waiter.wait_for_result(), "C:BEGIN|C:UPDATE 1000|Z:T");
  EXPECT_EQ(waiter.run_query("DELETE FROM seats"), "C:DELETE 2|Z:T");
  EXPECT_EQ(waiter.run_query(update), "E:53200|Z:E");
}

TEST_F(RestartedStatementTest, KeepsItsTicketThroughARequestThatDoesNotWait) {
  const std::string lock = "SELECT id FROM seats WHERE id = 3 FOR UPDATE";
  holder.run_query("BEGIN;" + lock);
  EXPECT_EQ(waiter.run_query(fmt::format("BEGIN; SELECT coalesce(({0} SKIP LOCKED), ({0}))", lock)),
            "(waiting)");
  EXPECT_EQ(other.run_query("BEGIN;" + lock), "(waiting)");
  pair.take_over();
  EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
  holder.run_query("COMMIT");
  EXPECT_EQ(waiter.wait_for_result(), "C:BEGIN|T:coalesce|D:3|C:SELECT 1|Z:T");
}

TEST_F(RestartedStatementTest, TakesNoFurtherLock) {
  holder.run_query("BEGIN; INSERT INTO seats VALUES (1)");
  EXPECT_EQ(waiter.run_query("INSERT INTO seats VALUES (1)"), "(waiting)");
  const std::string query = "SELECT count(*), min(waitstart) FROM pg_locks";
  const std::string expected_result = other.run_query(query);
  for (int count = 0; count < 3; ++count) {
    pair.take_over();
    EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
  }
  const std::size_t size = expected_result.find('.');  // Without the fraction of the second.
  EXPECT_EQ(other.run_query(query).substr(0, size), expected_result.substr(0, size));
}

TEST_F(RestartedStatementTest, KeepsItsLockTimeoutOnANodeThatJoinedLater) {
  holder.run_query("SELECT pg_advisory_lock(1)");
  waiter.send_query("SET lock_timeout = '10s'; SELECT pg_advisory_lock(1)");
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(waiter.wait_for_result(3s), "(waiting)");
    pair.take_over();
  }
  EXPECT_TRUE(waiter.wait_for_result(1100ms).ends_with("E:55P03|Z:I"));
}

TEST_F(RestartedStatementTest, WaitsFiveSecondsForAStandbyAfterItsLockWait) {
  holder.run_query("BEGIN; SELECT * FROM seats FOR UPDATE");
  waiter.send_query("UPDATE seats SET fare = 1", 800ms);
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
    pair.take_over();
  }
  pair.set_commits_enabled(false);
  holder.run_query("ROLLBACK");
  EXPECT_EQ(waiter.wait_for_result(4900ms), "(waiting)");
  EXPECT_EQ(waiter.wait_for_result(200ms), "E:40000|Z:I");
}

TEST_F(RestartedStatementTest, WaitsFiveSecondsForAStandbyAfterItsDeferredCheck) {
  holder.run_query("CREATE TABLE sales (id int REFERENCES seats DEFERRABLE INITIALLY DEFERRED)");
  holder.run_query("BEGIN; SELECT * FROM seats FOR UPDATE");
  waiter.send_query("INSERT INTO sales VALUES (3)");
  EXPECT_EQ(waiter.wait_for_result(6s), "(waiting)");
  pair.set_commits_enabled(false);
  pair.take_over();
  EXPECT_EQ(waiter.wait_for_result(), "(waiting)");
  holder.run_query("ROLLBACK");
  EXPECT_EQ(waiter.wait_for_result(4900ms), "(waiting)");
  EXPECT_EQ(waiter.wait_for_result(200ms), "E:40000|Z:I");
}

TEST_F(RestartedStatementTest, WaitsForAStandbyAfterATakeoverBetweenItsDeferredChecks) {
  holder.run_query("CREATE TABLE sales (id int REFERENCES seats DEFERRABLE INITIALLY DEFERRED)");
  holder.run_query("INSERT INTO seats SELECT generate_series(7, 3000)");
  holder.run_query("BEGIN; SELECT * FROM seats WHERE id = 3 FOR UPDATE");
  waiter.send_query("INSERT INTO sales SELECT 3 UNION ALL SELECT generate_series(7, 3000)");
  EXPECT_EQ(waiter.wait_for_result(6s), "(waiting)");
  pair.set_commits_enabled(false);
  holder.run_query("ROLLBACK");
  pair.take_over();
  EXPECT_EQ(waiter.wait_for_result(4400ms), "(waiting)");
  EXPECT_EQ(waiter.wait_for_result(700ms), "E:40000|Z:I");
}

TEST_F(RestartedStatementTest, KeepsItsTimeoutWhileItMaterializesACursor) {
  waiter.run_query("SET statement_timeout = '4s'");
  waiter.run_query("BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT pg_sleep(10)::text");
  waiter.send_query("COMMIT");
  EXPECT_EQ(waiter.wait_for_result(3s), "(waiting)");
  pair.take_over();
  EXPECT_EQ(waiter.wait_for_result(1500ms), "E:57014|Z:I");
}

}  // namespace
}  // namespace holdfast::testing
