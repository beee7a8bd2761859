#pragma once

// What every change of the shard map shares, and its SQL functions. Each change is one statement,
// and one ordinary transaction of all pairs. See distributed/README.md.

#include "sql/distribution/distribution_context.h"
#include "sql/functions/function_builder.h"

namespace holdfast::sql {

// A step sends about this much, and leaves the rest to a continuation.
inline constexpr std::size_t kTransferRoundSize = std::size_t{1} << 20;

// Returns whether `next_entry` must wait for the round after that which sends `bytes`.
inline bool is_round_full(std::string_view bytes, const Entry& next_entry) {
  return !bytes.empty() && bytes.size() + next_entry.value.size() >= kTransferRoundSize;
}

// These are for the write thread.

// Returns the latest map, which stays unchanged until the transaction ends.
ShardMap lock_shard_map(ExecutionContext& context, LockMode mode = LockMode::kAccessExclusive);
// Stores `map` as the next version, on this pair and on the others of the present one.
void publish_shard_map(ShardMap map, ExecutionContext& context);
void run_operation(const MapReplacement& replacement, ExecutionContext& context);

// Throws 55000.
[[noreturn]] void throw_invalid_map_change(std::string message);

void add_shard_map_functions(FunctionBuilder& builder);

}  // namespace holdfast::sql
