#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "simulation/simulation.h"

namespace holdfast::testing {
namespace {

// The test stops as soon as every mark is reached, usually within 50 seeds.
constexpr std::uint64_t kMaxSeedCount = 400;
constexpr std::uint64_t kMaxSpecialSeedCount = 20;

constexpr std::array kUnsimulatedMarks = {
    // These need a node whose history a forced promotion has given up.
    CoverageMark::kCopyAfterForcedPromotion,
    CoverageMark::kCopyAfterDivergedCheckpoint,
    // A violation in every scenario.
    CoverageMark::kInvalidPeerMessage,
};

TEST(CoverageTest, SeedsReachEveryMark) {
  std::map<CoverageMark, std::string_view> unreached_names;
  for (const CoveragePoint& point : kCoveragePoints) unreached_names[point.mark] = point.name;
  ASSERT_EQ(unreached_names.size(), kCoveragePoints.size()) << "a mark is listed twice";
  for (const CoverageMark mark : kUnsimulatedMarks) unreached_names.erase(mark);

  const auto run_seed = [&](std::uint64_t seed, Scenario scenario) {
    const SimulationResult result = run_simulation({.seed = seed, .scenario = scenario});
    EXPECT_THAT(result.violations, ::testing::IsEmpty()) << "seed " << seed;
    for (std::size_t index = 0; index < kCoveragePoints.size(); ++index) {
      if (result.coverage_counts.at(index) > 0)
        unreached_names.erase(kCoveragePoints.at(index).mark);
    }
  };
  for (std::uint64_t seed = 1; seed <= kMaxSeedCount && !unreached_names.empty(); ++seed) {
    run_seed(seed, Scenario::kOverlappingFaults);
    if (seed <= kMaxSpecialSeedCount) run_seed(seed, Scenario::kSwitchovers);
    if (seed <= kMaxSpecialSeedCount &&
        unreached_names.contains(CoverageMark::kResignationAccepted)) {
      run_seed(seed, Scenario::kLastingFaults);
    }
  }
  EXPECT_THAT(unreached_names, ::testing::IsEmpty());
}

}  // namespace
}  // namespace holdfast::testing
