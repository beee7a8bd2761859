// What other sessions do between a worker's run of a statement and the arrival of its write list.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <set>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

class WriteListTest : public ::testing::Test {
 protected:
  WriteListTest() {
    pair.delay_worker_output(0, 100ms);
    first_session.send_query("SELECT pg_advisory_unlock_all()");
    delayed_worker_index = first_session.wait_for_result(50ms) == "(waiting)" ? 0 : 1;
    if (delayed_worker_index == 0) first_session.wait_for_result();
    run_commands(
        second_session,
        "CREATE TABLE seats (id int PRIMARY KEY, fare int, code int UNIQUE);"
        "CREATE TABLE tickets (id serial PRIMARY KEY, seat_id int REFERENCES seats);"
        "CREATE TABLE holds (legs int4range, EXCLUDE USING gist (legs WITH &&),"
        "  seat_id int REFERENCES seats ON DELETE CASCADE); INSERT INTO holds VALUES ('[0,1)');"
        "CREATE SEQUENCE numbers; SELECT nextval('numbers');"
        "INSERT INTO seats VALUES (1, 10, 1), (2, 20, 2), (4, 0, 4);"
        "INSERT INTO tickets (seat_id) VALUES (1)");
    pair.loop.run_for(1s);
  }

  static void run_commands(TestSession& session, std::string_view text) {
    const std::string result = session.run_query(text);
    ASSERT_TRUE(result.find("E:") == std::string::npos && result != "(waiting)") << result;
  }
  WriteListStatistics get_statistics() { return pair.get_primary().get_statistics().write_lists; }

  EnginePair pair;  // Its first primary has two workers, one for each session.
  TestSession first_session{pair};
  TestSession second_session{pair};
  std::size_t delayed_worker_index = 0;
};

TEST_F(WriteListTest, RunsAnUncontendedTransactionWithoutACall) {
  int id = 10;
  for (const char* level : {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}) {
    SCOPED_TRACE(level);
    const WriteListStatistics before = get_statistics();
    run_commands(first_session, fmt::format("BEGIN ISOLATION LEVEL {}", level));
    ++id;
    for (const std::string& text : {
             fmt::format("INSERT INTO seats VALUES ({0}, 5, {0})", id),
             fmt::format("INSERT INTO tickets (seat_id) VALUES (1), ({}) RETURNING id", id),
             fmt::format("SELECT * FROM seats WHERE id <= {} FOR UPDATE", id),
             fmt::format("UPDATE seats SET fare = fare + 1, code = -code WHERE id = {}", id),
             fmt::format("INSERT INTO seats VALUES ({}) ON CONFLICT (id) DO UPDATE SET fare = 7",
                         id),
             fmt::format("DELETE FROM tickets WHERE seat_id = {}", id),
         }) {
      pair.loop.run_for(20ms);
      run_commands(first_session, text);
    }
    run_commands(first_session, "COMMIT");
    EXPECT_EQ(get_statistics().applied_count - before.applied_count, 7);
    EXPECT_EQ(get_statistics().refused_count, before.refused_count);
    EXPECT_EQ(get_statistics().call_count, before.call_count);
    pair.loop.run_for(20ms);
  }
}

struct Race {
  std::string name;
  std::string isolation_level;
  std::string statement;
  std::string interference;  // If it leaves a transaction open, the statement must wait for that.
  std::string expected_result;
};

class WriteListRaceTest : public WriteListTest, public ::testing::WithParamInterface<Race> {};

TEST_P(WriteListRaceTest, GivesTheResultOfALaterStart) {
  const Race& race = GetParam();
  run_commands(first_session, "BEGIN ISOLATION LEVEL " + race.isolation_level);
  const std::uint64_t refused_count = get_statistics().refused_count;
  pair.delay_worker_output(delayed_worker_index, 200ms);
  first_session.send_query(race.statement);
  pair.loop.run_for(20ms);
  run_commands(second_session, race.interference);
  if (race.interference.starts_with("BEGIN")) {
    EXPECT_EQ(first_session.wait_for_result(), "(waiting)");
    run_commands(second_session, "COMMIT");
  }
  EXPECT_EQ(first_session.wait_for_result(), race.expected_result);
  EXPECT_GT(get_statistics().refused_count, refused_count);
}

