#include "failover/role_policy.h"

#include "failover/record_change.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

using namespace transition;
using std::chrono::milliseconds;

constexpr FailoverTimeouts kTimeouts{.failure = milliseconds(250), .disk = milliseconds(2000)};
constexpr DataId kDataId{77};

Member make_member(const std::string& node_name) { return {node_name, Incarnation{1}}; }
Member make_restarted(const std::string& node_name) { return {node_name, Incarnation{2}}; }

LogDescription make_log(std::uint64_t end_lsn, Epoch epoch = Epoch{2}) {
  return {.condition = DataCondition::kIntact,
          .data_id = kDataId,
          .history = {{{epoch, Lsn{1}}}},
          .durable_lsn = Lsn{end_lsn},
          .end_position = {epoch, Lsn{end_lsn}}};
}

// The record names "a" as primary and "b" as standby, from LSN 50.
class RolePolicyTest : public ::testing::Test {
 protected:
  [[nodiscard]] PeerStatus make_status(Member member, LogDescription log = make_log(100)) const {
    const bool is_primary = member == configuration.primary;
    return {.member = std::move(member),
            .configuration = configuration,
            .is_primary = is_primary,
            .log = std::move(log)};
  }

  // Returns the transition if it is a Step.
  template <typename Step>
  [[nodiscard]] std::optional<Step> select_step() const {
    const Transition transition = select_transition(observation, kTimeouts);
    const Step* step = std::get_if<Step>(&transition);
    return step != nullptr ? std::optional(*step) : std::nullopt;
  }

  [[nodiscard]] bool needs_promotion() const {
    return select_step<Remain>().value().operator_action == OperatorAction::kPromote;
  }

  void remove_spare() {
    configuration.voters.back().is_arbiter = true;
    observation.self.configuration = configuration;
  }

  Configuration configuration{.voters = {{"a", "a:2"}, {"b", "b:2"}, {"c", "c:2"}},
                              .epoch = Epoch{3},
                              .data_id = kDataId,
                              .primary = make_member("a"),
                              .standby = make_member("b"),
                              .start_position = {Epoch{2}, Lsn{50}},
                              .published_lsn = Lsn{40}};
  Observation observation{.uptime = milliseconds(1000)};
  const LogDescription empty_log{.condition = DataCondition::kEmpty};
};

TEST_F(RolePolicyTest, MemberThatCannotFormAPairWaitsLonger) {
  // The duration is the expected delay.
  const std::vector<PartnerLoss> losses = {
      {.has_reached_third_node = true, .has_synced_disk = true},
      {.duration = milliseconds(500), .has_reached_third_node = true, .has_reachable_client = true},
      {.duration = milliseconds(500), .has_synced_disk = true, .has_reachable_client = true},
      {.duration = milliseconds(750), .has_synced_disk = true},
  };
  observation.self = make_status(make_member("b"));
  observation.partner.silence = milliseconds(250);
  for (const bool has_spare : {true, false}) {
    if (!has_spare) remove_spare();
    for (const PartnerLoss& loss : losses) {
      observation.loss = loss;
      EXPECT_TRUE(select_step<TakeOver>());
      observation.loss.duration -= milliseconds(1);
      EXPECT_TRUE(observation.loss.duration < Duration{} || select_step<Remain>());
    }
  }
}

TEST_F(RolePolicyTest, MemberWithoutASpareWaitsIfItHearsFewerClientsThanItsPartnerDid) {
  observation.self = make_status(make_member("b"));
  observation.partner.silence = milliseconds(250);
  remove_spare();
  observation.loss = {.has_reached_third_node = true,
                      .has_synced_disk = true,
                      .has_reachable_client = true,
                      .partner_client_count = 1001};
  for (const auto& [client_count, delay_ms] : {std::pair(0, 3000), {1, 1000}, {1000, 0}}) {
    observation.self.reachable_client_count = client_count;
    observation.loss.client_count = client_count;
    observation.loss.duration = milliseconds(delay_ms);
    EXPECT_TRUE(select_step<TakeOver>());
    observation.loss.duration -= milliseconds(1);
    EXPECT_TRUE(delay_ms == 0 || select_step<Remain>());
  }
}

