#pragma once

// The part of the role policy (failover/role_policy.h) for a node that is neither the
// primary nor the standby: it creates a pair, recovers one, or catches up as a spare.

#include <vector>

#include "common/random.h"
#include "failover/role_policy.h"

namespace holdfast {

// The activity of members whose disks have an earlier generation than another voter's.
inline constexpr const char* kOldDiskActivity =
    "the members have rebooted with old disks, which may lack commits that no voter has seen";

// Returns the status of any incarnation of `node_name`, or null.
const PeerStatus* find_node(const std::vector<PeerStatus>& nodes, const std::string& node_name);

// Precondition: `state` is not kReachable.
transition::Remain wait_for_quorum(QuorumState state);

// Precondition: the record has epoch 0.
Transition select_for_new_pair(const Observation& observation, const FailoverTimeouts& timeouts);

// Precondition: `configuration` does not name this incarnation as a serving primary or a standby.
Transition select_without_role(const Observation& observation, const Configuration& configuration,
                               const FailoverTimeouts& timeouts);

// Returns a step if `self` is the primary or the standby, and lacks a commit that a witness saw.
std::optional<transition::StopServing> check_member_log(const PeerStatus& self,
                                                        const Configuration& configuration);

// Returns whether `log` may hold commits that the last forced promotion left out of `source_log`.
bool is_superseded(const LogDescription& log, const LogDescription& source_log, Epoch forced_epoch);

// Returns whether the published position of `configuration` is known, and `log` holds it.
bool has_published_position(const LogDescription& log, const Configuration& configuration);
// Returns whether `log` holds the last commit that was published under the record of an only
// member.
bool covers_published_commits(const LogDescription& log, const Configuration& configuration);

// Returns the epoch of a recovery from `current`. If many disks have returned to snapshots, the
// direct successors of `current` exist in a lost history. Skipping a random number of epochs lets a
// witness of that history show that its commits are missing.
Epoch choose_unused_epoch(const Configuration& current, Random& random);

// Completes `next`, which the node with `log` is about to write over `current`.
void set_published_epoch(Configuration& next, const Configuration& current,
                         const LogDescription& log);

// Returns whether a serving only member with a damaged page should give up its sessions to be
// repaired: no node can follow it without that page, but one has every published commit.
bool should_repair_only_member(const PeerStatus& self, const std::vector<PeerStatus>& live_peers);

}  // namespace holdfast
