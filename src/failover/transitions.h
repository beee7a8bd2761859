#pragma once

// The epoch state machine without I/O: which step a node takes next, given what it observes.
// RoleController executes the steps. P is the primary, S its standby or candidate, and F a
// follower. [F] is a candidate: it may take over, but nothing commits until it is admitted.
//
//   Bootstrap  no record -> (P, none)  every node answers, and is empty or newly restored
//   Evict      (P, S) -> (P, [F])      by P, once S has failed, is stopping or is to be replaced
//   TakeOver   (P, S) -> (S, [F])      by S, once P has failed or has offered a handover
//   HandOver   (P, S) -> (P, [F])      by P, only if S does not accept the offer in time
//   Admit      (P, [F]) -> (P, F)      by P, once both have synced the start of the epoch
//   Admit      (P, none) -> (P, F)     by P, once F has the volatile state and has caught up
//   Recover    (P, none) -> (P, none)  by P after a restart, once it has every published commit
//   Recover    (P, S) -> (P, none)     by P after both restarted and have the longest log
//
// Evict and TakeOver name no candidate only if no spare can join. HandOver may name S as F.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/event_loop.h"
#include "failover/member_replacement.h"
#include "failover/peer_status.h"
#include "replication/coverage_mark.h"

namespace holdfast {

// How a member sees the other member.
struct PartnerHealth {
  bool is_known_dead = false;
  bool has_restarted = false;   // Unlike a refused connection, a firewall cannot cause this.
  bool is_unreachable = false;  // It receives nothing from this node, but may still send.
  Duration silence{};
  Duration reported_silence{};  // For how long it had not heard this node on the stream.
  Duration disk_wait_time{};
};

// A member's link to the spares, compared with its partner's (failover/link_comparison.h).
enum class LinkRating : std::uint8_t {
  kGood,       // It has had no delay lately, or the partner's has had one since or is down.
  kUncertain,  // Both had their last delays at about the same time.
  kWorse,      // It has had a delay lately, and the partner's has had none since.
};

// What a member has found out since it lost its partner (failover/replacement_probe.h).
struct PartnerLoss {
  Duration duration{};
  bool has_reached_spare = false;
  bool has_synced_disk = false;
  bool hears_client = false;
  // The clients heard within a time that is too short to include those lost with the partner.
  std::size_t client_count = 0;
  std::uint32_t partner_client_count = 0;  // The clients that the partner last reported to hear.
  bool has_pool = false;
  bool is_repeated = false;  // This node has recently replaced another silent partner.
  LinkRating link_rating = LinkRating::kGood;
};

// The state of a member's search for a candidate (failover/candidate_search.h).
struct SearchProgress {
  std::optional<Duration> duration;  // Absent without a search.
  bool has_follower = false;  // A spare that this node reaches well has not caught up by itself.
  bool has_candidate = false;
};

struct Timeouts {
  Duration failure_timeout{};
  Duration disk_timeout{};
};

struct Observation {
  PeerStatus self;
  bool has_store_answered = false;
  std::vector<PeerStatus> live_peers;
  std::size_t configured_peer_count = 0;
  Duration uptime{};
  Duration disk_wait_time{};
  PartnerHealth partner;  // On a spare, the health of `source`.
  PartnerLoss loss;
  SearchProgress search;
  std::optional<Member> source;                 // The node that this one follows.
  bool can_open_log = false;                    // The data is corrupt, but its log may be readable.
  bool is_fence_pending = false;                // See PromotionFence.
  bool has_candidate = false;                   // Primary: a follower is ready for admission.
  std::optional<std::string> switchover_cause;  // Primary: why it should hand over.
  std::optional<MemberReplacement> replacement;  // Primary: a spare should replace its standby.
};

namespace transition {

// Nothing changes.
struct Remain {
  std::string activity;
  // Progress may depend on a record that this node has not seen.
  bool needs_polling = false;
  bool needs_operator = false;
  std::optional<CoverageMark> mark;
};
struct Bootstrap {};
// Creates the data that a bootstrap has named.
struct CreateData {};
// Offers the log of corrupt data to the other nodes.
struct OpenLog {};
struct Recover {
  Lsn published_lsn{};
};
// Asks the spares to follow this member, so that its next record can name one of them.
struct SeekCandidate {
  std::optional<Member> preferred_candidate;
};
struct TakeOver {
  std::string cause;
};
struct Evict {
  std::string cause;
};
struct Admit {};
// Stops executing, and offers the primary role to the standby.
struct HandOver {
  std::string cause;
};
// Ends this incarnation, because another node is primary.
struct StepDown {};
// Ends this incarnation, because its log lacks a commit that a witness has seen.
struct StopServing {
  std::string cause;
};
// Truncates the log after `common_lsn`, and follows `source`.
struct Follow {
  Member source;
  Lsn common_lsn{};
};
// Replaces the data with a copy from `source`.
struct CopyData {
  Member source;
  CoverageMark mark;
  std::string cause;
  bool keeps_old_files = false;  // They may hold commits that a forced promotion gave up.
};
struct Stop {
  std::string cause;
};

}  // namespace transition

using Transition = std::variant<transition::Remain, transition::Bootstrap, transition::CreateData,
                                transition::OpenLog, transition::Recover, transition::SeekCandidate,
                                transition::TakeOver, transition::Evict, transition::Admit,
                                transition::HandOver, transition::StepDown, transition::StopServing,
                                transition::Follow, transition::CopyData, transition::Stop>;

// Precondition: the node has examined its data.
Transition select_transition(const Observation& observation, const Timeouts& timeouts);

// Returns whether a member with this health has failed.
bool is_partner_lost(const PartnerHealth& health, const Timeouts& timeouts);

// Returns whether this member may continue without the partner that it has lost.
bool may_replace_partner(const Observation& observation, const Timeouts& timeouts);

// Returns whether `spare` could become the candidate of `member` by following it.
bool can_become_candidate(const PeerStatus& spare, const PeerStatus& member);

// Returns whether this member hears such a node, other than its standby or candidate.
bool has_possible_candidate(const Observation& observation);

// Returns whether this member, which is about to replace its partner, may name no candidate.
bool may_continue_alone(const Observation& observation, const Timeouts& timeouts);

// Returns the status of `member` if that incarnation is among `live_peers`.
const PeerStatus* find_live_member(const std::vector<PeerStatus>& live_peers, const Member& member);

// Returns the record after `current` that names `primary` alone. `start_position` is the end of its
// synced WAL.
Configuration make_solo_configuration(const Configuration& current, const Member& primary,
                                      Position start_position, Lsn published_lsn);
// Returns the record after `current` that adds `standby`. Both have synced `barrier`.
Configuration make_pair_configuration(const Configuration& current, const Member& standby,
                                      Position barrier);

}  // namespace holdfast
