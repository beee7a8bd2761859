#pragma once

// Which step a node takes next, given what it observes, without I/O. RoleController executes it.
// Whether and when a running member takes one of its steps affects only availability.
//
// P is the primary, S its standby or candidate, and F a follower. [F] is a candidate: it may take
// over, but nothing commits until it is admitted.
//
//   Bootstrap  epoch 0 -> (P, none)    every data node answers, and is empty or newly restored
//   Evict      (P, S) -> (P, [F])      by P, once S has failed, is stopping or is to be replaced
//   TakeOver   (P, S) -> (S, [F])      by S, once P has failed or has offered a handover
//   HandOver   (P, S) -> (P, [F])      by P, only if S does not accept the offer in time
//   Admit      (P, [F]) -> (P, F)      by P, once both have synced the start of the epoch
//   Admit      (P, none) -> (P, F)     by P, once F has the volatile state and has caught up
//   Recover    (P, none) -> (P, none)  by P after a restart, once it has every published commit
//   Recover    (P, S) -> (P, none)     by P after both restarted and have the longest log
//
// Evict and TakeOver name no candidate only if no spare can join. HandOver may name S as F.

#include <functional>
#include <vector>

#include "failover/observation.h"
#include "failover/transitions.h"

namespace holdfast {

using RolePolicy = std::function<Transition(const Observation&, const FailoverTimeouts&)>;

// Precondition: the node has examined its data.
Transition select_transition(const Observation& observation, const FailoverTimeouts& timeouts);

// Returns whether this member may continue without the partner that it has lost.
bool may_replace_partner(const Observation& observation, const FailoverTimeouts& timeouts);

// Returns whether `spare` could become the candidate of `member` by following it.
bool can_become_candidate(const PeerStatus& spare, const PeerStatus& member);

// Returns whether this member hears such a node, other than its standby or candidate.
bool has_possible_candidate(const Observation& observation);

// Returns whether this member, which is about to replace its partner, may name no candidate.
bool may_become_single_member(const Observation& observation, const FailoverTimeouts& timeouts);

// Returns the status of `member` if that incarnation is among `live_peers`.
const PeerStatus* find_live_member(const std::vector<PeerStatus>& live_peers, const Member& member);

}  // namespace holdfast
