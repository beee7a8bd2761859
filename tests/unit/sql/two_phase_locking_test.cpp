#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

class TwoPhaseLockingTest : public SqlTest {
 protected:
  void SetUp() override {
    set_up_database(R"(
        CREATE TABLE seats (coach int, seat int, owner int, note text, PRIMARY KEY (coach, seat));
        CREATE INDEX ON seats (owner);
        INSERT INTO seats SELECT 1 + i / 300, i % 300 * 10, i FROM generate_series(0, 899) i;
        BEGIN)");
  }

  // Returns whether `statement` of another transaction has to wait. It leaves no effect.
  bool is_blocked(const std::string& statement) {
    other.start_script("BEGIN; " + statement);
    const bool is_waiting = other.is_waiting();
    if (is_waiting) other.get_interrupts().raise_error({.sqlstate = sqlstate::kQueryCanceled});
    const QueryResult result = other.finish_script();
    EXPECT_EQ(result.error.has_value(), is_waiting) << result.format_outcome();
    other.run_sql("ROLLBACK");
    return is_waiting;
  }

  std::size_t get_lock_memory_size() {
    return database.transactions->locks.get_memory_size(session.get_id());
  }

  TestSession other{database};
};

TEST_F(TwoPhaseLockingTest, ARangeReadLocksItsPredicateAndNoNeighbour) {
  EXPECT_EQ(run_sql("SELECT count(*) FROM seats WHERE coach = 2 AND seat > 10 AND seat <= 35"),
            "2");
  EXPECT_TRUE(is_blocked("INSERT INTO seats VALUES (2, 11)"));
  EXPECT_TRUE(is_blocked("INSERT INTO seats VALUES (2, 35)"));
  EXPECT_TRUE(is_blocked("UPDATE seats SET note = 'x' WHERE coach = 2 AND seat = 20"));
  EXPECT_FALSE(is_blocked("INSERT INTO seats VALUES (2, 36)"));
  EXPECT_FALSE(is_blocked("DELETE FROM seats WHERE coach = 2 AND seat IN (10, 40)"));
  EXPECT_FALSE(is_blocked("SELECT * FROM seats WHERE coach = 2"));
}

TEST_F(TwoPhaseLockingTest, ALookupLocksAnAbsentKey) {
  EXPECT_EQ(run_sql("SELECT * FROM seats WHERE coach = 2 AND seat = 5"), "");
  EXPECT_TRUE(is_blocked("INSERT INTO seats VALUES (2, 5)"));
  EXPECT_FALSE(is_blocked("INSERT INTO seats VALUES (2, 6)"));
}

TEST_F(TwoPhaseLockingTest, ManyAlternativeRangesLockOnlyTheirOwnKeys) {
  std::string condition = "coach = 1 AND seat BETWEEN 0 AND 5";
  for (int seat = 20; seat < 800; seat += 20) {
    condition += " OR coach = 1 AND seat BETWEEN " + std::to_string(seat) + " AND " +
                 std::to_string(seat + 5);
  }
  EXPECT_EQ(
      session.run_script("SELECT * FROM seats WHERE " + condition + " FOR UPDATE").rows.size(), 40);
  EXPECT_TRUE(is_blocked("INSERT INTO seats VALUES (1, 785)"));
  EXPECT_FALSE(is_blocked("DELETE FROM seats WHERE coach = 1 AND seat = 10"));
}

TEST_F(TwoPhaseLockingTest, ARowListLocksOnlyItsOwnKeys) {
  for (const int pair_count : {2, 33, 500}) {
    SCOPED_TRACE(pair_count);
    std::string pairs = "(1, 0)";
    for (int index = 1; index < pair_count; ++index) {
      pairs += ", (" + std::to_string(1 + index % 2) + ", " + std::to_string(index * 10) + ")";
    }
    const QueryResult result = session.run_script("SELECT * FROM seats WHERE (coach, seat) IN (" +
                                                  pairs + ") ORDER BY coach, seat FOR UPDATE");
    EXPECT_EQ(result.rows.size(), std::min(pair_count, 300));
    EXPECT_TRUE(is_blocked("DELETE FROM seats WHERE coach = 2 AND seat = 10"));
    EXPECT_FALSE(is_blocked("DELETE FROM seats WHERE coach = 1 AND seat = 10"));
    EXPECT_FALSE(is_blocked("INSERT INTO seats VALUES (1, 5)"));
    run_sql("ROLLBACK; BEGIN");
  }
}

TEST_F(TwoPhaseLockingTest, AnIndexReadLocksTheIndexRangeAndItsRows) {
  EXPECT_EQ(run_sql("SELECT seat, note FROM seats WHERE owner = 7"), "70|NULL");
  EXPECT_TRUE(is_blocked("UPDATE seats SET note = 'x' WHERE coach = 1 AND seat = 70"));
  EXPECT_TRUE(is_blocked("UPDATE seats SET owner = 7 WHERE coach = 3 AND seat = 0"));
  EXPECT_FALSE(is_blocked("UPDATE seats SET owner = 8 WHERE coach = 3 AND seat = 0"));
}

