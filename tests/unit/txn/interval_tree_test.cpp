#include "txn/interval_tree.h"

#include <gtest/gtest.h>

#include <list>
#include <random>
#include <set>

namespace holdfast {
namespace {

struct OwnedTarget {
  LockTarget::Kind kind;
  std::string begin;
  std::string end;
  std::uint64_t sequence_number;

  [[nodiscard]] LockTarget get_target() const { return {kind, begin, end}; }
};

class IntervalTreeTest : public ::testing::TestWithParam<std::string> {
 protected:
  // The extreme bytes test the padding of key heads and the unbounded end.
  std::string generate_key() {
    std::string key = GetParam();
    for (std::uint64_t count = random_() % 7; count > 0; --count) {
      key += std::string_view("\0\1a\xFF", 4)[random_() % 4];
    }
    return key;
  }

  OwnedTarget generate_target() {
    OwnedTarget target{LockTarget::Kind::kKey, generate_key(), {}, ++target_count_};
    if (random_() % 100 == 0) {
      target.kind = LockTarget::Kind::kUnboundedRange;
    } else if (std::string end = generate_key(); random_() % 2 == 0 && target.begin < end) {
      target.kind = LockTarget::Kind::kBoundedRange;
      target.end = std::move(end);
    }
    return target;
  }

  void check_search(const LockTarget& query) {
    std::set<std::pair<std::string_view, std::uint64_t>> expected;
    for (const OwnedTarget& target : targets_) {
      if (target.get_target().extends_to(query.begin) && query.extends_to(target.begin)) {
        expected.emplace(target.begin, target.sequence_number);
      }
    }
    std::vector<std::pair<std::string_view, std::uint64_t>> actual;
    tree_.find_overlapping(query, [&](const IntervalTree::Interval& interval) {
      actual.emplace_back(interval.target.begin, interval.sequence_number);
      return false;
    });
    ASSERT_EQ(actual, std::vector(expected.begin(), expected.end()));
  }

  std::mt19937_64 random_{1};
  std::uint64_t target_count_ = 0;
  std::list<OwnedTarget> targets_;
  IntervalTree tree_;
};

TEST_P(IntervalTreeTest, MatchesLinearSearchWhileGrowingAndShrinking) {
  for (int step = 0; step < 6000 || !targets_.empty(); ++step) {
    if (targets_.empty() || random_() % 4 < (step < 6000 ? 3U : 1U)) {
      const OwnedTarget& target = targets_.emplace_back(generate_target());
      tree_.insert_interval({target.get_target(), target.sequence_number, {}});
    } else {
      const auto target =
          std::next(targets_.begin(), static_cast<std::ptrdiff_t>(random_() % targets_.size()));
      tree_.erase_interval(target->begin, target->sequence_number);
      targets_.erase(target);
    }
    if (step % 16 != 0) continue;
    ASSERT_NO_FATAL_FAILURE(check_search(generate_target().get_target()));
  }
  EXPECT_TRUE(tree_.is_empty());
}

// Keys that are shorter than the inline head, that cross its end, and that share all of it.
INSTANTIATE_TEST_SUITE_P(KeyPrefixes, IntervalTreeTest,
                         ::testing::Values("", std::string(13, '\xFF'), std::string(20, 'k')),
                         [](const auto& test) { return std::to_string(test.param.size()); });

}  // namespace
}  // namespace holdfast