TEST_F(RolePolicyTest, StandbyAcceptsOnlyAHandoverOfTheCurrentEpoch) {
  observation.self = make_status(make_member("b"));
  observation.live_peers = {make_status(make_member("a"))};
  observation.search = {.duration = milliseconds(1), .has_candidate = true};
  observation.live_peers[0].handover = {Epoch{1}, "an earlier switchover"};
  EXPECT_TRUE(select_step<Remain>());
  observation.live_peers[0].handover = {configuration.epoch, "a switchover"};
  EXPECT_EQ(select_step<TakeOver>().value().cause, "a switchover");
}

TEST_F(RolePolicyTest, StandbyAcceptsAHandoverAloneOnlyFromAStoppingPrimary) {
  observation.self = make_status(make_member("b"));
  PeerStatus& primary = observation.live_peers.emplace_back(make_status(make_member("a")));
  primary.handover = {configuration.epoch, "a switchover"};
  observation.search = {.duration = milliseconds(5000), .follower_duration = milliseconds(5000)};
  EXPECT_TRUE(select_step<SeekCandidate>());
  primary.is_stopping = true;
  EXPECT_TRUE(select_step<TakeOver>());
  observation.search.follower_duration.reset();
  EXPECT_TRUE(select_step<SeekCandidate>());
  primary.handover->has_no_candidate = true;
  EXPECT_TRUE(select_step<TakeOver>());
}

TEST_F(RolePolicyTest, StoppingStandbyIsEvictedAndGetsNoHandover) {
  observation.self = make_status(make_member("a"));
  observation.switchover_cause = "a switchover";
  observation.live_peers = {make_status(make_member("b"))};
  EXPECT_TRUE(select_step<HandOver>());
  observation.live_peers[0].is_stopping = true;
  EXPECT_TRUE(select_step<Evict>());
}

TEST_F(RolePolicyTest, OnlyTheNamedIncarnationTakesOver) {
  observation.loss.has_reached_third_node = true;
  observation.partner.is_known_dead = true;
  observation.self = make_status(make_member("b"));
  EXPECT_TRUE(select_step<TakeOver>());
  observation.self = make_status(make_restarted("b"));
  EXPECT_TRUE(select_step<Remain>());
  observation.self = make_status(make_member("c"));
  EXPECT_TRUE(select_step<Remain>());
}

TEST_F(RolePolicyTest, ReplacesADeadPartnerWithinHalfASecondIfTheSpareIsDown) {
  observation.self = make_status(make_member("b"));
  observation.partner.is_known_dead = true;
  observation.loss = {.duration = milliseconds(350)};
  EXPECT_TRUE(select_step<Remain>());
  observation.loss.duration = milliseconds(400);
  EXPECT_TRUE(select_step<TakeOver>());
}

TEST_F(RolePolicyTest, MemberContinuesAloneOnlyAfterASearchForACandidate) {
  observation.self = make_status(make_member("b"));
  observation.partner.silence = milliseconds(250);
  observation.loss = {.has_reached_third_node = true, .has_synced_disk = true};
  observation.live_peers = {make_status(make_member("c"), make_log(90))};
  EXPECT_TRUE(select_step<TakeOver>());
  observation.live_peers[0].has_volatile_state = true;
  EXPECT_TRUE(select_step<SeekCandidate>());
  observation.search = {milliseconds(1000)};
  EXPECT_TRUE(select_step<TakeOver>());
  observation.search = {milliseconds(999)};
  EXPECT_TRUE(select_step<SeekCandidate>());
  observation.search = {milliseconds(250), milliseconds(250)};
  EXPECT_TRUE(select_step<TakeOver>());
  // A spare that begins to lag late in the search gets the same time to catch up.
  observation.search = {milliseconds(900), milliseconds(249)};
  EXPECT_TRUE(select_step<SeekCandidate>());
  observation.search.has_candidate = true;
  EXPECT_TRUE(select_step<TakeOver>());
}

