// Checkpoints whose metadata is as large as the undo of a bulk transaction.

#include <gtest/gtest.h>

#include "storage/checkpoint_copy.h"
#include "storage/disk_space.h"
#include "storage_process.h"

namespace holdfast::testing {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;
constexpr std::size_t kMetadataSize = 16 * kMebibyte;
constexpr std::size_t kMetadataPageCount = kMetadataSize / storage::kPageSize;
constexpr std::size_t kReserveSize = 8 * kMebibyte;

class LargeMetadataTest : public ::testing::Test {
 protected:
  LargeMetadataTest() { restart_process(); }

  void restart_process() {
    process_.emplace(content_);
    process_->run_task([&] {
      process_->store.emplace(
          process_->scheduler, process_->disk,
          PageStoreOptions{.buffer_pool_size = 32 * kMebibyte, .disk_reserve_size = kReserveSize});
    });
  }
  void run_task(const std::function<void(PageStore&)>& body) {
    process_->run_task([&] { body(*process_->store); });
  }
  // Does the work of a SpaceMonitor, on a file system without holes that has `free_size` bytes.
  void limit_free_size(std::uint64_t free_size) {
    SimulatedDisk& disk = process_->disk;
    disk.faults.capacity = content_.get_total_size() + free_size;
    const auto measure_space = [this, &disk] {
      disk.faults.reported_space.free_size = *disk.faults.capacity - content_.get_total_size();
      DiskSpace& space = process_->store->get_disk_space();
      while (space.should_release_blocks() && space.release_free_blocks()) continue;
      space.measure_free_size(0);
    };
    process_->run_task(measure_space);
    process_->tasks.push_back(process_->scheduler.start_task([this, measure_space] {
      while (true) {
        process_->scheduler.sleep_for(std::chrono::milliseconds(100));
        measure_space();
      }
    }));
  }

  const std::string metadata_ = make_value(1, kMetadataSize);
  DiskContent content_;
  std::optional<StorageProcess> process_;
};

TEST_F(LargeMetadataTest, IsReadInLargeExtentsAndReturnedInParts) {
  run_task([&](PageStore& store) { run_checkpoint(store, metadata_); });
  restart_process();
  run_task([&](PageStore& store) {
    std::string metadata;
    for (std::string bytes; !(bytes = store.take_opened_metadata(1000)).empty();) {
      EXPECT_LT(bytes.size(), 2 * kMebibyte);
      metadata.append(bytes);
    }
    EXPECT_TRUE(metadata == metadata_);
  });
  EXPECT_LT(process_->disk.read_count, kMetadataPageCount / 16);
}

TEST_F(LargeMetadataTest, DoesNotDelayTheFirstChunkOfACopy) {
  run_task([&](PageStore& store) {
    run_checkpoint(store, metadata_);
    const std::uint64_t read_count = process_->disk.read_count;
    EXPECT_FALSE(CheckpointExporter(store).read_chunk().empty());
    EXPECT_LE(process_->disk.read_count - read_count, 2U);
  });
}

TEST_F(LargeMetadataTest, NeitherVerificationNorACopyKeepsTheMetadataOfLaterCheckpoints) {
  run_task([&](PageStore& store) {
    run_checkpoint(store, metadata_);
    const CheckpointExporter exporter(store);
    process_->tasks.push_back(process_->scheduler.start_task([&] {
      while (true) store.verify_data_file();
    }));
    for (int count = 0; count < 6; ++count) run_checkpoint(store, metadata_);
    process_->tasks.clear();
  });
  EXPECT_LT(content_.get_total_size(), 3 * kMetadataSize + 2 * kMebibyte);
}

TEST_F(LargeMetadataTest, ACheckpointWithoutSpaceIsAbandoned) {
  TreeModel expected;
  limit_free_size(kMetadataSize / 2);
  run_task([&](PageStore& store) {
    expected = fill_tree(store, 1000, 100);
    store.begin_checkpoint();
    EXPECT_FALSE(store.write_checkpoint(metadata_));
    // The simulated file system does not count holes, so the WAL's margin needs new space.
    *process_->disk.faults.capacity += 2 * kMebibyte;
    run_checkpoint(store, "metadata");
  });
  restart_process();
  run_task([&](PageStore& store) {
    EXPECT_EQ(store.take_opened_metadata(), "metadata");
    EXPECT_TRUE(read_tree(store) == expected);
  });
}

TEST_F(LargeMetadataTest, ACheckpointIsAbandonedIfItsSpaceIsTakenBetweenTwoMeasurements) {
  run_task([&](PageStore& store) {
    DiskFaults& faults = process_->disk.faults;
    faults.reported_space.free_size = 10 * kMetadataSize;
    store.get_disk_space().measure_free_size(0);
    store.begin_checkpoint();
    faults.capacity = content_.get_total_size() + kMetadataSize / 2;
    faults.reported_space.free_size = 0;
    // The next periodic measurement is too late.
    process_->tasks.push_back(process_->scheduler.start_task([&] {
      process_->scheduler.sleep_for(std::chrono::seconds(10));
      while (store.get_disk_space().release_free_blocks()) continue;
      store.get_disk_space().measure_free_size(0);
    }));
    EXPECT_FALSE(store.write_checkpoint(metadata_));
  });
}

TEST_F(LargeMetadataTest, AvailableSpaceExcludesTwoCopiesOfTheUndo) {
  limit_free_size(6 * kMetadataSize);
  run_task([&](PageStore& store) {
    DiskSpace& space = store.get_disk_space();
    space.set_undo_size_source([] { return kMetadataSize; });
    for (int count = 0; count < 4; ++count) {
      EXPECT_NEAR(space.get_available_size(), 4 * kMetadataSize, kMebibyte) << count;
      run_checkpoint(store, metadata_);
      process_->scheduler.sleep_for(std::chrono::seconds(1));
    }
  });
}

TEST_F(LargeMetadataTest, ACheckpointRelocatesNoPagesWhenSpaceIsLow) {
  constexpr std::size_t kPageCount = 2048;
  run_task([&](PageStore& store) {
    fill_tree(store, 2 * kPageCount, 3900);
    run_checkpoint(store);
  });
  limit_free_size(kPageCount / 2 * storage::kPageSize + kReserveSize / 2);
  run_task([&](PageStore& store) {
    for (std::size_t row = 0; row < 2 * kPageCount; row += 4) put_entry(store, make_key(row), "");
    store.begin_checkpoint();
    EXPECT_TRUE(store.write_checkpoint(""));
  });
}

}  // namespace
}  // namespace holdfast::testing
