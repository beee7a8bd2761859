#include <gtest/gtest.h>

#include <array>

#include "storage/disk_space.h"
#include "storage_process.h"

namespace holdfast::testing {
namespace {

constexpr std::size_t kTreeCount = 3;
constexpr std::size_t kClientCount = 12;
using StoreModel = std::array<TreeModel, kTreeCount>;

// Runs concurrent clients and checkpoints against a model, with cancellations and crashes.
class StoreSimulation {
 public:
  explicit StoreSimulation(std::uint64_t seed)
      : random_(seed),
        key_count_(std::uint64_t{30} << random_.generate_below(8)),
        long_key_probability_(random_.generate_bool(0.4) ? 0.7 : 0.01),
        overflow_probability_(random_.generate_bool(0.5) ? 0.03 : 0) {}

  void run_process() {
    StorageProcess process(content_, random_.generate_below(1000000));
    process.open_store(random_.generate_bool(0.7) ? kTinyPoolSize : 8 * kTinyPoolSize);
    process.run_task([&] { verify_recovered_state(*process.store); });
    put_probability_ = random_.generate_bool(0.7) ? 0.8 : 0.1;
    process.tasks.resize(kClientCount + 1);
    if (random_.generate_bool(0.5)) {
      process.tasks.push_back(process.scheduler.start_task([&] { punch_holes(process); }));
    }
    for (int round = 0; round < 30; ++round) {
      for (std::size_t index = 0; index <= kClientCount; ++index) {
        if (round > 0 && !random_.generate_bool(0.1)) continue;
        process.tasks[index] = process.scheduler.start_task(
            [&, index] { index == 0 ? run_checkpoints(process) : run_client(process); });
      }
      process.loop.run_for(Duration(random_.generate_below(3000)));
    }
  }

  void maybe_lose_power() {
    if (random_.generate_bool(0.7)) content_.lose_power(random_);
  }

  [[nodiscard]] std::size_t get_commit_count() const { return commit_count_; }

 private:
  static TreeId get_tree_id(std::size_t tree) { return static_cast<TreeId>(tree + 1); }

  void verify_recovered_state(PageStore& store) {
    const std::string metadata = store.take_opened_metadata();
    ASSERT_TRUE(recoverable_models_.contains(metadata));
    model_ = recoverable_models_[metadata];
    recoverable_models_ = {{metadata, model_}};
    for (std::size_t tree = 0; tree < kTreeCount; ++tree) {
      ASSERT_TRUE(read_tree(store, get_tree_id(tree)) == model_[tree]);
      ASSERT_EQ(store.get_entry_count(get_tree_id(tree)), model_[tree].size());
    }
  }

  static void punch_holes(StorageProcess& process) {
    while (true) {
      if (!process.store->get_disk_space().release_free_blocks())
        process.scheduler.sleep_for(Duration(2000));
    }
  }

  void run_checkpoints(StorageProcess& process) {
    while (true) {
      process.scheduler.sleep_for(Duration(random_.generate_below(3000)));
      const std::string metadata = make_value(++value_count_, 20 + random_.generate_below(20000));
      const StoreModel snapshot = model_;
      process.store->begin_checkpoint();
      process.scheduler.sleep_for(Duration(random_.generate_below(500)));
      process.store->write_checkpoint(metadata);
      recoverable_models_[metadata] = snapshot;
      process.store->commit_checkpoint();
      recoverable_models_ = {{metadata, snapshot}};
      ++commit_count_;
    }
  }

  std::string generate_key(std::uint64_t number) const {
    SeededRandom random(number);
    if (number == 0) return "";
    if (random.generate_bool(long_key_probability_)) {
      return std::string(kMaxKeySize - 10 - number % 3 * 700, '\xF0') + make_key(number);
    }
    return (number % 2 == 0 ? make_key(number) : std::to_string(number / 8)) +
           std::string(number % 8 / 2, '\0');
  }

  std::size_t generate_value_size() {
    if (random_.generate_bool(overflow_probability_)) {
      return random_.generate_below(random_.generate_bool(0.02) ? 400000 : 20000);
    }
    return random_.generate_below(random_.generate_bool(0.05) ? 1300 : 200);
  }

