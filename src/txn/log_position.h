#pragma once

#include <algorithm>
#include <cstdint>

#include "common/ids.h"
#include "txn/commit_sequence.h"

namespace holdfast {

// The value of a pg_lsn. It refines an Lsn, because clients of logical replication need a distinct
// position for each change and each commit. The range of a frame has its changes, then its commits.
enum class LogPosition : std::uint64_t {};

inline constexpr std::uint64_t kPositionCountPerFrame = std::uint64_t{1} << 18;

// Exceeds the positions in the frame `lsn`, and is below those of later frames.
constexpr LogPosition get_frame_end_position(Lsn lsn) {
  return LogPosition{to_integer(lsn) * kPositionCountPerFrame};
}

// A snapshot sees exactly the commits before this position.
constexpr LogPosition get_snapshot_position(CommitSequence sequence) {
  return get_frame_end_position(get_frame_lsn(sequence));
}

// Returns the last frame that ends at or before `position`.
constexpr Lsn get_last_complete_frame(LogPosition position) {
  return Lsn{to_integer(position) / kPositionCountPerFrame};
}

constexpr LogPosition get_change_position(Lsn lsn, std::uint64_t change_index) {
  return LogPosition{to_integer(get_frame_end_position(get_predecessor(lsn))) +
                     std::min(change_index + 1, kPositionCountPerFrame / 2 - 1)};
}

// Precondition: `commit_index` is below half of kPositionCountPerFrame.
constexpr LogPosition get_commit_position(Lsn lsn, std::uint64_t commit_index) {
  return LogPosition{to_integer(get_frame_end_position(lsn)) - kPositionCountPerFrame / 2 +
                     commit_index};
}

}  // namespace holdfast
