#include <gtest/gtest.h>

#include <bit>

#include "storage_process.h"
#include "support/seeded_random.h"

namespace holdfast::testing {
namespace {

constexpr std::uint64_t kInsertCount = 1500;
constexpr std::uint64_t kMiddleNumber = 1'000'000;

enum class KeyOrder : std::uint8_t {
  kDescending,
  kAscending,
  kConverging,
  kDiverging,
  kRandomRuns,
  kCount
};

// Inserts keys whose separators are so long that an inner node holds only two or three.
class TreeBuilder {
 public:
  explicit TreeBuilder(std::uint64_t seed)
      : random_(seed),
        order_(static_cast<KeyOrder>(seed % to_integer(KeyOrder::kCount))),
        has_longest_keys_(random_.generate_bool(0.7)),
        erase_probability_(random_.generate_bool(0.5) ? 0 : 0.4) {}

  TreeModel build_tree(PageStore& store) {
    const std::size_t prefix_size =
        kMaxKeySize - make_key(0).size() - (has_longest_keys_ ? 0 : random_.generate_below(800));
    const std::size_t value_size = random_.generate_below(1300);
    TreeModel model;
    for (std::uint64_t step = 0; step < kInsertCount; ++step) {
      const std::string key = std::string(prefix_size, 'p') + make_key(generate_number(step));
      put_entry(store, key, model[key] = make_value(step, value_size));
      if (model.size() > 1 && random_.generate_bool(erase_probability_)) {
        const auto entry = std::next(
            model.begin(), static_cast<std::ptrdiff_t>(random_.generate_below(model.size())));
        TreeSlot(store, kTree, entry->first, 0).erase_entry();
        model.erase(entry);
      }
    }
    return model;
  }

 private:
  std::uint64_t generate_number(std::uint64_t step) {
    switch (order_) {
      case KeyOrder::kDescending:
        return kMiddleNumber - step;
      case KeyOrder::kAscending:
        return step;
      case KeyOrder::kConverging:
        return step % 2 == 0 ? step : kMiddleNumber - step;
      case KeyOrder::kDiverging:
        return step % 2 == 0 ? kMiddleNumber + step : kMiddleNumber - step;
      default:
        if (step == 0 || random_.generate_bool(0.01)) {
          run_number_ = kMiddleNumber + random_.generate_below(kMiddleNumber);
          is_run_ascending_ = random_.generate_bool(0.5);
        }
        return is_run_ascending_ ? ++run_number_ : --run_number_;
    }
  }

  SeededRandom random_;
  KeyOrder order_;
  bool has_longest_keys_;
  double erase_probability_;
  std::uint64_t run_number_ = 0;
  bool is_run_ascending_ = false;
};

TEST(TreeHeightTest, IsLogarithmicForEveryOrderOfLongKeys) {
  for (std::uint64_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    DiskContent content;
    std::optional<StorageProcess> process(std::in_place, content);
    process->open_store();
    TreeModel expected;
    process->run_task([&] {
      expected = TreeBuilder(seed).build_tree(*process->store);
      run_checkpoint(*process->store);
    });
    process.emplace(content);
    process->open_store();
    process->run_task([&] {
      // The first lookup loads one page of each level.
      EXPECT_TRUE(TreeLookup().find_value(*process->store, kTree, expected.begin()->first));
      EXPECT_LE(process->store->get_statistics().resident_page_count, std::bit_width(kInsertCount));
      EXPECT_TRUE(read_tree(*process->store) == expected);
    });
  }
}

}  // namespace
}  // namespace holdfast::testing
