#include "support/simulated_network.h"

#include <gmock/gmock.h>

#include "support/virtual_event_loop.h"
#include "unit/network/recorded_connection.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class SimulatedNetworkTest : public ::testing::Test {
 protected:
  SimulatedNetworkTest() {
    client.adopt_connection(client_network->connect_to("server:1"));
    loop.run_for(10ms);
  }

  void send_and_wait(RecordedConnection& sender, std::string_view message) {
    sender.connection->send_message(message);
    loop.run_for(10ms);
  }

  VirtualEventLoop loop;
  VirtualEventLoop paused_loop;
  SimulatedNetwork network{loop, 1};
  std::unique_ptr<Network> client_network = network.attach_process("client", loop);
  std::unique_ptr<Network> server_network = network.attach_process("server", loop);
  RecordedConnection client;
  RecordedConnection server;
  std::unique_ptr<Listener> listener = server_network->listen_on(
      "server:1", [this](auto connection) { server.adopt_connection(std::move(connection)); });
};

TEST_F(SimulatedNetworkTest, DeliversInOrderAndThenReportsClosure) {
  std::vector<std::string> expected_messages;
  for (int index = 0; index < 100; ++index) {
    client.connection->send_message(expected_messages.emplace_back(std::to_string(index)));
  }
  client.connection.reset();
  loop.run_for(10ms);
  EXPECT_EQ(server.messages, expected_messages);
  EXPECT_EQ(server.close_reason, CloseReason::kClosed);
}

TEST_F(SimulatedNetworkTest, RefusesAnAddressWithoutAListener) {
  client.adopt_connection(client_network->connect_to("server:2"));
  loop.run_for(10ms);
  EXPECT_EQ(client.close_reason, CloseReason::kRefused);
  EXPECT_THROW(server_network->listen_on("server:1", nullptr), std::runtime_error);
}

TEST_F(SimulatedNetworkTest, OneWayCutDelaysOneDirectionUntilHealed) {
  network.cut_one_way("client", "server");
  send_and_wait(client, "request");
  send_and_wait(server, "notice");
  EXPECT_THAT(server.messages, IsEmpty());
  EXPECT_THAT(client.messages, ElementsAre("notice"));
  network.heal_link("server", "client");
  loop.run_for(10ms);
  EXPECT_THAT(server.messages, ElementsAre("request"));
}

TEST_F(SimulatedNetworkTest, LossSilencesTheConnectionForGood) {
  network.isolate_host("server", CutMode::kLoss);
  send_and_wait(client, "lost");
  network.heal_host("server");
  send_and_wait(client, "after the gap");
  EXPECT_THAT(server.messages, IsEmpty());
  EXPECT_EQ(client.close_reason, std::nullopt);
}

TEST_F(SimulatedNetworkTest, ResetClosesBothEnds) {
  client.connection->send_message("in flight");
  network.reset_connections("server", "client");
  loop.run_for(10ms);
  EXPECT_THAT(server.messages, IsEmpty());
  EXPECT_EQ(client.close_reason, CloseReason::kClosed);
  EXPECT_EQ(server.close_reason, CloseReason::kClosed);
}

TEST_F(SimulatedNetworkTest, CrashClosesConnectionsAndStopsListeners) {
  network.crash_host("server");
  loop.run_for(10ms);
  EXPECT_EQ(client.close_reason, CloseReason::kClosed);
  client.adopt_connection(client_network->connect_to("server:1"));
  loop.run_for(10ms);
  EXPECT_EQ(client.close_reason, CloseReason::kRefused);
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheHostReturns) {
  network.power_off_host("server");
  server.connection.reset();
  send_and_wait(client, "request");
  EXPECT_EQ(client.close_reason, std::nullopt);
  network.power_on_host("server");
  loop.run_for(10ms);
  EXPECT_EQ(client.close_reason, CloseReason::kClosed);
}

TEST_F(SimulatedNetworkTest, OversizedMessageFailsTheConnection) {
  send_and_wait(client, std::string(4097, 'x'));
  EXPECT_EQ(server.close_reason, CloseReason::kFailed);
  EXPECT_EQ(client.close_reason, CloseReason::kClosed);
}

TEST_F(SimulatedNetworkTest, PausedProcessBuffersConnectionsAndMessages) {
  RecordedConnection accepted;
  const auto paused_network = network.attach_process("paused", paused_loop);
  const auto paused_listener = paused_network->listen_on(
      "paused:1", [&](auto connection) { accepted.adopt_connection(std::move(connection)); });
  client.adopt_connection(client_network->connect_to("paused:1"));
  send_and_wait(client, "request");
  EXPECT_EQ(accepted.connection, nullptr);
  paused_loop.run_for(1ms);
  EXPECT_THAT(accepted.messages, ElementsAre("request"));
}

}  // namespace
}  // namespace holdfast::testing
