#pragma once

// The PostgreSQL messages that precede the first ReadyForQuery: startup packets, which have no type
// byte, and authentication. Decoders throw SqlException.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "protocol/postgres_messages.h"

namespace holdfast::postgres {

// PostgreSQL's limit on a startup packet. It also applies to SASL messages.
inline constexpr std::size_t kMaxStartupPacketSize = 10000;

// The major version is 3.
struct StartupMessage {
  std::uint16_t minor_version = 0;
  std::map<std::string, std::string> parameters;
};

enum class EncryptionRequest : std::uint8_t { kTls, kGssapi };

// BackendKeyData stands for a CancelRequest.
using StartupPacket = std::variant<StartupMessage, EncryptionRequest, BackendKeyData>;

// Removes the first packet from `input` and returns it, or nothing if it is incomplete.
std::optional<StartupPacket> take_startup_packet(std::string_view& input);
void append_startup_packet(std::string& output, const StartupPacket& packet);

// Appends NegotiateProtocolVersion if `message` asks for a version after 3.2 or for protocol
// options, and removes those from its parameters.
void negotiate_protocol_version(std::string& output, StartupMessage& message);

enum class AuthenticationStep : std::uint32_t {
  kOk = 0,
  kSasl = 10,  // The data is the name of the only mechanism offered.
  kSaslContinue = 11,
  kSaslFinal = 12,
};

void append_authentication(std::string& output, AuthenticationStep step,
                           std::string_view data = {});

struct SaslInitialResponse {
  std::string_view mechanism;
  std::string_view data;
};

SaslInitialResponse decode_sasl_initial_response(std::string_view body);
void append_sasl_initial_response(std::string& output, const SaslInitialResponse& response);

// Returns the path at which drivers expect the Unix socket of `port`.
inline std::string make_socket_path(const std::string& directory, std::uint16_t port) {
  return directory + "/.s.PGSQL." + std::to_string(port);
}

}  // namespace holdfast::postgres