TEST_F(RolePolicyTest, MemberThatLosesASecondPartnerWaitsUnlessASpareCanJoin) {
  observation.self = make_status(make_member("a"));
  observation.partner.silence = milliseconds(250);
  observation.loss = {.has_reached_third_node = true, .has_synced_disk = true, .is_repeated = true};
  observation.live_peers = {make_status(make_member("c"), make_log(90))};
  EXPECT_TRUE(select_step<Remain>());
  observation.live_peers[0].has_volatile_state = true;
  EXPECT_TRUE(select_step<SeekCandidate>());
}

TEST_F(RolePolicyTest, SpareFollowsASeekingStandbyOnlyWithoutTruncation) {
  observation.self = make_status(make_member("c"), make_log(101));
  observation.self.has_volatile_state = true;
  observation.source = make_member("a");
  observation.live_peers = {make_status(make_member("b"))};
  observation.live_peers[0].is_seeking_candidate = true;
  EXPECT_TRUE(select_step<Remain>());
  observation.self.log = make_log(100);
  EXPECT_EQ(select_step<Follow>().value().source, make_member("b"));
}

TEST_F(RolePolicyTest, SpareLeavesASeekingMemberOnlyIfItsStreamIsSilent) {
  observation.self = make_status(make_member("c"));
  observation.self.has_volatile_state = true;
  observation.live_peers = {make_status(make_member("a")), make_status(make_member("b"))};
  for (PeerStatus& member : observation.live_peers) member.is_seeking_candidate = true;
  for (const auto& [source, other] : {std::pair("a", "b"), std::pair("b", "a")}) {
    observation.source = make_member(source);
    observation.partner.silence = milliseconds(249);
    EXPECT_TRUE(select_step<Remain>());
    observation.partner.silence = milliseconds(250);
    EXPECT_EQ(select_step<Follow>().value().source, make_member(other));
  }
}

TEST_F(RolePolicyTest, CandidateFollowsItsPrimaryUnlessItHasLostTheSessions) {
  configuration.candidate = make_member("c");
  configuration.standby.reset();
  observation.self = make_status(make_member("c"));
  observation.source = make_member("b");
  EXPECT_TRUE(select_step<StopServing>());
  observation.self.has_volatile_state = true;
  EXPECT_EQ(select_step<Follow>().value().source, make_member("a"));
}

TEST_F(RolePolicyTest, StalledDiskCountsOnlyIfTheOtherWorks) {
  observation.self = make_status(make_member("a"));
  observation.disk_wait_time = milliseconds(2100);
  EXPECT_TRUE(select_step<Stop>());
  observation.partner.disk_wait_time = milliseconds(2100);
  EXPECT_TRUE(select_step<Remain>());
  observation.disk_wait_time = {};
  EXPECT_TRUE(select_step<Evict>());
}

TEST_F(RolePolicyTest, OnlyMemberRecoversOnlyWithEveryPublishedCommit) {
  configuration.standby.reset();
  observation.self = make_status(make_restarted("a"));
  EXPECT_EQ(select_step<Recover>().value().published_lsn, Lsn{40});
  observation.self.log = make_log(40);
  EXPECT_EQ(select_step<Recover>().value().published_lsn, Lsn{40});
  for (const LogDescription& log : {make_log(39), make_log(100, Epoch{1}), empty_log}) {
    observation.self.log = log;
    EXPECT_TRUE(needs_promotion());
  }
}

