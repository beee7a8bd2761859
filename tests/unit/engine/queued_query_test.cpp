// An autocommit SELECT that waits for a table lock sees everything that the lock's holder commits.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

// Opens a READ COMMITTED session whose role may only read a new table `fares`.
TestSession open_reader(EnginePair& pair, TestSession& owner) {
  owner.run_query(
      fmt::format("CREATE TABLE fares AS SELECT 1 AS price;"
                  "CREATE USER reader PASSWORD '{}'; GRANT SELECT ON fares TO reader",
                  scram::format_verifier(scram::make_verifier("secret", EnginePair::kSalt, 1))));
  pair.user_name = "reader";
  return TestSession(pair, {{"default_transaction_isolation", "read committed"}});
}

// The seed decides whether the commit is published between the restarted query's snapshot and its
// test for contention.
TEST(QueuedQueryTest, ReadsACommitThatRacesWithItsRestart) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    EnginePair pair(seed);
    TestSession holder(pair);
    TestSession reader = open_reader(pair, holder);
    holder.run_query("BEGIN; LOCK TABLE fares; UPDATE fares SET price = 2");
    ASSERT_EQ(reader.run_query("TABLE fares"), "(waiting)");
    pair.is_publication_enabled = false;
    ASSERT_EQ(holder.run_query("COMMIT"), "(waiting)");
    pair.is_publication_enabled = true;
    pair.switch_over();
    ASSERT_EQ(holder.wait_for_result(), "C:COMMIT|Z:I");
    EXPECT_EQ(reader.wait_for_result(), "T:price|D:2|C:SELECT 1|Z:I");
  }
}

TEST(QueuedQueryTest, FailsIfItsPrivilegeIsRevokedDuringTheWait) {
  EnginePair pair;
  TestSession holder(pair);
  TestSession reader = open_reader(pair, holder);
  holder.run_query("BEGIN; LOCK TABLE fares; REVOKE SELECT ON fares FROM reader");
  ASSERT_EQ(reader.run_query("TABLE fares"), "(waiting)");
  holder.run_query("UPDATE fares SET price = 2; COMMIT");
  EXPECT_EQ(reader.wait_for_result(), "E:42501|Z:I");
}

}  // namespace
}  // namespace holdfast::testing
