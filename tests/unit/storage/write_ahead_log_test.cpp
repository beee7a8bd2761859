#include <gtest/gtest.h>

#include "storage/storage_error.h"
#include "storage_process.h"

namespace holdfast::testing {
namespace {

using LogModel = std::vector<std::pair<Position, std::string>>;

LogModel read_log(WriteAheadLog& log) {
  LogModel entries;
  WalReader reader(log, log.get_base_position().lsn);
  while (const auto entry = reader.read_entry())
    entries.emplace_back(entry->position, entry->payload);
  return entries;
}

// Appends, syncs, truncates and trims against a model, with a concurrent reader and crashes.
class LogSimulation {
 public:
  explicit LogSimulation(std::uint64_t seed) : random_(seed) {}

  void enable_prepender() { has_prepender_ = true; }
  [[nodiscard]] std::size_t get_prefix_count() const { return prefix_count_; }

  void run_process() {
    StorageProcess process(content_, random_.generate_below(1000000));
    process.tasks.push_back(process.scheduler.start_task([&] {
      process.log.emplace(process.scheduler, process.disk, WalOptions{segment_size_});
      verify_recovered_log(*process.log);
      process.log->set_durability_observer(
          [&] { durable_lsn_ = process.log->get_durable_position().lsn; });
      const Task reader = process.scheduler.start_task([&] { run_reader(process); });
      const Task prepender = process.scheduler.start_task([&] {
        if (has_prepender_) run_prepender(process);
      });
      while (!::testing::Test::HasFailure()) run_step(process);
    }));
    process.loop.run_for(Duration(random_.generate_below(60000)));
  }

  void maybe_lose_power() {
    if (random_.generate_bool(0.7)) content_.lose_power(random_);
  }

  [[nodiscard]] std::size_t get_verified_count() const { return verified_count_; }

 private:
  [[nodiscard]] LogModel::const_iterator find_entry_after(Lsn lsn) const {
    return std::ranges::upper_bound(model_, lsn, {}, [](auto& entry) { return entry.first.lsn; });
  }

  void verify_recovered_log(WriteAheadLog& log) {
    const Position end = log.get_end_position();
    ASSERT_GE(end.lsn, durable_lsn_);
    ASSERT_LE(log.get_base_position().lsn, trim_lsn_);
    model_.erase(find_entry_after(end.lsn), model_.end());
    durable_lsn_ = end.lsn;
    ASSERT_EQ(end, model_.empty() ? Position{} : model_.back().first);
    const LogModel expected(find_entry_after(log.get_base_position().lsn), model_.cend());
    ASSERT_TRUE(read_log(log) == expected);
    verified_count_ += expected.size();
  }

  Lsn generate_lsn(Lsn minimum, Lsn maximum) {
    return Lsn{to_integer(minimum) +
               random_.generate_below(to_integer(maximum) - to_integer(minimum) + 1)};
  }

  void run_step(StorageProcess& process) {
    WriteAheadLog& log = *process.log;
    const Lsn end_lsn = log.get_end_position().lsn;
    const std::uint64_t choice = random_.generate_below(100);
    if (choice < 60) {
      // Equal sizes align new records with stale ones.
      const std::size_t size = choice < 30   ? 456
                               : choice < 59 ? random_.generate_below(3000)
                                             : random_.generate_below(400000);
      const Position position{Epoch{++append_count_},
                              Lsn{to_integer(end_lsn) + 1 + random_.generate_below(2)}};
      log.append_entry(
          {position, model_.emplace_back(position, make_value(append_count_, size)).second});
    } else if (choice < 75) {
      log.request_sync();
    } else if (choice < 80) {
      log.sync_entries();
      ASSERT_EQ(log.get_durable_position(), log.get_end_position());
    } else if (choice < 82) {
      trim_lsn_ = generate_lsn(trim_lsn_, std::max(trim_lsn_, durable_lsn_));
      log.trim_through(trim_lsn_);
    } else if (choice < 84) {
      log.sync_entries();
      const Lsn lsn = generate_lsn(std::min(trim_lsn_, end_lsn), end_lsn);
      const auto first_removed = find_entry_after(lsn);
      durable_lsn_ = first_removed == model_.begin() ? Lsn{} : std::prev(first_removed)->first.lsn;
      log.truncate_after(lsn);
      model_.erase(first_removed, model_.end());
      trim_lsn_ = std::min(trim_lsn_, durable_lsn_);
    } else {
      process.scheduler.sleep_for(Duration(random_.generate_below(choice == 99 ? 15000 : 400)));
    }
  }

