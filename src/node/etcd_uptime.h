#pragma once

#include <string>

#include "coordination/etcd_client.h"
#include "failover/forced_promotion.h"

namespace holdfast {

// Returns kLatest if a member of etcd serves `record` as the current one of `pair_name`, has been
// running since that was written, and shows that it replaced an earlier one. A restore or a new
// cluster restarts every member, so etcd has then lost no later record. Returns kRestored if it
// replaced a later one. Compares the clocks of that member and of the record's writer, and blocks
// for up to 2 s for each endpoint that does not answer.
RecordRecency fetch_record_recency(const EtcdOptions& options, const std::string& pair_name,
                                   const VersionedConfiguration& record);

}  // namespace holdfast
