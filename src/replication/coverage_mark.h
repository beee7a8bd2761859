#pragma once

#include <cstdint>

namespace holdfast {

// A code path that a node reports through NodeContext::record_mark(). The simulator injects faults
// right after marks, and its tests fail if their seeds never reach one.
enum class CoverageMark : std::uint8_t {
  kPartnerLost,
  kSlowMemberReplaced,
  kResignationAccepted,
  kCandidateSearchStarted,
  kCandidateNamed,
  kCandidateTookOver,
  kTakeoverStarted,
  kTakeoverFinished,
  kEvictionStarted,
  kEvictionFinished,
  kAdmissionStarted,
  kAdmissionFinished,
  kAdmissionCancelled,
  kHandoverStarted,
  kHandoverFinished,
  kHandoverAbandoned,
  kMemberStopping,
  kPrimaryDeposed,
  kRecoveryStarted,
  kRecoveryFinished,
  kRecoveryWaitsForPartner,
  kBallotStarted,
  kBallotPrepared,
  kBallotPreempted,
  kRecordChosen,
  kProposalLost,
  kContinuityRenewed,
  kAbandonedProposalFound,
  kLogTruncationStarted,
  kDivergedStateDiscarded,
  kWalReplayStarted,
  kWalReplayFinished,
  kWalCatchUpStarted,
  kWalReplacedAfterInterruptedInstall,
  kCopyToEmptyNode,
  kCopyToCorruptNode,
  kCopyAfterWalRecycling,
  kCopyAfterDivergedCheckpoint,
  kCopyAfterForcedPromotion,
  kCopyInterrupted,
  kCopyFileInstalled,
  kCheckpointFinished,
  kCorruptDataDiscarded,
  kInvalidPeerMessage,
  kFatalError,
  kCount,  // Not a mark.
};

}  // namespace holdfast
