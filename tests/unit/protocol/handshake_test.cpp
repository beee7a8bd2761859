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
  send_raw_messages({"HOLDFAST\x02"});
  EXPECT_EQ(acceptor.error, HandshakeError::kVersionMismatch);
}

TEST_F(HandshakeTest, OnlyAdjacentStepsOfARollingUpgradeConnect) {
  const VersionSupport steps[] = {{1, 1, 1}, {1, 1, 2}, {2, 1, 2}, {2, 2, 2}};
  acceptor_options.purpose = ConnectionPurpose::kReplication;
  for (const auto kind :
       {&HandshakeOptions::protocol_versions, &HandshakeOptions::replication_versions}) {
    HandshakeOptions initiator_options = acceptor_options;
    for (int first = 0; first < 4; ++first) {
      for (int second = 0; second < 4; ++second) {
        acceptor_options.*kind = steps[first];
        initiator_options.*kind = steps[second];
        connect_with(initiator_options);
        EXPECT_EQ(initiator.is_authenticated && acceptor.is_authenticated,
                  std::abs(first - second) <= 1)
            << "steps " << first << " and " << second;
      }
    }
  }
}

TEST_F(HandshakeTest, VersionMismatchSaysWhichProcessToUpgrade) {
  acceptor_options.purpose = ConnectionPurpose::kReplication;
  acceptor_options.replication_versions = {1, 1, 1};
  HandshakeOptions initiator_options = acceptor_options;
  initiator_options.replication_versions = {3, 2, 3};
  connect_with(initiator_options);
  EXPECT_EQ(acceptor.error_message,
            "peer writes replication version 3, but this process reads only versions 1 to 1; "
            "upgrade this process");
  EXPECT_EQ(initiator.error_message,
            "peer writes replication version 1, but this process reads only versions 2 to 3; "
            "upgrade the peer");
}

TEST_F(HandshakeTest, AcceptsClientsButNotNodesOfTheFirstRelease) {
  HandshakeOptions release_options = acceptor_options;
  release_options.protocol_versions = release_options.replication_versions = {1, 1, 1};
  connect_with(release_options);
  EXPECT_TRUE(initiator.is_authenticated && acceptor.is_authenticated);

  release_options.purpose = acceptor_options.purpose = ConnectionPurpose::kReplication;
  connect_with(release_options);
  EXPECT_EQ(initiator.error, HandshakeError::kVersionMismatch);
  EXPECT_EQ(acceptor.error, HandshakeError::kVersionMismatch);
}

TEST_F(HandshakeTest, PassesOnARefusal) {
  connect_with(acceptor_options, "host:2");
  EXPECT_EQ(initiator.close_reason, CloseReason::kRefused);
  EXPECT_EQ(initiator.error, std::nullopt);
}

// The example of docs/session-protocol.md. The proofs were computed with Python's hmac.
TEST_F(HandshakeTest, MatchesTheDocumentedBytes) {
  const std::string prefix = absl::HexStringToBytes("484f4c44464153540100046d61696e");
  send_raw_messages(
      {prefix + std::string(32, '\x11'),
       absl::HexStringToBytes("b19cf775c4c7a222e6d8966cf2b8b9a8656c1f7e65485ce169dc62daa0435a70")});
  EXPECT_THAT(initiator.messages,
              ElementsAre(prefix + std::string(32, '\x22'),
                          absl::HexStringToBytes(
                              "b397c6c43e575a89795e0ca17df950483a0ef9f48133877c22da74e698e230a8"),
                          large_message));
}

}  // namespace
}  // namespace holdfast::testing
