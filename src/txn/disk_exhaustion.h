#pragma once

#include "storage/disk_space.h"
#include "txn/version_store.h"

namespace holdfast {

// For the small entries that the end of the session's transaction stores. Throws 53100 if a disk is
// exhausted, unless the transaction had written or had an id before that. Such transactions are
// limited in number, so their entries fit the reserve.
inline void check_transaction_end_space(const VersionStore& versions, SessionId session_id) {
  const DiskSpace& space = versions.get_pages().get_disk_space();
  const TransactionHorizon horizon = space.get_exhaustion_horizon();
  const Transaction* transaction = versions.get_table().find_transaction(session_id);
  if (transaction != nullptr && to_integer(transaction->id) < horizon.write_id) return;
  const std::optional<TransactionId> id = versions.get_transaction_ids().find_id(session_id);
  if (id && static_cast<std::uint64_t>(*id) < horizon.transaction_id) return;
  space.check_level(SpaceLevel::kExhausted);
}

}  // namespace holdfast
