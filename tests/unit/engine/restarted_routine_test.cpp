// A restarted routine has the snapshots of its earlier attempt, as long as it has the same locks.

#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

const std::string kWaiting = "(waiting)";
// False in a restart.
const std::string kIsFirst = "clock_timestamp() < now() + interval '500 ms'";
const std::string kLockSeats = "PERFORM FROM seats ORDER BY id FOR UPDATE;";

// The seed decides the number of workers of each node.
class RestartedRoutineTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  RestartedRoutineTest() {
    expect_success(holder.run_query(
        "CREATE TABLE seats (id int PRIMARY KEY, fare int);"
        "INSERT INTO seats VALUES (1, 0), (2, 0), (3, 0);"
        "CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1), (2);"
        "CREATE TABLE bookings (id serial PRIMARY KEY);"
        "CREATE TABLE tickets (booking_id int REFERENCES bookings);"
        "CREATE TABLE results (value bigint)"));
    for (TestSession* session : {&holder, &caller, &other})
      session->run_query("SET default_transaction_isolation = 'read committed'");
  }

  static void expect_success(const std::string& result) {
    EXPECT_TRUE(result != kWaiting && result.find("E:") == std::string::npos) << result;
  }

  void start_waiting_statement(const std::string& statement) {
    expect_success(holder.run_query("BEGIN; SELECT FROM seats WHERE id = 2 FOR UPDATE"));
    ASSERT_EQ(caller.run_query(statement), kWaiting);
  }

  std::string finish_after_takeovers() {
    pair.take_over();
    EXPECT_EQ(caller.wait_for_result(), kWaiting);
    pair.switch_over();
    EXPECT_EQ(caller.wait_for_result(), kWaiting);
    EXPECT_TRUE(pair.are_digests_equal());
    holder.run_query("COMMIT");
    return caller.wait_for_result();
  }

  // With a new snapshot, `statement` would request seat 0 while it holds seat 1.
  void expect_no_deadlock(const std::string& statement) {
    start_waiting_statement(statement);
    expect_success(other.run_query("INSERT INTO seats VALUES (0, 0)"));
    ASSERT_EQ(other.run_query("SELECT FROM seats ORDER BY id FOR UPDATE"), kWaiting);
    expect_success(finish_after_takeovers());
    expect_success(other.wait_for_result());
  }

  void expect_results(const std::string& expected_text) {
    EXPECT_EQ(holder.run_query("SELECT string_agg(value::text, ' ') AS v FROM results"),
              fmt::format("T:v|D:{}|C:SELECT 1|Z:I", expected_text));
  }

  static std::string make_block(const std::string& body) {
    return fmt::format("DO $$ DECLARE seat int; n bigint; BEGIN {} END $$", body);
  }

  EnginePair pair{GetParam()};
  TestSession holder{pair};
  TestSession caller{pair};
  TestSession other{pair};
};

INSTANTIATE_TEST_SUITE_P(Seeds, RestartedRoutineTest, ::testing::Values(1, 2, 3));

TEST_P(RestartedRoutineTest, LocksTheRowsOfAnEarlierQueryInALoop) {
  expect_no_deadlock(
      make_block("FOR seat IN SELECT id FROM seats ORDER BY id LOOP"
                 "  UPDATE seats SET fare = 1 WHERE id = seat; END LOOP;"));
}

TEST_P(RestartedRoutineTest, KeepsItsSnapshotsAlthoughItGeneratesOtherKeys) {
  holder.run_query(
      "CREATE TABLE orders (id uuid PRIMARY KEY DEFAULT gen_random_uuid());"
      "CREATE TABLE items (order_id uuid REFERENCES orders);"
      "CREATE FUNCTION book() RETURNS void LANGUAGE plpgsql AS $$ DECLARE n uuid; BEGIN"
      "  INSERT INTO orders DEFAULT VALUES RETURNING id INTO n; INSERT INTO items VALUES (n);" +
      kLockSeats + "END $$");
  expect_no_deadlock("SELECT book()");
}

