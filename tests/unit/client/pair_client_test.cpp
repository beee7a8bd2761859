#include "client/pair_client.h"

#include <gmock/gmock.h>

#include <deque>

#include "support/virtual_event_loop.h"
#include "unit/client/fake_pair.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Records each event as the echoed payload, the SQLSTATE of its error, or "open".
struct RecordedSession final : SessionObserver {
  explicit RecordedSession(PairClient& client) : session(client, *this) {}

  void handle_open_reply(const OpenReply& reply) override {
    events.push_back(reply.token ? "open" : describe_payload(reply.payload));
  }

  void handle_reply(ReplyStatus status, std::string_view payload) override {
    events.push_back(describe_payload(payload));
    if (status == ReplyStatus::kPartial) session.fetch_partial_reply();
  }

  static std::string describe_payload(std::string_view payload) {
    const postgres::BackendMessage message = postgres::take_backend_message(payload);
    const bool is_error = message.type == postgres::BackendType::kErrorResponse;
    return std::string(is_error ? postgres::decode_error(message.body).sqlstate : message.body);
  }

  ClientSession session;
  std::vector<std::string> events;
};

// A pair, and a client with one open session.
struct ClientScenario {
  explicit ClientScenario(std::uint64_t seed = 1) : random(seed + 100), fabric(loop, seed) {
    session.open_with_password("user", std::string(FakePair::kPassword));
    loop.run_for(1s);
    EXPECT_THAT(std::exchange(events, {}), ElementsAre("open"));
  }

  VirtualEventLoop loop;
  SeededRandom random;
  SimulatedNetwork fabric;
  FakePair pair{loop, fabric};
  std::unique_ptr<Network> network = fabric.attach_process("client", loop);
  PairClient client{loop, *network, random, FakePair::make_client_options()};
  std::unique_ptr<Network> other_network = fabric.attach_process("other", loop);
  PairClient other_client{loop, *other_network, random, FakePair::make_client_options()};
  RecordedSession recorded{client};
  ClientSession& session = recorded.session;
  std::vector<std::string>& events = recorded.events;
};

class PairClientTest : public ::testing::Test, protected ClientScenario {};

TEST_F(PairClientTest, RefusesAWrongPassword) {
  RecordedSession second(client);
  second.session.open_with_password("user", "wrong");
  loop.run_for(10ms);
  EXPECT_THAT(second.events, ElementsAre("28P01"));
  EXPECT_FALSE(second.session.is_open());
}

TEST_F(PairClientTest, FetchesPartialReplies) {
  session.send_request("large");
  loop.run_for(1s);
  EXPECT_EQ(events.size(), FakePair::kLargeChunkCount);
}

std::string make_long_payload() {
  std::string payload;
  while (payload.size() < 20 * kChunkSize) payload += std::to_string(payload.size());
  return payload;
}

TEST_F(PairClientTest, OtherSessionsOvertakeALongRequestAndItsReply) {
  RecordedSession second(client);
  second.session.open_with_password("user", std::string(FakePair::kPassword));
  loop.run_for(1s);
  const auto run_short_request = [&] {
    second.session.send_request("short");
    while (second.session.has_request()) loop.run_for(10us);
  };
  const auto& executed_payloads = pair.sessions.at(session.get_handle().token).executed_payloads;
  session.send_request(make_long_payload());
  run_short_request();
  EXPECT_TRUE(executed_payloads.empty());
  while (executed_payloads.empty()) loop.run_for(10us);
  run_short_request();
  EXPECT_TRUE(events.empty());
  loop.run_for(1s);
  EXPECT_TRUE(events == std::vector{make_long_payload()});
}

TEST_F(PairClientTest, RestartsALongTransferInEachEpoch) {
  const std::string payload = make_long_payload();
  int interruption_count = 0;
  for (int round = 0; round < 16; ++round) {
    session.send_request(payload);
    loop.run_for(round * 250us);
    interruption_count += session.has_request() ? 1 : 0;
    pair.promote_node(round / 2 % 2);
    loop.run_for(100ms);
    EXPECT_TRUE(std::exchange(events, {}) == std::vector{payload}) << "round " << round;
  }
  EXPECT_GE(interruption_count, 8);
  EXPECT_TRUE(pair.get_only_session().executed_payloads == std::vector(16, payload));
}

