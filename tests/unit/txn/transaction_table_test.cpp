#include "txn/transaction_table.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace holdfast {
namespace {

// Expected failures: see journal/bugs/rollback-of-many-statements.md.
class TransactionEndTest : public ::testing::Test {
 protected:
  static constexpr SessionId kSessionId{1};
  static constexpr std::uint64_t kStatementCount = 100'000;
  static constexpr std::size_t kMaxChangeCountPerStep = 10'000;

  TransactionEndTest() {
    for (std::uint64_t id = 1; id <= kStatementCount; ++id)
      table.open_write_set(WriteId{id}, kSessionId, {});
    changed_write_sets = table.start_capture();
  }
  void check_change_count() const { EXPECT_LE(changed_write_sets->size(), kMaxChangeCountPerStep); }

  TransactionTable table;
  std::shared_ptr<WriteSetCapture> changed_write_sets;  // Copy-on-write.
};

TEST_F(TransactionEndTest, CommitChangesFewWriteSetsInOneStep) {
  table.start_commit(kSessionId, Lsn{1});
  EXPECT_NONFATAL_FAILURE(check_change_count(), "kMaxChangeCountPerStep");
}

TEST_F(TransactionEndTest, RollbackChangesFewWriteSetsInOneStep) {
  EXPECT_EQ(table.roll_back_write_sets(kSessionId, {}).size(), kStatementCount);
  EXPECT_NONFATAL_FAILURE(check_change_count(), "kMaxChangeCountPerStep");
}

}  // namespace
}  // namespace holdfast
