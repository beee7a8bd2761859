#pragma once

// The part of the epoch state machine (failover/transitions.h) for a node that is neither the
// primary nor the standby: it creates a pair, recovers one, or catches up as a spare.

#include <vector>

#include "failover/transitions.h"

namespace holdfast {

Transition select_without_record(const Observation& observation, const Timeouts& timeouts);

// Precondition: `configuration` does not name this incarnation as a serving primary or a standby.
Transition select_without_role(const Observation& observation, const Configuration& configuration,
                               const Timeouts& timeouts);

// Returns whether a serving only member with a damaged page should give up its sessions to be
// repaired: no node can follow it without that page, but one has every published commit.
bool should_repair_only_member(const PeerStatus& self, const std::vector<PeerStatus>& live_peers);

}  // namespace holdfast
