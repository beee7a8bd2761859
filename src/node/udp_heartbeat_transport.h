#pragma once

#include <string>

#include "failover/heartbeat_transport.h"
#include "io/system_event_loop.h"

namespace holdfast {

// The transports use an ephemeral UDP port on the numeric host of `peer_address`. Every node sends
// to every other, so stateful firewalls need no rule for it. `write_loop` must outlive them.
HeartbeatTransportFactory make_udp_heartbeat_factory(SystemEventLoop& write_loop,
                                                     std::string peer_address);

}  // namespace holdfast