TEST_F(PairClientTest, ResendsToTheNewPrimaryWithTheAge) {
  fabric.cut_one_way("host0", "client", CutMode::kLoss);
  session.send_request("first");
  loop.run_for(300ms);
  pair.promote_node(1);
  loop.run_for(1ms);
  EXPECT_THAT(events, ElementsAre("first"));
  EXPECT_THAT(pair.get_only_session().executed_payloads, ElementsAre("first"));
  EXPECT_GE(pair.get_only_session().last_age, 300ms);
}

TEST_F(PairClientTest, RepeatsARequestWithTheCommitLsnOfItsFirstTransmission) {
  const auto announce_commit = [&](int node_index, Lsn lsn) {
    pair.nodes.at(node_index)->set_last_commit({.position = {pair.epoch, lsn}});
    client.request_salt("user", nullptr);
    loop.run_for(200ms);
  };
  announce_commit(0, Lsn{7});
  session.send_request("wait");
  announce_commit(0, Lsn{8});
  pair.promote_node(1);
  announce_commit(1, Lsn{9});
  EXPECT_GE(pair.get_only_session().last_age, 200ms);
  EXPECT_EQ(pair.get_only_session().last_known_commit_lsn, Lsn{7});

  session.resume_session(session.detach_session());
  session.send_request("wait");
  loop.run_for(1ms);
  EXPECT_EQ(pair.get_only_session().last_age, 0ms);
  EXPECT_EQ(pair.get_only_session().last_known_commit_lsn, Lsn{7});
}

TEST_F(PairClientTest, IgnoresASupersededPrimary) {
  session.send_request("wait");
  pair.promote_node(1);
  loop.run_for(1s);
  pair.nodes[0]->send_message(client.get_client_id(),
                              Reply{session.get_handle().token, SequenceNumber{1}});
  pair.crash_node(1);
  loop.run_for(1s);
  EXPECT_TRUE(session.has_request());
  EXPECT_EQ(client.get_primary_status(), (NodeStatus{ServingState::kNotPrimary, Epoch{2}}));
}

TEST_F(PairClientTest, FindsARestartedNodeWithin100Milliseconds) {
  pair.crash_node(0);
  session.send_request("first");
  loop.run_for(10s);
  pair.start_node(0);
  pair.promote_node(0);
  loop.run_for(100ms);
  EXPECT_THAT(events, ElementsAre("first"));
}

TEST_F(PairClientTest, KeepsThePrimaryWhenAnOutdatedDirectoryOmitsIt) {
  client.set_node_addresses({});
  session.send_request("first");
  loop.run_for(200ms);
  EXPECT_THAT(events, ElementsAre("first"));
  EXPECT_THAT(pair.nodes[1]->get_connected_clients(), ElementsAre(other_client.get_client_id()));

  client.set_node_addresses({"host1:1"});
  pair.crash_node(0);
  pair.promote_node(1);
  session.send_request("second");
  loop.run_for(200ms);
  EXPECT_THAT(events, ElementsAre("first", "second"));
}

TEST_F(PairClientTest, ReplacesASilentConnection) {
  fabric.cut_two_way("host0", "client", CutMode::kLoss);
  session.send_request("first");
  loop.run_for(200ms);
  fabric.heal_all();
  pair.connection_events.clear();
  loop.run_for(10s);
  EXPECT_THAT(events, ElementsAre("first"));
  EXPECT_THAT(pair.connection_events, IsEmpty());
}

