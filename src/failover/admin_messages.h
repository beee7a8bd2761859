#pragma once

// The replies to the requests of replication/admin_requests.h.

#include <optional>
#include <string>
#include <variant>

#include "common/ids.h"
#include "failover/forced_promotion.h"
#include "failover/replica_status.h"
#include "replication/admin_requests.h"

namespace holdfast {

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

struct RecordReply {
  Configuration record;  // The newest that the node knows.
};

using AdminReply = std::variant<AdminError, ReplicaStatus, SwitchoverReply, NodeInspection,
                                BackupPiece, RecordReply, LogPiece>;

}  // namespace holdfast
