#include "txn/lock_table.h"

#include <gmock/gmock.h>

#include "common/sql_error.h"
#include "support/virtual_event_loop.h"
#include "txn/system_trees.h"

namespace holdfast {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr TreeId kTree{100};
constexpr LockMode kShared = LockMode::kForShare;
constexpr LockMode kExclusive = LockMode::kForUpdate;
constexpr LockResult kGranted = LockResult::kGranted;
constexpr LockResult kQueued = LockResult::kQueued;

LockTarget make_key(std::string_view key) { return LockTarget::make_key(key); }
LockTarget make_range(std::string_view begin, std::string_view end) {
  return {LockTarget::Kind::kBoundedRange, begin, end};
}

class LockTableTest : public ::testing::Test, public testing::TaskRunner {
 protected:
  LockTableTest() { table->set_record_writer(writer); }

  LockResult acquire_lock(std::uint32_t session, LockMode mode, LockTarget target,
                          WaitPolicy policy = WaitPolicy::kWait) {
    return table->acquire_lock(SessionId{session}, {kTree, mode, LockScope::kTransaction, target},
                               policy, signal);
  }
  void release_locks(std::uint32_t session) {
    table->cancel_wait(SessionId{session});
    table->release_transaction_locks(SessionId{session});
  }
  std::vector<std::uint32_t> get_waiters() {
    std::vector<std::uint32_t> sessions;
    for (std::uint32_t session = 1; session <= kSessionCount; ++session) {
      if (table->get_state().find_waiter(SessionId{session}) != nullptr)
        sessions.push_back(session);
    }
    return sessions;
  }
  // Replaces the table with one that is built from the records alone.
  void take_over() {
    table = std::make_unique<LockTable>(scheduler);
    for (Decoder decoder(writer.get_records()); !decoder.is_at_end();) {
      table->get_state().apply_record(decode_value<LockRecord>(decoder.read_value<Record>().body));
    }
    table->set_record_writer(writer);
  }

