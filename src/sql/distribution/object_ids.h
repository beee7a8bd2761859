#pragma once

// The first pair chooses the ids of each DDL statement, and the others repeat them. A restart of
// all its nodes, a forced promotion or a restore may lose its latest allocations, which other pairs
// still have. So each of these starts a new *id epoch*, before whose first DDL statement the first
// pair advances beyond the ids of all pairs. A pair refuses each id that it may have received in
// another epoch.

#include <cstdint>

#include "sql/distribution/remote_operation.h"

namespace holdfast::sql {

// Ids that only one pair has, as for a rebuilt index, must not equal a later choice of the first.
inline constexpr TreeId kFirstLocalId{std::uint32_t{1} << 31};

// All functions are for the write thread.

// For the first pair. Returns its id epoch, or throws a routing signal if it has not advanced yet.
std::int64_t require_id_epoch(ExecutionContext& context);
// For the other pairs, before they repeat a statement. Throws 40001 if one of its ids may be in
// use.
void admit_object_ids(const DdlChoices& choices, ExecutionContext& context);

// Makes `next_id` the lowest id that this pair can allocate, unless it is beyond that already.
void skip_object_ids(TreeId next_id, DataAccess& access);
// Gives a joining pair what admit_object_ids() needs.
void add_id_state(CopiedEntries& copied, DataAccess& access);

void run_operation(const ObjectIdRead& read, ExecutionContext& context);
void run_operation(const ObjectIdAdvance& advance, ExecutionContext& context);

}  // namespace holdfast::sql
