#include "failover/forced_promotion.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <vector>

#include "support/seeded_random.h"

namespace holdfast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr DataId kDataId{77};
constexpr ContinuityId kContinuityId{1};

// "a" and "b" are the members, "c" is the spare, and "x" and "y" are arbiters.
Configuration make_first_record() {
  return {
      .pair_id = PairId{1},
      .name = "main",
      .voters = {{"a", "a:2"}, {"b", "b:2"}, {"c", "c:2"}, {"x", "x:2", true}, {"y", "y:2", true}}};
}

// Epoch 4 began after LSN 40, and its standby was admitted at LSN 50.
Configuration make_pair_record() {
  Configuration record = make_first_record();
  for (Voter& voter : record.voters) voter.continuity_id = kContinuityId;
  record.version = 5;
  record.epoch = Epoch{5};
  record.data_id = kDataId;
  record.primary = {"a", Incarnation{1}};
  record.standby = {"b", Incarnation{1}};
  record.start_position = {Epoch{4}, Lsn{50}};
  record.published_lsn = Lsn{40};
  record.published_epoch = Epoch{2};
  return record;
}

// The eviction has published the commit at LSN 60, and voided that at LSN 85.
Configuration make_eviction_record() {
  Configuration record = make_pair_record();
  record.version = 6;
  record.epoch = Epoch{6};
  record.standby.reset();
  record.start_position = {Epoch{4}, Lsn{95}};
  record.published_lsn = Lsn{70};
  record.published_epoch = Epoch{4};
  return record;
}

NodeInspection make_voter(const std::string& name, const Configuration& record) {
  return {.status = {.member = {name, Incarnation{2}, {}, kContinuityId}, .configuration = record},
          .peer_address = name + ":2",
          .is_empty_voter = false};
}

// The log has commit records at LSNs 60 and 85, if it is that long, and shows no publication.
NodeInspection make_node(const std::string& name, const Configuration& record,
                         std::uint64_t epoch = 4, std::uint64_t lsn = 90) {
  NodeInspection node = make_voter(name, record);
  node.status.log = {.condition = DataCondition::kIntact,
                     .data_id = kDataId,
                     .history = {{{Epoch{2}, Lsn{1}}}},
                     .end_position = {Epoch{epoch}, Lsn{lsn}}};
  node.status.log.history.record_frame({Epoch{epoch}, Lsn{41}});
  node.pending_commit_lsns = {Lsn{60}, Lsn{85}};
  std::erase_if(*node.pending_commit_lsns, [&](Lsn commit_lsn) { return commit_lsn > Lsn{lsn}; });
  return node;
}

class ForcedPromotionTest : public ::testing::Test {
 protected:
  PromotionPlan make_plan() { return plan_forced_promotion(input, random); }

  const Configuration first = make_first_record();
  const Configuration pair = make_pair_record();
  const Configuration eviction = make_eviction_record();
  PromotionInput input{.known_record = first,
                       .inspections = {make_node("b", pair)},
                       .fenced_node_names = {"a", "b", "c"}};
  SeededRandom random{1};
};

