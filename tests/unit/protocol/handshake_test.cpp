#include "protocol/handshake.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "support/simulated_network.h"
#include "support/virtual_event_loop.h"
#include "unit/network/recorded_connection.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Makes every nonce 32 bytes of 0x22.
class ConstantRandom final : public Random {
 public:
  void fill_bytes(std::span<std::byte> output) override {
    std::ranges::fill(output, std::byte{0x22});
  }
};

struct HandshakeEnd : RecordedConnection {
  bool is_authenticated = false;
  std::optional<HandshakeError> error;
  std::string error_message;
};

class HandshakeTest : public ::testing::Test {
 protected:
  void start_handshake(HandshakeEnd& end, std::unique_ptr<Connection> transport, HandshakeRole role,
                       const HandshakeOptions& options) {
    end = {};
    end.adopt_connection(
        authenticate_connection(std::move(transport), role, options, loop, random,
                                {.on_authenticated = [&end] { end.is_authenticated = true; },
                                 .on_failed =
                                     [&end](const HandshakeFailure& failure) {
                                       end.error = failure.error;
                                       end.error_message = failure.message;
                                     }}));
    end.connection->set_max_message_size(10000);
    end.connection->send_message(large_message);
  }

  void connect_with(const HandshakeOptions& options, const std::string& address = "host:1") {
    start_handshake(initiator, network->connect_to(address), HandshakeRole::kInitiator, options);
    loop.run_for(3s);
  }

  // Plays the initiator by hand.
  void send_raw_messages(const std::vector<std::string>& messages) {
    initiator = {};
    initiator.adopt_connection(network->connect_to("host:1"));
    initiator.connection->set_max_message_size(10000);
    for (const std::string& message : messages) initiator.connection->send_message(message);
    loop.run_for(3s);
  }

  HandshakeOptions acceptor_options{.cluster_secret = "secret", .pair_name = "main"};
  const std::string large_message = std::string(5000, 'x');
  VirtualEventLoop loop;
  ConstantRandom random;
  SimulatedNetwork fabric{loop, 1};
  std::unique_ptr<Network> network = fabric.attach_process("host", loop);
  HandshakeEnd initiator;
  HandshakeEnd acceptor;
  std::unique_ptr<Listener> listener = network->listen_on("host:1", [this](auto transport) {
    start_handshake(acceptor, std::move(transport), HandshakeRole::kAcceptor, acceptor_options);
  });
};

TEST_F(HandshakeTest, DeliversHeldMessagesAfterAuthentication) {
  connect_with(acceptor_options);
  for (const HandshakeEnd* end : {&initiator, &acceptor}) {
    EXPECT_TRUE(end->is_authenticated);
    EXPECT_THAT(end->messages, ElementsAre(large_message));
    EXPECT_EQ(end->close_reason, std::nullopt);
  }
}

TEST_F(HandshakeTest, BothEndsLearnTheCauseOfAMismatchAndNoMessagePasses) {
  const std::pair<HandshakeOptions, HandshakeError> test_cases[] = {
      {{"other", "main"}, HandshakeError::kWrongSecret},
      {{"secret", "other"}, HandshakeError::kPairMismatch},
      {{"secret", "main", ConnectionPurpose::kReplication}, HandshakeError::kPurposeMismatch},
  };
  for (const auto& [options, expected_error] : test_cases) {
    connect_with(options);
    for (const HandshakeEnd* end : {&initiator, &acceptor}) {
      EXPECT_EQ(end->error, expected_error);
      EXPECT_EQ(end->close_reason, CloseReason::kFailed);
      EXPECT_THAT(end->messages, IsEmpty());
    }
  }
}

