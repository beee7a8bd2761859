// Every operator continues from its saved state. script_test.cpp also pauses each query of the
// transcripts after each row.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

using ::testing::HasSubstr;

struct OperatorCase {
  std::string_view node_name;  // In the plan, as EXPLAIN prints it.
  std::string_view query;
};

// The row locks of `locked` keep a pause from reading ahead.
constexpr std::string_view kLockedSeats = "(SELECT * FROM seat ORDER BY id FOR SHARE)";
constexpr OperatorCase kOperatorCases[] = {
    {"Backward", "SELECT * FROM seat WHERE coach IN (1, 3) ORDER BY coach DESC, id DESC"},
    {"Limit", "SELECT * FROM {0} s WHERE id IN (2, 3, 5, 7, 11) OFFSET 1 LIMIT 3"},
    {"pg_class", "SELECT relname, (SELECT max(id) FROM {0} s) FROM pg_class LIMIT 4"},
    {"Values", "SELECT * FROM {0} s, LATERAL (VALUES (note), (id::text)) v"},
    {"Function Scan", "SELECT * FROM {0} s, generate_series(1, id % 4) WITH ORDINALITY"},
    {"ProjectSet", "SELECT id, unnest(ARRAY[note, 'b']), generate_series(1, id % 4) FROM {0} s"},
    {"Nested Loop Left",
     "SELECT * FROM {0} s LEFT JOIN LATERAL "
     "(SELECT * FROM seat WHERE coach = s.id ORDER BY id LIMIT 3) neighbour ON true"},
    {"Hash Left", "SELECT * FROM {0} s LEFT JOIN ticket ON seat = s.id + 0"},
    {"Hash Full", "SELECT * FROM {0} s FULL JOIN ticket ON seat = id AND number % 3 > 0"},
    {"Hash Right", "SELECT * FROM generate_series(-3, 9) n LEFT JOIN {0} s ON coach + 0 = n"},
    {"Hash Right Semi",
     "SELECT * FROM generate_series(-3, 9) n WHERE n IN (SELECT coach + 0 FROM {0} s)"},
    {"Hash Full",
     "SELECT * FROM generate_series(1, 2) n, LATERAL "
     "(SELECT * FROM {0} s FULL JOIN ticket ON seat = id AND number % 3 <> n OFFSET 0) joined"},
    {"Hash Join", "SELECT id, (SELECT max(note) FROM ticket WHERE seat = id) FROM {0} s"},
    {"Hash Join", "SELECT * FROM {0} s, LATERAL (SELECT * FROM ticket WHERE seat = id OFFSET 0) t"},
    {"Hash Join",
     "WITH s AS MATERIALIZED {0} SELECT * FROM generate_series(1, 9) n, "
     "LATERAL (SELECT * FROM s WHERE coach = n % 5 LIMIT n / 2) t"},
    {"Aggregate", "SELECT id % 9, string_agg(note, ',' ORDER BY id) FROM {0} s GROUP BY 1"},
    {"GroupAggregate",
     "SELECT coach, sum(id), max(note), (SELECT max(id) FROM {0} s) FROM seat GROUP BY 1 ORDER BY "
     "1"},
    {"Sort", "SELECT * FROM {0} s ORDER BY id % 7, id"},
    {"Unique", "SELECT DISTINCT ON (id % 7) * FROM {0} s ORDER BY id % 7, id"},
    {"Unique", "SELECT *, (SELECT max(id) FROM {0} s) FROM (SELECT DISTINCT note FROM ticket) t"},
    {"Window",
     "SELECT *, rank() OVER w, lead(note) OVER w, sum(id) OVER w, ntile(2) OVER w "
     "FROM {0} s WINDOW w AS (PARTITION BY coach ORDER BY id / 12)"},
    {"Window",
     "SELECT lag(note) OVER (), count(*) OVER w, min(note) OVER w, avg(id) OVER w, "
     "sum(id::numeric) OVER w, stddev(id) OVER w, variance(id::float8) OVER w, "
     "string_agg(id::text, ',') OVER w, array_agg(id) OVER w, json_agg(id) OVER w, "
     "json_object_agg(id, coach) OVER w, sum(id) OVER (ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING) "
     "FROM {0} s WINDOW w AS (ROWS UNBOUNDED PRECEDING)"},
    {"Append", "SELECT note FROM {0} s UNION ALL SELECT note FROM ticket"},
    {"Except",
     "SELECT *, (SELECT max(id) FROM {0} s) FROM "
     "(SELECT note FROM ticket EXCEPT ALL SELECT note FROM seat) t"},
    {"Intersect",
     "SELECT *, (SELECT max(id) FROM {0} s) FROM "
     "(SELECT note FROM ticket INTERSECT SELECT note FROM seat) t"},
    {"Recursive Union",
     "WITH RECURSIVE r AS (SELECT id, note FROM {0} s WHERE id < 4 UNION "
     "SELECT s.id, s.note FROM r JOIN {0} s ON s.id IN (r.id * 2, r.id + 3)) TABLE r"},
    {"CTE Scan", "WITH s AS {0} SELECT * FROM s a, LATERAL (TABLE s OFFSET a.id LIMIT 2) b"},
    {"CTE Scan",
     "SELECT * FROM {0} s, LATERAL (WITH t AS MATERIALIZED (SELECT * FROM ticket WHERE seat = id) "
     "TABLE t UNION ALL TABLE t) tickets"},
    {"SubPlan",
     "SELECT (note, id % 2) NOT IN (SELECT note, seat FROM ticket), (SELECT max(note) FROM ticket) "
     "FROM {0} s"},
    {"LockRows", "SELECT * FROM seat JOIN ticket ON seat = id ORDER BY number FOR SHARE"},
};