TEST_F(PairClientTest, NodeReportsASilentClientAsDisconnected) {
  fabric.isolate_host("client");
  const TimePoint cut_time = loop.get_time();
  loop.run_for(4s);
  EXPECT_EQ(pair.nodes[0]->count_heard_clients([&](TimePoint time) { return time <= cut_time; }),
            1);
  const auto is_recent = [&](TimePoint time) { return time >= loop.get_time() - 101ms; };
  EXPECT_EQ(pair.nodes[0]->count_heard_clients(is_recent), 1);
  pair.connection_events.clear();
  loop.run_for(2s);
  EXPECT_THAT(pair.connection_events, ElementsAre(false, false));
  EXPECT_THAT(pair.nodes[0]->get_connected_clients(), ElementsAre(other_client.get_client_id()));
}

// One more client than the nodes serve with fast heartbeats.
class SlowHeartbeatTest : public PairClientTest {
 protected:
  SlowHeartbeatTest() {
    for (std::size_t count = 2; count < kMaxFastClientCount; ++count) {
      fast_clients.emplace_back(loop, *other_network, random, FakePair::make_client_options());
    }
    loop.run_for(100ms);
    slow_client.emplace(loop, *slow_network, random, FakePair::make_client_options());
    loop.run_for(100ms);
    pair.connection_events.clear();
  }

  std::deque<PairClient> fast_clients;
  std::unique_ptr<Network> slow_network = fabric.attach_process("slow", loop);
  std::optional<PairClient> slow_client;
};

TEST_F(SlowHeartbeatTest, ClientStaysConnectedUntilThreeIntervalsAreSilent) {
  loop.run_for(20s);
  fabric.isolate_host("slow");
  loop.run_for(9s);
  EXPECT_THAT(pair.connection_events, IsEmpty());
  EXPECT_EQ(slow_client->get_primary_status().state, ServingState::kServing);
  loop.run_for(12s);
  EXPECT_THAT(pair.connection_events, ElementsAre(false, false));
  EXPECT_EQ(slow_client->get_primary_status().state, ServingState::kNotPrimary);
}

TEST_F(SlowHeartbeatTest, HeartbeatsSpeedUpWhenOtherClientsLeave) {
  fast_clients.clear();
  loop.run_for(6s);
  EXPECT_THAT(pair.connection_events, ::testing::SizeIs(2 * (kMaxFastClientCount - 2)));
  fabric.isolate_host("slow");
  loop.run_for(1200ms);
  EXPECT_EQ(slow_client->get_primary_status().state, ServingState::kNotPrimary);
}

TEST_F(SlowHeartbeatTest, ClientFindsARestartedNodeSoonWhenItHasNoPrimary) {
  pair.crash_node(1);
  loop.run_for(10ms);
  pair.start_node(1);
  pair.crash_node(0);
  pair.promote_node(1);
  loop.run_for(700ms);
  EXPECT_EQ(slow_client->get_primary_status(), (NodeStatus{ServingState::kServing, Epoch{2}}));
}

TEST_F(PairClientTest, LongLockWaitSurvivesATakeoverAndCanBeCancelled) {
  session.send_request("wait");
  loop.run_for(5min);
  pair.crash_node(0);
  loop.run_for(2s);
  session.cancel_request();
  pair.promote_node(1);
  loop.run_for(10ms);
  EXPECT_THAT(events, ElementsAre("57014"));
}

TEST_F(PairClientTest, ResendsMostLockWaitersAfterTheBacklogOfATakeover) {
  constexpr int kWaiterCount = 100;
  std::deque<RecordedSession> waiters;
  for (int index = 0; index < kWaiterCount; ++index)
    waiters.emplace_back(client).session.open_with_password("user",
                                                            std::string(FakePair::kPassword));
  loop.run_for(1s);
  for (RecordedSession& waiter : waiters) waiter.session.send_request("wait");
  loop.run_for(1s);
  session.send_request("before");
  loop.run_for(10ms);
  pair.crash_node(0);
  session.send_request("during");
  loop.run_for(2s);
  const auto count_resent_requests = [&] {
    return std::ranges::count_if(pair.sessions,
                                 [](const auto& entry) { return entry.second.last_age >= 2s; });
  };

  pair.promote_node(1);
  loop.run_for(100ms);
  EXPECT_THAT(events, ElementsAre("before", "during"));
  EXPECT_EQ(count_resent_requests(), 17);

  waiters.back().session.cancel_request();
  loop.run_for(10ms);
  EXPECT_THAT(waiters.back().events, ElementsAre("open", "57014"));

  loop.run_for(300ms);
  EXPECT_EQ(count_resent_requests(), kWaiterCount);  // With "during", but not the cancelled one.
}