TEST_P(RestartedRoutineTest, KeepsItsSnapshotsAfterAHandledDuplicate) {
  expect_no_deadlock(
      make_block("BEGIN INSERT INTO shows VALUES (1); EXCEPTION WHEN unique_violation THEN END;" +
                 kLockSeats));
}

TEST_P(RestartedRoutineTest, KeepsItsSnapshotsAfterManyQueriesWithoutALock) {
  expect_no_deadlock(
      make_block("FOR i IN 1..9000 LOOP PERFORM FROM shows WHERE id = 1; END LOOP;" + kLockSeats));
}

TEST_P(RestartedRoutineTest, KeepsTheSnapshotsOfTriggers) {
  holder.run_query(
      "CREATE FUNCTION lock_seats() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + kLockSeats +
      "RETURN NULL; END $$;"
      "CREATE TRIGGER sale AFTER DELETE ON shows FOR EACH ROW EXECUTE FUNCTION lock_seats()");
  expect_no_deadlock("DELETE FROM shows WHERE id = 1");
}

TEST_P(RestartedRoutineTest, KeepsTheSnapshotsOfDeferredTriggers) {
  holder.run_query("CREATE FUNCTION lock_seats() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " +
                   kLockSeats +
                   "RETURN NULL; END $$;"
                   "CREATE CONSTRAINT TRIGGER sale AFTER DELETE ON shows INITIALLY DEFERRED"
                   "  FOR EACH ROW EXECUTE FUNCTION lock_seats()");
  expect_no_deadlock("DELETE FROM shows WHERE id = 1");
}

TEST_P(RestartedRoutineTest, KeepsTheSnapshotsOfStatementsAfterATriggerOnAWorker) {
  holder.run_query(
      "CREATE FUNCTION log_sale() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN"
      "  INSERT INTO results VALUES (OLD.id); RETURN NULL; END $$;"
      "CREATE TRIGGER sale AFTER DELETE ON shows FOR EACH ROW EXECUTE FUNCTION log_sale()");
  expect_no_deadlock(make_block("DELETE FROM shows WHERE id = 1;" + kLockSeats));
}

TEST_P(RestartedRoutineTest, KeepsTheSnapshotThatStartsARepeatableReadTransaction) {
  caller.run_query("SET default_transaction_isolation = 'repeatable read'");
  expect_no_deadlock(make_block(kLockSeats));
}

TEST_P(RestartedRoutineTest, ReadsWhatAReleasedAdvisoryLockHasProtected) {
  start_waiting_statement(
      make_block("PERFORM pg_advisory_lock(1); SELECT count(*) INTO n FROM shows;"
                 "PERFORM pg_advisory_unlock(1);" +
                 kLockSeats + "INSERT INTO results VALUES (n), ((SELECT count(*) FROM shows));"));
  expect_success(other.run_query("SELECT pg_advisory_lock(1); DELETE FROM shows"));
  expect_success(finish_after_takeovers());
  expect_results("2 0");
}

TEST_P(RestartedRoutineTest, ReplaysASerialKeyUnderAReleasedAdvisoryLock) {
  start_waiting_statement(make_block(
      "PERFORM pg_advisory_lock(1); INSERT INTO bookings DEFAULT VALUES RETURNING id INTO n;"
      "PERFORM pg_advisory_unlock(1);" +
      kLockSeats + "INSERT INTO results VALUES (n);"));
  expect_success(other.run_query("INSERT INTO bookings DEFAULT VALUES"));
  expect_success(finish_after_takeovers());
  expect_results("1");
}

TEST_P(RestartedRoutineTest, FailsIfItTakesAnotherPathUnderAReleasedAdvisoryLock) {
  start_waiting_statement(
      make_block("PERFORM pg_advisory_lock(1); PERFORM FROM shows WHERE id = 1 AND " + kIsFirst +
                 " FOR UPDATE; SELECT count(*) INTO n FROM shows; PERFORM pg_advisory_unlock(1);" +
                 kLockSeats));
  pair.take_over();
  EXPECT_EQ(caller.wait_for_result(), "E:40001|Z:I");
}

