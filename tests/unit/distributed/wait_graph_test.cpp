#include "distributed/wait_graph.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

class WaitGraphTest : public ::testing::Test {
 protected:
  // Transaction N starts at time N, and waits on pair N.
  static GlobalWait make_wait(std::uint64_t waiter, std::uint64_t blocker) {
    return {{.start_time = WallTime(Duration(waiter)), .id = GlobalTransactionId{waiter}},
            GlobalTransactionId{blocker}};
  }

  // Each pair reports its wait in `round_count` rounds. Returns the waits to break.
  std::vector<GlobalWait> report_waits(const std::vector<GlobalWait>& waits, int round_count) {
    std::vector<GlobalWait> broken_waits;
    for (int round = 0; round < round_count && broken_waits.empty(); ++round) {
      for (const GlobalWait& wait : waits) {
        const WaitReport report{static_cast<PairIndex>(wait.waiter.id), reporter_id, {wait}};
        if (!graph.apply_report(report, now).broken_indexes.empty()) broken_waits.push_back(wait);
      }
    }
    return broken_waits;
  }

  WaitGraph graph;
  std::uint64_t reporter_id = 1;
  TimePoint now;
  std::vector<GlobalWait> cycle{make_wait(1, 3), make_wait(3, 2), make_wait(2, 1)};
};

TEST_F(WaitGraphTest, FailsOnlyTheLatestTransactionOfACycle) {
  cycle.push_back(make_wait(4, 1));
  EXPECT_EQ(report_waits(cycle, 5), std::vector{cycle[1]});
}

TEST_F(WaitGraphTest, SparesATransactionWithDdl) {
  cycle[1].waiter.victim_class = VictimClass::kDdl;
  EXPECT_EQ(report_waits(cycle, 5), std::vector{cycle[2]});
}

TEST_F(WaitGraphTest, PrefersPassingAQueue) {
  cycle[0].has_queue_edge = true;
  EXPECT_EQ(report_waits(cycle, 5), std::vector{cycle[0]});
}

TEST_F(WaitGraphTest, IgnoresWaitsThatMayNotHaveOverlapped) {
  for (const GlobalWait& wait : cycle) EXPECT_TRUE(report_waits({wait}, 5).empty());
}

TEST_F(WaitGraphTest, IgnoresAWaitThatKeepsEnding) {
  for (; cycle[0].path_hash < 9; ++cycle[0].path_hash) EXPECT_TRUE(report_waits(cycle, 1).empty());
}

TEST_F(WaitGraphTest, IgnoresReportsWhoseOrderIsUnknown) {
  for (; reporter_id < 9; ++reporter_id) EXPECT_TRUE(report_waits(cycle, 1).empty());
}

}  // namespace
}  // namespace holdfast