const Race kRaces[] = {
    {"HeldLock", "READ COMMITTED", "SELECT fare FROM seats WHERE id = 1 FOR UPDATE",
     "BEGIN; SELECT FROM seats WHERE id = 1 FOR SHARE", "T:fare|D:10|C:SELECT 1|Z:T"},
    {"ChangedRow", "READ COMMITTED", "UPDATE seats SET fare = fare + 1 WHERE id = 1 RETURNING fare",
     "UPDATE seats SET fare = 50 WHERE id = 1", "T:fare|D:51|C:UPDATE 1|Z:T"},
    {"ChangedRowOfSnapshot", "REPEATABLE READ", "UPDATE seats SET fare = fare + 1 WHERE id = 1",
     "UPDATE seats SET fare = 50 WHERE id = 1", "E:40001|Z:E"},
    {"DeletedRow", "SERIALIZABLE", "UPDATE seats SET fare = 1 WHERE id = 2",
     "DELETE FROM seats WHERE id = 2", "C:UPDATE 0|Z:T"},
    {"AbsentKey", "SERIALIZABLE", "SELECT fare FROM seats WHERE id = 3",
     "INSERT INTO seats VALUES (3, 30)", "T:fare|D:30|C:SELECT 1|Z:T"},
    {"Phantom", "SERIALIZABLE", "UPDATE seats SET fare = 1 WHERE id > 1",
     "INSERT INTO seats VALUES (3, 30)", "C:UPDATE 3|Z:T"},
    {"OpenInsertInRange", "SERIALIZABLE", "UPDATE seats SET fare = 1 WHERE id > 1",
     "BEGIN; INSERT INTO seats VALUES (9, 30)", "C:UPDATE 3|Z:T"},
    {"InsertIntoLockedRange", "READ COMMITTED", "INSERT INTO seats VALUES (3)",
     "BEGIN; SELECT FROM seats WHERE id > 2", "C:INSERT 0 1|Z:T"},
    {"Duplicate", "READ COMMITTED", "INSERT INTO seats VALUES (5, 0, 5), (6, 0, 6)",
     "INSERT INTO seats VALUES (7, 0, 6)", "E:23505|Z:E"},
    {"WritesBeforeTheRefusal", "READ COMMITTED", "INSERT INTO seats VALUES (5, 0, 5), (6, 0, 2)",
     "BEGIN; DELETE FROM seats WHERE id = 2", "C:INSERT 0 2|Z:T"},
    {"DeletedReferencedRow", "READ COMMITTED", "INSERT INTO tickets (seat_id) VALUES (2)",
     "DELETE FROM seats WHERE id = 2", "E:23503|Z:E"},
    {"NewReferencingRow", "READ COMMITTED", "DELETE FROM seats WHERE id = 2",
     "INSERT INTO tickets (seat_id) VALUES (2)", "E:23503|Z:E"},
    {"NewCascadedRow", "READ COMMITTED",
     "DELETE FROM seats WHERE id = 2; SELECT count(*) FROM holds",
     "INSERT INTO holds VALUES ('[1,4)', 2)", "C:DELETE 1|T:count|D:1|C:SELECT 1|Z:T"},
    {"OverlappingRange", "READ COMMITTED", "INSERT INTO holds VALUES ('[3,5)')",
     "INSERT INTO holds VALUES ('[1,40)')", "E:23P01|Z:E"},
    {"OpenOverlappingRange", "READ COMMITTED",
     "INSERT INTO holds VALUES ('[3,5)') ON CONFLICT DO NOTHING",
     "BEGIN; INSERT INTO holds VALUES ('[1,4)')", "C:INSERT 0 0|Z:T"},
    {"ErrorOfAnOutdatedRow", "SERIALIZABLE", "SELECT 100 / fare AS share FROM seats WHERE id = 4",
     "UPDATE seats SET fare = 50 WHERE id = 4", "T:share|D:2|C:SELECT 1|Z:T"},
    {"CatalogChangeWithoutAStrongLock", "READ COMMITTED", "INSERT INTO seats VALUES (5)",
     "CREATE ROLE visitor", "C:INSERT 0 1|Z:T"},
    {"NewConstraint", "READ COMMITTED", "INSERT INTO seats VALUES (5, -1)",
     "ALTER TABLE seats ADD CHECK (fare >= 0)", "E:23514|Z:E"},
    {"CommitUnderATableLock", "READ COMMITTED", "UPDATE seats SET fare = 1 WHERE id > 4",
     "LOCK seats IN EXCLUSIVE MODE; INSERT INTO seats VALUES (5)", "C:UPDATE 1|Z:T"},
    {"DrawnValueIsReused", "READ COMMITTED",
     "INSERT INTO tickets (seat_id) VALUES (2) RETURNING id",
     "UPDATE seats SET fare = 1 WHERE id = 2; SELECT nextval('tickets_id_seq')",
     "T:id|D:2|C:INSERT 0 1|Z:T"},
    {"DrawnValueFollowsATableLock", "READ COMMITTED",
     "INSERT INTO tickets (seat_id) VALUES (2) RETURNING id",
     "LOCK tickets; INSERT INTO tickets VALUES (2); SELECT setval('tickets_id_seq', 2)",
     "T:id|D:3|C:INSERT 0 1|Z:T"},
};