TEST_F(PairClientTest, CancelByKeyHitsARequestThatReachesTheNewPrimaryLater) {
  pair.crash_node(0);
  session.send_request("wait");
  bool is_answered = false;
  other_client.cancel_by_key(SessionId{session.get_key().process_id}, FakePair::kSecretKey,
                             [&](const auto* answer) { is_answered = answer != nullptr; });
  fabric.cut_two_way("host1", "client");
  loop.run_for(100ms);
  pair.promote_node(1);
  loop.run_for(2s);
  EXPECT_TRUE(is_answered);
  fabric.heal_all();
  loop.run_for(2s);
  EXPECT_THAT(events, ElementsAre("57014"));
}

TEST_F(PairClientTest, CancelByKeyGetsTheNumberFromTheClientOfTheSession) {
  session.send_request("first");
  loop.run_for(1ms);
  for (const bool is_reachable : {true, false}) {
    if (!is_reachable) fabric.isolate_host("client");
    other_client.cancel_by_key(SessionId{session.get_key().process_id}, FakePair::kSecretKey,
                               nullptr);
    loop.run_for(is_reachable ? 10ms : 2 * kCancelClockTolerance - 10ms);
    EXPECT_EQ(other_client.get_pending_call_count(), is_reachable ? 0U : 1U);
    loop.run_for(2s);
    EXPECT_EQ(other_client.get_pending_call_count(), 0U);
    const CancelTarget target = pair.get_only_session().cancel_target;
    EXPECT_EQ(target.sequence_number, SequenceNumber{1});
    EXPECT_NE(target.next_send_deadline.has_value(), is_reachable);
  }
}