TEST_P(RestartedRoutineTest, SeesTheCommitsOfTheFormerHolderOfAnotherLock) {
  expect_success(other.run_query("BEGIN; SELECT FROM shows WHERE id = 1 FOR UPDATE"));
  start_waiting_statement(
      make_block("PERFORM FROM shows ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;"
                 "SELECT count(*) INTO n FROM bookings;" +
                 kLockSeats + "INSERT INTO results VALUES (n);"));
  expect_success(other.run_query("INSERT INTO bookings DEFAULT VALUES; COMMIT"));
  expect_success(finish_after_takeovers());
  expect_results("1");
}

TEST_P(RestartedRoutineTest, SeesTheCommitsBetweenTheReleaseOfALockAndItsNextGrant) {
  expect_success(other.run_query("BEGIN; SELECT FROM shows WHERE id = 2 FOR UPDATE"));
  start_waiting_statement(make_block(
      "LOOP BEGIN"
      "  PERFORM FROM shows WHERE id = 1 FOR UPDATE; SELECT count(*) INTO n FROM bookings;"
      "  PERFORM FROM shows WHERE id = 2 FOR UPDATE NOWAIT;" +
      kLockSeats +
      "  INSERT INTO results VALUES (n); RETURN;"
      "EXCEPTION WHEN lock_not_available THEN PERFORM pg_sleep(1.5); END; END LOOP;"));
  expect_success(other.run_query(
      "SELECT FROM shows WHERE id = 1 FOR UPDATE; INSERT INTO bookings DEFAULT VALUES; COMMIT"));
  ASSERT_EQ(caller.wait_for_result(), kWaiting);
  expect_success(other.run_query("INSERT INTO seats VALUES (0, 0)"));
  ASSERT_EQ(other.run_query("SELECT FROM seats ORDER BY id FOR UPDATE"), kWaiting);
  expect_success(finish_after_takeovers());
  expect_success(other.wait_for_result());
  expect_results("1");
}

TEST_P(RestartedRoutineTest, SeesTheCommitThatHasReplacedItsBody) {
  const auto make_definition = [](int version) {
    return fmt::format(
        "CREATE OR REPLACE FUNCTION report() RETURNS void LANGUAGE plpgsql AS $$ DECLARE n int;"
        "BEGIN {} SELECT count(*) INTO n FROM bookings; {} INSERT INTO results VALUES ({}), (n);"
        "END $$;",
        version == 1 ? "PERFORM 1 WHERE true; PERFORM 2 WHERE true;" : "", kLockSeats, version);
  };
  expect_success(holder.run_query(make_definition(1)));
  start_waiting_statement("SELECT report()");
  expect_success(other.run_query(make_definition(2) + "INSERT INTO bookings DEFAULT VALUES"));
  expect_success(finish_after_takeovers());
  expect_results("2 1");
}

TEST_P(RestartedRoutineTest, SeesTheCommitThatHasFreedItsKey) {
  start_waiting_statement(make_block(
      "INSERT INTO shows VALUES (2) ON CONFLICT DO NOTHING; SELECT count(*) INTO n FROM bookings;" +
      kLockSeats + "INSERT INTO results VALUES (n);"));
  expect_success(
      other.run_query("DELETE FROM shows WHERE id = 2; INSERT INTO bookings DEFAULT VALUES"));
  expect_success(finish_after_takeovers());
  expect_results("1");
}

