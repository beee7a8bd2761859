#pragma once

#include "failover/role_policy.h"
#include "simulation/simulated_world.h"

namespace holdfast::testing {

// Returns the policy of one process. While SimulatedWorld::has_random_policy is set, a member takes
// over, evicts, hands over or seeks a candidate without any cause, or ignores a cause to do so.
RolePolicy make_random_policy(SimulatedWorld& world);

}  // namespace holdfast::testing