TEST_F(ForcedPromotionTest, SettlesOnlyTheCommitsWhoseOutcomeIsProved) {
  struct TestCase {
    std::string name;
    std::vector<NodeInspection> inspections;
    std::uint64_t expected_published_lsn;
    std::size_t expected_doubt_count;
    LossRisk expected_risk;
  };
  NodeInspection rebooted_arbiter = make_voter("y", pair);
  rebooted_arbiter.status.member.continuity_id = ContinuityId{2};
  NodeInspection accepting_arbiter = make_voter("y", pair);
  accepting_arbiter.accepted_record = eviction;
  NodeInspection witness = make_voter("x", pair);
  witness.witnessed_commits = {{kDataId, {Epoch{4}, Lsn{60}}, "voter x"}};
  using enum LossRisk;
  const std::vector<TestCase> test_cases = {
      {"member and a quorum",
       {make_node("b", pair), make_voter("x", pair), make_voter("y", pair)},
       90,
       0,
       kOnlyIfDiskIsOld},
      {"spare and a quorum",
       {make_node("c", pair), make_voter("x", pair), make_voter("y", pair)},
       90,
       0,
       kAfterRecord},
      {"member alone", {make_node("b", pair)}, 50, 2, kAfterRecord},
      {"member and a witness", {make_node("b", pair), witness}, 60, 1, kAfterRecord},
      {"rebooted arbiter",
       {make_node("b", pair), make_voter("x", pair), rebooted_arbiter},
       50,
       2,
       kAfterRecord},
      {"undecided eviction",
       {make_node("b", pair), make_voter("x", pair), accepting_arbiter},
       50,
       2,
       kAfterRecord},
      {"evicted member", {make_node("b", pair), make_voter("x", eviction)}, 70, 0, kAfterRecord},
      {"evicted member and a quorum",
       {make_node("b", pair), make_voter("x", eviction), make_voter("y", pair)},
       70,
       0,
       kNone},
      {"lagging spare", {make_node("c", pair, 4, 45)}, 45, 0, kBeforeRecord},
      {"earlier epoch", {make_node("c", pair, 2)}, 40, 0, kBeforeRecord},
      {"epoch that no record settles", {make_node("c", eviction, 2)}, 0, 2, kBeforeRecord},
      {"no record",
       {make_node("a", first), make_node("b", first), make_node("c", first)},
       0,
       2,
       kUnknown},
      {"log after the record", {make_node("c", eviction, 9)}, 0, 2, kUnknown},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    input.inspections = test_case.inspections;
    const PromotionPlan plan = make_plan();
    EXPECT_EQ(plan.record.published_lsn, Lsn{test_case.expected_published_lsn});
    EXPECT_EQ(plan.commits_in_doubt.size(), test_case.expected_doubt_count);
    EXPECT_EQ(plan.is_executable(), test_case.expected_doubt_count == 0);
    EXPECT_EQ(plan.loss_risk, test_case.expected_risk);
    EXPECT_EQ(plan.record.start_position, input.inspections.front().status.log.end_position);
    EXPECT_GT(plan.record.epoch, std::max(eviction.epoch, plan.record.start_position.epoch));
    EXPECT_EQ(plan.record.forced_epoch, plan.record.epoch);
    EXPECT_EQ(find_record_error(plan.record), std::nullopt);
  }
}

TEST_F(ForcedPromotionTest, OperatorChoosesTheOutcomeOfCommitsInDoubt) {
  EXPECT_THAT(make_plan().commits_in_doubt,
              ElementsAre(Position{Epoch{4}, Lsn{60}}, Position{Epoch{4}, Lsn{85}}));
  for (const auto& [choice, expected_lsn] :
       {std::pair(InDoubtChoice::kKeep, Lsn{90}), {InDoubtChoice::kDiscard, Lsn{50}}}) {
    input.in_doubt_choice = choice;
    EXPECT_TRUE(make_plan().is_executable());
    EXPECT_EQ(make_plan().record.published_lsn, expected_lsn);
  }
}

TEST_F(ForcedPromotionTest, UnreadCheckpointMayHoldACommitInDoubt) {
  NodeInspection& node = input.inspections.front();
  node.pending_commit_lsns.reset();
  EXPECT_FALSE(make_plan().needs_choice);
  node.status.log.checkpoint_lsn = Lsn{85};
  EXPECT_TRUE(make_plan().needs_choice);
}

TEST_F(ForcedPromotionTest, NeedsEverySilentDataNodeFenced) {
  input.in_doubt_choice = InDoubtChoice::kKeep;
  input.fenced_node_names = {"a"};
  Configuration& successor = input.inspections.front().accepted_record.emplace(eviction);
  successor.voters.push_back({"d", "d:2"});
  EXPECT_THAT(make_plan().unfenced_node_names, ElementsAre("c", "d"));
  EXPECT_FALSE(make_plan().is_executable());
}