  void run_reader(StorageProcess& process) {
    while (true) {
      Lsn lsn = generate_lsn(Lsn{}, process.log->get_end_position().lsn);
      WalReader reader(*process.log, lsn);
      for (int step = 0; step < 50 && !reader.is_overtaken(); ++step) {
        if (const std::optional<WalEntry> entry = reader.read_entry()) {
          const auto expected = find_entry_after(lsn);
          ASSERT_TRUE(expected != model_.end() && expected->first == entry->position &&
                      expected->second == entry->payload);
          lsn = entry->position.lsn;
        } else {
          ASSERT_TRUE(reader.is_overtaken() || lsn >= process.log->get_end_position().lsn);
          process.scheduler.sleep_for(Duration(100));
        }
      }
      process.scheduler.sleep_for(Duration(100));
    }
  }

  void run_prepender(StorageProcess& process) {
    while (true) {
      process.scheduler.sleep_for(Duration(random_.generate_below(10000)));
      const Lsn base_lsn = process.log->get_base_position().lsn;
      if (base_lsn == Lsn{}) continue;
      const Lsn start_lsn = generate_lsn(Lsn{}, get_predecessor(base_lsn));
      std::string payload;
      Lsn lsn = start_lsn;
      prefix_count_ +=
          process.log->prepend_entries(start_lsn,
                                       [&]() -> std::optional<WalEntry> {
                                         const auto entry = find_entry_after(lsn);
                                         if (entry == model_.end() || random_.generate_bool(0.002))
                                           return std::nullopt;
                                         lsn = entry->first.lsn;
                                         payload = entry->second;
                                         return WalEntry{entry->first, payload};
                                       })
              ? 1
              : 0;
    }
  }

  SeededRandom random_;
  std::size_t segment_size_ = std::size_t{16384} << random_.generate_below(6);
  DiskContent content_;
  LogModel model_;
  Lsn durable_lsn_{};
  Lsn trim_lsn_{};
  std::uint64_t append_count_ = 0;
  std::size_t verified_count_ = 0;
  bool has_prepender_ = false;
  std::size_t prefix_count_ = 0;
};

TEST(WriteAheadLogModelTest, PrependsEntriesBesideAppendsTrimsAndCrashes) {
  std::size_t prefix_count = 0;
  for (std::uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    LogSimulation simulation(seed);
    simulation.enable_prepender();
    for (int process_index = 0; process_index < 20 && !HasFailure(); ++process_index) {
      simulation.run_process();
      simulation.maybe_lose_power();
    }
    prefix_count += simulation.get_prefix_count();
  }
  EXPECT_GT(prefix_count, 100U);
}

TEST(WriteAheadLogModelTest, RecoversAPrefixThatHoldsEverySyncedEntry) {
  std::size_t verified_count = 0;
  for (std::uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    LogSimulation simulation(seed);
    for (int process_index = 0; process_index < 20 && !HasFailure(); ++process_index) {
      simulation.run_process();
      simulation.maybe_lose_power();
    }
    verified_count += simulation.get_verified_count();
  }
  EXPECT_GT(verified_count, 10000U);
}

class WriteAheadLogTest : public ::testing::Test {
 protected:
  WriteAheadLogTest() { restart_process(); }

  void restart_process() {
    process_.emplace(content_);
    process_->open_log();
  }
  void commit_entries(std::size_t count) {
    process_->run_task([&] {
      for (std::size_t index = 0; index < count; ++index) {
        const Lsn lsn = get_successor(process_->log->get_end_position().lsn);
        process_->log->append_entry({{Epoch{1}, lsn}, make_value(index, 1000)});
      }
      process_->log->sync_entries();
    });
  }
  void wait_until_idle() { process_->loop.run_for(std::chrono::seconds(1)); }