  static constexpr std::uint32_t kSessionCount = 8;
  RecordWriter writer{[] {}};
  Signal signal{scheduler};
  std::unique_ptr<LockTable> table = std::make_unique<LockTable>(scheduler);
};

TEST_F(LockTableTest, GrantsInArrivalOrder) {
  EXPECT_EQ(acquire_lock(1, kShared, make_key("a")), kGranted);
  EXPECT_EQ(acquire_lock(2, kExclusive, make_key("a")), kQueued);
  EXPECT_EQ(acquire_lock(3, kShared, make_key("a")), kQueued);
  EXPECT_EQ(acquire_lock(4, kShared, make_key("a")), kQueued);
  EXPECT_EQ(acquire_lock(5, kExclusive, make_key("a")), kQueued);
  release_locks(1);
  EXPECT_THAT(get_waiters(), ElementsAre(3, 4, 5));
  release_locks(2);
  EXPECT_THAT(get_waiters(), ElementsAre(5));
  release_locks(4);
  EXPECT_THAT(get_waiters(), ElementsAre(5));
  release_locks(3);
  EXPECT_THAT(get_waiters(), IsEmpty());
}

TEST_F(LockTableTest, LocksARangeAndNoMore) {
  EXPECT_EQ(acquire_lock(1, kExclusive, make_range("b", "d")), kGranted);
  EXPECT_EQ(acquire_lock(2, kExclusive, make_range("a", "b")), kGranted);
  EXPECT_EQ(acquire_lock(3, kExclusive, make_key("d")), kGranted);
  EXPECT_EQ(acquire_lock(4, kShared, make_key("czzzzzzzzzzz")), kQueued);
  EXPECT_EQ(acquire_lock(5, kShared, make_range("d", "e")), kQueued);
  EXPECT_EQ(acquire_lock(1, kShared, make_key("c")), kGranted);
  EXPECT_EQ(table->get_state().get_lock_count(), 3U);
}

TEST_F(LockTableTest, LetsAnUpgradePassWaitersThatItBlocks) {
  EXPECT_EQ(acquire_lock(1, kShared, make_key("a")), kGranted);
  EXPECT_EQ(acquire_lock(2, kExclusive, make_key("a")), kQueued);
  EXPECT_EQ(acquire_lock(3, kExclusive, make_key("a")), kQueued);
  EXPECT_EQ(acquire_lock(1, kExclusive, make_key("a"), WaitPolicy::kNoWait), kGranted);
  release_locks(1);
  EXPECT_THAT(get_waiters(), ElementsAre(3));
}

TEST_F(LockTableTest, FailsTheRequestThatClosesACycle) {
  EXPECT_EQ(acquire_lock(1, kExclusive, make_key("a")), kGranted);
  EXPECT_EQ(acquire_lock(2, kExclusive, make_key("b")), kGranted);
  EXPECT_EQ(acquire_lock(3, kShared, make_range("c", "d")), kGranted);
  EXPECT_EQ(acquire_lock(1, kShared, make_key("b")), kQueued);
  EXPECT_EQ(acquire_lock(2, kExclusive, make_key("cc")), kQueued);
  EXPECT_THROW(acquire_lock(3, kShared, make_key("a")), SqlException);
  EXPECT_THAT(get_waiters(), ElementsAre(1, 2));
}

TEST_F(LockTableTest, KeepsQueueOrderWhenWaitersReturnInReverseAfterTakeover) {
  EXPECT_EQ(acquire_lock(1, kExclusive, make_key("a")), kGranted);
  for (const std::uint32_t session : {2, 3, 4}) {
    EXPECT_EQ(acquire_lock(session, kExclusive, make_key("a")), kQueued);
  }
  take_over();
  release_locks(1);
  EXPECT_EQ(acquire_lock(5, kExclusive, make_key("a")), kQueued);
  EXPECT_EQ(acquire_lock(4, kExclusive, make_key("a")), kQueued);
  EXPECT_EQ(acquire_lock(3, kExclusive, make_key("a")), kQueued);
  EXPECT_EQ(acquire_lock(2, kExclusive, make_key("a")), kGranted);
  release_locks(2);
  EXPECT_THAT(get_waiters(), ElementsAre(4, 5));
}

TEST_F(LockTableTest, ReportsAnExclusiveTableRequestFromItsEnqueueToItsRelease) {
  const std::string key = encode_value(kTree);
  const auto lock_table = [&](std::uint32_t session, LockMode mode) {
    return table->acquire_lock(SessionId{session},
                               {kTableLockSpace, mode, LockScope::kTransaction, make_key(key)},
                               WaitPolicy::kWait, signal);
  };
  EXPECT_EQ(lock_table(1, LockMode::kExclusive), kGranted);
  EXPECT_FALSE(table->get_state().has_exclusive_table_request());
  EXPECT_EQ(lock_table(2, LockMode::kAccessExclusive), kQueued);
  for (const std::uint32_t session : {1, 2}) {
    EXPECT_TRUE(table->get_state().has_exclusive_table_request());
    release_locks(session);
  }
  EXPECT_FALSE(table->get_state().has_exclusive_table_request());
}

TEST_F(LockTableTest, MakesAnImplicitLockExplicitUnlessThatClosesACycle) {
  const auto grant_implicit_lock = [&](std::uint32_t session, std::string_view key) {
    return table->grant_implicit_lock(SessionId{session},
                                      {kTree, kExclusive, LockScope::kTransaction, make_key(key)});
  };
  EXPECT_EQ(acquire_lock(1, kExclusive, make_key("a")), kGranted);
  EXPECT_EQ(acquire_lock(1, kExclusive, make_key("y")), kGranted);
  EXPECT_EQ(acquire_lock(2, kExclusive, make_key("z")), kGranted);
  EXPECT_EQ(acquire_lock(2, kShared, make_range("a", "f")), kQueued);
  EXPECT_EQ(acquire_lock(4, kShared, make_key("y")), kQueued);
  EXPECT_EQ(acquire_lock(5, kShared, make_key("z")), kQueued);
  EXPECT_TRUE(grant_implicit_lock(3, "b"));
  EXPECT_TRUE(grant_implicit_lock(4, "c"));
  EXPECT_FALSE(grant_implicit_lock(5, "d"));
  release_locks(1);
  release_locks(4);
  EXPECT_EQ(acquire_lock(3, kExclusive, make_range("a", "f")), kGranted);
  EXPECT_THAT(get_waiters(), ElementsAre(2, 5));
}

TEST_F(LockTableTest, WakesEveryEarlierWaiterForATransactionAndNoLaterOne) {
  const auto lock_transaction = [&](std::uint32_t session, LockMode mode) {
    return table->acquire_lock(
        SessionId{session}, {kTransactionLockSpace, mode, LockScope::kTransaction, make_key("1")},
        WaitPolicy::kWait, signal);
  };
  EXPECT_EQ(lock_transaction(1, LockMode::kExclusive), kGranted);
  for (std::uint32_t session = 3; session < 1000; ++session) {
    ASSERT_EQ(lock_transaction(session, LockMode::kShare), kQueued);
  }
  table->wake_waiters(SessionId{1}, kTransactionLockSpace);
  EXPECT_EQ(lock_transaction(2, LockMode::kShare), kQueued);
  loop.run_for(std::chrono::seconds(1));
  EXPECT_THAT(get_waiters(), ElementsAre(2));
  EXPECT_EQ(table->get_state().get_waiter_count(), 1U);
  EXPECT_EQ(table->get_state().get_lock_count(), 1U);
}

TEST_F(LockTableTest, ReleasesManyLocksAtOnce) {
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(acquire_lock(1, kExclusive, make_key(std::to_string(index))), kGranted);
  }
  release_locks(1);
  EXPECT_EQ(acquire_lock(1, kExclusive, make_key("other")), kGranted);
  EXPECT_EQ(acquire_lock(2, kExclusive, make_range("0", "a")), kGranted);
  loop.run_for(std::chrono::seconds(1));
  EXPECT_EQ(acquire_lock(3, kShared, make_key("5")), kQueued);
}

