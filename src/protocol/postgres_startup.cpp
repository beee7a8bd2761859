#include "protocol/postgres_startup.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "common/ids.h"
#include "common/overloaded.h"
#include "protocol/postgres_fields.h"

namespace holdfast::postgres {
namespace {

constexpr std::uint32_t kMajorVersion = 3;
// Version 3.2 differs from 3.0 only in that a server may issue cancel keys of over 4 bytes.
constexpr std::uint16_t kLatestMinorVersion = 2;
constexpr std::uint32_t kCancelRequestCode = 80877102;
constexpr std::uint32_t kSslRequestCode = 80877103;
constexpr std::uint32_t kGssapiRequestCode = 80877104;
constexpr std::size_t kMinStartupPacketSize = 8;
constexpr std::string_view kProtocolOptionPrefix = "_pq_.";

StartupPacket read_startup_packet(FieldReader& reader) {
  const auto code = reader.read_integer<std::uint32_t>();
  if (code == kSslRequestCode) return EncryptionRequest::kTls;
  if (code == kGssapiRequestCode) return EncryptionRequest::kGssapi;
  if (code == kCancelRequestCode) {
    return BackendKeyData{reader.read_integer<std::uint32_t>(),
                          reader.read_integer<std::uint32_t>()};
  }
  StartupMessage message{.minor_version = static_cast<std::uint16_t>(code)};
  if (code >> 16U != kMajorVersion) {
    throw_sql_error(sqlstate::kFeatureNotSupported,
                    fmt::format("unsupported frontend protocol {}.{}: server supports 3.0 to 3.2",
                                code >> 16U, message.minor_version));
  }
  for (std::string_view name = reader.read_string(); !name.empty(); name = reader.read_string()) {
    message.parameters[std::string(name)] = reader.read_string();
  }
  return message;
}

}  // namespace

std::optional<StartupPacket> take_startup_packet(std::string_view& input) {
  if (input.size() < sizeof(std::uint32_t)) return std::nullopt;
  const auto size = FieldReader("startup", input).read_integer<std::uint32_t>();
  if (size < kMinStartupPacketSize || size > kMaxStartupPacketSize) {
    throw_sql_error(sqlstate::kProtocolViolation,
                    fmt::format("invalid startup packet length {}: must be between {} and {} bytes",
                                size, kMinStartupPacketSize, kMaxStartupPacketSize));
  }
  if (input.size() < size) return std::nullopt;
  FieldReader reader("startup", input.substr(sizeof size, size - sizeof size));
  StartupPacket packet = read_startup_packet(reader);
  reader.check_end();
  input.remove_prefix(size);
  return packet;
}

void append_startup_packet(std::string& output, const StartupPacket& packet) {
  const Overloaded append_body{
      [&](const StartupMessage& message) {
        append_integer(output, kMajorVersion << 16U | message.minor_version);
        for (const auto& [name, value] : message.parameters) {
          append_string(output, name);
          append_string(output, value);
        }
        output.push_back('\0');
      },
      [&](EncryptionRequest request) {
        append_integer(output,
                       request == EncryptionRequest::kTls ? kSslRequestCode : kGssapiRequestCode);
      },
      [&](const BackendKeyData& key) {
        append_integer(output, kCancelRequestCode);
        append_integer(output, key.process_id);
        append_integer(output, key.secret_key);
      }};
  append_with_length(output, [&] { std::visit(append_body, packet); });
}

void negotiate_protocol_version(std::string& output, StartupMessage& message) {
  std::vector<std::string> option_names;
  for (const auto& [name, value] : message.parameters) {
    if (name.starts_with(kProtocolOptionPrefix)) option_names.push_back(name);
  }
  if (message.minor_version <= kLatestMinorVersion && option_names.empty()) return;
  build_message(output, BackendType::kNegotiateProtocolVersion, [&] {
    append_integer(output,
                   kMajorVersion << 16U | std::min(message.minor_version, kLatestMinorVersion));
    append_integer<std::uint32_t>(output, option_names.size());
    for (const std::string& name : option_names) append_string(output, name);
  });
  for (const std::string& name : option_names) message.parameters.erase(name);
}

void append_authentication(std::string& output, AuthenticationStep step, std::string_view data) {
  build_message(output, BackendType::kAuthentication, [&] {
    append_integer(output, to_integer(step));
    output.append(data);
    // Terminates the mechanism name and the list of mechanisms.
    if (step == AuthenticationStep::kSasl) output.append(2, '\0');
  });
}

SaslInitialResponse decode_sasl_initial_response(std::string_view body) {
  FieldReader reader("SASLInitialResponse", body);
  const SaslInitialResponse response{reader.read_string(), reader.read_value().value_or("")};
  reader.check_end();
  return response;
}

void append_sasl_initial_response(std::string& output, const SaslInitialResponse& response) {
  build_message(output, FrontendType::kPassword, [&] {
    append_string(output, response.mechanism);
    append_value(output, response.data);
  });
}

}  // namespace holdfast::postgres