TEST_F(RolePolicyTest, OnlyMemberIsRepairedOnlyFromALogWithEveryPublishedCommit) {
  configuration.standby.reset();
  observation.self = make_status(make_restarted("a"), make_log(30));
  observation.live_peers = {make_status(make_member("b"), make_log(40))};
  EXPECT_EQ(select_step<Follow>().value().source, make_member("b"));
  observation.self.log = {.condition = DataCondition::kCorrupt};
  EXPECT_EQ(select_step<CopyData>().value().source, make_member("b"));
  observation.live_peers[0].log = make_log(39);
  EXPECT_TRUE(needs_promotion());
  observation.live_peers.push_back(make_status(make_member("c"), make_log(100, Epoch{1})));
  EXPECT_TRUE(select_step<Stop>());
}

TEST_F(RolePolicyTest, CloneOfTheDataDirectoryOnAnotherMachineNeedsAForcedPromotion) {
  configuration.standby.reset();
  configuration.primary.resources = {.directory_id = 1, .socket_id = 1, .address_id = 1};
  observation.self = make_status(make_restarted("a"));
  observation.self.member.resources = {.directory_id = 1, .socket_id = 2, .address_id = 1};
  EXPECT_TRUE(select_step<Recover>());
  observation.self.member.resources.address_id = 2;
  EXPECT_TRUE(needs_promotion());
  observation.self.member.resources.address_id = 1;
  observation.self.member.resources.hardware_id = 2;
  observation.self.configuration.primary.resources.hardware_id = 1;
  EXPECT_TRUE(needs_promotion());

  // An earlier release has recorded no address and no hardware.
  observation.self.member.resources.address_id = 2;
  observation.self.configuration.primary.resources.hardware_id = 0;
  observation.self.configuration.primary.resources.address_id = 0;
  EXPECT_TRUE(select_step<Recover>());
}

TEST_F(RolePolicyTest, OnlyMemberKeepsALogThatIsNewerThanTheRecord) {
  configuration.standby.reset();
  observation.self = make_status(make_restarted("a"), make_log(100, Epoch{4}));
  observation.live_peers = {make_status(make_member("b"), make_log(40))};
  EXPECT_TRUE(select_step<Remain>().value().is_waiting);
}

TEST_F(RolePolicyTest, CorruptOnlyMemberOffersItsLogUntilAPeerHasSyncedEveryCommit) {
  configuration.standby.reset();
  observation.self = make_status(make_restarted("a"), {.condition = DataCondition::kCorrupt});
  observation.live_peers = {make_status(make_member("b"), make_log(30)),
                            make_status(make_member("c"), empty_log)};
  observation.can_open_log = true;
  EXPECT_TRUE(select_step<OpenLog>());
  observation.can_open_log = false;
  observation.self.log = make_log(100);
  observation.self.log.condition = DataCondition::kLogOnly;
  EXPECT_FALSE(needs_promotion());
  std::swap(observation.self, observation.live_peers[0]);
  EXPECT_EQ(select_step<Follow>().value().source, make_restarted("a"));
  std::swap(observation.self, observation.live_peers[0]);
  observation.live_peers[0].log.end_position.lsn = Lsn{100};
  EXPECT_TRUE(select_step<Remain>());
  observation.live_peers[0].log.durable_lsn = Lsn{40};
  EXPECT_EQ(select_step<CopyData>().value().source, make_member("b"));
}

TEST_F(RolePolicyTest, RestartedPairUsesASpareOnlyToExtendTheSharedStream) {
  observation.self = make_status(make_restarted("a"));
  observation.live_peers = {make_status(make_restarted("b"))};
  // An absent spare delays the recovery by four failure timeouts.
  observation.uptime = milliseconds(999);
  EXPECT_TRUE(select_step<Remain>());
  observation.uptime = milliseconds(1000);
  EXPECT_TRUE(select_step<Recover>());
  // Clients get half of one to reconnect.
  observation.uptime = milliseconds(124);
  observation.live_peers.push_back(make_status(make_member("c"), make_log(120, Epoch{1})));
  EXPECT_TRUE(select_step<Remain>());
  observation.uptime = milliseconds(125);
  EXPECT_TRUE(select_step<Recover>());
  observation.live_peers[1].log = make_log(120);
  EXPECT_EQ(select_step<Follow>().value().source, make_member("c"));
  observation.self.log = observation.live_peers[0].log = make_log(49);
  EXPECT_TRUE(needs_promotion());
}

