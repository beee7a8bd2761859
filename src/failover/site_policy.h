#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/random.h"
#include "failover/observation.h"
#include "failover/transitions.h"
#include "replication/failover_timeouts.h"
#include "replication/site_messages.h"

namespace holdfast {

// The part of the role policy (failover/role_policy.h) for a pair that has another site.

// Precondition: the record is that of a replica.
Transition select_for_replica(const Observation& observation, const FailoverTimeouts& timeouts);

// Returns whether `log`, of a node of the replica with `record`, ends in a lineage that the other
// site's has superseded. Its epochs are higher than those of the source, but its commits are void.
bool is_log_deposed(const LogDescription& log, const Configuration& record);

// Of the replica's intact logs, a promotion takes the one with the highest result.
inline std::pair<bool, Position> get_promotion_rank(const LogDescription& log,
                                                    const Configuration& record) {
  return {!is_log_deposed(log, record), log.end_position};
}

// Returns the node of the same pair that `self` should follow, so that only one of them uses the
// link to the other site, or null.
const PeerStatus* find_site_relay(const PeerStatus& self,
                                  const std::vector<PeerStatus>& live_peers);

struct OfferDecision {
  enum class Action : std::uint8_t {
    kDecline,
    kFollow,
    kCopy,
    kCopyAndKeepFiles,  // The log has diverged, and may hold commits that the source lacks.
  };

  Action action = Action::kDecline;
  std::string cause;  // Empty for kFollow.
};

// Decides what a replica's node with `log` and `record` does with `offer`.
OfferDecision decide_on_offer(const LogDescription& log, const Configuration& record,
                              const SiteOffer& offer);

// Returns the record in which `primary`, whose synced log ends at `start_position`, starts a
// lineage and makes the pair the source. Precondition: the site role is kPromoting.
Configuration make_promoted_configuration(const Configuration& current, const Member& primary,
                                          const LogDescription& log, Position start_position,
                                          Random& random);

// Returns the `source_epoch` for a forced promotion of the pair with `site`, at `time`. It exceeds
// what the other pair can get from a switchover, which is the successor of this pair's. So only two
// forced promotions that do not know of each other are ordered by their times.
Epoch choose_source_epoch(const SiteSettings& site, WallTime time);

bool has_synced_position(const LogDescription& log, Position position);

// Returns the peer addresses of the data nodes of `record`, sorted.
std::vector<std::string> list_site_addresses(const Configuration& record);

// Returns `record` with what `other_record`, that of its other site, shows: the addresses of that
// pair, and whether it has been promoted in place of this one, which also ends an earlier
// promotion.
Configuration apply_other_site(Configuration record, const Configuration& other_record);

}  // namespace holdfast
