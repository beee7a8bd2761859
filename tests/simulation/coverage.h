#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "common/ids.h"
#include "replication/coverage_mark.h"

namespace holdfast::testing {

struct CoveragePoint {
  CoverageMark mark;
  std::string_view name;
  // The relative probability that a fault follows the mark within milliseconds.
  double fault_weight = 0;
};

inline constexpr auto kCoveragePoints = [] {
  using enum CoverageMark;
  return std::to_array<CoveragePoint>({
      {kPartnerLost, "partner lost", 1},
      {kSlowMemberReplaced, "slow member replaced", 1},
      {kResignationAccepted, "resignation accepted"},
      {kCandidateSearchStarted, "candidate search started", 1},
      {kCandidateNamed, "candidate named", 1},
      {kCandidateTookOver, "candidate took over", 1},
      {kTakeoverStarted, "takeover started", 1},
      {kTakeoverFinished, "takeover finished", 1},
      {kEvictionStarted, "eviction started", 1},
      {kEvictionFinished, "eviction finished"},
      {kAdmissionStarted, "admission started", 1},
      {kAdmissionFinished, "admission finished", 1},
      {kAdmissionCancelled, "admission cancelled"},
      {kHandoverStarted, "handover started", 1},
      {kHandoverFinished, "handover finished", 1},
      {kHandoverAbandoned, "handover abandoned"},
      {kMemberStopping, "member stopping"},
      {kPrimaryDeposed, "primary deposed"},
      {kRecoveryStarted, "recovery started", 1},
      {kRecoveryFinished, "recovery finished", 1},
      {kRecoveryWaitsForPartner, "recovery waits for the partner", 1},
      {kBallotStarted, "ballot started", 0.5},
      {kBallotPrepared, "ballot prepared", 0.5},
      {kBallotPreempted, "ballot preempted"},
      {kRecordChosen, "record chosen", 0.3},
      {kProposalLost, "proposal lost"},
      {kContinuityRenewed, "continuity renewed"},
      {kAbandonedProposalFound, "abandoned proposal found"},
      {kLogTruncationStarted, "log truncation started", 1},
      {kDivergedStateDiscarded, "diverged state discarded"},
      {kWalReplayStarted, "WAL replay started", 1},
      {kWalReplayFinished, "WAL replay finished"},
      {kWalCatchUpStarted, "WAL catch-up started"},
      {kWalReplacedAfterInterruptedInstall, "WAL replaced after an interrupted install"},
      {kCopyToEmptyNode, "copy to an empty node", 1},
      {kCopyToCorruptNode, "copy to a corrupt node", 1},
      {kCopyAfterWalRecycling, "copy after WAL recycling", 1},
      {kCopyAfterDivergedCheckpoint, "copy after a diverged checkpoint", 1},
      {kCopyAfterForcedPromotion, "copy after a forced promotion", 1},
      {kCopyInterrupted, "copy interrupted"},
      {kCopyFileInstalled, "copied file installed", 4},
      {kCheckpointFinished, "checkpoint finished", 0.1},
      {kCorruptDataDiscarded, "corrupt data discarded"},
      {kInvalidPeerMessage, "invalid peer message"},
      {kFatalError, "fatal error"},
  });
}();
static_assert(kCoveragePoints.size() == to_integer(CoverageMark::kCount),
              "kCoveragePoints needs one entry for each CoverageMark");

// Indexed like kCoveragePoints.
using CoverageCounts = std::array<std::uint64_t, kCoveragePoints.size()>;

}  // namespace holdfast::testing
