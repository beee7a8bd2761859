// Index changes beside transactions that always overlap.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

class ConcurrentIndexTest : public ::testing::TestWithParam<const char*> {
 protected:
  ConcurrentIndexTest() {
    run_commands(administrator,
                 "CREATE TABLE seats (id int PRIMARY KEY, code int);"
                 "INSERT INTO seats SELECT n, n FROM generate_series(1, 500) n");
  }

  static void run_commands(TestSession& session, std::string_view text) {
    const std::string result = session.run_query(text);
    ASSERT_TRUE(result.find("E:") == std::string::npos && result != "(waiting)") << result;
  }
  static void begin_transaction(TestSession& session, std::string_view text) {
    run_commands(session, fmt::format("BEGIN ISOLATION LEVEL {}; {}", GetParam(), text));
  }
  // Runs `statement` to its end, while `writer` begins a transaction with `text` and keeps it open.
  void run_beside_writer(std::string_view statement, std::string_view text) {
    begin_transaction(other, "UPDATE seats SET code = -500 WHERE id = 500");
    ASSERT_EQ(administrator.run_query(statement), "(waiting)");
    begin_transaction(writer, text);
    run_commands(other, "COMMIT");
    ASSERT_TRUE(administrator.wait_for_result().ends_with("INDEX|Z:I"));
  }
  void check_table() {
    run_commands(administrator, "SELECT holdfast_check_table('seats')");
    pair.loop.run_for(1s);
    EXPECT_TRUE(pair.are_digests_equal());
  }

  static constexpr std::string_view kBuild =
      "CREATE UNIQUE INDEX CONCURRENTLY by_code ON seats (code)";

  EnginePair pair;
  TestSession administrator{pair};
  TestSession writer{pair};
  TestSession other{pair};
};

TEST_P(ConcurrentIndexTest, OpenWriterAddsItsRowsWhenItCommits) {
  run_beside_writer(
      kBuild,
      "UPDATE seats SET code = 3 - code WHERE id <= 2; DELETE FROM seats WHERE id = 3;"
      "INSERT INTO seats SELECT n, n FROM generate_series(1000, 6000) n");
  pair.take_over();
  run_commands(writer, "COMMIT");
  check_table();
}

TEST_P(ConcurrentIndexTest, OpenWriterKeepsReadingAndWritingItsRows) {
  run_beside_writer(kBuild, "UPDATE seats SET code = 900 WHERE id = 1; SAVEPOINT first");
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(writer.run_query("SELECT id FROM seats WHERE code = 900"), "T:id|D:1|C:SELECT 1|Z:T");
    run_commands(writer, "INSERT INTO seats VALUES (901, 1); ROLLBACK TO first");
    if (count == 1) pair.take_over();
  }
  run_commands(writer, "COMMIT");
  check_table();
}

TEST_P(ConcurrentIndexTest, StatementThatWaitsDuringTheBuildKeepsTheIndexComplete) {
  TestSession waiter(pair);
  begin_transaction(other, "DELETE FROM seats WHERE id = 9");
  ASSERT_EQ(administrator.run_query(kBuild), "(waiting)");
  begin_transaction(writer, "UPDATE seats SET code = 900 WHERE id = 1");
  begin_transaction(waiter, "");
  ASSERT_EQ(waiter.run_query("UPDATE seats SET code = 901 WHERE id = 1"), "(waiting)");
  run_commands(other, "COMMIT");
  ASSERT_EQ(administrator.wait_for_result(), "C:CREATE INDEX|Z:I");
  run_commands(writer, "ROLLBACK");
  EXPECT_EQ(waiter.wait_for_result(), "C:UPDATE 1|Z:T");
  run_commands(waiter, "COMMIT");
  check_table();
}

