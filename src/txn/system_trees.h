#pragma once

#include "common/ids.h"

namespace holdfast {

// Trees with fixed ids.
inline constexpr TreeId kCatalogTree{1};
inline constexpr TreeId kDeferredCheckTree{2};
inline constexpr TreeId kCommitOutcomeTree{3};
inline constexpr TreeId kDecisionTree{4};      // See commit_decisions.h.
inline constexpr TreeId kSubscriptionTree{5};  // See sql/catalog/subscriptions.h.
inline constexpr TreeId kNotificationTree{6};  // See sql/notifications.h.
inline constexpr TreeId kMovedRowTree{7};      // See RowTracker.

// Lock spaces that hold no data.
inline constexpr TreeId kTableLockSpace{8};
inline constexpr TreeId kAdvisoryLockSpace{9};
inline constexpr TreeId kTransactionLockSpace{10};
inline constexpr TreeId kShardLockSpace{14};  // See shard_lock.h.
inline constexpr TreeId kIndexBuildLockSpace{15};

// A counter without a tree: the number of restores and forced promotions in the pair's history.
inline constexpr TreeId kAbandonedHistoryCounter{64};
// Another: the last batch of kNotificationTree that was erased.
inline constexpr TreeId kErasedNotificationCounter{65};

// Equal to PostgreSQL's first OID for user objects, so that ids also serve as OIDs.
inline constexpr TreeId kFirstUserTree{16384};

}  // namespace holdfast
