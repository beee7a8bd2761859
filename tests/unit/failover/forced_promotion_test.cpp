#include "failover/forced_promotion.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace holdfast {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr DataId kDataId{77};

NodeInspection make_node(std::string name, std::uint64_t epoch, std::uint64_t lsn) {
  return {.status = {.member = {std::move(name), Incarnation{2}},
                     .log = {.condition = DataCondition::kIntact,
                             .data_id = kDataId,
                             .end_position = {Epoch{epoch}, Lsn{lsn}}}}};
}

Configuration make_record(bool has_standby) {
  return {.epoch = Epoch{5},
          .data_id = kDataId,
          .primary = {"a", Incarnation{1}},
          .standby = has_standby ? std::optional(Member{"b", Incarnation{1}}) : std::nullopt,
          .start_position = {Epoch{4}, Lsn{50}},
          .published_lsn = Lsn{40}};
}

TEST(ForcedPromotionTest, PublishesOnlyCommitsThatCannotHaveBeenRefused) {
  struct TestCase {
    std::string name;
    std::optional<Configuration> record;
    NodeInspection node;
    std::size_t absent_node_count;
    std::uint64_t expected_published_lsn;
    LossRisk expected_risk;
  };
  const Configuration pair = make_record(true);
  const Configuration solo = make_record(false);
  const std::vector<TestCase> test_cases = {
      {"member", pair, make_node("b", 4, 90), 1, 90, LossRisk::kOnlyIfDiskIsOld},
      {"spare", pair, make_node("c", 4, 90), 2, 50, LossRisk::kAfterRecord},
      {"lagging spare", pair, make_node("c", 4, 45), 2, 45, LossRisk::kBeforeRecord},
      {"earlier epoch", pair, make_node("c", 2, 90), 2, 0, LossRisk::kBeforeRecord},
      {"evicted member", solo, make_node("b", 4, 45), 1, 40, LossRisk::kNone},
      {"short log", solo, make_node("c", 4, 30), 2, 30, LossRisk::kBeforeRecord},
      {"no record", std::nullopt, make_node("c", 4, 90), 0, 90, LossRisk::kUnknown},
      {"no record, absent node", std::nullopt, make_node("c", 4, 90), 1, 0, LossRisk::kUnknown},
      {"restored etcd", solo, make_node("c", 9, 90), 1, 0, LossRisk::kUnknown},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const PromotionPlan plan =
        plan_forced_promotion(test_case.record, {test_case.node}, test_case.absent_node_count);
    EXPECT_EQ(plan.record.published_lsn, Lsn{test_case.expected_published_lsn});
    EXPECT_EQ(plan.loss_risk, test_case.expected_risk);
    EXPECT_EQ(plan.record.start_position, test_case.node.status.log.end_position);
    EXPECT_GT(plan.record.epoch, std::max(pair.epoch, plan.record.start_position.epoch));
    EXPECT_EQ(plan.record.forced_epoch, plan.record.epoch);
  }
}

TEST(ForcedPromotionTest, PrefersTheLaterEpochAndSkipsCorruptData) {
  std::vector nodes{make_node("a", 4, 99), make_node("b", 2, 90), make_node("c", 4, 60)};
  nodes[0].status.log.condition = DataCondition::kLogOnly;
  EXPECT_EQ(plan_forced_promotion(make_record(true), nodes, 0).record.primary.node_name, "c");
}

TEST(ForcedPromotionTest, PublishesTheEndOfTheLogIfItsLastMembersAnswer) {
  std::vector nodes{make_node("a", 4, 90), make_node("b", 4, 88)};
  nodes[0].status.log.published_lsn = Lsn{80};
  EXPECT_EQ(plan_forced_promotion(std::nullopt, nodes, 3).record.published_lsn, Lsn{80});
  nodes[1].stored_record = make_record(true);
  EXPECT_EQ(plan_forced_promotion(std::nullopt, nodes, 3).record.published_lsn, Lsn{90});
  nodes[1].status.member.node_name = "c";
  EXPECT_EQ(plan_forced_promotion(std::nullopt, nodes, 3).record.published_lsn, Lsn{80});
}

TEST(ForcedPromotionTest, StoredRecordsDecideAlthoughEveryRegisteredNodeAnswers) {
  std::vector nodes{make_node("b", 4, 90), make_node("c", 4, 90)};
  nodes[1].stored_record = make_record(true);
  PromotionPlan plan = plan_forced_promotion(std::nullopt, nodes, 0);
  EXPECT_EQ(plan.record.published_lsn, Lsn{});
  EXPECT_EQ(plan.loss_risk, LossRisk::kUnknown);

  nodes[1].stored_record = make_record(false);
  plan = plan_forced_promotion(std::nullopt, nodes, 0);
  EXPECT_EQ(plan.record.published_lsn, Lsn{40});
  EXPECT_EQ(plan.loss_risk, LossRisk::kUnknown);
}