TEST_F(RolePolicyTest, RebootedPairWaitsForTheSpareOrAConfirmation) {
  observation.self = make_status(make_restarted("a"));
  observation.live_peers = {make_status(make_restarted("b"))};
  observation.self.member.continuity_id = ContinuityId{1};
  EXPECT_TRUE(select_step<Recover>());
  observation.live_peers[0].member.continuity_id = ContinuityId{2};
  EXPECT_EQ(select_step<Remain>().value().operator_action, OperatorAction::kConfirmRecovery);
  observation.is_recovery_confirmed = true;
  EXPECT_TRUE(select_step<Recover>());
  observation.is_recovery_confirmed = false;
  observation.live_peers.push_back(make_status(make_member("c")));
  EXPECT_TRUE(select_step<Recover>());
}

TEST_F(RolePolicyTest, RestartedMemberChangesNoDataWithoutAQuorum) {
  configuration.standby.reset();
  observation.self = make_status(make_restarted("a"), make_log(30));
  observation.live_peers = {make_status(make_member("b"), make_log(40))};
  for (const auto& [quorum, expected_action] :
       {std::pair(QuorumState::kUnreachable, OperatorAction::kNone),
        {QuorumState::kRejected, OperatorAction::kNone},
        {QuorumState::kUnconfirmedMajority, OperatorAction::kConfirmRecovery}}) {
    observation.quorum = quorum;
    EXPECT_EQ(select_step<Remain>().value().operator_action, expected_action);
  }
}

TEST_F(RolePolicyTest, MemberStopsForALaterLineageOrADeletion) {
  for (const char* node_name : {"a", "b"}) {
    observation.self = make_status(make_member(node_name));
    observation.self.forced_epoch = Epoch{9};
    EXPECT_TRUE(select_step<StopServing>());
    observation.self.forced_epoch = {};
    observation.self.configuration.is_deleted = true;
    EXPECT_TRUE(select_step<StopServing>());
  }
}

TEST_F(RolePolicyTest, RestartedPairEqualizesItsLogsBeforeRecovery) {
  remove_spare();
  observation.self = make_status(make_restarted("a"));
  observation.live_peers = {make_status(make_restarted("b"), make_log(120))};
  EXPECT_EQ(select_step<Follow>().value().source, make_restarted("b"));
  observation.self.log = empty_log;
  EXPECT_TRUE(select_step<CopyData>());
  observation.self.log = make_log(130);
  EXPECT_TRUE(select_step<Remain>());
  observation.self.log = make_log(120);
  EXPECT_EQ(select_step<Recover>().value().published_lsn, Lsn{120});
  observation.live_peers[0].log.durable_lsn = Lsn{110};
  EXPECT_TRUE(select_step<Remain>());
}

TEST_F(RolePolicyTest, RestartedPairRepairsAMemberWithOnlyAReadableLog) {
  remove_spare();
  for (const std::uint64_t end_lsn : {110, 120, 130}) {
    observation.self = make_status(make_restarted("a"), make_log(end_lsn));
    observation.self.log.condition = DataCondition::kLogOnly;
    observation.live_peers = {make_status(make_restarted("b"), make_log(120))};
    EXPECT_TRUE(select_step<CopyData>()) << end_lsn;
    std::swap(observation.self, observation.live_peers[0]);
    EXPECT_TRUE(select_step<Remain>()) << end_lsn;
  }
}

TEST_F(RolePolicyTest, RestartedPairPrefersTheLaterEpochToTheLongerLog) {
  LogDescription later_log = make_log(91);
  later_log.end_position.epoch = Epoch{3};
  later_log.history.record_frame(later_log.end_position);
  observation.self = make_status(make_restarted("a"), make_log(120));
  observation.live_peers = {make_status(make_restarted("b"), later_log)};
  EXPECT_EQ(select_step<Follow>().value().common_lsn, Lsn{90});
  std::swap(observation.self.log, observation.live_peers[0].log);
  EXPECT_TRUE(select_step<Remain>());
}