TEST_P(RestartedRoutineTest, SeesTheCommitsBeforeItsReadOfUnversionedState) {
  holder.run_query("CREATE TABLE sales (id int GENERATED ALWAYS AS IDENTITY)");
  for (const std::string statement :
       {"PERFORM clock_timestamp();", "n := nextval('bookings_id_seq');",
        "PERFORM last_value FROM bookings_id_seq;", "PERFORM FROM pg_locks;",
        "PERFORM pg_current_wal_lsn();", "INSERT INTO bookings DEFAULT VALUES;",
        "INSERT INTO sales DEFAULT VALUES;"}) {
    SCOPED_TRACE(statement);
    holder.run_query("TRUNCATE results, tickets");
    start_waiting_statement(make_block(
        fmt::format("{} SELECT count(*) INTO n FROM tickets; {} INSERT INTO results VALUES (n);",
                    statement, kLockSeats)));
    expect_success(other.run_query("INSERT INTO tickets DEFAULT VALUES"));
    expect_success(finish_after_takeovers());
    expect_results("1");
  }
}

TEST_P(RestartedRoutineTest, MeetsNoDeadlockWithNewSnapshots) {
  for (const std::string statement :
       {"PERFORM clock_timestamp();", "n := nextval('bookings_id_seq');", "PERFORM FROM pg_locks;",
        "LOCK shows IN SHARE MODE;", "CREATE TEMP TABLE notes (id int) ON COMMIT DROP;",
        "BEGIN PERFORM FROM shows FOR UPDATE; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END;"}) {
    SCOPED_TRACE(statement);
    holder.run_query("DELETE FROM seats WHERE id = 0");
    expect_no_deadlock(make_block(statement + kLockSeats));
  }
}

TEST_P(RestartedRoutineTest, MeetsNoDeadlockThroughTheRowsThatItHadWritten) {
  expect_no_deadlock(
      make_block("PERFORM clock_timestamp(); FOR seat IN SELECT id FROM seats ORDER BY id LOOP"
                 "  UPDATE seats SET fare = fare + 1 WHERE id = seat; END LOOP;"));
  EXPECT_EQ(holder.run_query("SELECT sum(fare) AS v FROM seats"), "T:v|D:4|C:SELECT 1|Z:I");
}

TEST_P(RestartedRoutineTest, MeetsNoDeadlockThroughTheKeysThatItHadInserted) {
  start_waiting_statement(
      make_block("IF NOT " + kIsFirst +
                 " THEN INSERT INTO shows VALUES (5) ON CONFLICT DO NOTHING;"
                 "END IF; INSERT INTO shows VALUES (6) ON CONFLICT DO NOTHING;" +
                 kLockSeats));
  ASSERT_EQ(other.run_query("INSERT INTO shows VALUES (5), (6)"), kWaiting);
  expect_success(finish_after_takeovers());
  expect_success(other.wait_for_result());
}

TEST_P(RestartedRoutineTest, CausesNoDeadlockOfALaterRequest) {
  start_waiting_statement(make_block("PERFORM clock_timestamp();" + kLockSeats));
  expect_success(other.run_query("INSERT INTO seats VALUES (0, 0)"));
  expect_success(other.run_query("BEGIN; SELECT FROM seats WHERE id = 0 FOR UPDATE"));
  pair.take_over();
  ASSERT_EQ(caller.wait_for_result(), kWaiting);
  expect_success(other.run_query("SELECT FROM seats WHERE id = 1 FOR UPDATE; COMMIT"));
  expect_success(finish_after_takeovers());
}