INSTANTIATE_TEST_SUITE_P(Races, WriteListRaceTest, ::testing::ValuesIn(kRaces),
                         [](const auto& race) { return race.param.name; });

TEST_F(WriteListTest, DrawsAValueUnderALockAfterThoseOfEarlierHolders) {
  const std::string text =
      "SELECT nextval('numbers') FROM (SELECT FROM seats FOR UPDATE LIMIT 1) s";
  pair.delay_worker_output(delayed_worker_index, 200ms);
  first_session.send_query(text);
  pair.loop.run_for(20ms);
  // The refused list has drawn 2.
  EXPECT_EQ(second_session.run_query(text), "T:nextval|D:3|C:SELECT 1|Z:I");
  EXPECT_EQ(first_session.wait_for_result(), "T:nextval|D:4|C:SELECT 1|Z:I");
}

TEST_F(WriteListTest, ForgetsTheCurrvalOfARefusedRun) {
  run_commands(first_session, "SELECT nextval('numbers')");
  EXPECT_EQ(first_session.run_query("SELECT currval('numbers') AS a, nextval('numbers') AS b, "
                                    "set_config('application_name', 'x', false) AS c"),
            "T:a,b,c|D:2,3,x|C:SELECT 1|S:application_name,x|Z:I");
}

TEST_F(WriteListTest, DoesNotOvertakeAWaiter) {
  TestSession third_session(pair);
  run_commands(second_session, "BEGIN; SELECT FROM seats WHERE id = 1 FOR SHARE");
  EXPECT_EQ(third_session.run_query("UPDATE seats SET fare = 11 WHERE id = 1"), "(waiting)");
  first_session.send_query("SELECT fare FROM seats WHERE id = 1 FOR SHARE");
  EXPECT_EQ(first_session.wait_for_result(), "(waiting)");
  run_commands(second_session, "COMMIT");
  EXPECT_EQ(first_session.wait_for_result(), "T:fare|D:11|C:SELECT 1|Z:I");
}

TEST_F(WriteListTest, RefusesACommitWithoutAStandby) {
  run_commands(first_session, "BEGIN; INSERT INTO seats VALUES (5)");
  pair.set_commits_enabled(false);
  first_session.send_query("COMMIT");
  EXPECT_EQ(first_session.wait_for_result(6s), "E:40000|Z:I");
}

