#pragma once

// Administrative requests to a node, on its peer address, and their replies. A connection carries
// one request. The index of an alternative is part of the protocol, so new ones go at the end.

#include <string>
#include <variant>

#include "common/ids.h"
#include "failover/replica_status.h"

namespace holdfast {

// Answered with ReplicaStatus.
struct StatusRequest {};

using AdminRequest = std::variant<StatusRequest>;

// The node refused the request or could not complete it. A client also reports a connection
// failure or a timeout in this form.
struct AdminError {
  std::string message;
};

using AdminReply = std::variant<AdminError, ReplicaStatus>;

}  // namespace holdfast