  DiskContent content_;
  std::optional<StorageProcess> process_;
};

TEST_F(WriteAheadLogTest, ACommitIsOneWriteAndOneSync) {
  commit_entries(1);
  wait_until_idle();
  process_->disk.write_count = process_->disk.sync_count = 0;
  const std::uint64_t total_size = content_.get_total_size();
  for (int commit = 0; commit < 5; ++commit) commit_entries(3);
  EXPECT_EQ(process_->disk.write_count, 5U);
  EXPECT_EQ(process_->disk.sync_count, 5U);
  EXPECT_EQ(content_.get_total_size(), total_size);
}

TEST_F(WriteAheadLogTest, AReaderNearTheEndDoesNotReadTheDisk) {
  process_.emplace(content_);
  process_->run_task(
      [&] { process_->log.emplace(process_->scheduler, process_->disk, WalOptions{}); });
  WalReader reader(*process_->log, Lsn{});
  process_->disk.read_count = 0;
  for (const std::size_t entry_count : {1, 1000, 1000}) {
    commit_entries(entry_count);
    std::size_t read_entry_count = 0;
    process_->run_task([&] {
      while (reader.read_entry()) ++read_entry_count;
    });
    EXPECT_EQ(read_entry_count, entry_count);
  }
  EXPECT_EQ(process_->disk.read_count, 0U);
}

TEST_F(WriteAheadLogTest, ReportsDamageToSyncedEntriesOfTheLastSegment) {
  commit_entries(10);
  wait_until_idle();
  process_.reset();
  const DiskContent intact_content = content_;
  for (const std::uint64_t offset : {30, 4100, 4500, 9000, 14500}) {
    content_ = intact_content;
    content_.corrupt_byte(storage::format_segment_name(2), offset);
    EXPECT_THROW(restart_process(), CorruptionError) << offset;
    process_.reset();
  }
}

TEST_F(WriteAheadLogTest, AReaderReportsDamageToAnEarlierSegment) {
  commit_entries(100);
  content_.corrupt_byte(storage::format_segment_name(3), 9000);
  restart_process();
  EXPECT_THROW(process_->run_task([&] { read_log(*process_->log); }), CorruptionError);
}

TEST_F(WriteAheadLogTest, ReportsAShortenedEarlierSegmentAtStartup) {
  commit_entries(100);
  process_->run_task(
      [&] { process_->disk.open_file(storage::format_segment_name(3))->set_size(kDiskBlockSize); });
  EXPECT_THROW(restart_process(), CorruptionError);
}

TEST_F(WriteAheadLogTest, ReportsAMissingSegment) {
  commit_entries(100);
  process_->run_task([&] { process_->disk.remove_file(storage::format_segment_name(3)); });
  EXPECT_THROW(restart_process(), CorruptionError);
}

TEST_F(WriteAheadLogTest, ResetReplacesADamagedLog) {
  commit_entries(100);
  process_.emplace(content_);
  for (const std::string& name : content_.list_files()) {
    if (content_.get_file_size(name) > 0) content_.corrupt_byte(name, 30);
  }
  constexpr Position kBase{Epoch{7}, Lsn{5}};
  process_->run_task([&] { WriteAheadLog::reset_log(process_->disk, kBase); });
  restart_process();
  EXPECT_EQ(process_->log->get_base_position(), kBase);
  EXPECT_EQ(process_->log->get_end_position(), kBase);
}

TEST_F(WriteAheadLogTest, TrimmingBoundsTheFilesAndOvertakesAReader) {
  const WalReader reader(*process_->log, Lsn{});
  for (int round = 0; round < 50; ++round) {
    commit_entries(40);
    process_->log->trim_through(process_->log->get_end_position().lsn);
  }
  wait_until_idle();
  EXPECT_TRUE(reader.is_overtaken());
  EXPECT_LE(content_.list_files().size(), 6U);
}

TEST_F(WriteAheadLogTest, ARestartFreesTheUnusedPartOfTheLastSegment) {
  constexpr std::size_t kRestartCount = 20;
  const std::uint64_t initial_size = content_.get_total_size();
  for (std::size_t index = 0; index < kRestartCount; ++index) {
    commit_entries(1);
    restart_process();
  }
  EXPECT_LE(content_.get_total_size(), 2 * initial_size + kRestartCount * 2 * kDiskBlockSize);
}

TEST_F(WriteAheadLogTest, ASyncErrorIsNotRetried) {
  commit_entries(1);
  wait_until_idle();
  process_->disk.faults.sync_error_probability = 1;
  EXPECT_THROW(commit_entries(1), DiskError);
  process_->disk.faults.sync_error_probability = 0;
  process_->log->request_sync();
  wait_until_idle();
  EXPECT_EQ(process_->log->get_durable_position().lsn, Lsn{1});
}

}  // namespace
}  // namespace holdfast::testing
