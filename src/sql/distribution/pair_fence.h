#pragma once

// A forced promotion or a restore of one pair may take back changes that the other pairs keep: of
// the catalog, the shard map or copied tables. Such a pair is *unverified*, and runs no statement
// until its PairVerifier has found it equal to the others. So none of those changes meanwhile.

#include <string>
#include <string_view>

#include "sql/execution_context.h"
#include "txn/data_access.h"

namespace holdfast::sql {

// With the value off, an administrator's statements skip the comparisons between pairs.
inline constexpr std::string_view kComparisonSetting = "holdfast.compare_catalogs";

[[nodiscard]] bool is_comparison_disabled(const ExecutionContext& context);

[[nodiscard]] bool is_pair_verified(DataAccess& access);
// Waits for a first verification that is in progress. Throws 55000 if the pair stays unverified.
void require_verified_pair(const ExecutionContext& context);

// Both are for the write thread. The first takes effect at once, and the second with its commit.
void mark_pair_verified(DataAccess& access);
void store_pair_differences(std::string detail, std::string hint, DataAccess& access);

}  // namespace holdfast::sql