TEST_P(RestartedRoutineTest, KeepsTheLocksOfEarlierStatementsAndItsOwnInADeadlock) {
  expect_success(
      caller.run_query("BEGIN;" + make_block("PERFORM FROM shows WHERE id = 1 FOR UPDATE;")));
  start_waiting_statement(make_block(
      "PERFORM FROM shows WHERE id = 2 FOR UPDATE; PERFORM clock_timestamp();" + kLockSeats));
  expect_success(other.run_query("INSERT INTO seats VALUES (0, 0)"));
  expect_success(other.run_query("BEGIN; SELECT FROM seats WHERE id = 0 FOR UPDATE"));
  pair.take_over();
  ASSERT_EQ(caller.wait_for_result(), kWaiting);
  expect_success(other.run_query("SELECT FROM seats WHERE id = 1 FOR UPDATE"));
  EXPECT_EQ(other.run_query("SELECT id FROM shows FOR UPDATE SKIP LOCKED"), "T:id|C:SELECT 0|Z:T");
  EXPECT_EQ(other.run_query("SELECT FROM shows WHERE id = 2 FOR UPDATE"), "E:40P01|Z:E");
  expect_success(finish_after_takeovers());
  other.run_query("ROLLBACK");
  EXPECT_EQ(other.run_query("SELECT id FROM shows FOR UPDATE SKIP LOCKED"), "T:id|C:SELECT 0|Z:I");
  EXPECT_EQ(other.run_query("SELECT id FROM seats FOR UPDATE SKIP LOCKED"), "T:id|C:SELECT 0|Z:I");
}

TEST_P(RestartedRoutineTest, ReleasesTheKeyOfAFailedBlockWhenItEnds) {
  caller.run_query("BEGIN");
  start_waiting_statement(make_block(
      "BEGIN INSERT INTO shows VALUES (9); RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END;" +
      kLockSeats));
  pair.take_over();
  ASSERT_EQ(caller.wait_for_result(), kWaiting);
  std::string result = other.run_query("INSERT INTO shows VALUES (9)");
  holder.run_query("COMMIT");
  expect_success(caller.wait_for_result());
  if (result == kWaiting) result = other.wait_for_result();
  expect_success(result);
  EXPECT_TRUE(pair.are_digests_equal());
}

TEST_P(RestartedRoutineTest, ReleasesTheRowsOfAPathThatItDoesNotRepeat) {
  caller.run_query("BEGIN");
  start_waiting_statement(make_block("IF " + kIsFirst +
                                     " THEN PERFORM FROM shows WHERE id = 1 FOR UPDATE;"
                                     "ELSE UPDATE shows SET id = id WHERE id = 2; END IF;" +
                                     kLockSeats));
  expect_success(finish_after_takeovers());
  EXPECT_EQ(other.run_query("SELECT id FROM shows FOR UPDATE SKIP LOCKED"),
            "T:id|D:1|C:SELECT 1|Z:I");
}

TEST_P(RestartedRoutineTest, ReleasesTheLocksOfABlockThatFailsWithoutAConflict) {
  const std::string sleep = "PERFORM pg_sleep(1.5);";
  const std::string lock_seat = "PERFORM FROM seats WHERE id = 3 FOR UPDATE;";
  const auto make_failing_block = [](const std::string& last_statement) {
    return "BEGIN UPDATE seats SET fare = 1 WHERE id = 1; PERFORM pg_advisory_xact_lock(4);" +
           last_statement + "RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;";
  };
  // The takeover comes before, within and after the block.
  const std::vector<std::vector<std::string>> bodies = {{sleep, make_failing_block(""), lock_seat},
                                                        {make_failing_block(sleep), lock_seat},
                                                        {make_failing_block(""), lock_seat, sleep}};
  for (const std::vector<std::string>& statements : bodies) {
    const std::string body = absl::StrJoin(statements, "");
    SCOPED_TRACE(body);
    caller.run_query("BEGIN");
    ASSERT_EQ(caller.run_query(make_block(body)), kWaiting);
    pair.take_over();
    expect_success(caller.wait_for_result(5s));
    EXPECT_EQ(other.run_query("SELECT id, pg_try_advisory_xact_lock(4) AS is_free FROM seats "
                              "FOR UPDATE SKIP LOCKED"),
              "T:id,is_free|D:1,t|D:2,t|C:SELECT 2|Z:I");
    EXPECT_TRUE(pair.are_digests_equal());
    caller.run_query("ROLLBACK");
  }
}

}  // namespace
}  // namespace holdfast::testing
