#pragma once

#include <cstdint>

#include "common/ids.h"

namespace holdfast {

// A position in the order of commits. A snapshot sees the commits up to its sequence, and commits
// with the same sequence become visible together. An Lsn is a position in the mirror stream
// instead.
enum class CommitSequence : std::uint64_t {};

// Returns the sequence of the commit records in the frame `frame_lsn`. This is the only link
// between the two orders, and only VersionStore and TransactionTable use it.
constexpr CommitSequence get_commit_sequence(Lsn frame_lsn) {
  return CommitSequence{to_integer(frame_lsn)};
}
constexpr Lsn get_frame_lsn(CommitSequence sequence) { return Lsn{to_integer(sequence)}; }

}  // namespace holdfast