TEST_F(PairClientTest, AbandonedCancelByKeyDoesNotHitALaterRequest) {
  fabric.isolate_host("other");
  other_client.abandon_call(other_client.cancel_by_key(SessionId{session.get_key().process_id},
                                                       FakePair::kSecretKey, nullptr));
  session.send_request("wait");
  loop.run_for(500ms);
  fabric.heal_all();
  loop.run_for(2s);
  EXPECT_EQ(other_client.get_pending_call_count(), 0U);
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(PairClientTest, GivesUpOnAStalledPrimaryAndClosesTheSession) {
  pair.nodes[0]->set_status({ServingState::kStalled, pair.epoch});
  session.send_request("wait");
  loop.run_for(29s);
  EXPECT_THAT(events, IsEmpty());
  loop.run_for(2s);
  EXPECT_THAT(events, ElementsAre("08007"));
  EXPECT_THAT(pair.sessions, IsEmpty());
}

TEST_F(PairClientTest, OutageFailsOnlyRequestsThatWaitedForTheWholeTimeout) {
  pair.crash_node(0);
  RecordedSession second(client);
  second.session.open_with_password("user", "password");
  loop.run_for(5min);
  EXPECT_THAT(second.events, ElementsAre("57P03"));
  session.send_request("first");
  loop.run_for(29s);
  pair.promote_node(1);
  loop.run_for(10ms);
  EXPECT_THAT(events, ElementsAre("first"));
  EXPECT_EQ(client.get_pending_call_count(), 0);
}

TEST_F(PairClientTest, RepeatsACloseUntilItIsConfirmed) {
  pair.crash_node(0);
  session.close_session();
  loop.run_for(5min);
  EXPECT_EQ(pair.sessions.size(), 1);
  pair.promote_node(1);
  loop.run_for(10ms);
  EXPECT_THAT(pair.sessions, IsEmpty());
  EXPECT_EQ(client.get_pending_call_count(), 0);
}

TEST_F(PairClientTest, ClosesASessionWhoseOpeningWasAbandoned) {
  RecordedSession second(client);
  second.session.open_with_password("user", "password");
  ASSERT_TRUE(loop.run_until([&] { return pair.sessions.size() == 2; }));
  second.session.close_session();
  loop.run_for(10ms);
  EXPECT_EQ(pair.sessions.size(), 1);
  EXPECT_THAT(second.events, IsEmpty());
}

TEST_F(PairClientTest, ResumedSessionGetsTheReplyOfAnUnansweredRequest) {
  session.send_request("first");
  const SessionHandle handle = session.detach_session();
  loop.run_for(10ms);
  RecordedSession resumed(other_client);
  resumed.session.resume_session(handle);
  resumed.session.send_request("first");
  loop.run_for(10ms);
  EXPECT_THAT(resumed.events, ElementsAre("first"));
  EXPECT_THAT(pair.get_only_session().executed_payloads, ElementsAre("first"));
}

TEST_F(PairClientTest, ReportsTheEndOfAnIdleSession) {
  std::string payload;
  postgres::append_error(payload, {.sqlstate = sqlstate::kIdleSessionTimeout});
  pair.nodes[0]->send_message(client.get_client_id(),
                              SessionEndNotice{session.get_handle().token, payload});
  loop.run_for(10ms);
  EXPECT_THAT(events, ElementsAre("57P05"));
  EXPECT_FALSE(session.is_open());
}

TEST_F(PairClientTest, ReportsTheEndOfASessionAfterItsLongReply) {
  const SessionToken token = session.get_handle().token;
  session.send_request(make_long_payload());
  while (pair.sessions.at(token).executed_payloads.empty()) loop.run_for(10us);
  std::string payload;
  postgres::append_error(payload, {.sqlstate = sqlstate::kAdminShutdown});
  pair.nodes[0]->send_message(client.get_client_id(), SessionEndNotice{token, payload});
  loop.run_for(1s);
  ASSERT_EQ(events.size(), 2U);
  EXPECT_TRUE(events.front() == make_long_payload());
  EXPECT_EQ(events.back(), "57P01");
  EXPECT_FALSE(session.is_open());
}

void inject_fault(ClientScenario& scenario) {
  const int index = static_cast<int>(scenario.random.generate_below(2));
  const std::string host = FakePair::get_host(index);
  const CutMode mode = scenario.random.generate_bool(0.5) ? CutMode::kLoss : CutMode::kDelay;
  switch (scenario.random.generate_below(5)) {
    case 0:
      scenario.pair.crash_node(index);
      scenario.pair.start_node(index);
      break;
    case 1:
      scenario.fabric.reset_connections(host, "client");
      break;
    case 2:
      scenario.fabric.cut_one_way(host, "client", mode);
      break;
    case 3:
      scenario.fabric.cut_one_way("client", host, mode);
      break;
    default:
      scenario.pair.promote_node(index);
  }
}

TEST(PairClientFaultTest, EveryRequestRunsOnceAndIsAnsweredOnce) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    ClientScenario scenario(seed);
    std::vector<std::string> payloads;
    for (int index = 0; index < 20; ++index) {
      scenario.session.send_request(payloads.emplace_back(std::to_string(index)));
      for (int fault_index = 0; fault_index < 3; ++fault_index) {
        inject_fault(scenario);
        scenario.loop.run_for(Duration(1 << scenario.random.generate_below(22)));
      }
      scenario.fabric.heal_all();
      scenario.pair.promote_node(index % 2);
      ASSERT_TRUE(scenario.loop.run_until([&] { return !scenario.session.has_request(); }, 8s));
    }
    EXPECT_EQ(scenario.events, payloads);
    EXPECT_EQ(scenario.pair.get_only_session().executed_payloads, payloads);
  }
}

}  // namespace
}  // namespace holdfast::testing
