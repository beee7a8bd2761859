#pragma once

// What the role policy (failover/role_policy.h) knows when it selects a step.

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "failover/member_replacement.h"
#include "failover/peer_health.h"
#include "failover/peer_status.h"
#include "failover/replica_status.h"

namespace holdfast {

// What a member has found out since it lost its partner (failover/replacement_probe.h).
struct PartnerLoss {
  Duration duration{};
  bool has_reached_third_node = false;
  bool has_synced_disk = false;
  bool has_reachable_client = false;
  // The clients heard within a time that is too short to include those lost with the partner.
  std::size_t client_count = 0;
  std::uint32_t partner_client_count = 0;  // The clients that the partner last reported to hear.
  // This node has recently replaced another silent partner, and no third node blames this one.
  bool is_repeated = false;
  LinkRating link_rating = LinkRating::kGood;
  // This node is the standby of a pair without a spare, and an arbiter hears both members.
  bool is_primary_preferred = false;
};

// The state of a member's search for a candidate (failover/candidate_search.h).
struct SearchProgress {
  std::optional<Duration> duration;  // Absent without a search.
  // Since when a spare that this node reaches well has followed it without catching up.
  std::optional<Duration> follower_duration;
  bool has_candidate = false;
};

struct Observation {
  PeerStatus self;
  QuorumState quorum = QuorumState::kReachable;
  std::map<std::string, GenerationWitnesses> generation_witnesses;  // See PairRegister.
  bool is_recovery_confirmed = false;                               // See RecoveryConfirmation.
  bool is_witness_pending = false;        // See Replica::set_witness_pending().
  std::optional<Member> detached_member;  // See PairRegister::get_detached_member().
  Position voter_commit;                  // See LocalVoter::get_last_commit().
  std::vector<PeerStatus> live_peers;
  Duration uptime{};
  Duration site_role_duration{};  // Since this node learned of the record's site role.
  bool is_drained = false;        // Primary with SiteRole::kDraining: no transaction is open.
  Duration disk_wait_time{};
  PartnerHealth partner;  // On a spare, the health of `source`.
  PartnerLoss loss;
  SearchProgress search;
  std::optional<Member> source;                 // The node that this one follows.
  bool can_open_log = false;                    // The data is corrupt, but its log may be readable.
  bool has_candidate = false;                   // Primary: a follower is ready for admission.
  std::optional<std::string> switchover_cause;  // Primary: why it should hand over.
  std::optional<MemberReplacement> replacement;  // Primary: a spare should replace its standby.
};

}  // namespace holdfast