TEST(ForcedPromotionTest, EachLastMemberHasEveryCommit) {
  std::vector nodes{make_node("a", 4, 90), make_node("b", 4, 88), make_node("c", 4, 80)};
  nodes[0].stored_record = make_record(true);
  const PromotionPlan plan = plan_forced_promotion(std::nullopt, nodes, 0, "b");
  EXPECT_EQ(plan.record.published_lsn, Lsn{88});
  EXPECT_EQ(plan.loss_risk, LossRisk::kOnlyIfDiskIsOld);
  EXPECT_EQ(plan_forced_promotion(std::nullopt, nodes, 0, "c").loss_risk, LossRisk::kUnknown);
}

TEST(ForcedPromotionTest, FilesWithoutARecordKeepTheirLastCommitsAsUnconfirmed) {
  std::vector nodes{make_node("a", 4, 90), make_node("b", 0, 0)};
  nodes[1].status.log = {DataCondition::kEmpty};
  const PromotionPlan plan = plan_forced_promotion(std::nullopt, nodes, 0);
  EXPECT_EQ(plan.record.published_lsn, Lsn{90});
  EXPECT_TRUE(plan.unconfirmed_position.has_value());
}

TEST(ForcedPromotionTest, RestoredDataKeepsTheCommitsOfItsBackup) {
  NodeInspection node = make_node("a", 4, 90);
  node.status.log.restore_point = {node.status.log.end_position, Lsn{85}};
  for (const std::size_t absent_node_count : {0, 1}) {
    EXPECT_EQ(plan_forced_promotion(std::nullopt, {node}, absent_node_count).record.published_lsn,
              Lsn{85});
  }
}

TEST(ForcedPromotionTest, OneMemberProvesNothingUnderARestoredRecord) {
  const std::vector nodes{make_node("b", 4, 90)};
  EXPECT_TRUE(plan_forced_promotion(make_record(true), nodes, 1).assumes_current_record);
  const PromotionPlan plan =
      plan_forced_promotion(make_record(true), nodes, 1, {}, RecordRecency::kRestored);
  EXPECT_LT(plan.record.published_lsn, Lsn{90});
  EXPECT_EQ(plan.loss_risk, LossRisk::kUnknown);
}

TEST(ForcedPromotionTest, LastCommitsOfOneMemberAreUndecidedAfterARestartOfEtcd) {
  std::vector nodes{make_node("b", 4, 90)};
  LogDescription& log = nodes[0].status.log;
  log.published_lsn = Lsn{80};
  const auto is_undecided = [&] {
    return plan_forced_promotion(make_record(true), nodes, 1, {}, RecordRecency::kUnknown)
        .undecided_position.has_value();
  };
  log.last_commit_lsn = Lsn{80};
  EXPECT_FALSE(is_undecided());
  // The checkpoint may hold a commit record.
  log.checkpoint_lsn = Lsn{85};
  EXPECT_TRUE(is_undecided());
  log.checkpoint_lsn = Lsn{70};
  log.last_commit_lsn = Lsn{85};
  EXPECT_TRUE(is_undecided());
  nodes.push_back(make_node("a", 4, 90));
  EXPECT_FALSE(is_undecided());
}

TEST(ForcedPromotionTest, NamesTheFormerNodesThatShowNoLog) {
  std::vector nodes{make_node("a", 4, 90), make_node("b", 4, 90)};
  const auto list_unexamined_nodes = [&] {
    return plan_forced_promotion(std::nullopt, nodes, 0).unexamined_node_names;
  };
  nodes[0].stored_record = make_record(true);
  EXPECT_EQ(list_unexamined_nodes(), std::vector<std::string>{});
  nodes[0].stored_record->node_names = {"a", "b", "c"};
  EXPECT_EQ(list_unexamined_nodes(), std::vector<std::string>{"c"});
  nodes.push_back(make_node("c", 4, 80));
  EXPECT_EQ(list_unexamined_nodes(), std::nullopt);
}

TEST(ForcedPromotionTest, RefusesWhileThePairCanStillAct) {
  const auto expect_refusal = [](const auto& change_node, const std::string& expected_text) {
    NodeInspection node = make_node("b", 4, 90);
    change_node(node);
    EXPECT_THAT([&] { plan_forced_promotion(make_record(true), {node}, 0); },
                ThrowsMessage<std::runtime_error>(HasSubstr(expected_text)));
  };
  expect_refusal([](auto& node) { node.status.is_primary = true; }, "is a running primary");
  expect_refusal([](auto& node) { node.hears_primary = true; }, "hears from a running primary");
  expect_refusal([](auto& node) { node.status.member.incarnation = Incarnation{1}; }, "takes over");
  expect_refusal([](auto& node) { node.status.log = {}; }, "still opening");
  expect_refusal([](auto& node) { node.status.log = {DataCondition::kEmpty}; }, "no running node");
  expect_refusal([](auto& node) { node.status.log.data_id = DataId{78}; }, "data id 78");
  expect_refusal([](auto& node) { node.status.configuration = {{.epoch = Epoch{6}}, 1}; },
                 "etcd has lost");
}

}  // namespace
}  // namespace holdfast
