#pragma once

// Mutual authentication of a connection with the cluster secret. Each side sends a nonce and then
// an HMAC of both nonces, its role, the protocol version, the pair's name and id, and the purpose.
// docs/session-protocol.md specifies the messages. Later messages are neither encrypted nor signed.

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "common/credential_ring.h"
#include "common/event_loop.h"
#include "common/network.h"
#include "common/pair_id.h"
#include "common/random.h"
#include "common/versions.h"

namespace holdfast {

enum class ConnectionPurpose : std::uint8_t {
  kSession,      // Client to node.
  kReplication,  // Node to node.
};

enum class HandshakeRole : std::uint8_t { kInitiator, kAcceptor };

struct HandshakeOptions {
  SecretRing cluster_secret;
  std::string pair_name;
  ConnectionPurpose purpose = ConnectionPurpose::kSession;
  // Counted from the call to authenticate_connection(), so it includes connecting.
  Duration timeout = std::chrono::seconds(2);
  std::uint32_t protocol_version = kProtocolVersion;
  std::uint32_t replication_version = kReplicationVersion;  // Checked only for kReplication.
  PairId pair_id{};                                         // 0 matches any pair.
};

enum class HandshakeError : std::uint8_t {
  kTimeout,
  kMalformedMessage,
  kVersionMismatch,
  kPairMismatch,
  kPurposeMismatch,
  kWrongSecret,
};

struct HandshakeFailure {
  HandshakeError error;
  std::string message;  // For the log; names the values that differ.
};

// Both are optional, run on the event loop, and may destroy the connection.
struct HandshakeHandlers {
  // Precedes the first on_message.
  std::function<void()> on_authenticated;
  // Precedes on_closed(kFailed). Not called if the transport closes: on_closed then gets the
  // transport's reason, such as kRefused.
  std::function<void(const HandshakeFailure& failure)> on_failed;
};

// Starts the handshake on `transport`, whose handlers are not yet set, and returns a connection
// that is usable at once: it delivers only messages from an authenticated peer, and holds back
// sent messages and a new size limit until the peer is authenticated.
std::unique_ptr<Connection> authenticate_connection(std::unique_ptr<Connection> transport,
                                                    HandshakeRole role,
                                                    const HandshakeOptions& options,
                                                    EventLoop& loop, Random& random,
                                                    HandshakeHandlers handlers = {});

}  // namespace holdfast
