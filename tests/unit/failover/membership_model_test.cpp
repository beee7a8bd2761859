#include "unit/failover/membership_model.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace holdfast {
namespace {

struct ModelCase {
  std::string name;
  ModelBounds bounds;
};

ModelResult explore_case(const ModelCase& model_case) {
  ModelResult result = explore_membership_model(model_case.bounds);
  fmt::print("{}: {} states. {}\n", model_case.name, result.state_count,
             fmt::join(result.counterexample, "; "));
  return result;
}

std::string get_case_name(const ::testing::TestParamInfo<ModelCase>& info) {
  return info.param.name;
}

class MembershipModelTest : public ::testing::TestWithParam<ModelCase> {};

TEST_P(MembershipModelTest, ChoosesAtMostOneSuccessor) {
  const ModelResult result = explore_case(GetParam());
  EXPECT_THAT(result.counterexample, ::testing::IsEmpty());
  EXPECT_EQ(result.decided_instance_count, GetParam().bounds.instance_count);
}

INSTANTIATE_TEST_SUITE_P(
    Small, MembershipModelTest,
    ::testing::ValuesIn(std::vector<ModelCase>{
        {"OldDisk", {.old_disk_count = 1}},
        {"EmptyDisk", {.empty_disk_count = 1}},
        {"FirstRecord", {.old_disk_count = 1, .starts_at_first_record = true}},
        {"TwoInstances",
         {.voter_count = 2, .instance_count = 2, .ballot_count = 3, .old_disk_count = 1}},
        {"FourVoters", {.voter_count = 4, .old_disk_count = 1}}}),
    get_case_name);

// These take minutes and several GB. Run them with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, MembershipModelTest,
                         ::testing::ValuesIn(std::vector<ModelCase>{
                             {"OldDisk", {.restart_count = 3, .old_disk_count = 1}},
                             {"EmptyDisks", {.restart_count = 3, .empty_disk_count = 3}},
                             {"ThreeBallots", {.ballot_count = 3, .old_disk_count = 1}},
                             {"FiveVoters", {.voter_count = 5, .old_disk_count = 1}},
                             {"TwoInstances",
                              {.instance_count = 2, .ballot_count = 3, .old_disk_count = 1}},
                             {"ReplacedVoter",
                              {.voter_count = 2,
                               .instance_count = 2,
                               .ballot_count = 3,
                               .old_disk_count = 1,
                               .replaces_voter = true}}}),
                         get_case_name);

class RemovedRuleTest : public ::testing::TestWithParam<ModelCase> {};

TEST_P(RemovedRuleTest, ChoosesTwoSuccessors) {
  EXPECT_THAT(explore_case(GetParam()).counterexample, ::testing::Not(::testing::IsEmpty()));
}

// Each is within the bounds of a case above.
INSTANTIATE_TEST_SUITE_P(
    Rules, RemovedRuleTest,
    ::testing::ValuesIn(std::vector<ModelCase>{
        {"Continuity", {.old_disk_count = 1, .removed_rule = RemovedRule::kContinuity}},
        {"EmptyVoterLimit",
         {.restart_count = 2,
          .empty_disk_count = 2,
          .removed_rule = RemovedRule::kEmptyVoterLimit}},
        {"SyncBeforeVote", {.restart_count = 2, .removed_rule = RemovedRule::kSyncBeforeVote}},
        {"UniqueBallots", {.ballot_count = 3, .removed_rule = RemovedRule::kUniqueBallots}},
        {"Promises", {.removed_rule = RemovedRule::kPromises}},
        {"CompleteAccepted", {.removed_rule = RemovedRule::kCompleteAccepted}},
        {"SingleRoundZero", {.removed_rule = RemovedRule::kSingleRoundZero}}}),
    get_case_name);

// This is the limit that docs/guarantees.md states. Only witnesses detect such a fault.
TEST(MembershipModelLimitTest, TwoRebootsWithOldDisksChooseTwoSuccessors) {
  EXPECT_THAT(
      explore_case({"TwoOldDisks", {.restart_count = 2, .old_disk_count = 2}}).counterexample,
      ::testing::Not(::testing::IsEmpty()));
}

}  // namespace
}  // namespace holdfast
