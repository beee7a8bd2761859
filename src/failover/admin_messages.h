#pragma once

// Administrative requests to a node, on its peer address, and their replies. A connection carries
// one request. The index of an alternative is part of the protocol, so new ones go at the end.

#include <optional>
#include <string>
#include <variant>

#include "common/ids.h"
#include "failover/forced_promotion.h"
#include "failover/replica_status.h"
#include "replication/backup_source.h"

namespace holdfast {

// Answered with ReplicaStatus.
struct StatusRequest {};

// Asks a primary to hand over to its standby. Answered with SwitchoverReply once commits have
// resumed, or have waited for as long as they may.
struct SwitchoverRequest {};

// Answered with NodeInspection.
struct InspectionRequest {};

// A BackupRequest is answered with BackupPiece.
using AdminRequest =
    std::variant<StatusRequest, SwitchoverRequest, InspectionRequest, BackupRequest>;

// The node refused the request or could not complete it. A client also reports a connection
// failure or a timeout in this form.
struct AdminError {
  std::string message;
};

struct SwitchoverReply {
  std::string primary_name;
  std::optional<std::string> standby_name;
  Epoch epoch{};
  Duration duration{};  // From the request until the node learned of that epoch.
};

using AdminReply =
    std::variant<AdminError, ReplicaStatus, SwitchoverReply, NodeInspection, BackupPiece>;

}  // namespace holdfast
