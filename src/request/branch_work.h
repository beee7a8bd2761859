#pragma once

#include "request/branch_messages.h"

namespace holdfast {

enum class WorkOutcome : std::uint8_t { kFinished, kNeedsCommit };

// Runs what another pair has sent to a session of a distributed database, as one step.
// `next_offset` is that of the following message in the request. May suspend.
WorkOutcome run_branch_work(SessionEnvironment& environment, CommitCoordinator& commits,
                            Session& session, const BranchWork& work, std::size_t next_offset);

}  // namespace holdfast
