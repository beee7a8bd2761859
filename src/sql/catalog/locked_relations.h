#pragma once

#include <absl/container/flat_hash_map.h>

#include "txn/deadlock_error.h"
#include "txn/transaction_manager.h"

namespace holdfast::sql {

// Finds the committed relation that a lock belongs to. It runs on the write thread.
class LockedRelationFinder {
 public:
  explicit LockedRelationFinder(TransactionManager& transactions) : transactions_(transactions) {}

  // A RelationFinder.
  std::optional<LockedRelation> operator()(const LockRequest& request);

 private:
  TransactionManager& transactions_;
  // Never stale, because ids are not reused. A miss reads every table's definition.
  absl::flat_hash_map<TreeId, TreeId> table_ids_by_tree_;
};

}  // namespace holdfast::sql
