#pragma once

// The steps that the role policy (failover/role_policy.h) selects, and RoleController executes.

#include <optional>
#include <string>
#include <variant>

#include "failover/replica_status.h"
#include "replication/coverage_mark.h"

namespace holdfast {

// A node that a replica's node may follow, at either site.
struct SiteSource {
  std::string address;
  PairId pair_id{};
};

namespace transition {

// Nothing changes.
struct Remain {
  std::string activity;
  bool is_waiting = false;  // Otherwise the node is in a steady state.
  OperatorAction operator_action = OperatorAction::kNone;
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
  // Only in a replica: where `source` is, and the last epoch of its log.
  std::optional<SiteSource> site_source;
  Epoch site_epoch{};
};

// Stops serving, and makes the pair a replica.
struct DemoteSite {};

// Follows the other site, or a node of this pair that does.
struct FollowOtherSite {};
struct LeaveOtherSite {};

// Makes this node the primary, and the pair the source.
struct PromoteSite {};
struct Stop {
  std::string cause;
};

}  // namespace transition

using Transition =
    std::variant<transition::Remain, transition::Bootstrap, transition::CreateData,
                 transition::OpenLog, transition::Recover, transition::SeekCandidate,
                 transition::TakeOver, transition::Evict, transition::Admit, transition::HandOver,
                 transition::StepDown, transition::StopServing, transition::Follow,
                 transition::CopyData, transition::Stop, transition::DemoteSite,
                 transition::FollowOtherSite, transition::LeaveOtherSite, transition::PromoteSite>;

template <typename... Steps>
bool is_one_of(const Transition& transition) {
  return (std::holds_alternative<Steps>(transition) || ...);
}

}  // namespace holdfast
