// TreeReaders on real threads, beside the store's splits, merges, evictions and checkpoints.

#include "storage/tree_reader.h"

#include <gtest/gtest.h>

#include <atomic>
#include <deque>
#include <thread>

#include "support/seeded_random.h"
#include "unit/storage/storage_process.h"

namespace holdfast::testing {
namespace {

using storage::SeekMode;

constexpr std::uint64_t kKeyCount = 4000;
constexpr std::uint64_t kPermanentKeyInterval = 100;  // The multiples of it are never erased.
constexpr std::uint64_t kRangeKeyCount = 250;
constexpr int kMinRoundCount = 400;
constexpr std::uint64_t kMinFoundCount = 20'000;

// The size determines every byte, so a partly written value is detected.
std::string make_uniform_value(std::size_t size) {
  std::string value(size, static_cast<char>(size));
  return value;
}

struct ReadCounts {
  std::atomic<std::uint64_t> found_count = 0;
  std::atomic<std::uint64_t> miss_count = 0;
};

void check_random_read(TreeReader& reader, SeededRandom& random, ReadCounts& counts) {
  const std::uint64_t number = 1 + random.generate_below(kKeyCount);
  const std::uint64_t lower_number = (number - 1) / kPermanentKeyInterval * kPermanentKeyInterval;
  const std::string lower_key = make_key(lower_number);
  const std::string upper_key = make_key(lower_number + kPermanentKeyInterval);
  const SeekMode mode = std::array{SeekMode::kExact, SeekMode::kAtOrAfter,
                                   SeekMode::kBefore}[random.generate_below(3)];
  const std::string key = mode == SeekMode::kExact ? upper_key : make_key(number);

  if (random.generate_bool(0.5))
    reader.prefetch_entries(std::array{TreeKey{kTree, lower_key}, TreeKey{kTree, key}});
  const TreeReader::Result result = reader.visit_leaf(
      kTree, {key, mode, random.generate_bool(0.5)},
      [&](const storage::TreeNode& leaf, std::uint32_t found_index) {
        EXPECT_GE(leaf.get_key(found_index), mode == SeekMode::kBefore ? lower_key : key);
        EXPECT_LE(leaf.get_key(found_index),
                  mode == SeekMode::kBefore ? make_key(number - 1) : upper_key);
        std::string_view previous_key;
        for (std::uint32_t index = 0; index < leaf.get_entry_count(); ++index) {
          const storage::NodeEntry entry = leaf.get_entry(index);
          ASSERT_LT(std::exchange(previous_key, entry.key), entry.key);
          ASSERT_EQ(entry.value, make_uniform_value(entry.value.size()));
        }
      });
  EXPECT_NE(result, TreeReader::Result::kAbsent) << key;
  (result == TreeReader::Result::kFound ? counts.found_count : counts.miss_count)
      .fetch_add(1, std::memory_order_relaxed);
}

void change_random_range(PageStore& store, SeededRandom& random) {
  const bool is_erasure = random.generate_bool(0.5);
  const std::uint64_t first_number = random.generate_below(kKeyCount - kRangeKeyCount);
  for (std::uint64_t number = first_number; number < first_number + kRangeKeyCount; ++number) {
    const std::string key = make_key(number);
    if (!is_erasure || number % kPermanentKeyInterval == 0) {
      put_entry(store, key, make_uniform_value(1 + random.generate_below(600)));
    } else if (TreeSlot slot(store, kTree, key, 0); slot.get_value()) {
      slot.erase_entry();
    }
  }
}

TEST(TreeReaderTest, SeesConsistentLeavesAndEveryPermanentKey) {
  DiskContent content;
  StorageProcess process(content);
  process.open_store();
  PageStore& store = *process.store;
  process.run_task([&] {
    for (std::uint64_t number = 0; number <= kKeyCount; ++number)
      put_entry(store, make_key(number), make_uniform_value(300));
  });

  ReadCounts counts;
  std::deque<TreeReader> readers;
  std::vector<std::jthread> threads;
  for (const std::uint64_t seed : {2, 3}) {
    threads.emplace_back(
        [&counts, seed, &reader = readers.emplace_back(store)](const std::stop_token& stop_token) {
          SeededRandom random(seed);
          while (!stop_token.stop_requested()) check_random_read(reader, random, counts);
        });
  }
  SeededRandom random(1);
  for (int round = 0; round < kMinRoundCount ||
                      counts.found_count.load(std::memory_order_relaxed) < kMinFoundCount;
       ++round) {
    process.run_task([&] {
      change_random_range(store, random);
      // The creation and the removal of other trees move the descriptor of kTree.
      const TreeId other_tree{static_cast<std::uint32_t>(2 + round)};
      TreeSlot(store, other_tree, "key", 0).put_value("");
      if (round % 2 == 0) store.drop_tree(other_tree);
      if (round % 20 == 0) run_checkpoint(store);
    });
  }
  threads.clear();
  EXPECT_GT(counts.miss_count, 0);
}

}  // namespace
}  // namespace holdfast::testing
