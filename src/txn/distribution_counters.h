#pragma once

// Counters without a tree that only the pairs of a distributed database use. Their ids follow
// those of system_trees.h.

#include "common/ids.h"

namespace holdfast {

// See sql/distribution/object_ids.h for these three.
inline constexpr TreeId kIdEpochCounter{96};  // The latest epoch in which the pair has got ids.
inline constexpr TreeId kIdFloorCounter{97};  // The ids of other epochs are below it.
inline constexpr TreeId kIdEndCounter{98};    // All ids that it has got are below it.

// The value of kAbandonedHistoryCounter with which the pair was last found equal to the others.
inline constexpr TreeId kVerifiedHistoryCounter{99};

// See sql/distribution/sequence_shares.h. The period is in the high 32 bits, and the turn in the
// low ones.
inline constexpr TreeId kSequenceShareCounter{100};
// The value of kAbandonedHistoryCounter with which the pair last skipped its lost sequence values.
inline constexpr TreeId kSkippedHistoryCounter{101};
// The share that the pair last split off for a promoted pair, encoded like kSequenceShareCounter.
inline constexpr TreeId kOfferedShareCounter{102};

// The time as of which the pair's data was last restored, in microseconds since the Unix epoch.
inline constexpr TreeId kRestoreTimeCounter{103};

// The number of received notices of an abandonment. See engine/abandonment_monitor.h.
inline constexpr TreeId kAbandonmentNoticeCounter{104};

}  // namespace holdfast
