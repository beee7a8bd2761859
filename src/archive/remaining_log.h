#pragma once

#include "archive/archiver.h"
#include "replication/node_context.h"

namespace holdfast::archive {

// What a node's status shows meanwhile.
inline constexpr const char* kRemainingLogActivity = "archiving the last commits";

// For a node that exits, or whose pair is deleted: continues the archive's log with the commits in
// its data directory, which no replica may use. The node may be the last one that has them.
// Suspends, and only logs a failure. `lag` is the archiver's last one.
void archive_remaining_log(NodeContext& context, const ArchiverInput& input, Duration lag);

}  // namespace holdfast::archive
