// Large reads of serializable transactions beside writers.

#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kReport = "SELECT sum(fare) FROM seats";

// The parameter is the seed, which decides the number of workers.
class SnapshotPhaseTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  SnapshotPhaseTest() {
    writer.send_query(
        "CREATE TABLE seats (id int PRIMARY KEY, fare int);"
        "CREATE TABLE totals (id int PRIMARY KEY, total int); INSERT INTO totals VALUES (1, 0);"
        "INSERT INTO seats SELECT generate_series(1, 20000), 1");
    EXPECT_TRUE(writer.wait_for_result(60s).ends_with("20000|Z:I"));
    reader.run_query("BEGIN");
  }

  EnginePair pair{GetParam()};
  TestSession reader{pair};
  TestSession writer{pair};
};

TEST_P(SnapshotPhaseTest, ReportNeitherWaitsNorBlocksAndSeesOneSnapshot) {
  writer.run_query("BEGIN; UPDATE seats SET fare = 2 WHERE id = 7; UPDATE totals SET total = 1");
  EXPECT_EQ(reader.run_query(kReport), "T:sum|D:20000|C:SELECT 1|Z:T");
  EXPECT_EQ(writer.run_query("DELETE FROM seats WHERE id < 5; COMMIT"), "C:DELETE 4|C:COMMIT|Z:I");
  pair.take_over();
  pair.loop.run_for(2s);
  EXPECT_EQ(reader.run_query(kReport), "T:sum|D:20000|C:SELECT 1|Z:T");
  EXPECT_EQ(reader.run_query("SELECT total FROM totals WHERE id = 1"),
            "T:total|D:0|C:SELECT 1|Z:T");
  pair.take_over();
  EXPECT_EQ(reader.run_query("COMMIT"), "C:COMMIT|Z:I");
}

TEST_P(SnapshotPhaseTest, WriteAfterAChangeFailsAndItsRetryTakesLocks) {
  for (const char* change :
       {"UPDATE seats SET fare = 2 WHERE id = 7", "DELETE FROM seats WHERE id = 8",
        "INSERT INTO seats VALUES (30000, 1)", "INSERT INTO totals VALUES (2)"}) {
    SCOPED_TRACE(change);
    reader.run_query(kReport);
    reader.run_query("SELECT FROM totals WHERE id = 2; SAVEPOINT first");
    EXPECT_TRUE(writer.run_query(change).ends_with("1|Z:I"));
    EXPECT_EQ(reader.run_query("UPDATE totals SET total = 5"), "E:40001|Z:E");
    EXPECT_EQ(reader.run_query("ROLLBACK TO first; SELECT FROM totals FOR SHARE"),
              "C:ROLLBACK|E:40001|Z:E");
    reader.run_query("ROLLBACK; BEGIN");
    reader.run_query(kReport);
    EXPECT_EQ(writer.run_query("UPDATE seats SET fare = 3 WHERE id = 9"), "(waiting)");
    EXPECT_EQ(reader.run_query("UPDATE totals SET total = 5 WHERE id = 1; COMMIT; BEGIN"),
              "C:UPDATE 1|C:COMMIT|C:BEGIN|Z:T");
    EXPECT_EQ(writer.wait_for_result(), "C:UPDATE 1|Z:I");
  }
}

TEST_P(SnapshotPhaseTest, WriteLocksWhatWasReadAndThenReadsTheLatestRows) {
  reader.run_query("SELECT sum(fare) FROM seats WHERE id > 100");
  EXPECT_EQ(writer.run_query("UPDATE seats SET fare = 2 WHERE id = 7"), "C:UPDATE 1|Z:I");
  EXPECT_EQ(writer.run_query("BEGIN; INSERT INTO seats VALUES (30000)"),
            "C:BEGIN|C:INSERT 0 1|Z:T");
  pair.take_over();
  EXPECT_EQ(reader.run_query("UPDATE totals SET total = 5"), "(waiting)");
  writer.run_query("ROLLBACK");
  EXPECT_EQ(reader.wait_for_result(), "C:UPDATE 1|Z:T");
  EXPECT_EQ(reader.run_query("SELECT fare FROM seats WHERE id = 7"), "T:fare|D:2|C:SELECT 1|Z:T");
  EXPECT_EQ(writer.run_query("DELETE FROM seats WHERE id = 200"), "(waiting)");
}

TEST_P(SnapshotPhaseTest, CursorKeepsTheSnapshot) {
  reader.run_query("DECLARE rows CURSOR FOR SELECT fare FROM seats; FETCH rows");
  EXPECT_EQ(writer.run_query("UPDATE seats SET fare = 2 WHERE id = 9001"), "C:UPDATE 1|Z:I");
  pair.take_over();
  EXPECT_EQ(reader.run_query("MOVE 8999 rows; FETCH rows"), "C:MOVE 8999|T:fare|D:1|C:FETCH 1|Z:T");
}

TEST_P(SnapshotPhaseTest, InvertedIndexIsSearchedInTheSnapshot) {
  writer.send_query(
      "CREATE TABLE routes AS SELECT n AS id, ARRAY[n] AS stops FROM generate_series(1, 3000) n;"
      "CREATE INDEX ON routes USING gin (stops)");
  EXPECT_TRUE(writer.wait_for_result(60s).ends_with("INDEX|Z:I"));
  reader.run_query(kReport);
  EXPECT_EQ(writer.run_query("DELETE FROM routes WHERE id = 7"), "C:DELETE 1|Z:I");
  EXPECT_EQ(reader.run_query("SELECT id FROM routes WHERE stops @> '{7}'"),
            "T:id|D:7|C:SELECT 1|Z:T");
}

TEST_P(SnapshotPhaseTest, PreparedTransactionIsValidated) {
  reader.run_query(kReport);
  EXPECT_EQ(writer.run_query("UPDATE seats SET fare = 2 WHERE id = 7"), "C:UPDATE 1|Z:I");
  EXPECT_EQ(reader.run_query("PREPARE TRANSACTION 'report'"), "E:40001|Z:I");
}

TEST_P(SnapshotPhaseTest, RefusesATableThatWasRewrittenAfterTheSnapshot) {
  reader.run_query(kReport);
  EXPECT_EQ(writer.run_query("ALTER TABLE totals ALTER total TYPE text"), "C:ALTER TABLE|Z:I");
  EXPECT_EQ(reader.run_query("SELECT * FROM totals"), "E:40001|Z:E");
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutWorkers, SnapshotPhaseTest, ::testing::Values(1, 3));

}  // namespace
}  // namespace holdfast::testing
