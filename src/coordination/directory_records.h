#pragma once

// Conversions between a pair's record and its entry in the fleet directory.

#include "coordination/configuration.h"
#include "fleet/directory.h"

namespace holdfast {

PairId generate_pair_id();

// Returns the DirectoryPair::record_id of `record`.
inline std::pair<Epoch, std::uint64_t> get_directory_rank(const Configuration& record) {
  return {record.epoch, record.version};
}

// Applies publish_pair() to the fields of `record` that the directory copies.
void publish_record(FleetDirectory& directory, const Configuration& record);

// Returns a record without roles. If `pair` is new, that is its first record.
Configuration make_first_record(PairId pair_id, const DirectoryPair& pair);

// Returns a deletion that supersedes every record of the pair. It only stops nodes, so it needs no
// quorum.
Configuration make_forced_deletion(Configuration record);

}  // namespace holdfast