class CursorStateTest : public SqlTest {
 protected:
  void create_tables(int seat_count, int note_size) {
    set_up_database(fmt::format(
        "CREATE TABLE seat (id int PRIMARY KEY, coach int, note text); CREATE INDEX ON seat "
        "(coach);"
        "INSERT INTO seat SELECT n, n % 5, lpad(n::text, {1}) FROM generate_series(1, {0}) n;"
        "CREATE TABLE ticket AS SELECT n AS number, nullif(n % 20 * 2, 4) AS seat, "
        "lpad((n % 20)::text, {1}) AS note FROM generate_series(1, 45) n",
        seat_count, note_size));
  }

  std::vector<std::string> fetch_in_parts(const std::string& query, int row_count) {
    set_up_database("BEGIN; DECLARE c CURSOR FOR " + query);
    std::vector<std::string> rows;
    while (true) {
      const QueryResult result = session.run_script(fmt::format("FETCH {} c", row_count));
      if (result.error) rows.push_back(result.format_outcome());
      if (result.error || result.rows.empty()) break;
      rows.insert(rows.end(), result.rows.begin(), result.rows.end());
    }
    run_sql("ROLLBACK");
    return rows;
  }
};

// The size of a note, and TestSession::retains_executors.
class OperatorStateTest : public CursorStateTest,
                          public ::testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(OperatorStateTest, FetchesTheRowsOfAnUninterruptedExecution) {
  create_tables(30, std::get<int>(GetParam()));
  session.retains_executors = std::get<bool>(GetParam());
  for (const OperatorCase& test_case : kOperatorCases) {
    for (const std::string_view seats : {kLockedSeats, std::string_view("(TABLE seat)")}) {
      const std::string query = fmt::format(fmt::runtime(test_case.query), seats);
      SCOPED_TRACE(query);
      if (seats == kLockedSeats) {
        EXPECT_THAT(run_sql("EXPLAIN " + query), HasSubstr(test_case.node_name));
      }
      const std::vector<std::string> expected_rows = fetch_in_parts(query, 1'000'000);
      EXPECT_GT(expected_rows.size(), 2);
      EXPECT_TRUE(fetch_in_parts(query, 1) == expected_rows);
      EXPECT_TRUE(fetch_in_parts(query, 3) == expected_rows);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(RowSizes, OperatorStateTest,
                         ::testing::Combine(::testing::Values(2, 9000), ::testing::Bool()));

TEST_F(CursorStateTest, MirrorsEachBufferedRowOnce) {
  constexpr int kSeatCount = 200;
  constexpr int kNoteSize = 1000;
  create_tables(kSeatCount, kNoteSize);
  for (const std::string_view query : {
           "SELECT * FROM {0} s ORDER BY -id",
           "WITH s AS {0} TABLE s UNION ALL TABLE s",
           "SELECT lag(note, 150) OVER () FROM {0} s",
           "SELECT id::text IN (SELECT note FROM seat WHERE id % 2 = 0) FROM {0} s",
           "SELECT * FROM unnest(ARRAY(SELECT note FROM {0} s WHERE id % 2 = 0))",
       }) {
    session.mirrored_cursor_size = 0;
    EXPECT_GE(fetch_in_parts(fmt::format(fmt::runtime(query), kLockedSeats), 1).size(),
              kSeatCount / 2);
    EXPECT_LT(session.mirrored_cursor_size, 1.2 * kSeatCount * kNoteSize) << query;
  }
}

TEST_F(CursorStateTest, MirrorsAShortResultInsteadOfALargeHashTable) {
  create_tables(1000, 1000);
  set_up_database("CREATE SEQUENCE calls");
  for (const std::string_view output : {"n", "nextval('calls')"}) {
    session.mirrored_cursor_size = 0;
    const std::string query = fmt::format(
        "SELECT {}, length(note) FROM (SELECT id + 0 AS n FROM seat OFFSET 0) numbers "
        "LEFT JOIN seat ON id + 0 = n LIMIT 3",
        output);
    EXPECT_THAT(fetch_in_parts(query, 1), ::testing::ElementsAre("1|1000", "2|1000", "3|1000"));
    EXPECT_LT(session.mirrored_cursor_size, 3000) << output;
  }
}

TEST_F(CursorStateTest, ReportsAnErrorOnlyAtItsRow) {
  create_tables(1000, 1000);
  EXPECT_THAT(fetch_in_parts(
                  "SELECT 6 / (4 - note::int) FROM (SELECT id + 0 AS n FROM seat OFFSET 0) numbers "
                  "LEFT JOIN seat ON id + 0 = n",
                  1),
              ::testing::ElementsAre("2", "3", "6", "ERROR 22012: division by zero"));
}

TEST_F(CursorStateTest, FetchesFromAnEndlessQuery) {
  for (const std::string_view query :
       {"WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r) TABLE r",
        "SELECT generate_series(1, 1e18::int8)"}) {
    EXPECT_EQ(run_sql(fmt::format("BEGIN; DECLARE c CURSOR FOR {}; FETCH 2 c; FETCH 2 c", query)),
              "3\n4");
    run_sql("ROLLBACK");
  }
}

TEST_F(CursorStateTest, LimitsTheRowsThatAllFetchesHaveBuffered) {
  session.memory_limit = std::size_t{256} << 10;
  EXPECT_THAT(
      fetch_in_parts("SELECT DISTINCT lpad(n::text, 1000) FROM generate_series(1, 500) n", 10)
          .back(),
      HasSubstr("ERROR 53200"));
}

}  // namespace
}  // namespace holdfast::sql
