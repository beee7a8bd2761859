#include <fmt/format.h>
#include <gmock/gmock.h>

#include <string>

#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

using ::testing::HasSubstr;

class StatisticsTest : public SqlTest {
 protected:
  void SetUp() override {
    set_up_database(R"(
        CREATE TABLE sales (id int PRIMARY KEY, status text, day int, fare int);
        INSERT INTO sales SELECT n, CASE WHEN n % 1000 = 0 THEN 'void' ELSE 'paid' END, n / 20,
            n * 7919 % 100 FROM generate_series(1, 20000) n;
        CREATE INDEX by_status ON sales (status);
        CREATE INDEX by_day ON sales (day))");
  }

  double get_estimated_rows(std::string_view query) {
    const std::string plan = run_sql(fmt::format("EXPLAIN {}", query));
    return std::stod(plan.substr(plan.find("rows=") + std::string_view("rows=").size()));
  }
};

TEST_F(StatisticsTest, EstimatesAreCloseWithoutAnalyze) {
  for (const std::string_view query :
       {"SELECT * FROM sales WHERE status = 'paid'", "SELECT * FROM sales WHERE status = 'void'",
        "SELECT * FROM sales WHERE day BETWEEN 100 AND 400", "SELECT * FROM sales WHERE fare < 30",
        "SELECT * FROM sales WHERE fare < 30 AND fare + 1 <= 30",
        "SELECT day FROM sales GROUP BY 1", "SELECT fare % 10 FROM sales GROUP BY 1",
        "SELECT * FROM generate_series(1, 7000) n JOIN sales ON id = n"}) {
    const double row_count = std::stod(run_sql(fmt::format("SELECT count(*) FROM ({}) q", query)));
    EXPECT_NEAR(get_estimated_rows(query), row_count, 0.25 * row_count) << query;
  }
}

TEST_F(StatisticsTest, CachedPlansFollowTheValuesAndTheData) {
  const auto explain_status = [&](std::string_view status) {
    return run_sql(fmt::format(
        "EXPLAIN SELECT * FROM sales WHERE status = '{}' ORDER BY day LIMIT 10", status));
  };
  EXPECT_THAT(explain_status("paid"), HasSubstr("by_day"));
  EXPECT_THAT(explain_status("void"), HasSubstr("by_status"));
  run_sql("UPDATE sales SET status = 'void' WHERE id % 2 = 0");
  EXPECT_THAT(explain_status("void"), HasSubstr("by_day"));
}

TEST_F(StatisticsTest, KeepsOnePlanForEachMagnitude) {
  const std::uint64_t initial_count = database.processor->get_cache_statistics().plan_count;
  for (const std::string_view status : {"paid", "void", "paid", "none", "void"})
    run_sql(fmt::format("SELECT * FROM sales WHERE status = '{}' ORDER BY day LIMIT 10", status));
  EXPECT_EQ(database.processor->get_cache_statistics().plan_count - initial_count, 2);
}

}  // namespace
}  // namespace holdfast::sql
