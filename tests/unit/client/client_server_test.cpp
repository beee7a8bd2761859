#include "replication/client_server.h"

#include <gmock/gmock.h>

#include "support/virtual_event_loop.h"
#include "unit/client/fake_pair.h"
#include "unit/network/recorded_connection.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class ClientServerTest : public ::testing::Test {
 protected:
  void connect_and_send(RecordedConnection& client, const std::vector<ClientEnvelope>& envelopes,
                        const std::string& address = "host0:1") {
    client.adopt_connection(authenticate_connection(
        network->connect_to(address), HandshakeRole::kInitiator, {"secret", "main"}, loop, random));
    for (const auto& envelope : envelopes) client.connection->send_message(encode_value(envelope));
    loop.run_for(5ms);
  }

  VirtualEventLoop loop;
  SeededRandom random{1};
  SimulatedNetwork fabric{loop, 1};
  FakePair pair{loop, fabric};
  std::unique_ptr<Network> network = fabric.attach_process("client", loop);
  std::array<RecordedConnection, 3> clients;
};

TEST_F(ClientServerTest, PassesOnOnlyTheWorkerConnectionsThatItMayServe) {
  std::vector<SessionId> session_ids;
  pair.promote_node(0);
  pair.nodes[0]->set_worker_connection_handler(
      [&](const WorkerHello& hello, auto) { session_ids.push_back(hello.session_id); });
  connect_and_send(clients[0], {ClientHello{ClientId{7}, 1}});
  const CommitNotice missing_commit{.position = {Epoch{1}, FakePair::kMissingCommitLsn}};
  for (const WorkerHello& hello :
       {WorkerHello{ClientId{7}, SessionId{1}, missing_commit},
        WorkerHello{ClientId{8}, SessionId{2}}, WorkerHello{ClientId{7}, SessionId{3}}}) {
    RecordedConnection client;
    connect_and_send(client, {hello});
  }
  EXPECT_THAT(session_ids, ElementsAre(SessionId{3}));
}

TEST_F(ClientServerTest, NewestConnectionOfAClientWinsInAnyArrivalOrder) {
  connect_and_send(clients[0], {ClientHello{ClientId{7}, 1}});
  connect_and_send(clients[1], {ClientHello{ClientId{7}, 3}});
  connect_and_send(clients[2], {ClientHello{ClientId{7}, 2}});
  EXPECT_EQ(clients[0].close_reason, CloseReason::kClosed);
  EXPECT_EQ(clients[1].close_reason, std::nullopt);
  EXPECT_EQ(clients[2].close_reason, CloseReason::kClosed);
  EXPECT_THAT(pair.connection_events, ElementsAre(true));
}

TEST_F(ClientServerTest, FollowerDropsMessagesAndAnnouncesItsPromotionAtOnce) {
  connect_and_send(clients[0], {ClientHello{ClientId{7}, 1}, SaltRequest{}}, "host1:1");
  pair.promote_node(1);
  loop.run_for(1ms);
  EXPECT_THAT(
      clients[0].messages,
      ElementsAre(encode_value(NodeEnvelope{NodeStatus{}}),
                  encode_value(NodeEnvelope{NodeStatus{ServingState::kServing, Epoch{2}}})));
}

TEST_F(ClientServerTest, ProtocolViolationClosesOnlyThatConnection) {
  connect_and_send(clients[0], {SaltRequest{}});
  connect_and_send(clients[1], {ClientHello{ClientId{7}, 1}});
  connect_and_send(clients[2], {ClientHello{ClientId{8}, 1}});
  clients[1].connection->send_message("\x09");
  loop.run_for(1ms);
  EXPECT_EQ(clients[0].close_reason, CloseReason::kClosed);
  EXPECT_EQ(clients[1].close_reason, CloseReason::kClosed);
  EXPECT_THAT(pair.nodes[0]->get_connected_clients(), ElementsAre(ClientId{8}));
}

TEST_F(ClientServerTest, InvalidFragmentClosesTheConnection) {
  const PayloadFragment first{4, 0, "ab"};
  for (const PayloadFragment second :
       {PayloadFragment{4, 3, "d"}, {4, 2, "cde"}, {5, 2, "cd"}, {kMaxEnvelopeSize + 1, 0, "a"}}) {
    RecordedConnection client;
    connect_and_send(client, {ClientHello{ClientId{7}, 1}, first, second});
    EXPECT_EQ(client.close_reason, CloseReason::kClosed);
  }
  connect_and_send(clients[0],
                   {ClientHello{ClientId{7}, 1}, first, first, PayloadFragment{4, 2, "cd"}});
  EXPECT_EQ(clients[0].close_reason, std::nullopt);
}

TEST_F(ClientServerTest, SendsFragmentsOnlyToAClientThatAcceptsThem) {
  connect_and_send(clients[0], {ClientHello{ClientId{7}, 1}});
  clients[0].connection->set_max_message_size(kMaxEnvelopeSize);
  const Reply reply{.payload = std::string(8 * kChunkSize, 'x')};
  pair.nodes[0]->send_message(ClientId{7}, reply);
  loop.run_for(50ms);
  std::string expected_envelope;
  expected_envelope += start_node_envelope(expected_envelope, pair.epoch, reply);
  EXPECT_TRUE(clients[0].messages.back() == expected_envelope);
}

}  // namespace
}  // namespace holdfast::testing
