#pragma once

// Conversions between a pair's record and its entry in the fleet directory.

#include "coordination/configuration.h"
#include "fleet/directory.h"

namespace holdfast {

PairId generate_pair_id();

inline RecordId get_record_id(const DirectoryPair& pair) {
  return {pair.record_id.first, pair.record_id.second};
}

// Applies publish_pair() to the fields of `record` that the directory copies.
void publish_record(FleetDirectory& directory, const Configuration& record);

// Returns a record without roles. If `pair` is new, that is its first record.
Configuration make_first_record(PairId pair_id, const DirectoryPair& pair);

// Returns a deletion that supersedes every record of the pair. It only stops nodes, so it needs no
// quorum.
Configuration make_forced_deletion(Configuration record);

}  // namespace holdfast
