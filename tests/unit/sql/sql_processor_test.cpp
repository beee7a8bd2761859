// The caches, resumption and resource limits of the SQL processor.

#include <fmt/format.h>

#include <numeric>

#include "sql/cache/literal_scanner.h"
#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

class SqlProcessorTest : public SqlTest {
 protected:
  void SetUp() override {
    set_up_database(R"(
        CREATE TABLE t (id int PRIMARY KEY, n int, v text);
        INSERT INTO t SELECT i, -i, 'v' || i FROM generate_series(1, 1000) i)");
  }

  CacheStatistics get_statistics() { return database.processor->get_cache_statistics(); }

  TestSession other{database};
};

TEST(LiteralScannerTest, GivesEqualShapesOnlyToLiteralsOfOneClass) {
  const auto get_shape = [](std::string_view text) {
    ScannedStatement scanned;
    EXPECT_TRUE(scan_literals(text, scanned)) << text;
    return scanned.shape;
  };
  EXPECT_EQ(get_shape("SELECT 1, 'a', 1.5"), get_shape(" SELECT 22, 'b''; --', 2e-3 ;\n"));
  EXPECT_NE(get_shape("SELECT 1"), get_shape("SELECT 3000000000"));
  EXPECT_NE(get_shape("SELECT 3000000000"), get_shape("SELECT 30000000000000000000"));
  EXPECT_NE(get_shape("SELECT 1"), get_shape("SELECT '1'"));
  EXPECT_NE(get_shape("SELECT t1"), get_shape("SELECT t2"));
  EXPECT_NE(get_shape("SELECT $1"), get_shape("SELECT $2"));
  EXPECT_NE(get_shape("SELECT \"a 1\""), get_shape("SELECT \"a 2\""));
}

TEST(LiteralScannerTest, DeclinesWhatOnlyTheLexerShouldDecide) {
  for (const std::string_view text :
       {"", ";", "SELECT 1; SELECT 2", "SELECT 1 -- 2", "SELECT /* /* 1 */ */", "SELECT /* /*/ 1",
        "SELECT /*/ 1", "SELECT $$1$$", "SELECT E'\\''", "SELECT U&'a'", "SELECT 'a'\n'b'",
        "SELECT 'a", "SELECT 1a", "SELECT 1e", "SELECT 1..2", "SELECT 2147483648"}) {
    ScannedStatement scanned;
    EXPECT_FALSE(scan_literals(text, scanned)) << text;
  }
}

TEST_F(SqlProcessorTest, ParsesAndPlansOnceForAllLiteralsOfAStatement) {
  const CacheStatistics before = get_statistics();
  for (int id = 1; id <= 20; ++id) {
    EXPECT_EQ(run_sql(fmt::format(
                  "UPDATE t SET n = n + -{0}, v = 'it''s {0}' WHERE id = {0} RETURNING n, v;", id)),
              fmt::format("{}|it's {}", -2 * id, id));
  }
  EXPECT_EQ(get_statistics().parse_count, before.parse_count + 1);
  EXPECT_EQ(get_statistics().plan_count, before.plan_count + 1);
}

TEST_F(SqlProcessorTest, ParsesAndPlansOnceForAllCommentsOfAStatement) {
  const CacheStatistics before = get_statistics();
  for (int id = 1; id <= 20; ++id) {
    EXPECT_EQ(
        run_sql(fmt::format(
            "/*{0}*/ SELECT n/**/*-/*'*/{0} FROM t WHERE id = {0} /* request='{0}'; **/", id)),
        std::to_string(id * id));
  }
  EXPECT_EQ(get_statistics().parse_count, before.parse_count + 1);
  for (int id = 1; id <= 20; ++id) run_sql(fmt::format("SELECT {0} /* {0} */", id));
  const CacheStatistics after = get_statistics();
  EXPECT_EQ(run_sql("SELECT 21 /* 22 */"), "21");
  EXPECT_EQ(get_statistics().plan_count, after.plan_count);
}

TEST_F(SqlProcessorTest, SharesAPlanBetweenCursors) {
  const auto fetch_first_row = [this](int id) {
    run_sql(fmt::format("BEGIN; DECLARE c CURSOR FOR SELECT v FROM t WHERE id > {}", id));
    EXPECT_EQ(run_sql("FETCH 1 FROM c"), fmt::format("v{}", id + 1));
    run_sql("COMMIT");
  };
  fetch_first_row(5);
  const CacheStatistics before = get_statistics();
  fetch_first_row(400);  // A similar number of rows.
  EXPECT_EQ(get_statistics().plan_count, before.plan_count);
}

TEST_F(SqlProcessorTest, ReportsErrorPositionsInTheStatementsOwnText) {
  EXPECT_EQ(run_sql("SELECT 1 FROM t WHERE id = '1'"), "1");
  EXPECT_EQ(get_sql_error("SELECT 1000 FROM t WHERE id = 'x'").position, 31);
  EXPECT_EQ(get_sql_error("SELECT 1, absent FROM t").position, 11);
  EXPECT_EQ(get_sql_error("SELECT 1000, absent FROM t").position, 14);
}

