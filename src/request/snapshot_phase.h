#pragma once

// A session's part of sql/executor/snapshot_reads.h.

#include "session/session.h"
#include "sql/executor/snapshot_reads.h"

namespace holdfast {

// Returns the phase for a step of a transaction under two-phase locking. Only `is_read_only` lets
// the step start it.
[[nodiscard]] sql::SnapshotReadSet::Phase get_snapshot_phase(const Session& session,
                                                             bool is_read_only);

// Precedes a statement, or the commit. Returns to two-phase locking, unless that and the
// transaction so far only read. Suspends, and throws 40001 if the snapshot is outdated.
void end_snapshot_phase_if_needed(SessionEnvironment& environment, Session& session,
                                  bool is_read_only);

}  // namespace holdfast
