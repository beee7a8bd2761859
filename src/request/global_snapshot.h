#pragma once

// A snapshot of a whole distributed database. Every pair pauses its commits, so that all of them
// show the commit points before one instant. No clock takes part. A stage starts on a pair only
// after the previous one has ended on all.

#include <cstdint>
#include <map>
#include <vector>

#include "request/commit_coordinator.h"
#include "session/session.h"

namespace holdfast {

// The transactions of a pair that had not committed when it paused.
struct UndecidedIds {
  std::vector<TransactionId> open_ids;
  TransactionId next_id{};  // And all from this one on.
};

using UndecidedIdsByPair = std::map<PairIndex, UndecidedIds>;

struct SnapshotWork {
  SnapshotStage stage{};
  UndecidedIdsByPair undecided_ids;  // For kTake: the answers to kPause.
};

struct SnapshotAnswer {
  bool is_paused = false;  // False if the pause has expired, or a takeover has ended it.
  UndecidedIdsByPair undecided_ids;
};

// Runs this pair's part of a stage. Suspends before it changes the session.
SnapshotAnswer run_snapshot_stage(CommitCoordinator& commits, Session& session,
                                  const SnapshotWork& work);

// Returns whether the session's transaction reads such a snapshot instead of taking locks.
bool needs_global_snapshot(const Session& session);

}  // namespace holdfast