TEST_F(WriteListTest, RefusesACommitThatAnEvictionHasVoided) {
  run_commands(first_session, "BEGIN; INSERT INTO seats VALUES (5)");
  pair.is_publication_enabled = false;
  EXPECT_EQ(first_session.run_query("COMMIT"), "(waiting)");
  pair.set_commits_enabled(false);
  pair.start_epoch(EpochKind::kContinuation);
  EXPECT_EQ(first_session.wait_for_result(6s), "E:40000|Z:I");
  EXPECT_EQ(first_session.run_query("SELECT id FROM seats WHERE id = 5"), "T:id|C:SELECT 0|Z:I");
}

TEST_F(WriteListTest, ReturnsNoCounterValueTwiceAcrossTakeovers) {
  std::set<std::string> results;
  run_commands(first_session, "BEGIN");
  for (int count = 0; count < 8; ++count) {
    EXPECT_TRUE(results.insert(first_session.run_query("SELECT nextval('numbers')")).second);
    pair.take_over();
  }
}

// A statement on all rows of `legs` needs several parts.
class LongListTest : public WriteListTest {
 protected:
  LongListTest() {
    run_commands(second_session, R"(
        CREATE TABLE legs (id int PRIMARY KEY, fare int);
        INSERT INTO legs SELECT generate_series(1, 2000), 0;
        CREATE TABLE audit (id serial PRIMARY KEY, amount bigint);
        INSERT INTO audit (amount) VALUES (0);
        CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit (amount) VALUES (NEW.fare); RETURN NEW; END $$;
        CREATE FUNCTION audit_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit (id, amount) SELECT -count(*), count(*) FROM audit; RETURN NEW; END $$;
        CREATE TRIGGER audit BEFORE UPDATE ON legs FOR EACH ROW EXECUTE FUNCTION audit_row();
        CREATE TRIGGER audit AFTER UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION audit_count())");
    pair.loop.run_for(1s);
    run_commands(first_session, "BEGIN ISOLATION LEVEL READ COMMITTED");
  }
};

TEST_F(LongListTest, RunsTriggersOfManyRowsOnce) {
  const WriteListStatistics before = get_statistics();
  EXPECT_EQ(first_session.run_query("UPDATE legs SET fare = fare + id"), "C:UPDATE 2000|Z:T");
  EXPECT_GT(get_statistics().applied_count - before.applied_count, 5);
  EXPECT_EQ(get_statistics().refused_count, before.refused_count);
  EXPECT_EQ(first_session.run_query("SELECT count(*) FROM audit WHERE id = amount + 1"),
            "T:count|D:2001|C:SELECT 1|Z:T");
}

TEST_F(LongListTest, ShowsATriggerTheRowsOfEarlierOnesWithoutACall) {
  const std::uint64_t call_count = get_statistics().call_count;
  run_commands(first_session, "UPDATE seats SET fare = 1");
  EXPECT_EQ(get_statistics().call_count, call_count);
  EXPECT_EQ(first_session.run_query("SELECT sum(amount) FROM audit"), "T:sum|D:6|C:SELECT 1|Z:T");
}

TEST_F(LongListTest, ShowsATriggerTheCommitsOfEarlierLockHolders) {
  pair.delay_worker_output(delayed_worker_index, 200ms);
  first_session.send_query("UPDATE seats SET fare = 1 WHERE id = 1");
  pair.loop.run_for(20ms);
  run_commands(second_session,
               "SELECT FROM seats WHERE id = 1 FOR UPDATE; INSERT INTO audit VALUES (9, 0)");
  EXPECT_EQ(first_session.wait_for_result(), "C:UPDATE 1|Z:T");
  EXPECT_EQ(first_session.run_query("SELECT sum(amount) FROM audit"), "T:sum|D:2|C:SELECT 1|Z:T");
}

