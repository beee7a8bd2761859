#pragma once

#include <string>

#include "failover/heartbeat_transport.h"
#include "simulation/simulated_world.h"

namespace holdfast::testing {

// The transports run on `process_loop` instead of a thread, so they pause with the process.
HeartbeatTransportFactory make_heartbeat_factory(SimulatedWorld& world, EventLoop& process_loop,
                                                 std::string host);

}  // namespace holdfast::testing
