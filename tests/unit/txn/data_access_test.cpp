#include "txn/data_access.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "support/checkpoint_state.h"
#include "support/simulated_disk.h"
#include "support/virtual_event_loop.h"

namespace holdfast {
namespace {

using namespace std::chrono_literals;
using Rows = std::map<std::string, std::string>;

constexpr TreeId kTree = kFirstUserTree;
constexpr SessionId kFirst{1};
constexpr SessionId kSecond{2};

struct Node {
  explicit Node(Scheduler& scheduler) : disk(scheduler, content) { open_store(scheduler); }

  void open_store(Scheduler& scheduler) {
    manager.reset();
    pages.reset();
    pages.emplace(scheduler, disk, PageStoreOptions{.buffer_pool_size = std::size_t{1} << 20});
    manager.emplace(scheduler, *pages, pages->take_opened_metadata(1));
  }
  std::uint64_t compute_digest() {
    Digest digest;
    manager->versions.add_to_digest(digest);
    return digest.get_hash();
  }

  testing::DiskContent content;
  testing::SimulatedDisk disk;
  std::optional<PageStore> pages;
  std::optional<TransactionManager> manager;
};

// A primary, and a follower that gets the data records of each frame.
class DataAccessTest : public ::testing::Test, public testing::TaskRunner {
 protected:
  DataAccessTest() {
    run_task([&] {
      primary.emplace(scheduler);
      follower.emplace(scheduler);
      primary->manager->set_record_writer(writer);
      start_statement(kFirst).get_writer().allocate_id();
      commit_transaction(kFirst);
    });
  }

  DataAccess start_statement(SessionId session_id, const AccessOptions& options = {}) {
    return {*primary->manager, session_id, interrupts, options};
  }
  VersionStore& get_versions() { return primary->manager->versions; }

  void seal_frame() {
    get_versions().finish_frame();
    const std::string records(writer.get_records());
    const Lsn lsn = writer.get_lsn();
    writer.start_frame(get_successor(lsn));
    for (Decoder decoder(records); !decoder.is_at_end();) {
      const auto record = decoder.read_value<Record>();
      VersionStore& versions = follower->manager->versions;
      if (record.record_class == RecordClass::kData) {
        versions.apply_record(decode_value<DataRecord>(record.body), lsn);
      } else if (record.record_class == RecordClass::kUndoImage) {
        versions.apply_undo_image(decode_value<UndoImageRecord>(record.body));
      }
    }
  }
  void commit_transaction(SessionId session_id) {
    if (get_versions().get_table().find_transaction(session_id) != nullptr) {
      const Lsn lsn = writer.get_lsn();
      get_versions().append_commit(session_id);
      seal_frame();
      get_versions().publish_commits(lsn);
    }
    primary->manager->locks.release_transaction_locks(session_id);
    seal_frame();
  }
  void restart_follower_from_checkpoint() {
    seal_frame();
    follower->pages->begin_checkpoint();
    follower->pages->write_checkpoint({}, follower->manager->versions.capture_checkpoint());
    follower->pages->commit_checkpoint();
    follower->open_store(scheduler);
    get_versions().append_undo_images([this](std::size_t) { seal_frame(); });
  }

  static Rows scan_rows(DataAccess&& access, ReadMode mode = ReadMode::kSnapshot) {
    Rows rows;
    Scanner scanner(access.get_reader(), kTree, {}, ScanDirection::kForward, mode);
    while (const Entry* entry = scanner.read_next()) rows.emplace(entry->key, entry->value);
    return rows;
  }

