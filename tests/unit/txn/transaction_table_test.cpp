#include "txn/transaction_table.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <string>

#include "support/seeded_random.h"
#include "txn/system_trees.h"

namespace holdfast::testing {
namespace {

constexpr SessionId kSessionId{1};

void commit_transaction(TransactionTable& table, SessionId session_id, CommitSequence sequence) {
  table.start_commit(session_id, sequence);
  table.take_pending_commit(sequence);
}

TEST(TransactionEndTest, ChangesFewWriteSetsInOneStep) {
  constexpr std::uint64_t kStatementCount = 100'000;
  constexpr std::size_t kMaxChangeCountPerStep = 10'000;
  constexpr CommitSequence kSequence{1};
  const std::map<std::string, std::function<void(TransactionTable&)>> endings = {
      {"commit",
       [](TransactionTable& table) {
         commit_transaction(table, kSessionId, kSequence);
         table.publish_transaction(kSessionId, kSequence);
       }},
      {"voided commit",
       [](TransactionTable& table) {
         table.start_commit(kSessionId, kSequence);
         table.void_pending_commits();
       }},
      {"prepare",
       [](TransactionTable& table) {
         table.reserve_write_sets(kSessionId, WriteId{kStatementCount / 2});
         commit_transaction(table, kSessionId, kSequence);
         table.transfer_write_sets(kSessionId, kFirstHolderId);
       }},
      {"rollback",
       [&](TransactionTable& table) {
         EXPECT_EQ(table.roll_back_write_sets(kSessionId, {}).size(), kStatementCount);
       }},
      {"rollback to a savepoint",
       [&](TransactionTable& table) {
         EXPECT_EQ(table.roll_back_write_sets(kSessionId, WriteId{2}).size(), kStatementCount - 1);
       }},
  };
  for (const auto& [name, end_transaction] : endings) {
    TransactionTable table([] {});
    for (std::uint64_t id = 1; id <= kStatementCount; ++id) {
      table.open_write_set(WriteId{id}, kSessionId, {});
    }
    const auto changed_write_sets = table.start_capture();  // Copy-on-write.
    end_transaction(table);
    EXPECT_LE(changed_write_sets->size(), kMaxChangeCountPerStep) << name;
    while (table.has_deferred_changes()) table.continue_deferred_change();
    EXPECT_GE(changed_write_sets->size(), kStatementCount - 1) << name;
  }
}

// Runs random operations, and records everything that they observe.
class RandomTableUser {
 public:
  RandomTableUser(std::uint64_t seed, std::size_t max_immediate_count)
      : random_(seed), table_([] {}, max_immediate_count) {
    for (std::uint64_t number = 1; number <= 2000; ++number) {
      change_session(static_cast<SessionId>(random_.generate_between(1, 2)),
                     CommitSequence{number});
      observe_table();
    }
    while (table_.has_deferred_changes()) table_.continue_deferred_change();
    observations.push_back(
        encode_value(std::pair(table_.get_checkpoint_size(), table_.get_retained_size())));
  }

  std::vector<std::string> observations;

 private:
  WriteId choose_recent_id() {
    return WriteId{to_integer(next_id_) -
                   random_.generate_below(std::min<std::uint64_t>(to_integer(next_id_), 20))};
  }

  void change_session(SessionId session_id, CommitSequence sequence) {
    const WriteId first_id = choose_recent_id();
    const std::uint64_t choice =
        table_.has_open_writes(session_id, first_id) ? random_.generate_below(16) : 16;
    if (choice == 0) {
      table_.reserve_write_sets(session_id, first_id);
    } else if (choice == 1) {
      observations.push_back(
          encode_value(table_.roll_back_write_sets(session_id, first_id).size()));
    } else if (choice == 2) {
      table_.start_commit(session_id, sequence);
      table_.void_pending_commits();
    } else if (choice <= 4) {
      commit_transaction(table_, session_id, sequence);
      if (choice == 4) {
        end_prepared_transaction(sequence);
        table_.transfer_write_sets(session_id, kFirstHolderId);
      }
      table_.publish_transaction(session_id, sequence);
    } else {
      table_.open_write_set(next_id_, session_id, {});
      table_.remember_write(*table_.find_write_set(next_id_), {kFirstUserTree, "key", {}});
      next_id_ = get_successor(next_id_);
    }
  }

  void end_prepared_transaction(CommitSequence sequence) {
    if (table_.find_transaction(kFirstHolderId) != nullptr && random_.generate_bool(0.5)) {
      table_.publish_transaction(kFirstHolderId, sequence);
    }
    for (const auto& write_set : table_.roll_back_write_sets(kFirstHolderId, {})) {
      table_.forget_write_set(*write_set);
    }
  }

  void observe_table() {
    if (const WriteId write_id = choose_recent_id(); random_.generate_bool(0.3)) {
      const WriteSet* write_set = table_.find_write_set(write_id);
      observations.push_back(write_set != nullptr ? encode_value<WriteSetHeader>(*write_set) : "");
    }
    if (random_.generate_bool(0.5) && table_.has_deferred_changes())
      table_.continue_deferred_change();
    if (random_.generate_bool(0.05)) {
      for (const auto& write_set : table_.purge_write_sets(CommitSequence{~std::uint64_t{0}}, 8)) {
        observations.push_back(encode_value<WriteSetHeader>(*write_set));
        table_.forget_write_set(*write_set);
      }
    }
    if (random_.generate_bool(0.05)) restart_capture();
  }

  void restart_capture() {
    table_.visit_write_sets(next_id_,
                            [&](const auto& write_set) { table_.capture_write_set(*write_set); });
    std::map<WriteId, WriteSetHeader> headers;
    for (const CapturedWriteSet& captured : *capture_)
      headers[captured.header.id] = captured.header;
    observations.push_back(encode_value(headers));
    // Changes that are deferred now belong in the next capture.
    change_session(kSessionId, {});
    capture_ = table_.start_capture();
  }

  SeededRandom random_;
  TransactionTable table_;
  std::shared_ptr<WriteSetCapture> capture_ = table_.start_capture();
  WriteId next_id_{1};
};

TEST(TransactionEndTest, DeferredChangesCannotBeToldFromImmediateOnes) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const RandomTableUser expected(seed, TransactionTable::kMaxImmediateCount);
    for (const std::size_t max_immediate_count : {0, 3}) {
      EXPECT_TRUE(RandomTableUser(seed, max_immediate_count).observations == expected.observations)
          << "seed " << seed << ", max_immediate_count " << max_immediate_count;
    }
  }
}

}  // namespace
}  // namespace holdfast::testing
