#pragma once

// What every change of the shard map shares, and its SQL functions. Each change is one statement,
// and one ordinary transaction of all pairs. See distributed/README.md.

#include <map>
#include <optional>
#include <vector>

#include "sql/distribution/distribution_context.h"
#include "sql/functions/function_builder.h"

namespace holdfast::sql {

// A step sends about this much, and leaves the rest to a continuation.
inline constexpr std::size_t kTransferRoundSize = std::size_t{1} << 20;

// Returns whether `next_entry` must wait for the round after that which sends `bytes`.
inline bool is_round_full(std::string_view bytes, const Entry& next_entry) {
  return !bytes.empty() && bytes.size() + next_entry.value.size() >= kTransferRoundSize;
}

// What one pair has seen of the changes that the latest map does not show. Every member's order is
// part of the data format.
struct MapHistory {
  // The latest versions in which a pair has gained and given up a shard, or 0.
  struct Moves {
    std::uint64_t gain_version = 0;
    std::uint64_t loss_version = 0;
  };

  std::map<PairIndex, Moves> moves_by_pair;
  std::vector<PairIndex> absent_pairs;  // They were removed without their help.
  // The value of kAbandonedHistoryCounter when this pair was last unverified at such a removal.
  std::optional<std::int64_t> unverified_history_count;
};

// These are for the write thread.

MapHistory read_map_history(DataAccess& access);
// Adds this pair to its own `absent_pairs`.
void record_own_abandonment(DataAccess& access);
// Returns whether a pair has been removed since this pair's latest promotion or restore, before the
// two had compared their commits.
[[nodiscard]] bool has_uncompared_removal(DataAccess& access);
// Replaces this pair's map, which the transaction has locked, and updates its history.
void replace_shard_map(const ShardMap& map, ExecutionContext& context);

// Returns the latest map, which stays unchanged until the transaction ends.
ShardMap lock_shard_map(ExecutionContext& context, LockMode mode = LockMode::kAccessExclusive);
// Stores `map` as the next version, on this pair and on the others of the present one.
void publish_shard_map(ShardMap map, ExecutionContext& context);
void run_operation(const MapReplacement& replacement, ExecutionContext& context);

// Throws 55000.
[[noreturn]] void throw_invalid_map_change(std::string message);

void add_shard_map_functions(FunctionBuilder& builder);

}  // namespace holdfast::sql
