#include "simulation/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace holdfast::testing {
namespace {

// `holdfast_simulate --scenario NAME --seed SEED --log` replays a failure.
void expect_no_violations(Scenario scenario, std::uint64_t seed_count) {
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    const SimulationResult result = run_simulation({.seed = seed, .scenario = scenario});
    EXPECT_THAT(result.violations, ::testing::IsEmpty()) << "seed " << seed;
    EXPECT_GT(result.commit_count, 0U) << "seed " << seed;
  }
}

TEST(SimulationTest, TransactionsContinueThroughPrimaryCrashes) {
  expect_no_violations(Scenario::kPrimaryCrash, 10);
}

TEST(SimulationTest, SingleFaultsCostOnlyABoundedStall) {
  expect_no_violations(Scenario::kSingleFaults, 20);
}

TEST(SimulationTest, MachineThatFailsInSeveralStepsLosesNothing) {
  expect_no_violations(Scenario::kStepwiseFailures, 20);
}

TEST(SimulationTest, RolesSettleDuringALastingFault) {
  expect_no_violations(Scenario::kLastingFaults, 8);
}

TEST(SimulationTest, DegradedLinkCostsOnlyABoundedStall) {
  expect_no_violations(Scenario::kDegradedLinks, 15);
}

// In the first, a lossy primary can evict its standby while it hears no spare. In the second, a
// lossy standby can take over, and then evict the only other node that has the sessions.
TEST(SimulationTest, LossyMemberDoesNotBecomeTheOnlyMember) {
  for (const std::uint64_t seed : {270108106, 270108175}) {
    EXPECT_THAT(run_simulation({.seed = seed, .scenario = Scenario::kDegradedLinks}).violations,
                ::testing::IsEmpty())
        << "seed " << seed;
  }
}

TEST(SimulationTest, PacketLossAtAnyRateCostsOnlyABoundedStall) {
  expect_no_violations(Scenario::kPacketLoss, 15);
}

TEST(SimulationTest, CommitsWithoutAStandbyAreRefusedAndNeverAppear) {
  expect_no_violations(Scenario::kNoStandby, 10);
}

TEST(SimulationTest, PromisesHoldUnderOverlappingFaults) {
  expect_no_violations(Scenario::kOverlappingFaults, 60);
}

TEST(SimulationTest, SwitchoversKeepTheStateAndSurviveFaults) {
  expect_no_violations(Scenario::kSwitchovers, 20);
}

TEST(SimulationTest, RestoresLoseNoCommitThatHasAWitness) {
  expect_no_violations(Scenario::kRestores, 20);
}

TEST(SimulationTest, PromisesHoldUnderARandomPolicy) {
  expect_no_violations(Scenario::kRandomPolicy, 30);
}

TEST(SimulationTest, JourneysSurviveTakeovers) {
  expect_no_violations(Scenario::kJourneyTakeovers, 8);
}

TEST(SimulationTest, JourneysAreAtomicUnderAllFaults) {
  expect_no_violations(Scenario::kJourneyFaults, 12);
}

TEST(SimulationTest, ShardMovesSurviveTakeovers) {
  expect_no_violations(Scenario::kMoveTakeovers, 5);
}

TEST(SimulationTest, ShardMovesAreAtomicUnderAllFaults) {
  expect_no_violations(Scenario::kMoveFaults, 7);
}

TEST(SimulationTest, SeedDeterminesTheRun) {
  const std::uint64_t log_hash = run_simulation({.seed = 1}).log_hash;
  EXPECT_EQ(run_simulation({.seed = 1}).log_hash, log_hash);
  EXPECT_NE(run_simulation({.seed = 2}).log_hash, log_hash);
}

}  // namespace
}  // namespace holdfast::testing