TEST_F(SqlProcessorTest, CombinesParametersWithLiterals) {
  session.parameters = {"7", std::nullopt};
  EXPECT_EQ(run_sql("SELECT id + 1, $2::text FROM t WHERE id = $1"), "8|NULL");
  session.parameters = {"9", "x"};
  EXPECT_EQ(run_sql("SELECT id + 2, $2::text FROM t WHERE id = $1"), "11|x");
}

TEST_F(SqlProcessorTest, PlansAgainAfterATableHasGrown) {
  const std::string query = "SELECT count(*) FROM t JOIN t u USING (n) WHERE t.id < 5";
  EXPECT_EQ(run_sql(query), "4");
  set_up_database("INSERT INTO t SELECT generate_series(2000, 30000)");
  const CacheStatistics before = get_statistics();
  EXPECT_EQ(run_sql(query), "4");
  EXPECT_EQ(run_sql(query), "4");
  EXPECT_EQ(get_statistics().plan_count, before.plan_count + 1);
}

TEST_F(SqlProcessorTest, BoundsItsCachesInBytes) {
  constexpr std::size_t kCapacity = std::size_t{256} << 10;
  database.processor.emplace(database.transactions->scheduler, database.transactions->memory_budget,
                             ProcessorOptions{kCapacity});
  for (int index = 1; index <= 300; ++index) {
    ASSERT_EQ(run_sql(fmt::format("SELECT id AS c{0} FROM t WHERE id = {0}", index)),
              std::to_string(index));
  }
  EXPECT_LE(get_statistics().size_bytes, kCapacity);
}

TEST_F(SqlProcessorTest, ResumesOnANewProcessorWithTheOriginalIndex) {
  run_sql("BEGIN ISOLATION LEVEL READ COMMITTED");
  run_sql("DECLARE c CURSOR FOR SELECT id FROM t WHERE n > -6 LIMIT 4 FOR SHARE");
  EXPECT_EQ(run_sql("FETCH 2 FROM c"), "1\n2");
  EXPECT_EQ(other.run_sql("CREATE INDEX ON t (n); UPDATE t SET n = -100 WHERE id = 3"), "UPDATE 1");
  database.processor.emplace(database.transactions->scheduler,
                             database.transactions->memory_budget);
  EXPECT_EQ(run_sql("FETCH ALL FROM c"), "4\n5");
}

TEST_F(SqlProcessorTest, ASnapshotCursorOutlivesItsTable) {
  run_sql("BEGIN READ ONLY; DECLARE c CURSOR FOR SELECT v FROM t WHERE id > 997");
  EXPECT_EQ(run_sql("FETCH 1 FROM c"), "v998");
  EXPECT_EQ(other.run_sql("DROP TABLE t"), "DROP TABLE");
  EXPECT_EQ(get_sql_error("SELECT * FROM t FOR SHARE").sqlstate, sqlstate::kReadOnlySqlTransaction);
  EXPECT_EQ(run_sql("FETCH ALL FROM c"), "v999\nv1000");
}

