#pragma once

#include <optional>

#include "failover/configuration.h"
#include "replication/log_description.h"

namespace holdfast {

// What a node tells the other nodes of its pair, periodically and after each change of role.
struct PeerStatus {
  Member member;
  std::optional<VersionedConfiguration> configuration;  // The newest that it knows.
  bool is_primary = false;
  bool hears_clients = false;
  LogDescription log;
};

}  // namespace holdfast