TEST_F(TwoPhaseLockingTest, AReadWaitsForAnUncommittedInsertButASnapshotDoesNot) {
  EXPECT_EQ(run_sql("INSERT INTO seats VALUES (4, 0)"), "INSERT 0 1");
  EXPECT_EQ(other.run_sql("SELECT count(*) FROM seats WHERE coach = 4"), "0");
  other.start_script("BEGIN; SELECT count(*) FROM seats WHERE coach = 4");
  EXPECT_TRUE(other.is_waiting());
  run_sql("COMMIT");
  EXPECT_EQ(other.finish_sql(), "1");
}

TEST_F(TwoPhaseLockingTest, ALockingCursorHoldsOneIntervalFromItsFirstFetch) {
  run_sql(
      "DECLARE c CURSOR FOR SELECT seat FROM seats WHERE coach = 2 AND seat < 2500 "
      "ORDER BY seat FOR UPDATE");
  EXPECT_EQ(run_sql("FETCH 1 FROM c"), "0");
  const std::size_t memory_size = get_lock_memory_size();
  EXPECT_TRUE(is_blocked("SELECT * FROM seats WHERE coach = 2 AND seat = 2490"));
  EXPECT_FALSE(is_blocked("SELECT * FROM seats WHERE coach = 2 AND seat = 2500 FOR UPDATE"));
  EXPECT_EQ(session.run_script("FETCH ALL FROM c").rows.size(), 249);
  EXPECT_EQ(get_lock_memory_size(), memory_size);
}

TEST_F(TwoPhaseLockingTest, UpdatesOfOneRowQueueWithoutAnUpgradeDeadlock) {
  const std::string update = "UPDATE seats SET owner = owner + 1 WHERE coach = 1 AND seat = 0";
  TestSession third(database);
  run_sql("SELECT * FROM seats WHERE coach = 1 AND seat = 0");
  other.start_script(update);
  third.start_script(update + " RETURNING owner");
  run_sql("COMMIT");
  EXPECT_EQ(other.finish_sql(), "UPDATE 1");
  EXPECT_EQ(third.finish_sql(), "2");
}

TEST_F(TwoPhaseLockingTest, WriteSkewEndsInADeadlock) {
  const std::string count = "SELECT count(*) FROM seats WHERE coach = 9";
  run_sql(count);
  other.run_sql("BEGIN; " + count);
  other.start_script("INSERT INTO seats VALUES (9, 1)");
  EXPECT_EQ(get_sql_error("INSERT INTO seats VALUES (9, 2)").sqlstate, sqlstate::kDeadlockDetected);
  run_sql("ROLLBACK");
  EXPECT_EQ(other.finish_sql(), "INSERT 0 1");
}

TEST_F(TwoPhaseLockingTest, SkipLockedLocksOnlyTheRowsThatItReturns) {
  const std::string query =
      "SELECT seat FROM seats WHERE coach = 1 AND seat % 20 = 10 ORDER BY seat LIMIT 2 "
      "FOR UPDATE SKIP LOCKED";
  EXPECT_EQ(run_sql(query), "10\n30");
  EXPECT_EQ(other.run_sql(query), "50\n70");
  EXPECT_FALSE(is_blocked("DELETE FROM seats WHERE coach = 1 AND seat IN (0, 20, 40, 50)"));
  EXPECT_FALSE(is_blocked("INSERT INTO seats VALUES (1, 15)"));
}

TEST_F(TwoPhaseLockingTest, NoWaitFailsOnALockedRowAndOnAnUncommittedInsert) {
  const std::string expected_error =
      "ERROR 55P03: could not obtain lock on row in relation \"seats\"";
  run_sql("SELECT * FROM seats WHERE coach = 1 AND seat = 0; INSERT INTO seats VALUES (2, 5)");
  for (const std::string condition : {"coach = 1", "coach = 2", "coach = 2 AND seat = 5"}) {
    other.start_script("SELECT * FROM seats WHERE " + condition + " FOR UPDATE NOWAIT");
    EXPECT_EQ(other.finish_sql(), expected_error) << condition;
  }
}

TEST_F(TwoPhaseLockingTest, AFailedInsertKeepsTheDuplicateFromBeingRemoved) {
  EXPECT_EQ(get_sql_error("INSERT INTO seats VALUES (1, 0)").sqlstate, sqlstate::kUniqueViolation);
  EXPECT_EQ(run_sql("INSERT INTO seats VALUES (1, 10) ON CONFLICT DO NOTHING"), "INSERT 0 0");
  EXPECT_TRUE(is_blocked("DELETE FROM seats WHERE coach = 1 AND seat = 0"));
  EXPECT_TRUE(is_blocked("DELETE FROM seats WHERE coach = 1 AND seat = 10"));
}

}  // namespace
}  // namespace holdfast::sql