  void run_client(StorageProcess& process) {
    while (!::testing::Test::HasFailure()) {
      const std::size_t tree = random_.generate_below(kTreeCount);
      const std::uint64_t number = random_.generate_below(key_count_);
      if (random_.generate_bool(0.0005)) {
        process.store->drop_tree(get_tree_id(tree));
        model_[tree].clear();
      } else if (random_.generate_bool(0.6)) {
        const std::uint64_t run_length = random_.generate_bool(0.1) ? 40 : 1;
        for (std::uint64_t step = 0; step < run_length; ++step) {
          change_entry(*process.store, tree, generate_key(number + 2 * step));
        }
      } else {
        move_cursor(process, tree, generate_key(number));
      }
      process.scheduler.sleep_for(Duration(random_.generate_below(400)));
    }
  }

  void change_entry(PageStore& store, std::size_t tree, const std::string& key) {
    const std::string value = make_value(++value_count_, generate_value_size());
    TreeSlot slot(store, get_tree_id(tree), key, value.size());
    const auto expected = model_[tree].find(key);
    ASSERT_EQ(slot.get_value().has_value(), expected != model_[tree].end());
    ASSERT_TRUE(!slot.get_value() || *slot.get_value() == expected->second);
    if (random_.generate_bool(put_probability_)) {
      slot.put_value(value);
      model_[tree][key] = value;
    } else {
      slot.erase_entry();
      model_[tree].erase(key);
    }
  }

  // Each result must be correct as of the moment when the move returns.
  void move_cursor(StorageProcess& process, std::size_t tree, std::string key) {
    process.store->prefetch_entries(std::array{
        TreeKey{get_tree_id(tree), key}, TreeKey{kTree, generate_key(value_count_ % key_count_)}});
    TreeCursor cursor(*process.store, get_tree_id(tree));
    const TreeModel& model = model_[tree];
    const auto get_previous = [&](TreeModel::const_iterator entry) {
      return entry == model.begin() ? model.end() : std::prev(entry);
    };
    const bool is_forward = random_.generate_bool(0.6);
    for (int step = 0; step < 100; ++step) {
      bool has_entry = false;
      TreeModel::const_iterator expected;
      if (step > 0 && is_forward) {
        has_entry = cursor.move_next();
        expected = model.upper_bound(key);
      } else if (step > 0 || (!is_forward && random_.generate_bool(0.8))) {
        has_entry = step > 0 ? cursor.move_previous() : cursor.seek_before(key);
        expected = get_previous(model.lower_bound(key));
      } else if (!is_forward) {
        has_entry = cursor.seek_before(std::nullopt);
        expected = get_previous(model.end());
      } else if (random_.generate_bool(0.5)) {
        has_entry = cursor.seek_exact(key);
        expected = model.find(key);
      } else {
        has_entry = cursor.seek_at_or_after(key);
        expected = model.lower_bound(key);
      }
      ASSERT_EQ(has_entry, expected != model.end());
      if (!has_entry) return;
      key = expected->first;
      ASSERT_TRUE(cursor.get_key() == key && cursor.get_value() == expected->second);
      if (random_.generate_bool(0.03)) process.scheduler.sleep_for(Duration(300));
      if (random_.generate_bool(put_probability_ < 0.5 ? 0.3 : 0.02)) {
        change_entry(*process.store, tree, key);
      }
    }
  }

  SeededRandom random_;
  std::uint64_t key_count_;
  double long_key_probability_;
  double overflow_probability_;
  double put_probability_ = 0;
  DiskContent content_;
  StoreModel model_;
  // By metadata: the last completed commit and the commits that were started after it.
  std::map<std::string, StoreModel> recoverable_models_{{"", {}}};
  std::uint64_t value_count_ = 0;
  std::size_t commit_count_ = 0;
};

class PageStoreModelTest : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(PageStoreModelTest, MatchesTheModelAcrossCancellationsAndCrashes) {
  StoreSimulation simulation(GetParam());
  for (int process_index = 0; process_index < 8 && !HasFailure(); ++process_index) {
    simulation.run_process();
    simulation.maybe_lose_power();
  }
  EXPECT_GT(simulation.get_commit_count(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PageStoreModelTest, ::testing::Range<std::uint64_t>(0, 60));

}  // namespace
}  // namespace holdfast::testing
