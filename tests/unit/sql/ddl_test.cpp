// DDL behaviour that differs from PostgreSQL's, or that its transcripts cannot show.

#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

using DdlTest = SqlTest;

TEST_F(DdlTest, BuildsIndexesLargerThanTheMemoryLimit) {
  set_up_database(
      "CREATE TABLE t (a int, b text);"
      "INSERT INTO t SELECT n * 7919 % 50000, n * 31 % 50000 FROM generate_series(1, 50000) n");
  session.memory_limit = std::size_t{512} << 10;
  set_up_database("ALTER TABLE t ADD PRIMARY KEY (a); CREATE UNIQUE INDEX ON t (b)");
  EXPECT_EQ(run_sql("SELECT count(*), sum(a) FROM t WHERE b >= ''"), "50000|1249975000");
  EXPECT_EQ(run_sql("SELECT a FROM t WHERE b = '31'"), "7919");
}

TEST_F(DdlTest, OldSnapshotReadsTheDefinitionsAndRowsOfItsTime) {
  set_up_database("CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 10), (2, 20)");
  TestSession reader(database);
  reader.run_sql("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  set_up_database(
      "DELETE FROM t WHERE a = 1; CREATE INDEX ON t (b); ALTER TABLE t ADD PRIMARY KEY (a)");
  EXPECT_EQ(reader.run_sql("SELECT a FROM t WHERE b = 10"), "1");
  EXPECT_EQ(reader.run_script("INSERT INTO t VALUES (3, 30)").error->sqlstate.code, "40001");
  EXPECT_EQ(reader.run_script("ALTER TABLE t ADD c int").error->sqlstate.code, "40001");
}

TEST_F(DdlTest, IndexBuildFailsIfItsSnapshotIsOutdated) {
  set_up_database("CREATE TABLE t (a int); INSERT INTO t VALUES (1), (2), (3)");
  for (const char* change : {"DELETE FROM t WHERE a = 1", "UPDATE t SET a = 9 WHERE a = 2"}) {
    TestSession builder(database);
    builder.run_sql("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    set_up_database(change);
    EXPECT_EQ(builder.run_script("CREATE INDEX ON t (a)").error->sqlstate.code, "40001") << change;
    builder.run_sql("ROLLBACK");
  }
}

TEST_F(DdlTest, ConcurrentIndexBuildsKeepBothIndexes) {
  set_up_database("CREATE TABLE t (a int, b int); BEGIN; CREATE INDEX ON t (a)");
  TestSession other(database);
  other.start_script("CREATE INDEX ON t (b)");
  EXPECT_TRUE(other.is_waiting());
  set_up_database("COMMIT");
  EXPECT_EQ(other.finish_sql(), "CREATE INDEX");
  EXPECT_EQ(run_sql("SELECT indexname FROM pg_indexes ORDER BY 1"), "t_a_idx\nt_b_idx");
}

TEST_F(DdlTest, ConcurrentCreationsOfOneNameCreateOneTable) {
  set_up_database("BEGIN; CREATE TABLE t (a int)");
  TestSession plain(database);
  TestSession conditional(database);
  plain.start_script("CREATE TABLE t (b int)");
  conditional.start_script("CREATE TABLE IF NOT EXISTS t (c int)");
  set_up_database("COMMIT");
  EXPECT_EQ(plain.finish_sql(), "ERROR 42P07: relation \"t\" already exists");
  EXPECT_EQ(conditional.finish_sql(), "CREATE TABLE");
  EXPECT_EQ(run_sql("SELECT count(a) FROM t"), "0");
}

TEST_F(DdlTest, RejectsDefaultOfAnotherType) {
  EXPECT_EQ(get_sql_error("CREATE TABLE t (a int DEFAULT true)").sqlstate.code, "42804");
}

TEST_F(DdlTest, StoredLiteralsKeepTheTimeZoneOfTheirCreation) {
  session.format_settings.time_zone = find_time_zone("+2")->time_zone;
  set_up_database(
      "CREATE TABLE t (a timestamptz DEFAULT '2030-01-01' CHECK (a >= '2030-01-01'),"
      "                b timestamptz DEFAULT '2030-01-01'::timestamptz);"
      "CREATE UNIQUE INDEX ON t (a) WHERE a <= '2030-01-01'");
  session.format_settings = {};
  EXPECT_EQ(run_sql("INSERT INTO t DEFAULT VALUES RETURNING *"),
            "2029-12-31 22:00:00+00|2029-12-31 22:00:00+00");
  EXPECT_EQ(run_sql("INSERT INTO t VALUES ('2030-01-01'), ('2030-01-01')"), "INSERT 0 2");
}

TEST_F(DdlTest, RecursiveViewFailsAndCanBeDropped) {
  set_up_database("CREATE VIEW v AS SELECT 1 AS a; CREATE OR REPLACE VIEW v AS SELECT a FROM v");
  EXPECT_EQ(get_sql_error("SELECT * FROM v").sqlstate.code, "42P17");
  EXPECT_EQ(run_sql("DROP VIEW v"), "DROP VIEW");
}

TEST_F(DdlTest, RefusesTypeChangeOfKeyWithPendingChecks) {
  set_up_database(
      "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int REFERENCES t INITIALLY "
      "DEFERRED);"
      "BEGIN; INSERT INTO u VALUES (1)");
  EXPECT_EQ(get_sql_error("ALTER TABLE t ALTER id TYPE bigint").sqlstate.code, "55006");
}

}  // namespace
}  // namespace holdfast::sql
