#include <gtest/gtest.h>

#include "common/encoding.h"
#include "storage/checkpoint_copy.h"
#include "storage/leaf_preloader.h"
#include "storage/storage_error.h"
#include "storage_process.h"

namespace holdfast::testing {
namespace {

constexpr std::size_t kLargePoolSize = std::size_t{16} << 20;

class PageStoreTest : public ::testing::Test {
 protected:
  PageStoreTest() { restart_process(); }

  void restart_process(std::size_t pool_size = kTinyPoolSize) {
    process_.emplace(content_);
    process_->open_store(pool_size);
  }
  void run_task(const std::function<void(PageStore&)>& body) {
    process_->run_task([&] { body(*process_->store); });
  }
  TreeModel store_rows(std::size_t row_count, std::size_t value_size, std::uint64_t seed = 0) {
    TreeModel model;
    run_task([&](PageStore& store) {
      model = fill_tree(store, row_count, value_size, seed);
      run_checkpoint(store, "metadata");
    });
    return model;
  }
  void expect_entries(const TreeModel& expected) {
    run_task([&](PageStore& store) { EXPECT_TRUE(read_tree(store) == expected); });
  }
  std::vector<std::string> export_chunks() {
    std::vector<std::string> chunks;
    run_task([&](PageStore& store) {
      CheckpointExporter exporter(store);
      for (std::string chunk; !(chunk = exporter.read_chunk()).empty();) chunks.push_back(chunk);
    });
    return chunks;
  }

