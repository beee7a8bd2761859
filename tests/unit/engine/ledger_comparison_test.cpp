#include "engine/ledger_comparison.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

constexpr PairIndex kCoordinator{0};
constexpr PairIndex kParticipant{1};
constexpr PairIndex kOtherPair{2};
constexpr LedgerLink kLink{kCoordinator, kParticipant};
constexpr TreeId kSeats = kFirstUserTree;
constexpr TreeId kCopiedTree = get_successor(kSeats);

class LedgerComparisonTest : public ::testing::Test {
 protected:
  LedgerComparisonTest() {
    for (const PairIndex pair : {kCoordinator, kParticipant, kOtherPair})
      answers_[pair].table_names[kSeats] = "public.seats";
  }

  // Gives only `pair` a transaction of kLink that has written `tree_id` on `writer`.
  void add_commit(PairIndex pair, std::uint64_t id, TreeId tree_id, PairIndex writer) {
    answers_[pair].ledger[{kLink}] += {1, id};
    answers_[pair].ledger[{kLink, tree_id, writer}] += {1, id};
  }

  std::map<PairIndex, LedgerAnswer> answers_;
  const std::set<std::string> seat_names_{"public.seats"};
};

TEST_F(LedgerComparisonTest, NamesTablesOnlyIfThePairHasLostDistributedRows) {
  add_commit(kCoordinator, 7, kCopiedTree, kParticipant);
  add_commit(kCoordinator, 8, kSeats, kCoordinator);
  const LedgerDifferences differences = compare_ledgers(kParticipant, {kParticipant}, answers_);
  EXPECT_TRUE(differences.table_names.empty());
  EXPECT_EQ(differences.corrections.size(), 3);
  add_commit(kCoordinator, 9, kSeats, kParticipant);
  EXPECT_EQ(compare_ledgers(kParticipant, {kParticipant}, answers_).table_names, seat_names_);
}

TEST_F(LedgerComparisonTest, EqualCountsOfDifferentTransactionsDiffer) {
  add_commit(kCoordinator, 7, kSeats, kParticipant);
  add_commit(kParticipant, 8, kSeats, kParticipant);
  const std::set<PairIndex> pairs{kCoordinator, kParticipant, kOtherPair};
  for (const PairIndex pair : pairs) {
    const LedgerDifferences differences = compare_ledgers(pair, pairs, answers_);
    EXPECT_EQ(differences.table_names, seat_names_);
    EXPECT_EQ(differences.corrections.size(), pair == kParticipant ? 2 : 0);
  }
}

TEST_F(LedgerComparisonTest, IgnoresTheChecksumThatOnePairHasErased) {
  add_commit(kCoordinator, 7, kSeats, kParticipant);
  answers_[kParticipant].ledger[{kLink}] += {1, 7};
  EXPECT_TRUE(compare_ledgers(kParticipant, {kParticipant}, answers_).pairs.empty());
}

}  // namespace
}  // namespace holdfast