TEST_F(RolePolicyTest, SpareTruncatesCopiesOrRefusesAnOlderPrimary) {
  observation.self = make_status(make_member("c"));
  observation.live_peers = {make_status(make_member("a"))};
  LogDescription& source_log = observation.live_peers[0].log;
  source_log.end_position = {Epoch{4}, Lsn{91}};
  source_log.history.record_frame(source_log.end_position);
  EXPECT_EQ(select_step<Follow>().value().common_lsn, Lsn{90});
  source_log.base_lsn = Lsn{91};
  EXPECT_TRUE(select_step<CopyData>());
  observation.self.log.end_position.epoch = Epoch{6};
  EXPECT_TRUE(select_step<Remain>());
}

TEST_F(RolePolicyTest, DataOfAnotherClusterStopsTheNode) {
  observation.self = make_status(make_member("c"));
  observation.self.log.data_id = DataId{78};
  EXPECT_TRUE(select_step<Stop>());
}

TEST_F(RolePolicyTest, BootstrapNeedsEveryNodeToAnswerAndBeEmpty) {
  observation.self = {.member = make_member("a"),
                      .configuration = {.voters = configuration.voters},
                      .log = empty_log};
  observation.uptime = milliseconds(5000);
  EXPECT_TRUE(select_step<Remain>());
  observation.live_peers = {{.member = make_member("b"), .log = empty_log}};
  EXPECT_TRUE(select_step<Remain>());
  observation.live_peers.push_back({.member = make_member("c"), .log = make_log(100)});
  EXPECT_TRUE(select_step<Remain>());
  observation.live_peers.back().log = empty_log;
  EXPECT_TRUE(select_step<Bootstrap>());
}

TEST_F(RolePolicyTest, PublishedLsnNeverExceedsTheWal) {
  const Configuration next = make_single_member_configuration(configuration, make_member("b"),
                                                              {Epoch{2}, Lsn{90}}, Lsn{100});
  EXPECT_EQ(next.published_lsn, Lsn{90});
}

TEST_F(RolePolicyTest, OnlyMemberRecoversWithARecordOfTheFirstRelease) {
  const std::vector<Voter> voters = configuration.voters;
  configuration = parse_configuration(
      R"({"format_version":1,"epoch":3,"data_id":77,"primary":{"node_name":"a","incarnation":1},)"
      R"("standby":null,"start_epoch":2,"start_lsn":50,"published_lsn":40,"forced_epoch":0,)"
      R"("write_time":1799380000})");
  configuration.voters = voters;
  observation.self = make_status({"a", Incarnation{2}, {5, 6}});
  EXPECT_EQ(select_step<Recover>().value().published_lsn, Lsn{40});
  observation.self.log = make_log(100, Epoch{1});
  EXPECT_TRUE(needs_promotion());
}

TEST_F(RolePolicyTest, ConfigurationSurvivesItsStoredForm) {
  configuration.primary.incarnation = Incarnation{~std::uint64_t{0}};
  configuration.primary.resources = {~std::uint64_t{0}, 7};
  configuration.published_epoch = Epoch{2};
  EXPECT_EQ(parse_configuration(format_configuration(configuration)).primary.resources,
            configuration.primary.resources);
  EXPECT_EQ(parse_configuration(format_configuration(configuration)), configuration);
  configuration.standby.reset();
  EXPECT_EQ(parse_configuration(format_configuration(configuration)), configuration);
  EXPECT_THROW(parse_configuration("not JSON"), std::runtime_error);
  EXPECT_THROW(parse_configuration(R"({"format_version": 2})"), std::runtime_error);
}

}  // namespace
}  // namespace holdfast
