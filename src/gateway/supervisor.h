#pragma once

#include <functional>

#include "gateway/shared_state.h"

namespace holdfast {

// `holdfast gateway --check` exits with this status if it is run for an upgrade, and cannot read
// the shared memory of the running program.
inline constexpr int kIncompatibleStateExitStatus = 3;
[[nodiscard]] bool is_upgrade_state_incompatible();
// Returns whether a supervisor has started this `holdfast gateway --check`.
[[nodiscard]] bool is_upgrade_check();

// Turns this process into the supervisor of a gateway, and returns in each serving process that it
// starts. The supervisor reads no network input, and exits with the status of a serving process
// that ends by itself. It restarts one that crashes, passes on SIGTERM, SIGINT and SIGHUP, and runs
// the installed program on SIGUSR2. For each SIGHUP it calls `reload_options`, because later
// serving processes inherit its options.
//
// The two share one descriptor table, so sockets outlive the serving process at no cost for each.
// Precondition: apart from the allocator's threads, which it stops, no other thread takes a lock.
SharedGatewayState& start_serving_process(std::function<void()> reload_options);

}  // namespace holdfast
