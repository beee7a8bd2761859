#pragma once

// A forced promotion or a restore of one pair may take back changes that the other pairs keep: of
// the catalog, the shard map or copied tables, or its rows of a transaction across pairs. Such a
// pair is *unverified*, and runs no statement until its PairVerifier has found it equal to the
// others. So none of those changes meanwhile.
//
// A *loss* names a table with partly committed transactions. No comparison can tell that it has
// been repaired, so an administrator accepts it.

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/distribution/remote_operation.h"
#include "sql/execution_context.h"
#include "txn/data_access.h"

namespace holdfast::sql {

// With the value off, an administrator's statements skip the comparisons between pairs.
inline constexpr std::string_view kComparisonSetting = "holdfast.compare_catalogs";

// The detail of the error of a pair that has not found a difference yet.
inline constexpr std::string_view kUnfinishedComparisonDetail =
    "It is still being compared with the other pairs.";

[[nodiscard]] bool is_comparison_disabled(const ExecutionContext& context);

// Rows travel by position and without types. Without the comparisons, the pairs may define a table
// differently, so the sender adds this hash of its *layout*. Otherwise it returns nothing.
std::optional<std::uint64_t> hash_unverified_layout(const TableDefinition& table,
                                                    const ExecutionContext& context);
// Throws 55000 if the sender's hash is not that of `table`.
void check_layout(const TableDefinition& table, std::optional<std::uint64_t> sender_hash);

[[nodiscard]] bool is_pair_verified(DataAccess& access);
// For the write thread. Never suspends.
[[nodiscard]] bool is_pair_verified(const VersionStore& versions);
// Returns whether the pair was verified just before its latest promotion or restore.
[[nodiscard]] bool was_pair_verified(const VersionStore& versions);
// Precedes VersionStore::finish_recovery(history_id). If that abandons a history, the pair is then
// unverified even if its data is that of an earlier release. Never suspends.
void note_history_before_recovery(VersionStore& versions, HistoryId history_id);
// Waits for a first verification that is in progress. Throws 55000 if the pair stays unverified.
void require_verified_pair(const ExecutionContext& context);

// The remaining functions are for the write thread, and each concerns only the pair's current
// history.

[[nodiscard]] bool has_skipped_lost_values(DataAccess& access);
[[nodiscard]] bool are_losses_accepted(const std::set<std::string>& loss_names, DataAccess& access);
[[nodiscard]] std::vector<std::string> list_reported_losses(DataAccess& access);
[[nodiscard]] bool is_loss_reported(std::string_view loss_name, DataAccess& access);

// These two take effect at once.
void mark_lost_values_skipped(DataAccess& access);
void mark_pair_verified(DataAccess& access);

// These two take effect with their commit.
void store_pair_differences(std::string detail, std::string hint,
                            std::vector<std::string> loss_names, DataAccess& access);
// Accepts the losses that the pair has reported.
void run_operation(const LossAcceptance& acceptance, ExecutionContext& context);

}  // namespace holdfast::sql