// There are more transactions than private indexes, and each has locks in the shared index too.
TEST_F(LockTableTest, ReleasesAndTransfersManyGroupsBeforeTheirCleanup) {
  constexpr SessionId kSessionId{1};
  for (std::uint64_t number = 0; number < 1000; ++number) {
    const std::string key = std::to_string(number);
    const LockRequest request{kTree, kExclusive, LockScope::kTransaction, make_key(key),
                              SavepointNumber{number}};
    ASSERT_EQ(table->acquire_lock(kSessionId, request, WaitPolicy::kWait, signal), kGranted);
  }
  const auto try_lock = [&](std::string_view key) {
    return acquire_lock(1, kShared, make_key(key), WaitPolicy::kNoWait) == kGranted;
  };
  table->release_transaction_locks(kSessionId, SavepointNumber{500});
  table->transfer_locks(kSessionId, kFirstHolderId);
  EXPECT_FALSE(try_lock("499"));
  EXPECT_TRUE(try_lock("999"));
  EXPECT_EQ(acquire_lock(2, kShared, make_key("400")), kQueued);
  EXPECT_THAT(table->find_blockers(SessionId{2}), ElementsAre(kFirstHolderId));
  table->release_holder_locks(kFirstHolderId);
  EXPECT_THAT(get_waiters(), IsEmpty());
  EXPECT_TRUE(try_lock("499"));
  EXPECT_EQ(table->get_state().get_lock_count(), 3U);
}

