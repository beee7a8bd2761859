#include "coordination/directory_records.h"

#include <limits>

#include "fleet/registration.h"
#include "io/system_random.h"

namespace holdfast {

PairId generate_pair_id() { return PairId{SystemRandom().generate_value<std::uint64_t>() | 1}; }

void publish_record(FleetDirectory& directory, const Configuration& record) {
  DirectoryPair pair{.name = record.name,
                     .name_version = record.name_version,
                     .spare_count = record.spare_count,
                     .data_id = to_integer(record.data_id),
                     .is_deleted = record.is_deleted,
                     .record_id = get_directory_rank(record),
                     .is_replica = record.is_replica()};
  for (const Voter& voter : record.voters) {
    pair.voters.push_back({voter.node_name, voter.peer_address, voter.is_arbiter});
  }
  publish_pair(directory, record.pair_id, std::move(pair));
  // An entry that etcd has from a snapshot may be right again, but must outrank those of the lost
  // history in the gateways' caches.
  if (const auto entry = directory.pairs.find(record.pair_id);
      entry != directory.pairs.end() && !entry->second.is_deleted &&
      to_integer(record.epoch) >=
          to_integer(entry->second.record_id.first) + kMinSkippedEpochCount) {
    entry->second.record_id = get_directory_rank(record);
  }
}

Configuration make_first_record(PairId pair_id, const DirectoryPair& pair) {
  Configuration record{.pair_id = pair_id,
                       .name = pair.name,
                       .name_version = pair.name_version,
                       .spare_count = pair.spare_count};
  if (pair.is_replica) record.site = SiteSettings{SiteRole::kReplica};
  for (const DirectoryVoter& voter : pair.voters) {
    record.voters.push_back({voter.node_name, voter.peer_address, voter.is_arbiter});
  }
  return record;
}

Configuration make_forced_deletion(Configuration record) {
  record.is_deleted = true;
  record.forced_epoch = Epoch{std::numeric_limits<std::uint64_t>::max()};
  return record;
}

}  // namespace holdfast