TEST_F(LongListTest, UndoesAppliedPartsBeforeItWaits) {
  run_commands(second_session, "BEGIN; SELECT FROM legs WHERE id = 1990 FOR UPDATE");
  EXPECT_EQ(first_session.run_query("UPDATE legs SET fare = fare + 1"), "(waiting)");
  run_commands(second_session, "COMMIT");
  EXPECT_EQ(first_session.wait_for_result(), "C:UPDATE 2000|Z:T");
  EXPECT_EQ(first_session.run_query("SELECT sum(fare), (SELECT count(*) FROM audit) FROM legs"),
            "T:sum,count|D:2000,2001|C:SELECT 1|Z:T");
}

TEST_F(LongListTest, ReleasesTheRowsThatOnlyTheFirstRunLocked) {
  pair.delay_worker_output(delayed_worker_index, 200ms);
  first_session.send_query(
      "UPDATE legs SET fare = 1 WHERE id > (SELECT fare FROM seats WHERE id = 4)");
  pair.loop.run_for(20ms);
  run_commands(second_session, "UPDATE seats SET fare = 1000 WHERE id = 4");
  run_commands(second_session, "BEGIN; SELECT FROM legs WHERE id = 1990 FOR UPDATE");
  EXPECT_EQ(first_session.wait_for_result(), "(waiting)");
  run_commands(second_session, "SELECT FROM legs WHERE id = 1 FOR UPDATE NOWAIT; COMMIT");
  EXPECT_EQ(first_session.wait_for_result(), "C:UPDATE 1000|Z:T");
}

TEST_F(LongListTest, ReusesTheListOfAPartThatADuplicateRefused) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(first_session.run_query("INSERT INTO legs SELECT generate_series(5000, 2000, -1)"),
              "E:23505|Z:E");
    run_commands(first_session, "ROLLBACK AND CHAIN");
    EXPECT_EQ(first_session.run_query("INSERT INTO legs SELECT generate_series(2100, 0, -1)"),
              "E:23505|Z:E");
    run_commands(first_session, "ROLLBACK AND CHAIN");
  }
  EXPECT_EQ(first_session.run_query("SELECT count(*) FROM legs"), "T:count|D:2000|C:SELECT 1|Z:T");
}

TEST_F(LongListTest, RunsOnceAcrossATakeoverBetweenParts) {
  const std::uint64_t applied_count = get_statistics().applied_count;
  pair.delay_worker_output(delayed_worker_index, 1ms);
  first_session.send_query("UPDATE legs SET fare = fare + 1");
  for (int count = 0; count < 100'000 && get_statistics().applied_count < applied_count + 2;
       ++count)
    pair.loop.run_for(1us);
  ASSERT_EQ(get_statistics().applied_count, applied_count + 2);
  pair.take_over();
  EXPECT_EQ(first_session.wait_for_result(), "C:UPDATE 2000|Z:T");
  EXPECT_EQ(first_session.run_query("SELECT sum(fare), (SELECT count(*) FROM audit) FROM legs"),
            "T:sum,count|D:2000,2001|C:SELECT 1|Z:T");
}

TEST_F(LongListTest, EndsAnEndlessTriggerAtItsTimeout) {
  run_commands(first_session, R"(
      CREATE OR REPLACE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        WHILE NEW.id = 1990 LOOP INSERT INTO audit DEFAULT VALUES; END LOOP; RETURN NEW; END $$;
      COMMIT; SET statement_timeout = 5)");
  EXPECT_EQ(first_session.run_query("UPDATE legs SET fare = 1"), "E:57014|Z:I");
  EXPECT_EQ(second_session.run_query("SELECT sum(fare), (SELECT count(*) FROM audit) FROM legs"),
            "T:sum,count|D:0,1|C:SELECT 1|Z:I");
}

TEST_F(LongListTest, LeavesNoGapInASequenceIfAbandoned) {
  run_commands(first_session,
               "UPDATE legs SET fare = CASE WHEN id < 1990 THEN 1 ELSE length(set_config('a.b', "
               "'c', true)) END");
  EXPECT_EQ(first_session.run_query("SELECT count(*), max(id) FROM audit"),
            "T:count,max|D:2001,2001|C:SELECT 1|Z:T");
}

