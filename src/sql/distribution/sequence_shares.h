#pragma once

// A pair's *share* is the residue class of each sequence's values that only it returns. It is that
// of the shard map until kSequenceShareCounter replaces it.
//
// After a forced promotion, nobody knows how far the pair had advanced in its share. So it abandons
// that for good, and takes half of another pair's, from that pair's positions on.

#include <cstdint>
#include <optional>
#include <vector>

#include "distributed/shard_map.h"
#include "sql/catalog/definitions.h"
#include "sql/execution_context.h"

namespace holdfast::sql {

// What a pair has given up.
struct SequenceDonation {
  struct Position {
    TreeId counter_id{};
    SequencePosition position{};
  };

  std::optional<PairSlot> share;  // Absent if there is no sequence.
  std::vector<Position> positions;
  WallTime timestamp;  // A restore to this time has the donor's smaller share.
};

// Returns the pair's share, given its slot in the map. Never suspends, and runs on either thread. A
// value is the pair's own if it is in the share that this returns after the value was drawn.
PairSlot get_sequence_share(const PairSlot& map_slot, DataAccess& access);

// The remaining functions are for the write thread.

// For the donor of a joining pair, before it reads its positions. Halves a share that is not that
// of the map, and returns the joining pair's kSequenceShareCounter.
std::optional<std::int64_t> split_replaced_share(DataAccess& access);

// Halves the pair's share at once. The result may be used only after the transaction has committed.
// Throws 54000 if the share is too small.
SequenceDonation donate_sequence_share(const PairSlot& map_slot, DataAccess& access);
void adopt_sequence_share(const SequenceDonation& donation, DataAccess& access);
// A promoted pair without a donor keeps its share, but may have lost its own donations from that.
// This removes `other_shares` from it.
void exclude_other_shares(const PairSlot& own_share, std::vector<PairSlot> other_shares,
                          DataAccess& access);

}  // namespace holdfast::sql