  RecordWriter writer{[] {}};
  Interrupts interrupts{scheduler};
  std::optional<Node> primary;
  std::optional<Node> follower;
};

TEST_F(DataAccessTest, RefusesAnIdAfterTheLastOne) {
  run_task([&] {
    constexpr TreeId kLastId{std::numeric_limits<std::uint32_t>::max()};
    const WriteId write_id = get_versions().open_write_set(kFirst, {}).id;
    get_versions().apply_record(AllocateIdRecord{write_id, TreeId{to_integer(kLastId) - 1}}, {});
    EXPECT_EQ(get_versions().get_next_object_id(), kLastId);
    get_versions().allocate_id(write_id, kLastId);
    EXPECT_THROW(get_versions().allocate_id(write_id, get_versions().get_next_object_id()),
                 SqlException);
  });
}

TEST_F(DataAccessTest, HidesACommitUntilItIsPublishedAndAfterItIsVoided) {
  run_task([&] {
    start_statement(kFirst).get_writer().put_entry(kTree, "a", "1");
    const Lsn published_lsn = get_versions().get_published_lsn();
    get_versions().append_commit(kFirst);
    seal_frame();
    EXPECT_EQ(scan_rows(start_statement(kSecond), ReadMode::kLatest), Rows{});

    get_versions().start_epoch({published_lsn, false});
    get_versions().publish_commits(Lsn{to_integer(writer.get_lsn()) - 1});
    EXPECT_EQ(scan_rows(start_statement(kSecond)), Rows{});
    EXPECT_EQ(scan_rows(start_statement(kFirst)), (Rows{{"a", "1"}}));
    commit_transaction(kFirst);
    EXPECT_EQ(scan_rows(start_statement(kSecond)), (Rows{{"a", "1"}}));
  });
}

TEST_F(DataAccessTest, MakesALockingReadWaitForAnUncommittedInsert) {
  run_task(
      [&] { EXPECT_TRUE(start_statement(kFirst).get_writer().insert_entry(kTree, "a", "1")); });
  std::optional<Rows> rows;
  const Task reader =
      scheduler.start_task([&] { rows = scan_rows(start_statement(kSecond), ReadMode::kLocking); });
  loop.run_for(1s);
  EXPECT_FALSE(rows);
  run_task([&] { commit_transaction(kFirst); });
  loop.run_for(1s);
  EXPECT_EQ(rows, (Rows{{"a", "1"}}));
}

TEST_F(DataAccessTest, FiltersTheSnapshotOfARangeWhileAnotherSessionChangesItsLeaves) {
  std::mt19937 generator(1);
  const auto choose_key = [&] { return std::to_string(generator() % 3000); };
  Rows rows;
  const auto write_rows = [&](int write_count) {
    DataAccess access = start_statement(kFirst);
    for (int count = 0; count < write_count; ++count) {
      const std::string key = choose_key();
      if (generator() % 4 == 0) {
        access.get_writer().erase_entry(kTree, key);
        rows.erase(key);
      } else {
        // One value in a hundred is too large for a leaf.
        rows[key].assign(generator() % 100 == 0 ? 5000 : generator() % 9, 'x');
        access.get_writer().put_entry(kTree, key, rows[key]);
      }
    }
    commit_transaction(kFirst);
  };

  run_task([&] { write_rows(3000); });
  for (int round = 0; round < 60; ++round) {
    loop.run_for(1s);  // Lets the cleaner forget the write sets.
    run_task([&] {
      const KeyRange range{choose_key(), choose_key()};
      const std::string suffix = std::string("17").substr(round % 3);
      const auto filter = [&](std::string_view key, std::string_view value) {
        return key.ends_with(suffix) && value.size() % 2 == 0;
      };
      std::vector<Rows::value_type> expected_rows;
      std::ranges::copy_if(rows, std::back_inserter(expected_rows), [&](const auto& row) {
        return row.first >= range.begin && row.first < range.end && filter(row.first, row.second);
      });

      DataAccess access = start_statement(kSecond);
      Scanner scanner(access.get_reader(), kTree, range, ScanDirection::kForward,
                      ReadMode::kSnapshot);
      scanner.set_key_suffix_hint(suffix);
      std::vector<Rows::value_type> scanned_rows;
      while (const Entry* entry = scanner.read_next(filter)) {
        scanned_rows.emplace_back(entry->key, entry->value);
        if (generator() % 20 == 0) write_rows(5);
      }
      EXPECT_EQ(scanned_rows, expected_rows);
    });
  }
}

// The reader's search for written entries yields many times, and each insert lands behind it.
TEST_F(DataAccessTest, LetsAnInserterWriteIntoARangeWhileItsReaderSearchesIt) {
  constexpr int kCommittedCount = 20'000;
  constexpr int kInsertCount = 50;
  run_task([&] {
    for (int index = 0; index < kCommittedCount; ++index) {
      start_statement(kFirst).get_writer().put_entry(kTree, fmt::format("m{:05}", index),
                                                     "committed");
    }
    commit_transaction(kFirst);
    start_statement(kFirst).get_writer().put_entry(kTree, "z", "uncommitted");
  });
  Interrupts reader_interrupts(scheduler);
  std::size_t row_count = 0;
  const Task reader = scheduler.start_task([&] {
    DataAccess access(*primary->manager, kSecond, reader_interrupts);
    access.get_locks().lock_range(kTree, {}, LockMode::kForShare);
    row_count = scan_rows(std::move(access), ReadMode::kLocking).size();
  });
  run_task([&] {
    for (int index = 0; index < kInsertCount; ++index) {
      scheduler.yield_now();
      start_statement(kFirst).get_writer().put_entry(kTree, fmt::format("a{}", index),
                                                     "uncommitted");
    }
    commit_transaction(kFirst);
  });
  loop.run_until([&] { return row_count > 0; });
  EXPECT_EQ(row_count, kCommittedCount + kInsertCount + 1);
}

TEST_F(DataAccessTest, KeepsLittleUndoForTheLaterPiecesOfABulkInsertAndRollsThemBack) {
  run_task([&] {
    const auto insert_piece = [&](int piece_number) {
      DataAccess access = start_statement(kFirst);
      for (int number = 0; number < 4500; ++number) {
        ASSERT_TRUE(access.get_writer().insert_entry(
            kTree, fmt::format("{}/{}", number, piece_number), ""));
      }
    };
    insert_piece(0);
    const std::size_t first_size = get_versions().get_table().get_memory_size();
    const WriteId second_write_id = get_versions().get_next_write_id();
    for (int piece_number = 1; piece_number < 4; ++piece_number) insert_piece(piece_number);
    EXPECT_LT(get_versions().get_table().get_memory_size(), 2 * first_size);

    get_versions().roll_back_writes(kFirst, second_write_id);
    seal_frame();
    EXPECT_EQ(primary->compute_digest(), follower->compute_digest());
    EXPECT_EQ(primary->pages->get_entry_count(kTree), 4500U);
  });
}

TEST_F(DataAccessTest, BlocksAnInsertIntoALockedRange) {
  run_task([&] {
    start_statement(kFirst).get_locks().lock_range(kTree, {"b", "d"}, LockMode::kForShare);
    DataAccess access = start_statement(kSecond, {.lock_timeout = 1s});
    EXPECT_TRUE(access.get_writer().insert_entry(kTree, "d", "outside"));
    EXPECT_THROW(std::ignore = access.get_writer().insert_entry(kTree, "c", "phantom"),
                 SqlException);
  });
}

TEST_F(DataAccessTest, RollsBackABulkInsertThatHasNoUndoRecords) {
  run_task([&] {
    start_statement(kSecond).get_writer().put_entry(kTree, "15000 other", "kept");
    {
      DataAccess access = start_statement(kFirst);
      for (int index = 0; index < 20'000; ++index) {
        ASSERT_TRUE(access.get_writer().insert_entry(kTree, fmt::format("{:05}", index), "value"));
      }
    }
    EXPECT_LT(get_versions().get_table().find_transaction(kFirst)->memory_size, 200'000U);
    restart_follower_from_checkpoint();
    primary->manager->roll_back_transaction(kFirst);
    commit_transaction(kSecond);
    EXPECT_EQ(scan_rows(start_statement(kFirst)), (Rows{{"15000 other", "kept"}}));
    EXPECT_EQ(primary->compute_digest(), follower->compute_digest());
    EXPECT_EQ(follower->pages->get_entry_count(kTree), 1U);
  });
}

TEST_F(DataAccessTest, AppendsOnlyAscendingUnlockedKeysAtTheEndOfATree) {
  run_task([&] {
    const auto append_entries = [&](const std::vector<KeyValue>& entries) {
      return start_statement(kFirst).get_writer().append_entries(kTree, entries);
    };
    start_statement(kFirst).get_writer().put_entry(kTree, "b", "1");
    commit_transaction(kFirst);
    EXPECT_EQ(append_entries({{"a", "2"}, {"c", "2"}}), 0U);
    EXPECT_EQ(append_entries({{"b", "2"}}), 0U);
    EXPECT_EQ(append_entries({{"c", "22"}, {"d", ""}, {"d", "2"}, {"e", "2"}}), 2U);
    EXPECT_EQ(scan_rows(start_statement(kSecond)), (Rows{{"b", "1"}}));
    start_statement(kSecond).get_locks().lock_range(kTree, {"f", "g"}, LockMode::kForShare);
    EXPECT_EQ(append_entries({{"e", "3"}, {"f", "3"}}), 0U);
    commit_transaction(kFirst);
    EXPECT_EQ(scan_rows(start_statement(kSecond)), (Rows{{"b", "1"}, {"c", "22"}, {"d", ""}}));
    EXPECT_EQ(primary->compute_digest(), follower->compute_digest());
  });
}

TEST_F(DataAccessTest, AppliesAndRollsBackAnAppendThatSpansLeaves) {
  run_task([&] {
    const WriteId write_id = get_versions().get_next_write_id();
    start_statement(kFirst).get_writer().put_entry(kTree, "2000 other", "");
    std::deque<std::string> keys;
    AppendRecord record{write_id, kTree, {}};
    while (keys.size() < 4000) {
      record.entries.push_back({keys.emplace_back(fmt::format("{:04}", keys.size())), "value"});
    }
    get_versions().apply_record(record, {});
    EXPECT_EQ(scan_rows(start_statement(kFirst)).size(), 4001U);
    for (const std::string& key : keys) {
      ASSERT_TRUE(start_statement(kFirst).get_reader().read_entry(kTree, key, ReadMode::kLatest))
          << key;
    }
    primary->manager->roll_back_transaction(kFirst);
    seal_frame();
    EXPECT_EQ(primary->compute_digest(), follower->compute_digest());
    EXPECT_EQ(primary->pages->get_entry_count(kTree), 0U);
  });
}

TEST_F(DataAccessTest, CountsReservedWritesTowardTheTransactionMemoryLimit) {
  const auto write_row = [&] {
    start_statement(kFirst).get_writer().put_entry(kTree, "a", std::string(100'000, 'v'));
  };
  run_task([&] {
    write_row();
    commit_transaction(kFirst);
    primary->manager->transaction_memory_limit = 250'000;
    for (int count = 0; count < 2; ++count) {
      write_row();
      get_versions().reserve_writes(kFirst, WriteId{});
    }
    EXPECT_THROW(write_row(), SqlException);
    primary->manager->roll_back_transaction(kFirst);
    EXPECT_NO_THROW(write_row());
  });
}

TEST_F(DataAccessTest, FreesTheUndoOfReservedWritesThatAreRepeated) {
  for (const auto& [row_count, row_size] : {std::pair(3000, 1000), std::pair(16, 200'000)}) {
    for (const bool is_shuffled : {false, true}) {
      run_task([&] {
        Rows rows;
        std::vector<std::string> keys;
        for (int row = 0; row < row_count; ++row) {
          const std::string& key = keys.emplace_back(fmt::format("{:05}", row));
          rows[key] = key + std::string(row_size, 'x');
          start_statement(kFirst).get_writer().put_entry(kTree, key, rows[key]);
        }
        commit_transaction(kFirst);
        rows = scan_rows(start_statement(kSecond));
        const auto write_rows = [&](std::string_view new_key) {
          DataAccess access = start_statement(kFirst);
          access.get_writer().put_entry(kTree, new_key, "new");
          for (const std::string& key : keys) access.get_writer().put_entry(kTree, key, "new");
          get_versions().reserve_writes(kFirst, WriteId{});
          seal_frame();
        };
        primary->compute_digest();  // Waits for the purge.
        const WriteId first_write_id = get_versions().get_next_write_id();
        write_rows("first");
        const std::size_t attempt_size = get_versions().get_table().get_memory_size();
        const std::string expected_checkpoint =
            testing::collect_metadata(get_versions().capture_checkpoint());
        auto serialize_checkpoint = get_versions().capture_checkpoint();
        // This row keeps its first record.
        keys.erase(keys.begin() + 1);
        if (is_shuffled) std::ranges::shuffle(keys, std::mt19937(1));
        write_rows("second");
        const WriteSet& captured = *get_versions().get_table().find_write_set(first_write_id);
        EXPECT_LE(captured.get_undo_log().get_memory_size(), attempt_size);
        EXPECT_TRUE(testing::collect_metadata(std::exchange(serialize_checkpoint, nullptr)) ==
                    expected_checkpoint);
        write_rows("third");
        for (const Node* node : {&*primary, &*follower})
          EXPECT_LT(node->manager->versions.get_table().get_memory_size(), attempt_size * 3 / 2);
        EXPECT_TRUE(scan_rows(start_statement(kSecond)) == rows);

        restart_follower_from_checkpoint();
        primary->manager->roll_back_transaction(kFirst);
        seal_frame();
        EXPECT_EQ(primary->compute_digest(), follower->compute_digest());
        EXPECT_TRUE(scan_rows(start_statement(kSecond)) == rows);
        EXPECT_EQ(primary->pages->get_entry_count(kTree), rows.size());
        EXPECT_EQ(get_versions().get_table().get_memory_size(), 0U);
      });
    }
  }
}

TEST_F(DataAccessTest, FreesOrChargesTheDiscardedUndoOfSmallWriteSets) {
  constexpr std::size_t kRowSize = 30'000;
  constexpr int kAttemptCount = 100;
  for (const bool keeps_record : {false, true}) {
    run_task([&] {
      start_statement(kFirst).get_writer().put_entry(kTree, "large", std::string(kRowSize, 'x'));
      for (int attempt = 0; attempt < kAttemptCount; ++attempt)
        start_statement(kFirst).get_writer().put_entry(kTree, fmt::format("old {}", attempt),
                                                       "old");
      commit_transaction(kFirst);
      const Rows rows = scan_rows(start_statement(kSecond));
      primary->compute_digest();  // Waits for the purge.
      for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
        DataAccess access = start_statement(kFirst);
        access.get_writer().erase_entry(kTree, "large");
        access.get_writer().put_entry(
            kTree, fmt::format("{} {}", keeps_record ? "old" : "new", attempt), "");
        get_versions().reserve_writes(kFirst, WriteId{});
        seal_frame();
      }
      for (const Node* node : {&*primary, &*follower}) {
        const TransactionTable& table = node->manager->versions.get_table();
        std::size_t log_size = 0;
        table.visit_write_sets(get_versions().get_next_write_id(), [&](const auto& write_set) {
          log_size += write_set->get_undo_log().get_memory_size();
        });
        EXPECT_GE(table.get_memory_size(), log_size);
        EXPECT_EQ(log_size >= kRowSize * kAttemptCount, keeps_record);
      }
      EXPECT_TRUE(scan_rows(start_statement(kSecond)) == rows);

      restart_follower_from_checkpoint();
      primary->manager->roll_back_transaction(kFirst);
      seal_frame();
      EXPECT_EQ(primary->compute_digest(), follower->compute_digest());
      EXPECT_EQ(primary->pages->get_entry_count(kTree), rows.size());
      EXPECT_EQ(get_versions().get_table().get_memory_size(), 0U);
    });
  }
}

TEST_F(DataAccessTest, PausedReadSurvivesTheEndOfUndoneVersions) {
  for (const bool is_overwritten : {false, true}) {
    run_task([&] {
      start_statement(kFirst).get_writer().put_entry(kTree, "a", "old");
      commit_transaction(kFirst);
      for (int count = 0; count < 100'000; ++count)
        start_statement(kFirst).get_writer().put_entry(kTree, "a", "");
      get_versions().reserve_writes(kFirst, WriteId{});
      bool has_ended = false;
      const Task writer_task = scheduler.start_task([&] {
        is_overwritten ? start_statement(kFirst).get_writer().put_entry(kTree, "a", "new")
                       : primary->manager->roll_back_transaction(kFirst);
        has_ended = true;
      });
      EXPECT_EQ(scan_rows(start_statement(kSecond)), (Rows{{"a", "old"}}));
      EXPECT_TRUE(has_ended);
      primary->manager->roll_back_transaction(kFirst);
    });
  }
}

// One transaction writes many versions of two keys. No step may visit all of them.
class LongVersionChainTest : public DataAccessTest {
 protected:
  static constexpr int kVersionCount = 40'000;
  static constexpr std::uint64_t kMaxVisitCount = 1000;

  // Returns, for each index, the id of the write set that wrote it.
  std::vector<WriteId> write_versions() {
    std::vector<WriteId> write_ids;
    for (int index = 0; index < kVersionCount; ++index) {
      write_ids.push_back(get_versions().get_next_write_id());
      DataAccess access = start_statement(kFirst);
      access.get_writer().put_entry(kTree, "a", std::to_string(index));
      if (index % 2 == 0) access.get_writer().put_entry(kTree, "b", std::to_string(index));
    }
    seal_frame();
    return write_ids;
  }
  void check_visit_counts(const std::function<void()>& run_phase) {
    const auto get_count = [](const std::optional<Node>& node) {
      return node->manager->versions.get_table().get_visit_count();
    };
    const std::uint64_t primary_count = get_count(primary);
    const std::uint64_t follower_count = get_count(follower);
    run_phase();
    seal_frame();
    EXPECT_EQ(primary->compute_digest(), follower->compute_digest());
    EXPECT_LT(get_count(primary) - primary_count, kMaxVisitCount);
    EXPECT_LT(get_count(follower) - follower_count, kMaxVisitCount);
  }
};

TEST_F(LongVersionChainTest, CleansUpARollbackInFewSteps) {
  for (const bool restarts_follower : {false, true}) {
    run_task([&] {
      start_statement(kFirst).get_writer().put_entry(kTree, "a", "old");
      commit_transaction(kFirst);
      write_versions();
      if (restarts_follower) restart_follower_from_checkpoint();
      check_visit_counts([&] { primary->manager->roll_back_transaction(kFirst); });
      EXPECT_EQ(scan_rows(start_statement(kSecond)), (Rows{{"a", "old"}}));
      EXPECT_EQ(follower->manager->versions.get_table().get_memory_size(), 0U);
    });
  }
}

TEST_F(LongVersionChainTest, WritesOverUndoneVersionsInFewSteps) {
  for (const bool reserves_writes : {false, true}) {
    run_task([&] {
      const std::vector<WriteId> write_ids = write_versions();
      check_visit_counts([&] {
        reserves_writes ? get_versions().reserve_writes(kFirst, write_ids[100])
                        : get_versions().roll_back_writes(kFirst, write_ids[100]);
        start_statement(kFirst).get_writer().put_entry(kTree, "a", "new");
        get_versions().roll_back_writes(kFirst, write_ids[100]);
      });
      EXPECT_EQ(scan_rows(start_statement(kFirst)), (Rows{{"a", "99"}, {"b", "98"}}));
      primary->manager->roll_back_transaction(kFirst);
    });
  }
}

TEST_F(LongVersionChainTest, SkipsExactlyTheVersionsAfterEachSavepoint) {
  run_task([&] {
    const std::vector<WriteId> write_ids = write_versions();
    restart_follower_from_checkpoint();
    testing::SeededRandom random(5);
    for (std::uint64_t index = kVersionCount - 1; index > 2000;
         index -= random.generate_between(1, random.generate_bool(0.1) ? 1500 : 40)) {
      random.generate_bool(0.7) ? get_versions().reserve_writes(kFirst, write_ids[index])
                                : get_versions().roll_back_writes(kFirst, write_ids[index]);
      const Rows expected_rows{{"a", std::to_string(index - 1)},
                               {"b", std::to_string((index - 1) / 2 * 2)}};
      ASSERT_EQ(scan_rows(start_statement(kFirst), ReadMode::kCurrent), expected_rows);
      seal_frame();
      if (random.generate_bool(0.02)) {
        ASSERT_EQ(primary->compute_digest(), follower->compute_digest());
      }
    }
  });
}

TEST_F(DataAccessTest, RollsBackCommandsThatWriteAKeyBeforeAndAfterNestedCommands) {
  run_task([&] {
    start_statement(kFirst).get_writer().put_entry(kTree, "a", "old");
    commit_transaction(kFirst);
    for (int outer_index = 0; outer_index < 300; ++outer_index) {
      DataAccess outer_access = start_statement(kFirst);
      outer_access.get_writer().put_entry(kTree, "a", "before");
      for (int count = 0; count < 12; ++count)
        start_statement(kFirst).get_writer().put_entry(kTree, "a", "");
      outer_access.get_writer().put_entry(kTree, "a", "after");
    }
    primary->manager->roll_back_transaction(kFirst);
    EXPECT_EQ(scan_rows(start_statement(kSecond), ReadMode::kCurrent), (Rows{{"a", "old"}}));
  });
}

TEST_F(DataAccessTest, SuspendsAReadOfALongVersionChain) {
  run_task([&] {
    start_statement(kFirst).get_writer().put_entry(kTree, "a", "old");
    commit_transaction(kFirst);
    const Snapshot snapshot = get_versions().take_snapshot();
    for (int count = 0; count < 100'000; ++count)
      start_statement(kFirst).get_writer().put_entry(kTree, "a", "");

    int write_count = 0;
    const Task updater = scheduler.start_task([&] {
      for (;; ++write_count) {
        start_statement(kFirst).get_writer().put_entry(kTree, "a", "");
        scheduler.yield_now();
      }
    });
    for (const ReadMode mode : {ReadMode::kSnapshot, ReadMode::kLatest}) {
      write_count = 0;
      EXPECT_EQ(scan_rows(start_statement(kSecond), mode), (Rows{{"a", "old"}}));
      EXPECT_GT(std::exchange(write_count, 0), 3);
      EXPECT_EQ(start_statement(kSecond).get_reader().read_entry(kTree, "a", mode).value().value,
                "old");
      EXPECT_GT(write_count, 3);
    }
  });
}

TEST_F(DataAccessTest, ReturnsNoIntermediateVersionIfTheWriterEndsDuringALongRead) {
  for (const bool commits : {false, true}) {
    run_task([&] {
      start_statement(kFirst).get_writer().put_entry(kTree, "a", "old");
      commit_transaction(kFirst);
      for (int count = 0; count < 100'000; ++count) {
        start_statement(kFirst).get_writer().put_entry(kTree, "a", "intermediate");
      }
      start_statement(kFirst).get_writer().put_entry(kTree, "a", "new");
      DataAccess access = start_statement(kSecond);
      const Task ending = scheduler.start_task([&] {
        scheduler.yield_now();
        commits ? commit_transaction(kFirst) : primary->manager->roll_back_transaction(kFirst);
      });
      EXPECT_EQ(access.get_reader().read_entry(kTree, "a", ReadMode::kLatest).value().value,
                commits ? "new" : "old");
      EXPECT_EQ(access.get_reader().read_entry(kTree, "a", ReadMode::kSnapshot).value().value,
                "old");
      EXPECT_FALSE(ending.is_active());
    });
  }
}

TEST_F(DataAccessTest, SerializesACheckpointAsOfItsCapture) {
  run_task([&] {
    start_statement(kFirst).get_writer().put_entry(kTree, "a", "1");
    commit_transaction(kFirst);
    std::optional<Snapshot> snapshot = get_versions().take_snapshot();
    start_statement(kFirst).get_writer().erase_entry(kTree, "a");
    commit_transaction(kFirst);
    start_statement(kSecond).get_writer().put_entry(kTree, "b", "1");
    DataAccess access = start_statement(kFirst);
    access.get_writer().put_entry(kTree, "c", "1");
    const std::string expected_checkpoint =
        testing::collect_metadata(get_versions().capture_checkpoint());

    const auto serialize_checkpoint = get_versions().capture_checkpoint();
    snapshot.reset();
    seal_frame();
    primary->compute_digest();  // Waits for the purge.
    primary->manager->roll_back_transaction(kSecond);
    access.get_writer().put_entry(kTree, "d", "1");
    commit_transaction(kFirst);
    EXPECT_EQ(testing::collect_metadata(serialize_checkpoint), expected_checkpoint);
  });
}

TEST_F(DataAccessTest, TheUndoOfLargeRowsStaysWithinTheMemoryLimit) {
  for (const std::size_t row_size : {20'000, 400'000}) {
    run_task([&] {
      constexpr std::size_t kLimit = 1'000'000;
      const std::size_t row_count = 3 * kLimit / row_size;
      for (std::size_t row = 0; row < row_count; ++row) {
        start_statement(kFirst).get_writer().put_entry(kTree, std::to_string(row),
                                                       std::string(row_size, 'x'));
        commit_transaction(kFirst);
      }
      primary->manager->transaction_memory_limit = kLimit;
      const auto erase_rows = [&] {
        DataAccess access = start_statement(kFirst);
        for (std::size_t row = 0; row < row_count; ++row)
          access.get_writer().erase_entry(kTree, std::to_string(row));
      };
      EXPECT_THROW(erase_rows(), SqlException);
      EXPECT_LT(get_versions().get_table().get_session_memory_size(kFirst), kLimit * 11 / 10);
      primary->manager->roll_back_transaction(kFirst);
    });
  }
}

// A table of ten times the buffer pool, and inserts of keys that are scattered over it.
class ScatteredInsertTest : public DataAccessTest {
 protected:
  static constexpr int kRowCount = 10'000;

  ScatteredInsertTest() {
    run_task([&] {
      DataAccess access = start_statement(kFirst);
      for (int row = 0; row < kRowCount; ++row) {
        access.get_writer().put_entry(kTree, fmt::format("{:05}", row), std::string(1000, 'x'));
      }
    });
    run_task([&] {
      commit_transaction(kFirst);
      primary->compute_digest();  // Waits for the purge.
    });
  }

  // The first and the last key are beyond the number that gets undo records.
  static void insert_keys(DataAccess& access) {
    for (int row = 0; row < 5000; ++row)
      access.get_writer().put_entry(kTree, fmt::format("00000/{}", row), "");
    access.get_writer().put_entry(kTree, "last", "");
  }
  std::size_t get_undo_size() { return get_versions().get_table().get_memory_size(); }
};

TEST_F(ScatteredInsertTest, ThePurgeDoesNotWaitForTheScanOfARollback) {
  run_task([&] {
    {
      DataAccess access = start_statement(kFirst);
      insert_keys(access);
    }
    const std::uint64_t read_count = primary->disk.read_count;
    primary->manager->roll_back_transaction(kFirst);
    while (primary->disk.read_count < read_count + 5) scheduler.sleep_for(Duration(10));
    primary->disk.set_stalled(true);
    const std::size_t undo_size = get_undo_size();
    for (int count = 0; count < 10; ++count) {
      start_statement(kSecond).get_writer().put_entry(kDeferredCheckTree, "key", "value");
      commit_transaction(kSecond);
    }
    EXPECT_EQ(get_undo_size(), undo_size);
    primary->disk.set_stalled(false);
    EXPECT_EQ(primary->compute_digest(), follower->compute_digest());
    EXPECT_EQ(primary->pages->get_entry_count(kTree), kRowCount);
  });
}

TEST_F(ScatteredInsertTest, ThePurgeFindsTombstonesWithoutAScan) {
  run_task([&] {
    {
      DataAccess access = start_statement(kFirst);
      insert_keys(access);
      access.get_writer().erase_entry(kTree, "00000/4999");
    }
    const std::uint64_t miss_count = primary->pages->get_statistics().miss_count;
    commit_transaction(kFirst);
    while (get_undo_size() > 0) scheduler.sleep_for(Duration(1000));
    EXPECT_LT(primary->pages->get_statistics().miss_count, miss_count + 10);
    EXPECT_EQ(primary->pages->get_entry_count(kTree), kRowCount + 5000);
  });
}

TEST_F(ScatteredInsertTest, ACheckpointOmitsTheUndoThatARollbackHasRestored) {
  run_task([&] {
    const Rows expected = scan_rows(start_statement(kSecond));
    for (DataAccess access = start_statement(kFirst); const auto& [key, value] : expected) {
      access.get_writer().erase_entry(kTree, key);
    }
    primary->manager->roll_back_transaction(kFirst);
    seal_frame();
    const TransactionTable& table = follower->manager->versions.get_table();
    const std::size_t size = table.get_checkpoint_size();
    while (table.get_checkpoint_size() > size / 2) scheduler.sleep_for(Duration(10));
    const std::size_t remaining_size = table.get_checkpoint_size();
    EXPECT_GT(remaining_size, size / 4);
    EXPECT_LE(testing::collect_metadata(follower->manager->versions.capture_checkpoint()).size(),
              remaining_size);
    restart_follower_from_checkpoint();
    EXPECT_EQ(primary->compute_digest(), follower->compute_digest());
  });
}

TEST_F(DataAccessTest, CheckpointKeepsTheFragmentsOfALargeWrite) {
  run_task([&] {
    std::string value;
    while (value.size() < 1'000'000) value += std::to_string(value.size());
    int restart_count = 0;
    primary->manager->wait_for_short_backlog = [&] {
      restart_follower_from_checkpoint();
      ++restart_count;
    };
    start_statement(kFirst).get_writer().put_entry(kTree, "a", value);
    commit_transaction(kFirst);
    EXPECT_EQ(restart_count, 4);
    EXPECT_TRUE(scan_rows(start_statement(kSecond)) == (Rows{{"a", value}}));
    EXPECT_EQ(follower->compute_digest(), primary->compute_digest());
  });
}

// Writers with savepoints, old snapshots and a restarting follower, against maps of the rows.
TEST_F(DataAccessTest, MatchesAModelUnderRandomOperations) {
  constexpr std::uint32_t kWriterCount = 3;
  struct Writer {
    Rows rows;
    std::vector<std::pair<WriteId, Rows>> savepoints;
  };
  testing::SeededRandom random(11);
  std::array<Rows, kWriterCount> committed_rows;
  std::array<Writer, kWriterCount> writers;
  const auto merge_rows = [&](std::optional<std::size_t> writer_index) {
    Rows rows;
    for (std::size_t index = 0; index < kWriterCount; ++index) {
      rows.merge(Rows(index == writer_index ? writers[index].rows : committed_rows[index]));
    }
    return rows;
  };

  run_task([&] {
    std::deque<std::pair<Snapshot, Rows>> snapshots;
    for (int step = 0; step < 6000; ++step) {
      const auto index = static_cast<std::uint32_t>(random.generate_below(kWriterCount));
      const SessionId session_id{index + 1};
      Writer& model = writers[index];
      const std::uint64_t choice = random.generate_below(100);
      if (choice < 50) {
        DataAccess access = start_statement(session_id);
        for (auto count = random.generate_between(1, choice == 0 ? 60 : 4); count > 0; --count) {
          const std::string key = fmt::format("{}/{}", random.generate_below(25), index);
          if (random.generate_bool(0.35)) {
            access.get_writer().erase_entry(kTree, key);
            model.rows.erase(key);
          } else {
            model.rows[key] = std::string(random.generate_below(400), 'v') + std::to_string(step);
            access.get_writer().put_entry(kTree, key, model.rows[key]);
          }
        }
      } else if (choice < 60) {
        model.savepoints.emplace_back(get_versions().get_next_write_id(), model.rows);
      } else if (choice < 70 && !model.savepoints.empty()) {
        if (random.generate_bool(0.5)) {
          get_versions().reserve_writes(session_id, model.savepoints.back().first);
        } else {
          get_versions().roll_back_writes(session_id, model.savepoints.back().first);
        }
        model.rows = model.savepoints.back().second;
        model.savepoints.pop_back();
      } else if (choice < 76) {
        primary->manager->roll_back_transaction(session_id);
        model = {committed_rows[index]};
      } else if (choice < 88) {
        get_versions().roll_back_writes(session_id, get_versions().get_next_write_id());
        commit_transaction(session_id);
        committed_rows[index] = model.rows;
        model.savepoints.clear();
      } else if (choice < 92) {
        snapshots.emplace_back(get_versions().take_snapshot(), merge_rows(std::nullopt));
      } else if (choice < 97) {
        if (!snapshots.empty()) snapshots.pop_front();
      } else if (choice < 99) {
        restart_follower_from_checkpoint();
      } else {
        seal_frame();
        ASSERT_EQ(primary->compute_digest(), follower->compute_digest()) << "step " << step;
      }
      if (random.generate_bool(0.7)) continue;
      ASSERT_EQ(scan_rows(start_statement(session_id)), merge_rows(index)) << "step " << step;
      for (const auto& [snapshot, rows] : snapshots) {
        ASSERT_EQ(scan_rows(start_statement(SessionId{9}, {snapshot.get_sequence()})), rows);
      }
    }

    snapshots.clear();
    for (std::uint32_t id = 1; id <= kWriterCount; ++id) {
      primary->manager->roll_back_transaction(SessionId{id});
    }
    seal_frame();
    EXPECT_EQ(primary->compute_digest(), follower->compute_digest());
    EXPECT_GT(get_versions().get_table().get_oldest_write_id(), get_versions().get_next_write_id());
    EXPECT_EQ(follower->pages->get_entry_count(kTree), merge_rows(std::nullopt).size());
  });
}

}  // namespace
}  // namespace holdfast
