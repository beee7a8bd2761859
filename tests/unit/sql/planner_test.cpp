// Plan shapes and the planner's limits. The transcripts in scripts/ check the results of queries.

#include "sql/planner/planner.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sql/catalog/standard_functions.h"
#include "sql/parser/parser.h"
#include "sql/types/type_info.h"
#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;
using enum TypeId;

class PlannerTest : public SqlTest {
 protected:
  void SetUp() override {
    set_up_database(R"(
        CREATE TABLE seats (service int, coach int, seat int, leg int, status text, booking bigint,
                            PRIMARY KEY (service, coach, seat, leg));
        CREATE TABLE bookings (id bigint PRIMARY KEY, customer int NOT NULL, total numeric(10,2),
                               name varchar(20), state text);
        CREATE INDEX by_customer ON bookings (customer);
        CREATE INDEX by_name ON bookings (name);
        CREATE INDEX open_by_total ON bookings (total) WHERE state = 'open';
        CREATE TABLE tickets (booking bigint, number int, passenger text,
                              PRIMARY KEY (booking, number));
        CREATE TABLE departures (day date UNIQUE, time timestamp UNIQUE, platform int);
        CREATE TABLE events (kind int, booking bigint))");
  }

  std::string explain_query(std::string_view query) {
    return run_sql(fmt::format("EXPLAIN (COSTS OFF) {}", query));
  }

  // Each '@' in `marked_text` precedes a literal to bind as a parameter.
  StatementPlanPtr make_plan(std::string_view marked_text, PlanOptions options = {}) {
    std::string text;
    std::vector<ast::Location> locations;
    for (const char character : marked_text) {
      if (character == '@') {
        locations.push_back(static_cast<ast::Location>(text.size()));
      } else {
        text.push_back(character);
      }
    }
    StatementPlanPtr plan;
    run_in_statement([&](ExecutionContext& context) {
      const ast::Statement statement = parse_statements(text).front().statement;
      options.parameter_count = statement.parameter_count;
      options.literal_locations = locations;
      CatalogReader catalog(context);
      plan = plan_statement(*std::get<ast::QueryPtr>(statement.node), options,
                            {get_function_registry(), catalog, context});
    });
    return plan;
  }

  void run_in_statement(const std::function<void(ExecutionContext&)>& body) {
    database.run_task([&] { session.run_as_statement(true, body); });
  }
};

std::string repeat_text(std::string_view pattern, int count) {
  std::string text;
  for (int index = 1; index <= count; ++index) text += fmt::format(fmt::runtime(pattern), index);
  return text;
}

TEST_F(PlannerTest, ACorrelatedJoinStartsFromTheInputThatReadsTheOuterRow) {
  set_up_database(
      "CREATE TABLE legs (id int PRIMARY KEY, booking bigint);"
      "INSERT INTO legs SELECT id, id FROM generate_series(1, 8000) id");
  EXPECT_THAT(explain_query("UPDATE events SET kind = 0 WHERE EXISTS (SELECT FROM legs a JOIN "
                            "legs b ON b.id = a.id AND a.booking = events.booking)"),
              HasSubstr("Hash Cond: (events.booking = a.booking)"));
}

TEST_F(PlannerTest, ReadsLatestBookingsBackwardWithoutSort) {
  EXPECT_EQ(explain_query("SELECT b.total, t.passenger FROM bookings b JOIN tickets t "
                          "ON t.booking = b.id WHERE b.customer = 7 ORDER BY b.id DESC LIMIT 5"),
            "Limit\n"
            "  ->  Nested Loop\n"
            "        ->  Index Scan Backward using by_customer on bookings b\n"
            "              Index Cond: (customer = 7)\n"
            "        ->  Index Scan using tickets_pkey on tickets t\n"
            "              Index Cond: (booking = b.id)");
}

TEST_F(PlannerTest, LocksOnlyTheRangeOfResumableScan) {
  const std::string query =
      "SELECT seat, status FROM seats WHERE service = 1 AND coach = 2 AND seat BETWEEN 1 AND 25 "
      "ORDER BY seat, leg FOR UPDATE";
  EXPECT_EQ(explain_query(query),
            "Index Scan using seats_pkey on seats\n"
            "  Index Cond: (service = 1) AND (coach = 2) AND (seat >= 1) AND (seat <= 25)\n"
            "  Lock: FOR UPDATE");
  const StatementPlanPtr plan = make_plan(query, {.is_for_cursor = true});
  EXPECT_TRUE(plan->is_single_scan);
  EXPECT_FALSE(make_plan("SELECT * FROM seats ORDER BY status")->is_single_scan);
}

