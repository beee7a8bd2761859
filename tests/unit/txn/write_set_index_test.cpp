#include "txn/write_set_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace holdfast {
namespace {

TEST(WriteSetIndexTest, MatchesAnOrderedMap) {
  std::mt19937_64 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  WriteSetIndex index;
  std::map<WriteId, std::shared_ptr<WriteSet>> expected;
  for (int step = 0; step < 20'000; ++step) {
    const WriteId write_id{generator() % 3000};
    const auto next = expected.lower_bound(write_id);
    const bool is_present = expected.contains(write_id);
    ASSERT_EQ(index.find_write_set(write_id), is_present ? next->second.get() : nullptr);
    ASSERT_EQ(index.find_next_write_set(write_id), next == expected.end() ? nullptr : next->second);
    ASSERT_EQ(index.get_oldest_id(),
              expected.empty() ? WriteId{UINT64_MAX} : expected.begin()->first);

    const bool is_growing = step % 5000 < 1000;
    if (is_growing && !is_present) {
      expected[write_id] = std::make_shared<WriteSet>(WriteSetHeader{.id = write_id});
      index.insert_write_set(expected[write_id]);
    } else if (!expected.empty()) {
      const WriteId erased_id = (next == expected.end() ? expected.begin() : next)->first;
      index.erase_write_set(erased_id);
      expected.erase(erased_id);
    }
  }
}

}  // namespace
}  // namespace holdfast