TEST_F(HandshakeTest, AcceptorTakesEachSecretOfItsRingAndAnInitiatorUsesTheFirst) {
  acceptor_options.cluster_secret.set_values({"new", "old"});
  const std::pair<std::vector<std::string>, std::optional<HandshakeError>> test_cases[] = {
      {{"old"}, std::nullopt},
      {{"new"}, std::nullopt},
      {{"other", "new"}, HandshakeError::kWrongSecret}};
  for (const auto& [secrets, expected_error] : test_cases) {
    const HandshakeOptions options{.pair_name = "main"};
    options.cluster_secret.set_values(secrets);
    connect_with(options);
    EXPECT_EQ(initiator.error, expected_error);
    EXPECT_EQ(acceptor.error, expected_error);
  }
}

TEST_F(HandshakeTest, ComparesPairIdsOnlyIfBothEndsHaveOne) {
  acceptor_options.pair_id = PairId{7};
  const std::pair<PairId, std::optional<HandshakeError>> test_cases[] = {
      {PairId{}, std::nullopt},
      {PairId{7}, std::nullopt},
      {PairId{8}, HandshakeError::kPairMismatch}};
  for (const auto& [pair_id, expected_error] : test_cases) {
    connect_with({.cluster_secret = "secret", .pair_name = "main", .pair_id = pair_id});
    EXPECT_EQ(initiator.error, expected_error);
    EXPECT_EQ(acceptor.error, expected_error);
  }
}

TEST_F(HandshakeTest, RejectsSilenceGarbageAndOtherVersions) {
  send_raw_messages({});
  EXPECT_EQ(acceptor.error, HandshakeError::kTimeout);
  send_raw_messages({"GET / HTTP/1.1"});
  EXPECT_EQ(acceptor.error, HandshakeError::kMalformedMessage);
  send_raw_messages({"HOLDFAST\x01"});
  EXPECT_EQ(acceptor.error, HandshakeError::kVersionMismatch);
}

TEST_F(HandshakeTest, VersionMismatchSaysWhichProcessToUpgrade) {
  for (const auto& [kind, version] :
       {std::pair("protocol", &HandshakeOptions::protocol_version),
        std::pair("replication", &HandshakeOptions::replication_version)}) {
    acceptor_options.purpose = ConnectionPurpose::kReplication;
    acceptor_options.*version = 1;
    HandshakeOptions initiator_options = acceptor_options;
    initiator_options.*version = 3;
    connect_with(initiator_options);
    const std::string prefix = std::string("peer has ") + kind;
    EXPECT_EQ(acceptor.error_message, prefix + " version 3, expected 1; upgrade this process");
    EXPECT_EQ(initiator.error_message, prefix + " version 1, expected 3; upgrade the peer");
  }
}

TEST_F(HandshakeTest, IgnoresTheReplicationVersionOfAClient) {
  HandshakeOptions client_options = acceptor_options;
  client_options.replication_version = kReplicationVersion + 1;
  connect_with(client_options);
  EXPECT_TRUE(initiator.is_authenticated && acceptor.is_authenticated);
}

TEST_F(HandshakeTest, PassesOnARefusal) {
  connect_with(acceptor_options, "host:2");
  EXPECT_EQ(initiator.close_reason, CloseReason::kRefused);
  EXPECT_EQ(initiator.error, std::nullopt);
}

// The example of docs/session-protocol.md. The proofs were computed with Python's hmac.
TEST_F(HandshakeTest, MatchesTheDocumentedBytes) {
  const std::string prefix = absl::HexStringToBytes("484f4c44464153540200046d61696e");
  send_raw_messages(
      {prefix + std::string(32, '\x11'),
       absl::HexStringToBytes("07508055d084769a02624f4e2f6d7ad101a66f2d29f841156d61ce7feb18b130")});
  EXPECT_THAT(initiator.messages,
              ElementsAre(prefix + std::string(32, '\x22'),
                          absl::HexStringToBytes(
                              "efe9d10a5f7b1559a41c9fd06f7ecaf627a45aec8be2bdcd0d4898101b07cf5a"),
                          large_message));
}

}  // namespace
}  // namespace holdfast::testing
