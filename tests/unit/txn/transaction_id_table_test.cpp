#include "txn/transaction_id_table.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <limits>
#include <set>

#include "support/seeded_random.h"
#include "txn/history_start.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;
using enum TransactionStatus;

constexpr SessionId kSessionId{1};
constexpr WallTime kStartTime = std::chrono::sys_days(std::chrono::year(2027) / 1 / 1);

TransactionId assign_next_id(TransactionIdTable& table, SessionId session_id = kSessionId) {
  const TransactionId transaction_id = table.get_next_id();
  table.assign_id({session_id, transaction_id});
  return transaction_id;
}

TEST(TransactionIdTableTest, ForgetsTheOutcomesThatWereRecordedLeastRecently) {
  TransactionIdTable table;
  const TransactionId long_id = assign_next_id(table, SessionId{2});
  const auto get_page_id = [](std::uint64_t number) {
    return TransactionId{number * TransactionIdTable::kIdCountPerPage + 10};
  };
  for (std::uint64_t number = 0; number <= TransactionIdTable::kMaxPageCount; ++number) {
    table.assign_id({kSessionId, get_page_id(number)});
    table.finish_transaction(kSessionId, kCommitted);
  }
  EXPECT_EQ(table.get_status(long_id), kInProgress);
  table.finish_transaction(SessionId{2}, kAborted);
  EXPECT_EQ(table.get_state().pages.size(), TransactionIdTable::kMaxPageCount);
  EXPECT_EQ(table.get_status(long_id), kAborted);
  EXPECT_EQ(table.get_status(get_page_id(0)), kUnknown);
  EXPECT_EQ(table.get_status(get_page_id(1)), kUnknown);
  EXPECT_EQ(table.get_status(get_page_id(2)), kCommitted);
}

TEST(TransactionIdTableTest, LeavesACopyOfItsStateUnchanged) {
  TransactionIdTable table;
  assign_next_id(table);
  table.finish_transaction(kSessionId, kCommitted);
  const TransactionId transaction_id = assign_next_id(table);
  TransactionIdTable copy(table.get_state());
  table.finish_transaction(kSessionId, kCommitted);
  EXPECT_EQ(copy.get_status(transaction_id), kInProgress);
  copy.finish_transaction(kSessionId, kAborted);
  EXPECT_EQ(table.get_status(transaction_id), kCommitted);
  EXPECT_EQ(copy.get_status(transaction_id), kAborted);
}

// Each recovery starts from a random earlier state, as a restore does.
TEST(TransactionIdTableTest, ReusesNoIdWhateverTheClockShows) {
  SeededRandom random(1);
  const Duration clock_steps[] = {1s, 1ms, 0s, -1h, 24h * 365};
  for (const Duration clock_step : clock_steps) {
    std::vector<TransactionIdTable::State> backups(1);
    std::set<TransactionId> used_ids;
    for (std::int64_t number = 1; number <= 300; ++number) {
      TransactionIdTable table(backups[random.generate_between(0, std::ssize(backups) - 1)]);
      const TransactionId previous_id = table.get_next_id();
      table.apply_recovery(
          {static_cast<HistoryId>(number),
           table.choose_id_after_recovery(kStartTime + number * clock_step, random)});
      ASSERT_GT(table.get_next_id(), previous_id);
      ASSERT_LT(table.get_next_id(), TransactionId{std::numeric_limits<std::int64_t>::max()});
      for (int count = 0; count < 100; ++count) {
        ASSERT_TRUE(used_ids.insert(assign_next_id(table)).second) << clock_step.count();
        table.finish_transaction(kSessionId, kCommitted);
      }
      backups.push_back(table.get_state());
    }
  }
}

// Restores one backup twice while the clock shows `now`, and restarts the second pair. Returns how
// often that pair then reports an outcome for the first pair's id.
int count_false_statuses(WallTime now, WallTime last_commit_time) {
  SeededRandom random(1);
  TransactionIdTable backup;
  backup.apply_recovery({HistoryId{1}, backup.choose_id_after_recovery(kStartTime, random)});
  int count = 0;
  for (int round = 0; round < 100'000; ++round) {
    const TransactionId lost_id = choose_first_id_of_history(backup, now, last_commit_time, random);
    TransactionIdTable table(backup.get_state());
    table.apply_recovery(
        {HistoryId{2}, choose_first_id_of_history(table, now, last_commit_time, random)});
    table.apply_recovery({HistoryId{2}, table.choose_id_after_recovery(now + 1h, random)});
    if (table.get_status(lost_id) != kUnknown) ++count;
  }
  return count;
}

TEST(TransactionIdTableTest, SeparatesRestoresOnAClockThatIsBehindTheData) {
  EXPECT_EQ(count_false_statuses(WallTime{}, kStartTime + 48h), 0);
  EXPECT_EQ(count_false_statuses(kStartTime + 24h, kStartTime + 48h), 0);
}

// An expected failure: see journal/bugs/transaction-ids-repeat-with-wrong-clock.md.
TEST(TransactionIdTableTest, SeparatesRestoresOnAClockThatRepeatsALaterTime) {
  const int count = count_false_statuses(kStartTime + 72h, kStartTime + 48h);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count, 0), "count");
}

}  // namespace
}  // namespace holdfast::testing
