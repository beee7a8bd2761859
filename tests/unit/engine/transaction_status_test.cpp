// Transaction ids and commit timestamps under failures. scripts/transaction_ids.txt has the SQL
// behaviour of the former.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "txn/version_store.h"
#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

std::string get_first_value(const std::string& result) {
  const std::size_t start = result.find("|D:") + 3;
  return result.substr(start, result.find('|', start) - start);
}

class TransactionStatusTest : public ::testing::Test {
 protected:
  static std::int64_t begin_transaction(TestSession& session) {
    return std::stoll(get_first_value(session.run_query("BEGIN; SELECT txid_current()")));
  }
  std::string get_status(std::int64_t transaction_id) {
    return get_first_value(TestSession(pair).run_query(
        fmt::format("SELECT coalesce(txid_status({}), 'unknown')", transaction_id)));
  }
  // The first takeover creates a node from the WAL and a checkpoint, and the second recovers it.
  void restart_all_nodes() {
    pair.take_over();
    pair.take_over(EpochKind::kRecovery);
  }

  EnginePair pair;
  TestSession session{pair};
};

TEST_F(TransactionStatusTest, ReportsAVoidedCommitAsInProgressUntilItIsRefused) {
  const std::int64_t transaction_id = begin_transaction(session);
  pair.is_publication_enabled = false;
  EXPECT_EQ(session.run_query("COMMIT"), "(waiting)");
  EXPECT_EQ(get_status(transaction_id), "in progress");
  pair.set_commits_enabled(false);
  pair.take_over();
  EXPECT_EQ(get_status(transaction_id), "in progress");
  EXPECT_EQ(session.wait_for_result(6s), "E:40000|Z:I");
  EXPECT_EQ(get_status(transaction_id), "aborted");

  pair.is_publication_enabled = true;
  pair.set_commits_enabled(true);
  const std::int64_t later_id = begin_transaction(session);
  EXPECT_EQ(session.run_query("COMMIT"), "C:COMMIT|Z:I");
  restart_all_nodes();
  EXPECT_EQ(get_status(transaction_id), "aborted");
  EXPECT_EQ(get_status(later_id), "committed");
}

TEST_F(TransactionStatusTest, AbortsTheTransactionOfAClosedOrLostSession) {
  TestSession closed_session(pair);
  const std::int64_t closed_id = begin_transaction(closed_session);
  const std::int64_t lost_id = begin_transaction(session);
  closed_session.send_close();
  pair.loop.run_for(100ms);
  EXPECT_EQ(get_status(closed_id), "aborted");
  restart_all_nodes();
  EXPECT_EQ(get_status(lost_id), "aborted");
  // This id may have been returned although no disk has its record.
  EXPECT_EQ(get_status(lost_id + 1), "aborted");
  TestSession new_session(pair);
  EXPECT_GT(begin_transaction(new_session), lost_id + 1'000'000);
}

TEST_F(TransactionStatusTest, KnowsNothingOfWhatAForcedPromotionMayHaveLost) {
  const std::int64_t committed_id = begin_transaction(session);
  session.run_query("COMMIT");
  const std::int64_t aborted_id = begin_transaction(session);
  session.run_query("ROLLBACK");
  const std::int64_t prepared_id = begin_transaction(session);
  session.run_query("PREPARE TRANSACTION 'sale'");
  const std::int64_t open_id = begin_transaction(session);
  pair.history_id = get_successor(pair.history_id);
  for (int count = 0; count < 2; ++count) {
    restart_all_nodes();
    EXPECT_EQ(get_status(committed_id), "committed");
    EXPECT_EQ(get_status(aborted_id), "aborted");
    EXPECT_EQ(get_status(prepared_id), "in progress");
    EXPECT_EQ(get_status(open_id), "unknown");
    EXPECT_EQ(get_status(open_id + 1), "unknown");
  }
}

TEST_F(TransactionStatusTest, ReturnsNoIdBeforeTheClockHasPassedIt) {
  for (int count = 0; count < 4; ++count) {
    restart_all_nodes();
    restart_all_nodes();
    TestSession new_session(pair);
    new_session.send_query("SELECT txid_current()");
    const TransactionId returned_id{std::stoull(get_first_value(new_session.wait_for_result(5s)))};
    // A forced promotion or a restore may continue from any older state, even the empty one.
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      SeededRandom random(seed);
      ASSERT_GT(TransactionIdTable().choose_id_after_recovery(pair.loop.get_wall_time(), random),
                returned_id);
    }
  }
}

TEST_F(TransactionStatusTest, KnowsNothingOfHigherIdsOnceAHistoryWasAbandoned) {
  // A primary whose clock is an hour ahead assigns such an id.
  const std::int64_t later_id = begin_transaction(session) + std::chrono::nanoseconds(1h).count();
  const std::string query = fmt::format("SELECT txid_status({})", later_id);
  restart_all_nodes();
  EXPECT_NE(TestSession(pair).run_query(query).find("E:22023"), std::string::npos);
  pair.history_id = get_successor(pair.history_id);
  for (int count = 0; count < 2; ++count) {
    restart_all_nodes();
    EXPECT_EQ(get_status(later_id), "unknown");
  }
}

class TimestampTest : public TransactionStatusTest {
 protected:
  TimestampTest() {
    pair.on_frame_sealed = [this](std::string_view records) {
      const std::string durable_records = extract_durable_records(records);
      int timestamp_count = 0;
      for (Decoder decoder(durable_records); !decoder.is_at_end();) {
        const auto record = decode_value<DataRecord>(decoder.read_value<Record>().body);
        if (const auto* timestamp = std::get_if<TimestampRecord>(&record)) {
          last_timestamp = timestamp->time;
          ++timestamp_count;
        } else if (const auto* commit = std::get_if<CommitRecord>(&record)) {
          EXPECT_EQ(timestamp_count, 1);
          last_committed_id = commit->transaction_id.value;
        }
      }
    };
  }

  WallTime commit_transaction() {
    TestSession new_session(pair);
    const std::int64_t transaction_id = begin_transaction(new_session);
    EXPECT_EQ(new_session.run_query("COMMIT"), "C:COMMIT|Z:I");
    EXPECT_EQ(last_committed_id, static_cast<TransactionId>(transaction_id));
    return last_timestamp;
  }

  WallTime last_timestamp;
  TransactionId last_committed_id{};
};

TEST_F(TimestampTest, FollowsTheEarlierClockButNeverDecreases) {
  const WallTime start_time = pair.loop.get_wall_time();
  const WallTime first_timestamp = commit_transaction();
  EXPECT_GE(first_timestamp, start_time);
  EXPECT_LE(first_timestamp, pair.loop.get_wall_time());

  restart_all_nodes();
  pair.get_primary().get_versions().set_clock_limit(pair.loop.get_wall_time() - 60s,
                                                    pair.loop.get_time());
  EXPECT_EQ(commit_transaction(), first_timestamp + 1us);
  pair.loop.run_for(100s);
  const WallTime later_time = pair.loop.get_wall_time();
  EXPECT_GE(commit_transaction(), later_time - 60s);
  EXPECT_LE(last_timestamp, pair.loop.get_wall_time() - 60s);
}

}  // namespace
}  // namespace holdfast::testing
