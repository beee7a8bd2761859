#include "replication/epoch_history.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

EpochHistory make_history(const std::vector<std::pair<std::uint64_t, std::uint64_t>>& starts) {
  EpochHistory history;
  for (const auto& [epoch, lsn] : starts) history.record_frame({Epoch{epoch}, Lsn{lsn}});
  return history;
}

TEST(EpochHistoryTest, FindsTheLastCommonLsn) {
  struct TestCase {
    std::string name;
    EpochHistory own;
    EpochHistory other;
    Lsn expected_lsn;
  };
  constexpr Lsn kEndLsn{100};
  const std::vector<TestCase> test_cases = {
      {"same epoch", make_history({{2, 1}}), make_history({{2, 1}}), kEndLsn},
      {"behind a takeover", make_history({{2, 1}}), make_history({{2, 1}, {4, 200}}), kEndLsn},
      {"past a takeover", make_history({{2, 1}}), make_history({{2, 1}, {4, 91}}), Lsn{90}},
      {"own epoch that the other never saw", make_history({{2, 1}, {4, 51}}),
       make_history({{2, 1}, {5, 71}}), Lsn{50}},
      {"the other left the common epoch first", make_history({{2, 1}, {4, 71}}),
       make_history({{2, 1}, {5, 51}}), Lsn{50}},
      {"no common epoch", make_history({{2, 1}}), make_history({{9, 500}}), Lsn{0}},
  };
  for (const TestCase& test_case : test_cases) {
    EXPECT_EQ(test_case.own.find_common_lsn(kEndLsn, test_case.other), test_case.expected_lsn)
        << test_case.name;
  }
}

TEST(EpochHistoryTest, MapsLsnsToEpochsAfterTruncation) {
  EpochHistory history = make_history({{2, 1}, {2, 5}, {4, 10}, {7, 20}});
  history.truncate_after(Lsn{19});
  EXPECT_EQ(history.get_position(Lsn{0}).epoch, Epoch{0});
  EXPECT_EQ(history.get_position(Lsn{9}).epoch, Epoch{2});
  EXPECT_EQ(history.get_position(Lsn{10}).epoch, Epoch{4});
  EXPECT_EQ(history.get_position(Lsn{20}).epoch, Epoch{4});
}

TEST(EpochHistoryTest, ForgetsTheOldestEpochsBeforeTheCheckpoint) {
  EpochHistory history;
  for (std::uint64_t number = 1; number <= 1000; ++number) {
    history.record_frame({Epoch{number}, Lsn{number}});
  }
  const Position checkpoint_position = history.epoch_starts.at(4);
  history.forget_old_epochs(checkpoint_position.lsn);
  EXPECT_EQ(history.epoch_starts.front(), checkpoint_position);
  history.forget_old_epochs(history.epoch_starts.back().lsn);
  EXPECT_EQ(history.epoch_starts.size(), 256U);
  EXPECT_EQ(make_history({{1, 1}}).find_common_lsn(Lsn{1}, history), Lsn{0});
}

}  // namespace
}  // namespace holdfast