TEST_F(PlannerTest, ChoosesExpectedOperators) {
  struct TestCase {
    std::string query;
    std::string expected_text;
    std::string forbidden_text;
  };
  const TestCase test_cases[] = {
      {"SELECT * FROM bookings WHERE id IN (1, 2)", "(id = ANY ('{1,2}'))", "Filter"},
      {"SELECT * FROM bookings WHERE id = 1 OR id = 2", "(id = ANY ('{1,2}'))", "Seq Scan"},
      {"SELECT * FROM bookings WHERE name LIKE 'ab%'", "(name >= 'ab') AND (name < 'ac')", "Seq"},
      {"SELECT * FROM bookings WHERE name IS NULL", "using by_name", "Filter"},
      {"SELECT * FROM bookings WHERE state = 'open' AND total = 1", "using open_by_total", "Seq"},
      {"SELECT * FROM bookings WHERE state = 'paid' AND total = 1", "Seq Scan", "open_by_total"},
      {"SELECT id FROM bookings WHERE customer = 1 AND id > 5", "Index Only Scan", "Filter"},
      {"SELECT * FROM tickets WHERE (booking, number) > (5, 1) ORDER BY 1, 2 LIMIT 9",
       "((booking, number) >= (5, 1))", "Sort"},
      {"SELECT * FROM tickets WHERE booking > 5 OR booking = 5 AND number > 1 ORDER BY 1, 2 LIMIT "
       "9",
       "Index Cond: (booking >= ", "Sort"},
      {"SELECT * FROM bookings WHERE id = 1 OR customer = 2", "Append", "Seq Scan"},
      {"SELECT * FROM bookings WHERE id = 1 OR state = 'paid'", "Seq Scan", "Append"},
      {"SELECT * FROM bookings WHERE name LIKE current_user || '%' ORDER BY id", "by_name", "Seq"},
      {"SELECT * FROM departures WHERE day < now()", "(day <= upper_bound(", "Seq Scan"},
      {"SELECT * FROM departures WHERE time > now()", "(time >= lower_bound(", "Seq Scan"},
      {"SELECT * FROM bookings WHERE customer = 1 AND total IN (SELECT kind FROM events)",
       "Hash Right Semi Join", "Unique"},
      {"SELECT * FROM events ORDER BY kind LIMIT 3", "Top-N Sort", "Index"},
      {"SELECT min(id), max(customer) FROM bookings", "Backward using by_customer", "Sort"},
      {"SELECT count(*) FROM seats GROUP BY coach, service, seat", "GroupAggregate", "Sort"},
      {"SELECT service, count(*) FROM seats GROUP BY 1 ORDER BY 1 DESC", "GroupAggregate", "Sort"},
      {"SELECT count(*) FROM seats GROUP BY status", "HashAggregate", "Sort"},
      {"SELECT * FROM events e JOIN seats s USING (booking)", "Hash Join", "Nested Loop"},
      {"SELECT * FROM bookings b LEFT JOIN tickets t ON t.booking = b.id WHERE b.id = 3",
       "Index Cond: (booking = 3)", "Seq Scan"},
      {"SELECT * FROM bookings b LEFT JOIN tickets t ON t.booking = b.id WHERE t.number = 1",
       "tickets", "Left"},
      {"SELECT * FROM seats s WHERE NOT EXISTS (SELECT FROM events WHERE booking = s.booking)",
       "Hash Anti Join", "SubPlan"},
      {"SELECT * FROM seats WHERE booking NOT IN (SELECT booking FROM events)", "(hashed)", "Join"},
      {"SELECT (SELECT count(*) FROM events WHERE booking = b.id) FROM bookings b", "Hash Cond",
       "Filter"},
      {"DELETE FROM bookings WHERE id IN (SELECT booking FROM events LIMIT 1)",
       "Index Scan using bookings_pkey", "Seq Scan on bookings"},
      {"SELECT * FROM bookings b WHERE customer = 1 AND EXISTS "
       "(SELECT FROM tickets t JOIN seats s ON s.service = t.number WHERE t.booking = b.id)",
       "Index Cond: (booking = b.id)", "Seq Scan"},
      {"SELECT * FROM (SELECT booking, count(*) FROM tickets GROUP BY 1) s WHERE booking = 4",
       "Index Cond: (booking = 4)", "Filter"},
      {"WITH s AS (SELECT id FROM bookings UNION SELECT booking FROM tickets) "
       "SELECT * FROM s WHERE id = 2 + 2",
       "Index Cond: (booking = 4)", "Seq Scan"},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.query);
    const std::string plan = explain_query(test_case.query);
    EXPECT_THAT(plan, HasSubstr(test_case.expected_text));
    EXPECT_THAT(plan, Not(HasSubstr(test_case.forbidden_text)));
  }
}