TEST_F(LockTableTest, FindsAndReleasesTheLocksOfLargeTransactions) {
  constexpr std::uint32_t kHolderCount = 10;
  constexpr std::uint32_t kProbeSession = kHolderCount + 1;
  constexpr int kLockCount = 5000;
  const auto format_key = [](std::uint32_t session, int index) {
    return std::to_string(index) + "/" + std::to_string(session);
  };
  const auto acquire_all = [&] {
    for (std::uint32_t session = 1; session <= kHolderCount; ++session) {
      for (int index = 0; index < kLockCount; ++index) {
        ASSERT_EQ(acquire_lock(session, kExclusive, make_key(format_key(session, index))),
                  kGranted);
      }
    }
  };
  acquire_all();
  acquire_all();
  EXPECT_EQ(table->get_state().get_lock_count(), kHolderCount * kLockCount);

  for (std::uint32_t session = 1; session <= kHolderCount; ++session) {
    for (const int index : {0, kLockCount - 1}) {
      EXPECT_EQ(acquire_lock(kProbeSession, kShared, make_key(format_key(session, index)),
                             WaitPolicy::kNoWait),
                LockResult::kUnavailable);
    }
  }
  EXPECT_EQ(acquire_lock(kProbeSession, kShared, make_range("4999/", "49990")), kQueued);
  for (std::uint32_t session = 1; session <= kHolderCount; ++session) {
    EXPECT_EQ(table->find_blockers(SessionId{kProbeSession}).size(), kHolderCount + 1 - session);
    release_locks(session);
  }
  loop.run_for(std::chrono::seconds(1));
  EXPECT_EQ(table->get_state().get_waiter_count(), 0U);
  EXPECT_EQ(acquire_lock(kProbeSession, kExclusive, make_range("0", "a")), kGranted);
}

TEST_F(LockTableTest, GrantsARangeInOrderAfterTheCleanupOfManyLocksInIt) {
  for (int index = 0; index < 3000; ++index) {
    ASSERT_EQ(acquire_lock(1, kExclusive, make_key(std::to_string(index))), kGranted);
  }
  EXPECT_EQ(acquire_lock(2, kExclusive, make_range("0", "a")), kQueued);
  release_locks(1);
  EXPECT_EQ(acquire_lock(3, kShared, make_key("5")), kQueued);
  EXPECT_THAT(get_waiters(), ElementsAre(2, 3));
  loop.run_for(std::chrono::seconds(1));
  EXPECT_THAT(get_waiters(), ElementsAre(3));
  release_locks(2);
  EXPECT_THAT(get_waiters(), IsEmpty());
}

TEST_F(LockTableTest, ReleasesBySavepointNumberOnANodeThatJoinedByImage) {
  const auto acquire_numbered = [&](std::string_view key, std::uint64_t number) {
    return table->acquire_lock(
        SessionId{1},
        {kTree, kExclusive, LockScope::kTransaction, make_key(key), SavepointNumber{number}},
        WaitPolicy::kWait, signal);
  };
  EXPECT_EQ(acquire_numbered("a", 0), kGranted);
  EXPECT_EQ(acquire_numbered("a", 2), kGranted);
  EXPECT_EQ(acquire_numbered("b", 2), kGranted);
  EXPECT_EQ(acquire_numbered("c", 3), kGranted);
  // As for a cursor from before the savepoint.
  EXPECT_EQ(acquire_numbered("b", 1), kGranted);
  EXPECT_EQ(table->get_state().get_lock_count(), 4U);

  auto follower = std::make_unique<LockTable>(scheduler);
  table->get_state().produce_image(
      SessionId{1}, [&](const LockRecord& record) { follower->get_state().apply_record(record); });
  table = std::move(follower);
  table->set_record_writer(writer);
  EXPECT_EQ(acquire_lock(2, kShared, make_key("a")), kQueued);
  EXPECT_EQ(acquire_lock(3, kShared, make_key("b")), kQueued);
  EXPECT_EQ(acquire_lock(4, kShared, make_key("c")), kQueued);
  EXPECT_EQ(acquire_lock(5, kExclusive, make_key("c")), kQueued);
  EXPECT_THAT(table->find_blockers(SessionId{5}), ElementsAre(SessionId{1}, SessionId{4}));
  table->release_transaction_locks(SessionId{1}, SavepointNumber{2});
  EXPECT_THAT(get_waiters(), ElementsAre(2, 3, 5));
  release_locks(1);
  EXPECT_THAT(get_waiters(), ElementsAre(5));
  EXPECT_EQ(table->get_memory_size(SessionId{1}), 0U);
  EXPECT_EQ(table->get_state().get_transaction_count(), 3U);
}