TEST_F(SqlProcessorTest, AWriteUnderAnOldSnapshotOfTheCatalogFailsSerialization) {
  run_sql("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  EXPECT_EQ(other.run_sql("CREATE INDEX ON t (n)"), "CREATE INDEX");
  EXPECT_EQ(get_sql_error("INSERT INTO t VALUES (0, 0)").sqlstate, sqlstate::kSerializationFailure);
}

TEST_F(SqlProcessorTest, ReadCommittedNeverMissesARowWhosePrimaryKeyChanged) {
  other.default_isolation_level = IsolationLevel::kReadCommitted;
  const auto run_behind = [this](const std::string& change, const std::string& condition) {
    run_sql("BEGIN; " + change);
    other.start_script("UPDATE t SET n = 0 WHERE " + condition);
    EXPECT_TRUE(other.is_waiting());
    run_sql("COMMIT");
    return other.finish_sql();
  };
  EXPECT_EQ(run_behind("UPDATE t SET id = -1 WHERE id = 1", "v = 'v1'"), "UPDATE 1");
  EXPECT_EQ(run_sql("SELECT n FROM t WHERE id = -1"), "0");
  EXPECT_EQ(run_behind("UPDATE t SET id = -2 WHERE id = 2", "id = 2"), "UPDATE 0");
  EXPECT_EQ(run_behind("DELETE FROM t WHERE id = 3", "v = 'v3'"), "UPDATE 0");
}

TEST_F(SqlProcessorTest, RefusesBuffersBeyondTheMemoryLimitButStreamsWithoutThem) {
  session.memory_limit = std::size_t{256} << 10;
  const std::string rows = " FROM generate_series(1, 100000) i";
  for (const std::string& query :
       {"SELECT i" + rows + " ORDER BY -i", "SELECT DISTINCT i + 0" + rows,
        "SELECT count(*)" + rows + " GROUP BY i + 0", "SELECT string_agg('abcd', '')" + rows,
        "SELECT 0 NOT IN (SELECT i" + rows + ")", "SELECT sum(i) OVER ()" + rows}) {
    EXPECT_EQ(get_sql_error(query).sqlstate, sqlstate::kOutOfMemory) << query;
  }
  EXPECT_EQ(run_sql("SELECT i" + rows + " ORDER BY -i LIMIT 2"), "100000\n99999");
  EXPECT_EQ(run_sql("INSERT INTO t SELECT -i" + rows), "INSERT 0 100000");
}

TEST_F(SqlProcessorTest, SortsManyRowsStablyByShortAndLongKeys) {
  constexpr int kRowCount = 20'000;
  for (const int key_count : {3, 5000}) {
    std::vector<int> numbers(kRowCount);
    std::iota(numbers.begin(), numbers.end(), 1);
    std::ranges::stable_sort(numbers, {}, [&](int number) { return number * 7919 % key_count; });
    const std::string number = fmt::format("i * 7919 % {}", key_count);
    for (const std::string& key : {number + " - 300", "lpad((" + number + ")::text, 9, '0')"}) {
      EXPECT_TRUE(run_sql(fmt::format("SELECT i FROM generate_series(1, {}) i ORDER BY {}",
                                      kRowCount, key)) ==
                  fmt::format("{}", fmt::join(numbers, "\n")))
          << key;
    }
  }
}

TEST_F(SqlProcessorTest, AnEqualityFilterAgreesWithTheEvaluatedComparison) {
  run_sql(R"(CREATE TABLE u (a text, b int, c int8, d text, PRIMARY KEY (a, b));
             INSERT INTO u SELECT repeat('k', i % 12), i / 12 * 70 - 140, nullif(i % 7 * 100 - 200, 400),
               nullif(repeat('v', i % 11) || i % 2, '0') FROM generate_series(0, 239) i;
             ALTER TABLE u ADD e int DEFAULT 300;
             UPDATE u SET e = b WHERE c = 0)");
  const auto check_equality = [&](std::string_view column, const std::string& operand) {
    const std::string condition = fmt::format("{} = {}", column, operand);
    EXPECT_EQ(run_sql("SELECT * FROM u WHERE " + condition + " ORDER BY a, b"),
              run_sql("SELECT * FROM u WHERE (" + condition + ") IS TRUE ORDER BY a, b"))
        << condition;
  };
  for (const std::string_view column : {"b", "c", "e"}) {
    for (int number = -200; number <= 420; number += 10) {
      check_equality(column, std::to_string(number));
    }
    check_equality(column, "NULL");
  }
  for (std::size_t size = 0; size < 12; ++size) {
    check_equality("d", fmt::format("'{}1'", std::string(size, 'v')));
    check_equality("d", fmt::format("'x{}0'", std::string(size, 'v')));
  }
}

TEST_F(SqlProcessorTest, JoinsTablesThatAreLargeEnoughForPrefetching) {
  run_sql(R"(CREATE TABLE orders (id int PRIMARY KEY, owner int, code text UNIQUE, next_id int);
             CREATE INDEX ON orders (owner);
             CREATE TABLE lines (order_id int, number int, PRIMARY KEY (order_id, number));
             INSERT INTO orders SELECT i, i % 1000, 'c' || i, nullif(i * 7 % 12000, 14)
               FROM generate_series(1, 12000) i;
             INSERT INTO lines SELECT i, 1 FROM generate_series(1, 12000) i;
             DELETE FROM orders WHERE id IN (10005, 11992))");
  const std::string join = "SELECT order_id FROM orders JOIN lines ON order_id = ";
  EXPECT_EQ(run_sql(join + "id WHERE owner = 5 ORDER BY id DESC LIMIT 3"), "11005\n9005\n8005");
  EXPECT_EQ(run_sql(join + "id WHERE code BETWEEN 'c11991' AND 'c11993' ORDER BY code"),
            "11991\n11993");
  EXPECT_EQ(run_sql(join + "next_id AND number = 1 WHERE id BETWEEN 1 AND 4 ORDER BY id"),
            "7\n21\n28");
}

TEST_F(SqlProcessorTest, ALongStatementYieldsAndCanBeCancelled) {
  for (const std::string query :
       {"SELECT count(*) FROM generate_series(1, 10000000000)",
        "SELECT count(*) FROM t a, t b, t c, t d",
        "WITH RECURSIVE c AS (SELECT 1 UNION ALL SELECT * FROM c) SELECT count(*) FROM c"}) {
    QueryResult result;
    const Task task = database.scheduler.start_task([&] { result = other.execute_script(query); });
    database.run_task([&] {
      database.scheduler.yield_now();
      other.get_interrupts().raise_error({.sqlstate = sqlstate::kQueryCanceled});
    });
    ASSERT_TRUE(database.loop.run_until([&] { return !task.is_active(); }));
    EXPECT_EQ(result.format_outcome(), "ERROR 57014: ") << query;
  }
}

}  // namespace
}  // namespace holdfast::sql