TEST_F(ForcedPromotionTest, NeedsSilentNodesOfThePoolFencedUnlessTheRecordIsCurrent) {
  input.possible_node_names = {"d", "e"};
  input.inspections.push_back(make_voter("e", {}));
  EXPECT_THAT(make_plan().unfenced_node_names, ElementsAre("d"));
  input.inspections.insert(input.inspections.end(), {make_voter("x", pair), make_voter("y", pair)});
  EXPECT_TRUE(make_plan().is_executable());
}

// Two silent nodes may have formed a pair, of which the log of the last member shows nothing.
TEST_F(ForcedPromotionTest, LogsOfTheLastMembersProveNothingBesideTwoMissingLogs) {
  struct TestCase {
    std::string name;
    std::vector<NodeInspection> inspections;
    std::vector<std::string> pool_node_names;
    LossRisk expected_risk;
  };
  const NodeInspection only_member = make_node("a", eviction, 4, 95);
  NodeInspection erased_node = make_voter("b", eviction);
  erased_node.status.log.condition = DataCondition::kEmpty;
  const std::vector members{make_node("a", pair), make_node("b", pair)};
  using enum LossRisk;
  const std::vector<TestCase> test_cases = {
      {"only member", {only_member}, {}, kAfterRecord},
      {"only member and an erased node", {only_member, erased_node}, {}, kAfterRecord},
      {"only member and another log", {only_member, make_node("b", pair)}, {}, kOnlyIfDiskIsOld},
      {"both members", members, {}, kOnlyIfDiskIsOld},
      {"both members and a silent node of the pool", members, {"d"}, kAfterRecord},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    input.inspections = test_case.inspections;
    input.possible_node_names = test_case.pool_node_names;
    EXPECT_EQ(make_plan().loss_risk, test_case.expected_risk);
    EXPECT_EQ(make_plan().unfenced_node_names, test_case.pool_node_names);
  }
}

TEST_F(ForcedPromotionTest, GivesAVoteOnlyToTheNodesThatAnswer) {
  const PromotionPlan plan = make_plan();
  ASSERT_EQ(plan.record.voters.size(), pair.voters.size());
  for (const Voter& voter : plan.record.voters) EXPECT_EQ(voter.has_vote(), voter.node_name == "b");
}

TEST_F(ForcedPromotionTest, PrefersTheLaterEpochAndSkipsCorruptData) {
  input.inspections = {make_node("a", pair, 4, 99), make_node("b", pair, 2),
                       make_node("c", pair, 4, 60)};
  input.inspections.front().status.log.condition = DataCondition::kLogOnly;
  EXPECT_EQ(make_plan().record.primary.node_name, "c");
}

TEST_F(ForcedPromotionTest, RestoredDataKeepsTheCommitsOfItsBackup) {
  input.inspections = {make_node("a", first)};
  LogDescription& log = input.inspections.front().status.log;
  log.restore_point = {log.end_position, Lsn{70}};
  EXPECT_EQ(make_plan().record.published_lsn, Lsn{70});
  EXPECT_TRUE(make_plan().is_executable());
}

TEST_F(ForcedPromotionTest, RefusesWhileThePairCanStillAct) {
  const auto expect_refusal = [&](const std::function<void(NodeInspection&)>& change_node,
                                  const std::string& expected_text) {
    input.inspections = {make_node("b", pair)};
    change_node(input.inspections.front());
    EXPECT_THAT([&] { make_plan(); }, ThrowsMessage<std::runtime_error>(HasSubstr(expected_text)));
  };
  expect_refusal([](auto& node) { node.is_working_member = node.status.is_primary = true; },
                 "is a running primary");
  expect_refusal([](auto& node) { node.has_reachable_primary = true; },
                 "hears from a running primary");
  expect_refusal([](auto& node) { node.is_working_member = true; }, "takes over");
  expect_refusal([](auto& node) { node.status.log = {}; }, "still opening");
  expect_refusal([](auto& node) { node.status.log = {DataCondition::kEmpty}; }, "no running node");
  expect_refusal([](auto& node) { node.status.log.data_id = DataId{78}; }, "data id 78");
  expect_refusal([](auto& node) { node.status.configuration.is_deleted = true; }, "deleted");
}

}  // namespace
}  // namespace holdfast::testing