TEST_F(PlannerTest, RunsASetOperationOfAThousandBranches) {
  const std::pair<std::string, std::string> test_cases[] = {
      {"UNION", "500"}, {"UNION ALL", "1000"}, {"EXCEPT", "0"}, {"INTERSECT", "0"}};
  for (const auto& [operation, expected_count] : test_cases) {
    std::string query = "SELECT 0";
    for (int index = 1; index < 1000; ++index) {
      query += " " + operation + " SELECT " + std::to_string(index % 500);
    }
    EXPECT_EQ(run_sql("SELECT count(*) FROM (" + query + ") q"), expected_count) << operation;
  }
}

TEST_F(PlannerTest, HashesTheSmallerInputAndDetectsGrowth) {
  const std::string query = "SELECT * FROM events JOIN seats USING (booking)";
  const StatementPlanPtr plan = make_plan(query);
  const auto is_outdated = [&] {
    bool result = false;
    run_in_statement(
        [&](ExecutionContext& context) { result = is_plan_outdated(*plan, context.access); });
    return result;
  };
  set_up_database("INSERT INTO events SELECT i, i FROM generate_series(1, 2000) i");
  EXPECT_FALSE(is_outdated());
  set_up_database("INSERT INTO events SELECT i, i FROM generate_series(1, 8000) i");
  EXPECT_TRUE(is_outdated());
  EXPECT_THAT(explain_query(query),
              ::testing::ContainsRegex("Seq Scan on events\n +->  Seq Scan on seats"));

  set_up_database("INSERT INTO bookings VALUES (8000, 1), (8001, 1)");
  const std::string anti_join =
      "SELECT id FROM bookings b WHERE NOT EXISTS (SELECT FROM events WHERE booking = b.id)";
  EXPECT_THAT(explain_query(anti_join), HasSubstr("Hash Right Join"));
  EXPECT_EQ(run_sql(anti_join), "8001");
}

TEST_F(PlannerTest, InfersParameterTypes) {
  EXPECT_THAT(make_plan("SELECT $1, $2::int2 FROM bookings WHERE id = ANY ($3) AND name = $4 "
                        "AND total > $5 AND customer IN ($6, 1) LIMIT $7")
                  ->parameter_types,
              ElementsAre(kText, kInt2, kInt8Array, kText, kNumeric, kInt4, kInt8));
  EXPECT_THAT(make_plan("INSERT INTO bookings SELECT $1, $2, $3, $4")->parameter_types,
              ElementsAre(kInt8, kInt4, kNumeric, kVarchar));
  EXPECT_EQ(run_sql("SELECT $2::int"),
            "ERROR 42P18: could not determine data type of parameter $1");
}

TEST_F(PlannerTest, KeepsOnlyShapeDeterminingLiteralsConstant) {
  EXPECT_THAT(make_plan("SELECT @'x' FROM bookings WHERE id = @'7' AND total < @1.5 "
                        "ORDER BY @1 LIMIT @3")
                  ->literal_types,
              ElementsAre(kText, kInt8, kNumeric, kUnspecified, kInt4));
  EXPECT_THAT(make_plan("SELECT kind % @2, sum(booking + @2) FROM events GROUP BY kind % @2")
                  ->literal_types,
              ElementsAre(kUnspecified, kInt4, kUnspecified));
  EXPECT_THAT(
      make_plan("SELECT id FROM bookings WHERE state = @'paid' AND customer = @3")->literal_types,
      ElementsAre(kUnspecified, kInt4));
  EXPECT_THAT(make_plan("SELECT date @'today', date @'2030-01-01'")->literal_types,
              ElementsAre(kDate, kDate));
}

