#pragma once

// The version of routing_messages.h and of their signed fields. It is separate from that of the
// session protocol, which other clients speak too. A pair refuses the login of a gateway, and the
// signatures of a pair, with another version.

#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "distributed/routing_messages.h"

namespace holdfast {

inline constexpr std::uint8_t kRoutingVersion = 9;
// The startup parameter that accompanies kDatabaseParameter.
inline constexpr const char* kRoutingVersionParameter = "holdfast.routing_version";

// Returns the startup parameters that ask for the distributed database `name`.
inline std::map<std::string, std::string> make_database_parameters(std::string name) {
  return {{kDatabaseParameter, std::move(name)},
          {kRoutingVersionParameter, std::to_string(kRoutingVersion)}};
}

}  // namespace holdfast