TEST_P(ConcurrentIndexTest, WriterThatStartsDuringTheBuildsCommitIsMarked) {
  begin_transaction(other, "DELETE FROM seats WHERE id = 9");
  ASSERT_EQ(administrator.run_query(kBuild), "(waiting)");
  begin_transaction(writer, "DELETE FROM seats WHERE id = 1");
  pair.is_publication_enabled = false;
  run_commands(other, "ROLLBACK");
  ASSERT_EQ(administrator.wait_for_result(), "(waiting)");
  begin_transaction(other, "INSERT INTO seats VALUES (900, 900)");
  ASSERT_EQ(other.run_query("COMMIT"), "(waiting)");
  pair.is_publication_enabled = true;
  run_commands(writer, "ROLLBACK");
  EXPECT_EQ(administrator.wait_for_result(), "C:CREATE INDEX|Z:I");
  EXPECT_EQ(other.wait_for_result(), "C:COMMIT|Z:I");
  check_table();
}

TEST_P(ConcurrentIndexTest, DuplicateOfAnOpenWriterFailsItsCommit) {
  run_beside_writer(kBuild, "UPDATE seats SET code = 2 WHERE id = 1");
  EXPECT_EQ(writer.run_query("COMMIT"), "E:23505|Z:I");
  check_table();
}

TEST_P(ConcurrentIndexTest, BuildWaitsForAPreparedWriter) {
  begin_transaction(other, "DELETE FROM seats WHERE id = 9");
  ASSERT_EQ(administrator.run_query(kBuild), "(waiting)");
  begin_transaction(writer, "DELETE FROM seats WHERE id = 1; PREPARE TRANSACTION 'sale'");
  run_commands(other, "COMMIT");
  ASSERT_EQ(administrator.wait_for_result(), "(waiting)");
  run_commands(other, "COMMIT PREPARED 'sale'");
  ASSERT_EQ(administrator.wait_for_result(), "C:CREATE INDEX|Z:I");
  check_table();
}

TEST_P(ConcurrentIndexTest, DropLeavesOpenAndWaitingWritersAlone) {
  run_commands(administrator, "CREATE INDEX by_code ON seats (code)");
  TestSession waiter(pair);
  begin_transaction(other, "DELETE FROM seats WHERE id = 9");
  ASSERT_EQ(administrator.run_query("DROP INDEX CONCURRENTLY by_code"), "(waiting)");
  begin_transaction(writer, "UPDATE seats SET code = 900 WHERE id = 1");
  begin_transaction(waiter, "");
  ASSERT_EQ(waiter.run_query("UPDATE seats SET code = 901 WHERE id = 1"), "(waiting)");
  run_commands(other, "COMMIT");
  ASSERT_EQ(administrator.wait_for_result(), "C:DROP INDEX|Z:I");
  pair.loop.run_for(1s);
  EXPECT_EQ(writer.run_query("UPDATE seats SET code = 7 WHERE code = 900"), "C:UPDATE 1|Z:T");
  run_commands(writer, "ROLLBACK");
  EXPECT_EQ(waiter.wait_for_result(), "C:UPDATE 1|Z:T");
  run_commands(waiter, "COMMIT");
  check_table();
}

TEST_P(ConcurrentIndexTest, DropWaitsForALockingCursorOfTheIndex) {
  run_commands(administrator, "CREATE INDEX by_code ON seats (code)");
  begin_transaction(other, "DELETE FROM seats WHERE id = 9");
  ASSERT_EQ(administrator.run_query("DROP INDEX CONCURRENTLY by_code"), "(waiting)");
  run_commands(writer, "BEGIN; DECLARE rows CURSOR FOR SELECT id FROM seats WHERE code = 5");
  run_commands(other, "COMMIT");
  EXPECT_EQ(administrator.wait_for_result(), "(waiting)");
  EXPECT_EQ(writer.run_query("FETCH rows; COMMIT"), "T:id|D:5|C:FETCH 1|C:COMMIT|Z:I");
  EXPECT_EQ(administrator.wait_for_result(), "C:DROP INDEX|Z:I");
}

INSTANTIATE_TEST_SUITE_P(Levels, ConcurrentIndexTest,
                         ::testing::Values("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"));

}  // namespace
}  // namespace holdfast::testing
