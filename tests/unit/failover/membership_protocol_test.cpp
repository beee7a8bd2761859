#include "failover/membership_protocol.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <vector>

#include "failover/record_change.h"

namespace holdfast {
namespace {

using ::testing::HasSubstr;
using ::testing::Optional;
using ::testing::ThrowsMessage;

constexpr ContinuityId kNamedId{1};
constexpr ContinuityId kNewId{2};

// Each letter is a voter: C continuous, R rebooted, E rebooted and empty, '-' silent. The voters
// without a vote are 'n' if they answer, and '.' otherwise.
bool forms_quorum(std::string_view voters, QuorumRule rule) {
  Configuration record;
  VoterConditions answers{{"not a voter", {kNamedId, false}}};
  for (const char letter : voters) {
    const std::string name = std::to_string(record.voters.size());
    record.voters.push_back(
        {.node_name = name,
         .continuity_id = letter == 'n' || letter == '.' ? ContinuityId{} : kNamedId});
    if (letter != '-' && letter != '.')
      answers[name] = {letter == 'C' ? kNamedId : kNewId, letter == 'E' || letter == 'n'};
  }
  return is_quorum(record, answers, rule);
}

TEST(QuorumTest, NeedsAContinuousMajorityOrOneVoterMore) {
  for (const char* voters :
       {"CC-", "RRR", "RRE", "CCC--", "RRRE-", "RRREE", "RE", "CC...", "C..", "nnn", "nnnn."})
    EXPECT_TRUE(forms_quorum(voters, QuorumRule::kStandard)) << voters;
  for (const char* voters : {"CR-", "RR-", "CCR--", "RRR--", "Rnn", "nn.", "nnn.."}) {
    EXPECT_FALSE(forms_quorum(voters, QuorumRule::kStandard)) << voters;
    EXPECT_TRUE(forms_quorum(voters, QuorumRule::kConfirmedDisks)) << voters;
  }
  for (const char* voters : {"C--", "CE-", "CEE", "CC--", "CCEE-", "C-", "C--nn", "Enn", "n.."})
    EXPECT_FALSE(forms_quorum(voters, QuorumRule::kConfirmedDisks)) << voters;
}

Configuration make_record() {
  return {.pair_id = PairId{1},
          .name = "main",
          .voters = {{"a", "a:2", false, kNamedId},
                     {"b", "b:2", false, kNamedId},
                     {"c", "c:2", false, kNamedId}},
          .version = 4,
          .epoch = Epoch{3},
          .primary = {"a", Incarnation{1}, {.hardware_id = 1}},
          .standby = Member{"b", Incarnation{1}},
          .start_position = {Epoch{2}, Lsn{50}},
          .published_lsn = Lsn{40}};
}

Configuration make_takeover(const Configuration& record) {
  Configuration next = make_single_member_configuration(
      record, {"b", Incarnation{1}, {.hardware_id = 1}}, {Epoch{2}, Lsn{90}}, Lsn{80});
  ++next.version;
  return next;
}

TEST(SuccessorTest, RejectsEachForbiddenChange) {
  struct TestCase {
    std::function<void(Configuration&)> change_record;
    std::string expected_text;
  };
  const auto expect_errors = [](const Configuration& previous,
                                const std::vector<TestCase>& test_cases) {
    ASSERT_EQ(find_successor_error(previous, make_takeover(previous)), std::nullopt);
    for (const TestCase& test_case : test_cases) {
      Configuration next = make_takeover(previous);
      test_case.change_record(next);
      EXPECT_THAT(find_successor_error(previous, next),
                  Optional(HasSubstr(test_case.expected_text)));
    }
  };
  expect_errors(make_record(),
                {{[](auto& next) { ++next.version; }, "not the next one"},
                 {[](auto& next) { next.forced_epoch = next.epoch; }, "not the next one"},
                 {[](auto& next) { next.voters.resize(1); }, "must be a data node"},
                 {[](auto& next) { next.voters.push_back(next.voters[0]); }, "listed twice"},
                 {[](auto& next) { next.voters = {{"b", "b:2"}}; }, "no voter has a vote"},
                 {[](auto& next) { next.name = "other"; }, "name_version"},
                 {[](auto& next) { next.epoch = Epoch{2}; }, "epoch decreases"},
                 {[](auto& next) { next.epoch = Epoch{3}; }, "without a higher epoch"},
                 {[](auto& next) { next.data_id = DataId{1}; }, "data id"},
                 {[](auto& next) { next.primary = {"c"}; }, "neither the previous one"},
                 {[](auto& next) { next.standby = Member{"c"}; }, "a standby is admitted"},
                 {[](auto& next) { next.published_lsn = Lsn{39}; }, "published_lsn decreases"}});
  expect_errors(make_takeover(make_record()),
                {{[](auto& next) { next.published_lsn = Lsn{81}; }, "without a standby"},
                 {[](auto& next) { next.primary.resources.hardware_id = 2; }, "other hardware"}});
}

TEST(VoterTest, AcceptsNoForbiddenSuccessor) {
  VoterState state{make_record()};
  Configuration successor = make_takeover(state.record);
  successor.primary = {"c"};
  apply_vote_request(state, {state.record.get_id(), {1, 1}, successor});
  EXPECT_FALSE(state.accepted_proposal);
}

TEST(VoterTest, IsEmptyUntilARecordNamesAnIdOfItsState) {
  Configuration record = make_record();
  VoterState state;
  apply_record(state, record, "a", kNewId);
  ++record.version;
  apply_record(state, record, "a", kNewId);
  EXPECT_TRUE(state.is_empty());
  ++record.version;
  record.voters[0].continuity_id = kNewId;
  apply_record(state, record, "a", ContinuityId{3});
  EXPECT_FALSE(state.is_empty());
}

TEST(VoterTest, LaterLineageSupersedesAnyVersion) {
  VoterState state{make_record()};
  Configuration forced = make_record();
  forced.forced_epoch = Epoch{9};
  forced.version = 1;
  EXPECT_TRUE(apply_record(state, forced, "a", kNamedId));
  EXPECT_FALSE(apply_record(state, make_record(), "a", kNamedId));
  EXPECT_FALSE(apply_vote_request(state, {make_record().get_id(), {1, 1}}));
}

TEST(RecordChangeTest, RefusesAnInvalidRecord) {
  const auto expect_refusal = [](const RecordChange& change, const std::string& expected_text) {
    EXPECT_THAT([&] { apply_record_change(make_record(), change); },
                ThrowsMessage<std::runtime_error>(HasSubstr(expected_text)));
  };
  expect_refusal(VoterChange{.removed_node_names = {"b"}}, "node b is a member");
  expect_refusal(VoterChange{.added_voters = {{"a", "a:2", true}}}, "node a is a member");
  expect_refusal(PairRename{"\xff", NameVersion{1}}, "not UTF-8");
  expect_refusal(PairRename{std::string(299, 'x'), NameVersion{1}}, "exceeds 300 bytes");
  expect_refusal(PairRename{"other", NameVersion{}}, "renamed meanwhile");
  VoterChange change;
  while (change.added_voters.size() < 13)
    change.added_voters.push_back({std::to_string(change.added_voters.size()), "x:2"});
  expect_refusal(change, "more than 15 voters");
}

TEST(RecordChangeTest, RoleChangeKeepsConcurrentChangesAndItsCandidate) {
  Configuration next = make_takeover(make_record());
  next.candidate = Member{"c"};
  Configuration current = apply_record_change(make_record(), PairRename{"other", NameVersion{1}});
  current = apply_record_change(current, VoterChange{{{"d", "d:2"}}, {"c"}});
  next = rebase_role_change(next, current);
  EXPECT_EQ(next.name, "other");
  EXPECT_TRUE(next.has_data_node("c") && next.has_data_node("d"));
  EXPECT_EQ(find_successor_error(current, next), std::nullopt);
}

}  // namespace
}  // namespace holdfast