TEST_F(PlannerTest, DescribesResultColumns) {
  const StatementPlanPtr plan = make_plan(
      "SELECT b.total, name::text, 1, '2'::int8, count(*) OVER (), CASE WHEN true THEN 1 END, "
      "(SELECT kind FROM events) FROM (SELECT * FROM bookings) b");
  std::vector<std::string> descriptions;
  for (const ResultColumn& column : *plan->columns) {
    descriptions.push_back(fmt::format("{} {} {}", column.name,
                                       format_type_name(column.type_id, column.type_modifier),
                                       column.column_number));
  }
  EXPECT_THAT(descriptions,
              ElementsAre("total numeric(10,2) 3", "name text 0", "?column? integer 0",
                          "int8 bigint 0", "count bigint 0", "case integer 0", "kind integer 0"));
}

TEST_F(PlannerTest, ReportsErrorPositions) {
  EXPECT_EQ(get_sql_error("SELECT missing FROM events").position, 8);
  EXPECT_EQ(get_sql_error("SELECT 1 FROM events WHERE kind = 'x'").position, 35);
  EXPECT_EQ(get_sql_error("SELECT 1 FROM events WHERE kind + 1").position, 28);
  EXPECT_EQ(get_sql_error("SELECT 1 + true").position, 10);
  EXPECT_EQ(get_sql_error("SELECT count(*), kind FROM events").position, 18);
}

TEST_F(PlannerTest, PlansLargeStatements) {
  set_up_database("INSERT INTO tickets VALUES (0, 0)" + repeat_text(", ({0}, {0})", 20'000));
  EXPECT_EQ(run_sql("SELECT count(*) FROM tickets WHERE booking IN (0" +
                    repeat_text(",{}", 20'000) + ")"),
            "20001");
  EXPECT_EQ(run_sql("SELECT count(*) FROM tickets WHERE (booking, number) IN ((0, 0)" +
                    repeat_text(", ({0}, {0})", 1'000) + ")"),
            "1001");
  EXPECT_EQ(run_sql("SELECT count(*) FROM (SELECT 7 AS booking) s" +
                    repeat_text(" JOIN tickets t{} USING (booking)", 40)),
            "1");
  EXPECT_EQ(run_sql("SELECT count(*) FROM tickets t WHERE booking = 1" +
                    repeat_text(" AND EXISTS (SELECT FROM tickets WHERE booking = t.booking + {})",
                                2'000)),
            "1");
  // Substituting each level into the next would double the expression 60 times.
  EXPECT_EQ(run_sql(repeat_text("SELECT x + x AS x FROM (", 60) +
                    "SELECT booking AS x FROM tickets WHERE booking = 1" + repeat_text(") s", 60)),
            "1152921504606846976");
}

TEST_F(PlannerTest, RefusesStatementsPastItsLimits) {
  EXPECT_EQ(run_sql("SELECT 1 FROM events" + repeat_text(", events e{}", 256)),
            "ERROR 54001: a query can join at most 256 relations");
  EXPECT_EQ(
      run_sql("SELECT 1" + repeat_text(", rank() OVER (ORDER BY kind + {})", 257) + " FROM events"),
      "ERROR 54001: a query can have at most 256 different windows");
  const std::string volatile_row = "(1" + repeat_text(", random() + {}", 5'000) + ")";
  EXPECT_EQ(run_sql(fmt::format("SELECT {0} < {0}", volatile_row)),
            "ERROR 54001: an expression can be nested at most 2000 levels deep");
  set_up_database("CREATE VIEW v0 AS SELECT 1 AS x");
  std::string outcome;
  for (int level = 1; level < 20 && !outcome.starts_with("ERROR"); ++level) {
    outcome = run_sql(
        fmt::format("CREATE VIEW v{0} AS SELECT a.x FROM v{1} a, v{1} b", level, level - 1));
  }
  EXPECT_EQ(outcome,
            "ERROR 54001: a statement can have at most 10000 FROM items, including those of views");
}

}  // namespace
}  // namespace holdfast::sql
