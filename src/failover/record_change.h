#pragma once

// The successors that a node proposes, without I/O. PairRegister sets their version.

#include "coordination/configuration.h"
#include "replication/admin_requests.h"

namespace holdfast {

// Returns `record` with `change`, which is `record` itself if it has the change already. Throws
// std::runtime_error, with a message for the operator, if the change is not permitted.
Configuration apply_record_change(const Configuration& record, const RecordChange& change);

// Returns the record after `current` that names `primary` alone. `start_position` is the end of its
// synced WAL.
Configuration make_single_member_configuration(const Configuration& current, const Member& primary,
                                               Position start_position, Lsn published_lsn);

// Returns the record after `current` that adds `standby`. Both have synced `barrier`.
Configuration make_pair_configuration(const Configuration& current, const Member& standby,
                                      Position barrier);

// Returns the role change `next` with the settings and the voters of `current`, which is a later
// record of the epoch that `next` ends. A new member that was removed meanwhile becomes a voter
// again.
Configuration rebase_role_change(Configuration next, const Configuration& current);

}  // namespace holdfast
