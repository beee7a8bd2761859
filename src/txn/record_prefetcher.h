#pragma once

#include <string_view>

#include "txn/transaction_manager.h"

namespace holdfast {

// Overlaps the cache misses that a follower would have one after another while it applies the
// first few of the stream records `records`. Returns their number. Never suspends.
std::size_t prefetch_for_records(const TransactionManager& manager, std::string_view records);

}  // namespace holdfast
