#pragma once

// etcd's copy of a pair's record and last commit. It stops nodes whose disks have all returned to
// an earlier state, and never grants a role.

#include <optional>

#include "coordination/configuration.h"
#include "coordination/etcd_client.h"
#include "failover/witnessed_commits.h"

namespace holdfast {

struct EtcdWitness {
  Configuration record;
  WitnessedCommit last_commit;
};

// Returns nothing if etcd has no readable copy.
std::optional<EtcdWitness> fetch_witness(EtcdClient& etcd, PairId pair_id);

// Stores `record` and the last published commit of `log`, unless etcd has seen more.
void update_witness(EtcdClient& etcd, const Configuration& record, const LogDescription& log);

}  // namespace holdfast
