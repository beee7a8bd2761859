#include "txn/undo_index.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <string>
#include <utility>

#include "common/encoding.h"

namespace holdfast {
namespace {

class UndoIndexTest : public testing::Test {
 protected:
  using TreeAndKey = std::pair<TreeId, std::string>;
  static constexpr int kKeyCount = 6000;

  static TreeAndKey make_key(int tree_number, int number) {
    return {static_cast<TreeId>(tree_number), fmt::format("{:06}", number)};
  }

  // Tree 0 gets ascending keys, and tree 1 scattered ones. Both get duplicates.
  UndoIndexTest() {
    for (int number = 0; number < kKeyCount; ++number) {
      insert_record(make_key(0, 2 * number));
      insert_record(make_key(1, number * 7919 % 5000));
      if (number % 100 == 0) insert_record(make_key(0, number));
    }
  }

  void insert_record(const TreeAndKey& key) {
    const std::string entry = std::to_string(log_.size());
    const UndoRecord record{key.first, key.second, entry};
    index_.insert_record(record, log_.emplace_back(key, encode_value(record)).second);
    expected_entries_.emplace(key, entry);
  }

  void erase_record(const TreeAndKey& key) {
    ASSERT_EQ(index_.erase_record(key.first, key.second),
              std::exchange(expected_entries_[key], ""));
  }

  void check_lookups() {
    for (const int step : {1, 7}) {
      for (int number = 0; number < 4 * kKeyCount; ++number) {
        const TreeAndKey key = make_key(number % 2, number / 2 * step % (2 * kKeyCount));
        ASSERT_EQ(index_.find_entry(key.first, key.second), expected_entries_[key]) << key.second;
      }
    }
  }

  std::deque<std::pair<TreeAndKey, std::string>> log_;  // Each with the record's encoding.
  std::map<TreeAndKey, std::string> expected_entries_;
  UndoIndex index_;
};

TEST_F(UndoIndexTest, FindsTheFirstRecordOfEachKey) { check_lookups(); }

TEST_F(UndoIndexTest, ReadsNoEncodingOfAnErasedPrefixOfTheLog) {
  for (std::size_t position = 0; position < log_.size(); position += 3)
    erase_record(log_[position].first);
  check_lookups();
  for (std::size_t position = 0; position < log_.size(); ++position) {
    erase_record(log_[position].first);
    std::ranges::fill(log_[position].second, '\xFF');
    if (position == log_.size() / 2) check_lookups();
  }
  EXPECT_EQ(index_.get_record_count(), 0U);
}

}  // namespace
}  // namespace holdfast