// Random requests never yield conflicting holders, and never leave every session waiting.
TEST_F(LockTableTest, KeepsItsInvariantsUnderRandomRequests) {
  struct Request {
    LockMode mode;
    char first;
    char last;
  };
  testing::SeededRandom random(7);
  std::map<std::uint32_t, std::vector<Request>> requests;  // The last one may be queued.
  std::size_t deadlock_count = 0;
  for (int step = 0; step < 30'000; ++step) {
    const auto session = static_cast<std::uint32_t>(random.generate_between(1, kSessionCount));
    const bool is_waiting = table->get_state().find_waiter(SessionId{session}) != nullptr;
    const bool should_release = random.generate_bool(is_waiting ? 0.02 : 0.2);
    if (should_release) {
      release_locks(session);
      requests.erase(session);
    } else if (!is_waiting) {
      const auto first = static_cast<char>(random.generate_between('a', 'l'));
      const auto last = static_cast<char>(first + random.generate_below(3));
      const std::string begin(1, first);
      const std::string end(1, static_cast<char>(last + 1));
      const auto mode = static_cast<LockMode>(random.generate_below(kLockModeCount));
      try {
        acquire_lock(session, mode, first == last ? make_key(begin) : make_range(begin, end));
        requests[session].push_back({mode, first, last});
      } catch (const SqlException&) {
        ++deadlock_count;
      }
    }

    const std::vector<std::uint32_t> waiters = get_waiters();
    ASSERT_TRUE(waiters.empty() || waiters.size() < requests.size()) << "step " << step;
    std::vector<std::pair<std::uint32_t, Request>> held_locks;
    for (const auto& [owner, owner_requests] : requests) {
      const std::size_t count = owner_requests.size() - std::ranges::count(waiters, owner);
      for (std::size_t index = 0; index < count; ++index) {
        const Request& lock = owner_requests[index];
        for (const auto& [other_owner, other] : held_locks) {
          const bool conflicts =
              ((get_conflict_mask(lock.mode) >> to_integer(other.mode)) & 1) != 0;
          ASSERT_FALSE(other_owner != owner && conflicts && lock.first <= other.last &&
                       other.first <= lock.last)
              << "step " << step;
        }
        held_locks.emplace_back(owner, lock);
      }
    }
  }
  EXPECT_GT(deadlock_count, 100U);
}

TEST_F(LockTableTest, ClearedLocksBlockNobodyWhileTheyAreFreed) {
  for (int number = 0; number < 10'000; ++number) {
    acquire_lock(1, kExclusive, make_key("held" + std::to_string(number)));
    acquire_lock(2, kExclusive, make_key("released" + std::to_string(number)));
  }
  release_locks(2);
  EXPECT_EQ(acquire_lock(3, kShared, make_key("held9999")), kQueued);
  table->get_state().clear_locks();
  EXPECT_THAT(get_waiters(), IsEmpty());
  EXPECT_EQ(acquire_lock(4, kExclusive, make_range("a", "z")), kGranted);
  loop.run_for(std::chrono::seconds(1));
  EXPECT_EQ(table->get_state().get_lock_count(), 1U);
  EXPECT_EQ(acquire_lock(1, kShared, make_key("held0")), kQueued);
}

}  // namespace
}  // namespace holdfast
