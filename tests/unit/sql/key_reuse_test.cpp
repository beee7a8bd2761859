// Concurrent writes whose outcome differs from PostgreSQL's, so that no transcript can record it.

#include <gmock/gmock.h>

#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

using ::testing::StartsWith;

class KeyReuseTest : public SqlTest {
 protected:
  KeyReuseTest() {
    set_up_database(
        "CREATE TABLE ticket (id int PRIMARY KEY, seat int UNIQUE, gate int, state text);"
        "CREATE UNIQUE INDEX ON ticket (gate) WHERE state = 'held';"
        "INSERT INTO ticket VALUES (1, 1, 1, 'held'), (2, 2, 2, 'held')");
  }

  // Returns the outcome of `statement` in a transaction whose snapshot precedes `change`.
  std::string run_after_change(const std::string& change, const std::string& statement) {
    run_sql("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM ticket");
    EXPECT_FALSE(other.run_script(change).error.has_value()) << change;
    std::string outcome = run_sql(statement);
    run_sql("ROLLBACK");
    return outcome;
  }

  TestSession other{database};
  TestSession third{database};
};

TEST_F(KeyReuseTest, RepeatableReadCannotTakeAKeyThatItsSnapshotShowsInAnotherRow) {
  EXPECT_THAT(run_after_change("UPDATE ticket SET seat = 3 WHERE id = 1",
                               "UPDATE ticket SET seat = 1 WHERE id = 2"),
              StartsWith("ERROR 40001"));
  EXPECT_THAT(
      run_after_change("UPDATE ticket SET state = 'paid' WHERE id = 1",
                       "INSERT INTO ticket VALUES (3, 9, 1, 'held') ON CONFLICT DO NOTHING"),
      StartsWith("ERROR 40001"));
  EXPECT_THAT(run_after_change("DELETE FROM ticket WHERE id = 1", "INSERT INTO ticket VALUES (1)"),
              StartsWith("ERROR 40001"));
}

TEST_F(KeyReuseTest, RepeatableReadCannotCascadeIntoATableWhoseDefinitionChanged) {
  set_up_database(
      "CREATE TABLE bag (id int PRIMARY KEY REFERENCES ticket ON DELETE CASCADE);"
      "CREATE TABLE tag (bag_id int REFERENCES bag ON DELETE CASCADE, code int);"
      "CREATE INDEX tag_code ON tag (code); INSERT INTO bag VALUES (1); INSERT INTO tag VALUES (1, "
      "1)");
  EXPECT_THAT(run_after_change("DROP INDEX tag_code", "DELETE FROM ticket WHERE id = 1"),
              StartsWith("ERROR 40001"));
}

TEST_F(KeyReuseTest, ASnapshotReadsLiteralsOfAnEnumTypeThatWasDroppedSince) {
  set_up_database(
      "CREATE TYPE class AS ENUM ('first'); CREATE TABLE coach (class class);"
      "INSERT INTO coach VALUES ('first')");
  run_sql("BEGIN READ ONLY; SELECT count(*) FROM ticket");
  EXPECT_EQ(other.run_sql("DROP TABLE coach; DROP TYPE class"), "DROP TYPE");
  EXPECT_EQ(run_sql("SELECT count(*) FROM coach WHERE class = 'first'"), "1");
}

TEST_F(KeyReuseTest, SerializableDoNothingKeepsTheConflictOfAPartialIndex) {
  EXPECT_EQ(run_sql("BEGIN; INSERT INTO ticket VALUES (3, 3, 1, 'held') ON CONFLICT DO NOTHING"),
            "INSERT 0 0");
  other.default_isolation_level = IsolationLevel::kReadCommitted;
  EXPECT_EQ(other.run_sql("UPDATE ticket SET state = 'held' WHERE id = 1"), "UPDATE 1");
  other.start_script("UPDATE ticket SET state = 'void' WHERE id = 1");
  EXPECT_TRUE(other.is_waiting());
  run_sql("COMMIT");
  EXPECT_EQ(other.finish_sql(), "UPDATE 1");
}

TEST_F(KeyReuseTest, SerializableInsertsOfAKeyThatIsDeletedMeanwhileDoNotDeadlock) {
  const auto race_inserts = [this](const std::string& insert) {
    run_sql("BEGIN; SELECT FROM ticket WHERE id = 1 FOR UPDATE");
    other.start_script(insert);
    third.start_script(insert);
    run_sql("DELETE FROM ticket WHERE id = 1; COMMIT");
    EXPECT_EQ(other.finish_sql(), "INSERT 0 1");
    return third.finish_sql();
  };
  EXPECT_THAT(race_inserts("INSERT INTO ticket VALUES (1, 1)"), StartsWith("ERROR 23505"));
  EXPECT_EQ(race_inserts("INSERT INTO ticket VALUES (1, 1) ON CONFLICT DO NOTHING"), "INSERT 0 0");
  EXPECT_EQ(race_inserts("INSERT INTO ticket VALUES (1, 1) ON CONFLICT (seat) DO NOTHING"),
            "INSERT 0 0");
}

TEST_F(KeyReuseTest, AnUpsertThatFindsADuplicateAfterAWaitKeepsNoLockOnTheKey) {
  third.default_isolation_level = IsolationLevel::kReadCommitted;
  run_sql("BEGIN; SELECT FROM ticket WHERE seat = 7");
  other.start_script("INSERT INTO ticket VALUES (3, 7)");
  third.start_script("BEGIN; INSERT INTO ticket VALUES (4, 7) ON CONFLICT (seat) DO NOTHING");
  run_sql("COMMIT");
  EXPECT_EQ(other.finish_sql(), "INSERT 0 1");
  EXPECT_EQ(third.finish_sql(), "INSERT 0 0");
  other.start_script("DELETE FROM ticket WHERE id = 3");
  EXPECT_FALSE(other.is_waiting());
  third.run_sql("COMMIT");
  EXPECT_EQ(other.finish_sql(), "DELETE 1");
}

TEST_F(KeyReuseTest, SerializableSkipLockedAboveAJoinReturnsARowWhoseEntryMovesOnce) {
  set_up_database(
      "CREATE TABLE job (id int PRIMARY KEY, priority int, ticket_id int);"
      "CREATE INDEX ON job (priority);"
      "INSERT INTO ticket SELECT id, id FROM generate_series(3, 1000) id;"
      "INSERT INTO job SELECT id, 100 * id, id FROM ticket");
  run_sql(
      "BEGIN; UPDATE ticket SET seat = 0 WHERE id = 1; UPDATE job SET priority = 150 WHERE id = 1");
  other.start_script(
      "SELECT job.id, priority FROM job JOIN ticket ON ticket.id = ticket_id"
      " WHERE priority BETWEEN 100 AND 160 FOR UPDATE OF job SKIP LOCKED");
  EXPECT_TRUE(other.is_waiting());
  run_sql("COMMIT");
  EXPECT_EQ(other.finish_sql(), "1|150");
}

}  // namespace
}  // namespace holdfast::sql
