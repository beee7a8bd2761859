#pragma once

// The cancel key of a connection to a distributed database names no session, because only its
// gateway knows where the request runs. The process id names that gateway's client of the first
// pair, whose primary relays the cancels of other gateways.

#include <cstdint>

#include "common/ids.h"
#include "protocol/postgres_messages.h"
#include "protocol/session_messages.h"

namespace holdfast {

// The process id repeats that many bits of the secret, which marks such a key.
inline constexpr std::uint32_t kGatewayKeyMarkMask = 0xFFF;

inline postgres::BackendKeyData make_gateway_key(ClientId client_id, std::uint32_t secret_key) {
  constexpr std::uint32_t kClientMask = 0x7FFF'F000;
  return {(static_cast<std::uint32_t>(to_integer(client_id)) & kClientMask) |
              (secret_key & kGatewayKeyMarkMask),
          secret_key};
}

// It is also true for one session's key in 4,096.
inline bool may_be_gateway_key(const postgres::BackendKeyData& key) {
  return ((key.process_id ^ key.secret_key) & kGatewayKeyMarkMask) == 0;
}

}  // namespace holdfast
