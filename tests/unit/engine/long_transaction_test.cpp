// Transactions of so many statements that their write sets change state in the background.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "txn/version_store.h"
#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

TEST(LongTransactionTest, ReadsSeeTheEndBeforeEveryWriteSetHasChanged) {
  constexpr std::size_t kStatementCount = 4 * TransactionTable::kMaxImmediateCount;
  struct TestCase {
    std::string_view isolation_level;
    std::string_view ending;
    std::size_t expected_total;
  };
  const TestCase test_cases[] = {
      {"READ COMMITTED", "COMMIT", kStatementCount + 1},
      {"READ COMMITTED", "ROLLBACK", 0},
      {"READ COMMITTED", "ROLLBACK TO s", 1},
      {"SERIALIZABLE", "ROLLBACK TO s", 1},
      {"READ COMMITTED", "PREPARE TRANSACTION 'long'", 0},
  };
  std::string script;
  for (std::size_t count = 0; count < kStatementCount; ++count) script += "EXECUTE increment;";
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.ending);
    EnginePair pair;
    TestSession session(pair);
    session.run_query(
        "CREATE TABLE counter AS SELECT 0 AS total;"
        "PREPARE increment AS UPDATE counter SET total = total + 1");
    session.send_query(fmt::format("BEGIN ISOLATION LEVEL {}; EXECUTE increment; SAVEPOINT s; {}",
                                   test_case.isolation_level, script));
    ASSERT_TRUE(session.wait_for_result(1h).ends_with("C:UPDATE 1|Z:T"));
    ASSERT_TRUE(session.run_query(test_case.ending).starts_with("C:"));
    const std::string expected_start = fmt::format("T:total|D:{}|", test_case.expected_total);
    EXPECT_EQ(session.run_query("SELECT total FROM counter").substr(0, expected_start.size()),
              expected_start);
    EXPECT_TRUE(pair.get_primary().get_versions().get_table().has_deferred_changes());
    pair.take_over();
    pair.loop.run_for(10s);
    EXPECT_TRUE(session.run_query("SELECT total FROM counter").starts_with(expected_start));
    EXPECT_TRUE(pair.are_digests_equal());
  }
}

}  // namespace
}  // namespace holdfast::testing