  DiskContent content_;
  std::optional<StorageProcess> process_;
};

TEST_F(PageStoreTest, StoresTheLargestValueInATinyPool) {
  const TreeModel expected = store_rows(1, kMaxValueSize);
  restart_process();
  expect_entries(expected);
}

TEST_F(PageStoreTest, AscendingInsertsFillLeavesAndErasesFreeThem) {
  restart_process(kLargePoolSize);
  constexpr std::size_t kRowCount = 50000;
  constexpr std::size_t kFullLeafCount =
      kRowCount / ((storage::TreeNode::kCapacity - storage::TreeNode::kGrowthReserve) / 70);
  store_rows(kRowCount, 50);
  run_task([&](PageStore& store) {
    EXPECT_LE(store.get_statistics().resident_page_count, kFullLeafCount + 5);
    for (std::size_t row = 0; row < kRowCount; ++row) {
      if (row % 20 != 0) TreeSlot(store, kTree, make_key(row), 0).erase_entry();
    }
    EXPECT_LE(store.get_statistics().resident_page_count, kFullLeafCount / 4);
    for (std::size_t row = 0; row < kRowCount; row += 20) {
      TreeSlot(store, kTree, make_key(row), 0).erase_entry();
    }
    EXPECT_EQ(store.get_statistics().resident_page_count, 0U);
  });
}

TEST_F(PageStoreTest, LoadedRowsGrowByAFewBytesWithoutSplits) {
  restart_process(kLargePoolSize);
  store_rows(5000, 100);
  const std::uint64_t page_count = process_->store->get_statistics().resident_page_count;
  expect_entries(store_rows(5000, 106));
  EXPECT_EQ(process_->store->get_statistics().resident_page_count, page_count);
}

TEST_F(PageStoreTest, AcceptsAValueThatPointsIntoTheSlot) {
  TreeModel expected = store_rows(200, 100);
  run_task([&](PageStore& store) {
    const std::string key = make_key(5);
    TreeSlot slot(store, kTree, key, 100);
    slot.put_value(slot.get_value()->substr(3));
    expected[key].erase(0, 3);
  });
  expect_entries(expected);
}

TEST_F(PageStoreTest, ReusesTheSpaceOfDroppedTreesAndReplacedValuesAcrossRestarts) {
  std::uint64_t early_size = 0;
  for (std::uint64_t round = 0; round < 12; ++round) {
    store_rows(40, 30000, round);
    store_rows(3000, 300, round);
    run_task([](PageStore& store) {
      store.drop_tree(kTree);
      run_checkpoint(store);
    });
    restart_process();
    process_->loop.run_for(std::chrono::seconds(1));
    if (round == 2) early_size = content_.get_total_size();
  }
  EXPECT_LE(content_.get_total_size(), early_size * 11 / 10);
}

TEST_F(PageStoreTest, WritersProceedWhileACheckpointIsStalled) {
  restart_process(kLargePoolSize);
  TreeModel expected;
  run_task([&](PageStore& store) {
    expected = fill_tree(store, 5000, 100);
    store.begin_checkpoint();
    process_->disk.set_stalled(true);
    fill_tree(store, 5000, 100, 1);
    process_->disk.set_stalled(false);
    store.write_checkpoint("");
    store.commit_checkpoint();
  });
  restart_process();
  expect_entries(expected);
}

TEST_F(PageStoreTest, ACheckpointWritesOnlyChangedPages) {
  store_rows(20000, 100);
  const std::uint64_t write_count = process_->disk.write_count;
  store_rows(1, 100, 1);
  // A leaf, a map page, two manifest pages and two superblocks.
  EXPECT_LE(process_->disk.write_count - write_count, 6U);
}

TEST_F(PageStoreTest, CheckpointsOfScatteredUpdatesWriteLargeExtentsOfABoundedFile) {
  restart_process(kLargePoolSize);
  constexpr std::size_t kRowCount = 10000;
  constexpr std::size_t kUpdateCount = 300;
  TreeModel expected = store_rows(kRowCount, 1000);
  const std::uint64_t loaded_size = content_.get_file_size("data");
  SeededRandom random(1);
  run_task([&](PageStore& store) {
    for (std::uint64_t round = 1; round <= 40; ++round) {
      for (std::size_t step = 0; step < kUpdateCount; ++step) {
        const std::string key = make_key(random.generate_below(kRowCount));
        put_entry(store, key, expected[key] = make_value(round, 1000));
      }
      const std::uint64_t dirty_page_count = store.get_statistics().dirty_page_count;
      const std::uint64_t previous_write_count = process_->disk.write_count;
      run_checkpoint(store);
      EXPECT_LT(process_->disk.write_count - previous_write_count, dirty_page_count / 4);
    }
  });
  // While a checkpoint is written, its changed and its moved pages exist twice.
  const std::uint64_t max_used_size = loaded_size + 2 * kUpdateCount * storage::kPageSize;
  EXPECT_LT(content_.get_file_size("data"), max_used_size * 3 / 2);
  restart_process();
  expect_entries(expected);
}

TEST_F(PageStoreTest, DamageToAnyBlockIsHarmlessOrReported) {
  store_rows(300, 100);
  const TreeModel expected = store_rows(30, 5000, 1);
  TreeModel all_entries;
  run_task([&](PageStore& store) { all_entries = read_tree(store); });
  process_.reset();
  const DiskContent intact_content = content_;
  std::size_t reported_count = 0;
  for (std::uint64_t offset = 30; offset < intact_content.get_total_size(); offset += 4096) {
    content_ = intact_content;
    content_.corrupt_byte("data", offset);
    try {
      restart_process();
      expect_entries(all_entries);
    } catch (const CorruptionError&) {
      EXPECT_GE(offset, storage::kPageSize) << "one superblock copy must suffice";
      ++reported_count;
    }
    process_.reset();
  }
  EXPECT_GE(reported_count, 2 * expected.size());
}

TEST_F(PageStoreTest, RefusesAFileWithBothSuperblocksDamaged) {
  store_rows(10, 10);
  content_.corrupt_byte("data", 30);
  content_.corrupt_byte("data", kDiskBlockSize + 30);
  EXPECT_THROW(restart_process(), CorruptionError);
}

TEST_F(PageStoreTest, VerificationFindsDamageToEveryBlockOfAResidentStore) {
  store_rows(1000, 100);
  const auto verify_data_file = [&] {
    run_task([](PageStore& store) { store.verify_data_file(); });
  };
  for (std::uint64_t offset = storage::kPageSize + 100; offset < content_.get_total_size();
       offset += storage::kPageSize) {
    verify_data_file();
    content_.corrupt_byte("data", offset);
    EXPECT_THROW(verify_data_file(), CorruptionError) << "offset " << offset;
    content_.corrupt_byte("data", offset);
  }
}

TEST_F(PageStoreTest, VerificationAcceptsPagesThatMoveMeanwhile) {
  store_rows(5000, 100);
  run_task([&](PageStore& store) {
    int pass_count = 0;
    const Task verification = process_->scheduler.start_task([&] {
      for (;; ++pass_count) store.verify_data_file();
    });
    std::uint64_t seed = 0;
    while (pass_count < 3) {
      fill_tree(store, 5000, 100, ++seed % 2);
      run_checkpoint(store);
    }
  });
}

TEST_F(PageStoreTest, RefusesAnInvalidSuperblockWithAMatchingChecksum) {
  run_task([&](PageStore&) {
    storage::write_file_header(*process_->disk.open_file("data"), 0, storage::kDataFileFormat, "");
  });
  EXPECT_THROW(restart_process(), CorruptionError);
}

TEST_F(PageStoreTest, RefusesAnotherFormatVersion) {
  run_task([&](PageStore&) {
    storage::write_file_header(
        *process_->disk.open_file("data"), 0,
        {storage::kDataFileFormat.magic, storage::kDataFileFormat.version + 1}, "");
  });
  EXPECT_THROW(restart_process(), FormatVersionError);
}

TEST_F(PageStoreTest, AFullDiskKeepsTheCommittedCheckpoint) {
  const TreeModel expected = store_rows(1000, 100);
  process_->disk.faults.capacity = content_.get_total_size() + 4 * storage::kPageSize;
  EXPECT_THROW(store_rows(5000, 100, 1), DiskError);
  restart_process();
  expect_entries(expected);
}

TEST_F(PageStoreTest, CopiesACheckpointWhileLaterOnesCommit) {
  const TreeModel expected = store_rows(30000, 100);
  std::vector<std::string> chunks;
  run_task([&](PageStore& store) {
    CheckpointExporter exporter(store);
    do {
      fill_tree(store, 30000, 100, chunks.size() + 1);
      run_checkpoint(store);
    } while (!chunks.emplace_back(exporter.read_chunk()).empty());
    chunks.pop_back();
  });
  process_.emplace(content_);
  process_->run_task([&] {
    CheckpointImporter importer(process_->disk);
    for (const std::string& chunk : chunks) importer.write_chunk(chunk);
    importer.install_file();
  });
  SeededRandom random(1);
  content_.lose_power(random);
  restart_process();
  EXPECT_EQ(process_->store->take_opened_metadata(), "metadata");
  expect_entries(expected);
}

TEST_F(PageStoreTest, CopiesAnEmptyStore) {
  const std::vector<std::string> chunks = export_chunks();
  ASSERT_EQ(chunks.size(), 1U);
  store_rows(10, 10);
  process_.emplace(content_);
  process_->run_task([&] {
    CheckpointImporter importer(process_->disk);
    importer.write_chunk(chunks[0]);
    importer.install_file();
  });
  restart_process();
  expect_entries({});
}

TEST_F(PageStoreTest, RejectsDamagedMissingAndReorderedChunks) {
  const TreeModel expected = store_rows(20000, 100);
  const std::vector<std::string> chunks = export_chunks();
  run_task([&](PageStore&) {
    CheckpointImporter importer(process_->disk);
    for (const std::size_t offset : {std::size_t{15}, chunks[0].size() - 1}) {
      std::string damaged_chunk = chunks[0];
      damaged_chunk[offset] ^= 1;
      EXPECT_THROW(importer.write_chunk(damaged_chunk), DecodeError);
    }
    EXPECT_THROW(importer.write_chunk(chunks[0].substr(0, 9000)), DecodeError);
    EXPECT_THROW(importer.write_chunk(chunks[1]), DecodeError);
    importer.write_chunk(chunks[0]);
    EXPECT_THROW(importer.install_file(), DecodeError);
  });
  restart_process();
  expect_entries(expected);
  EXPECT_EQ(content_.list_files(), std::vector<std::string>{"data"});
}

TEST_F(PageStoreTest, PreloadsTheLeavesOfUnorderedKeysWithFewReads) {
  constexpr std::size_t kRowCount = 50000;
  const TreeModel expected = store_rows(kRowCount, 100);
  const auto preload_leaves = [](PageStore& store) {
    LeafPreloader preloader(store);
    preloader.add_key(TreeId{99}, "key of an absent tree");
    for (std::size_t index = 0; index < kRowCount; ++index) {
      preloader.add_key(kTree, make_key(index * 7919 % kRowCount));
      if (preloader.is_full()) preloader.load_leaves();
    }
    preloader.load_leaves();
  };
  restart_process(4 * kLargePoolSize);
  run_task(preload_leaves);
  EXPECT_LT(process_->disk.read_count, process_->store->get_statistics().resident_page_count / 5);
  expect_entries(expected);
  EXPECT_EQ(process_->store->get_statistics().miss_count, 0U);

  restart_process();
  run_task(preload_leaves);
  expect_entries(expected);
}

TEST_F(PageStoreTest, HintsMakeTheSameLeavesResidentInAnotherStore) {
  store_rows(50000, 100);
  DiskContent standby_content = content_;
  StorageProcess standby(standby_content);
  standby.open_store(4 * kTinyPoolSize);
  restart_process(4 * kTinyPoolSize);
  const auto read_rows = [](PageStore& store, std::size_t first_row) {
    for (std::size_t row = first_row; row < first_row + 4000; row += 100) {
      EXPECT_TRUE(TreeCursor(store, kTree).seek_exact(make_key(row)));
    }
  };
  run_task([&](PageStore& store) {
    read_rows(store, 0);
    store.set_residency_observer([&](const ResidencyHint& hint) {
      standby.store->apply_residency_hint(hint);
      standby.loop.run_for(std::chrono::milliseconds(1));
    });
    store.report_resident_leaves([] {});
    read_rows(store, 30000);
  });
  standby.run_task([&] {
    read_rows(*standby.store, 0);
    read_rows(*standby.store, 30000);
  });
  EXPECT_EQ(standby.store->get_statistics().miss_count, 0U);
}

TEST_F(PageStoreTest, HintsProtectHotLeavesFromTheFirstEvictionsInAnotherStore) {
  store_rows(50000, 100);
  DiskContent standby_content = content_;
  StorageProcess standby(standby_content);
  standby.open_store(4 * kTinyPoolSize);
  restart_process(4 * kTinyPoolSize);
  // Each row is in a leaf of its own. Returns the number of misses.
  const auto read_rows = [](PageStore& store, std::size_t first_row, std::size_t row_count) {
    const std::uint64_t miss_count = store.get_statistics().miss_count;
    for (std::size_t index = 0; index < row_count; ++index) {
      EXPECT_TRUE(TreeCursor(store, kTree).seek_exact(make_key(first_row + 100 * index)));
    }
    return store.get_statistics().miss_count - miss_count;
  };
  run_task([&](PageStore& store) {
    store.set_residency_observer([&](const ResidencyHint& hint) {
      standby.store->apply_residency_hint(hint);
      standby.loop.run_for(std::chrono::milliseconds(1));
    });
    for (int round = 0; round < 3; ++round) read_rows(store, 0, 40);
    read_rows(store, 10000, 80);
  });
  standby.run_task([&] {
    read_rows(*standby.store, 30000, 40);
    EXPECT_EQ(read_rows(*standby.store, 0, 40), 0U);
  });
}

TEST_F(PageStoreTest, ALongScanReadsAheadAndSparesFrequentlyUsedLeaves) {
  store_rows(100000, 100);
  restart_process(8 * kTinyPoolSize);
  run_task([&](PageStore& store) {
    const auto read_hot_rows = [&] {
      const std::uint64_t miss_count = store.get_statistics().miss_count;
      for (std::size_t row = 0; row < 2000; row += 25) {
        EXPECT_TRUE(TreeCursor(store, kTree).seek_exact(make_key(row)));
      }
      return store.get_statistics().miss_count - miss_count;
    };
    read_hot_rows();
    TreeCursor cursor(store, kTree);
    ASSERT_TRUE(cursor.seek_at_or_after(make_key(2000)));
    for (std::size_t row = 1; cursor.move_next(); ++row) {
      ASSERT_EQ(row % 20000 == 0 ? read_hot_rows() : 0, 0U);
    }
    constexpr std::size_t kLeafCount = 100000 / (storage::TreeNode::kCapacity / 120);
    EXPECT_LT(store.get_statistics().miss_count, kLeafCount / 2);
    EXPECT_LT(process_->disk.read_count, kLeafCount / 2);
  });
}

}  // namespace
}  // namespace holdfast::testing
