#include <absl/strings/str_replace.h>

#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

using DeepStatementTest = SqlTest;

TEST_F(DeepStatementTest, GrammarActionsThatTraverseADeepTreeReportAnError) {
  struct TestCase {
    std::string statement;  // "@" stands for the repetitions of `term`.
    std::string term;
    SqlState expected_sqlstate = sqlstate::kSyntaxError;
  };
  const TestCase test_cases[] = {
      {"(SELECT 1 LIMIT 1) LIMIT 1@", "+1"},
      {"(SELECT 1 OFFSET 1) OFFSET 1@", "::a"},
      {"(SELECT 1 ORDER BY 1) ORDER BY 1@", " AT TIME ZONE a"},
      {"/* /* */ ' */ (SELECT 1 LIMIT 1) LIMIT 1@", "*1"},
      {"CREATE AGGREGATE a(VARIADIC t(1@) ORDER BY VARIADIC t(1@)) (sfunc = f)", "+1",
       sqlstate::kFeatureNotSupported},
      {"SELECT 1@", "+1", sqlstate::kStatementTooComplex},
  };
  for (const TestCase& test_case : test_cases) {
    for (const int term_count : {2'000, 8'000, 300'000}) {
      std::string terms;
      for (int index = 0; index < term_count; ++index) terms += test_case.term;
      EXPECT_EQ(get_sql_error(absl::StrReplaceAll(test_case.statement, {{"@", terms}})).sqlstate,
                test_case.expected_sqlstate)
          << test_case.statement << " with " << term_count << " terms";
    }
  }
}

TEST_F(DeepStatementTest, LimitsTheDefinitionsOfAWindowClause) {
  std::string statement = "SELECT 1 WINDOW w1 AS ()";
  for (int number = 2; number <= 256; ++number) {
    statement += ", w" + std::to_string(number) + " AS (w1)";
  }
  EXPECT_FALSE(session.run_script(statement).error);
  EXPECT_EQ(get_sql_error(statement + ", w257 AS ()").sqlstate, sqlstate::kStatementTooComplex);
}

}  // namespace
}  // namespace holdfast::sql