class SkipLockedListTest : public WriteListTest, public ::testing::WithParamInterface<const char*> {
 protected:
  void begin_transaction(TestSession& session) {
    run_commands(session, fmt::format("BEGIN ISOLATION LEVEL {}", GetParam()));
  }
  static std::string make_query(std::string_view order, std::string_view condition = "true") {
    return fmt::format("SELECT id FROM seats WHERE {} ORDER BY {} LIMIT 1 FOR UPDATE SKIP LOCKED",
                       condition, order);
  }
  static std::string make_result(int id) { return fmt::format("T:id|D:{}|C:SELECT 1|Z:T", id); }
};

TEST_P(SkipLockedListTest, PassesHeldRowsOnAWorkerInAnyOrder) {
  const std::pair<const char*, int> orders[] = {
      {"id", 1}, {"id DESC", 4}, {"code", 1}, {"code DESC", 4}, {"id + 1", 1}};
  for (const auto& [order, first_id] : orders) {
    SCOPED_TRACE(order);
    begin_transaction(first_session);
    begin_transaction(second_session);
    pair.loop.run_for(20ms);
    const WriteListStatistics before = get_statistics();
    EXPECT_EQ(first_session.run_query(make_query(order)), make_result(first_id));
    EXPECT_EQ(second_session.run_query(make_query(order)), make_result(2));
    pair.loop.run_for(20ms);
    EXPECT_EQ(first_session.run_query(make_query(order)), make_result(first_id));
    EXPECT_EQ(first_session.run_query("SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT"),
              "E:55P03|Z:E");
    EXPECT_EQ(get_statistics().refused_count, before.refused_count);
    EXPECT_EQ(get_statistics().call_count, before.call_count);
    // The error has released the first row.
    EXPECT_EQ(second_session.run_query(make_query(order)), make_result(first_id));
    run_commands(first_session, "ROLLBACK");
    run_commands(second_session, "ROLLBACK");
  }
}

TEST_P(SkipLockedListTest, FindsARowThatAnotherKindOfStatementHolds) {
  begin_transaction(first_session);
  begin_transaction(second_session);
  run_commands(first_session, "SELECT FROM seats WHERE id < 3 FOR UPDATE");
  const std::uint64_t call_count = get_statistics().call_count;
  EXPECT_EQ(second_session.run_query(make_query("id")), make_result(4));
  EXPECT_EQ(get_statistics().call_count, call_count);
}

TEST_P(SkipLockedListTest, GivesConcurrentListsDifferentRows) {
  begin_transaction(first_session);
  begin_transaction(second_session);
  const std::uint64_t refused_count = get_statistics().refused_count;
  pair.delay_worker_output(delayed_worker_index, 200ms);
  first_session.send_query(make_query("id"));
  pair.loop.run_for(20ms);
  EXPECT_EQ(second_session.run_query(make_query("id")), make_result(2));
  EXPECT_EQ(first_session.wait_for_result(), make_result(1));
  EXPECT_EQ(get_statistics().refused_count, refused_count);
}

TEST_P(SkipLockedListTest, TakesTheLastRowUnlessItIsReallyLocked) {
  begin_transaction(first_session);
  begin_transaction(second_session);
  pair.delay_worker_output(delayed_worker_index, 200ms);
  first_session.send_query(make_query("id", "id > 3"));
  pair.loop.run_for(20ms);
  EXPECT_EQ(second_session.run_query(make_query("id", "id > 3")), make_result(4));
  EXPECT_EQ(first_session.wait_for_result(), "T:id|C:SELECT 0|Z:T");
}

INSTANTIATE_TEST_SUITE_P(Levels, SkipLockedListTest,
                         ::testing::Values("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"));

}  // namespace
}  // namespace holdfast::testing
