// Power failures while the voters choose a pair's first records.

#include <gtest/gtest.h>

#include "simulation/suite/cluster.h"

namespace holdfast::testing {
namespace {

using std::chrono::seconds;

// The parameter is the seed, and also selects three or five voters.
class CreationTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  void cut_power() {
    for (SimulatedNode* node : cluster.pair.list_voters()) node->cut_power();
  }

  void run_until_mark(CoverageMark expected_mark) {
    bool is_reached = false;
    cluster.world.on_mark = [&](const std::string&, CoverageMark mark) {
      is_reached |= mark == expected_mark;
    };
    cluster.world.clock.run_until([&] { return is_reached; }, seconds(10));
    cluster.world.on_mark = nullptr;
    ASSERT_TRUE(is_reached);
  }

  // The first power failure follows the sync of the first record, and the second follows `mark`.
  void check_two_power_failures(CoverageMark mark) {
    // No pair is created without its first data node.
    for (SimulatedNode* node : cluster.pair.list_voters()) {
      if (node != cluster.pair.nodes.front().get()) node->start_process();
    }
    cluster.world.clock.run_for(seconds(1));
    cut_power();
    cluster.start_nodes();
    run_until_mark(mark);
    cut_power();
    cluster.start_nodes();
    EXPECT_TRUE(cluster.wait_until_healthy());
  }

  Cluster cluster{GetParam(), 2, GetParam() % 2 == 0 ? 3U : 5U};
};

TEST_P(CreationTest, SurvivesASecondPowerFailureAfterTheFirstChoice) {
  check_two_power_failures(CoverageMark::kRecordChosen);
}

TEST_P(CreationTest, SurvivesASecondPowerFailureDuringTheFirstBallot) {
  check_two_power_failures(CoverageMark::kBallotPrepared);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CreationTest, ::testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace holdfast::testing
