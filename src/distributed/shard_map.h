#pragma once

// Which pair of a distributed database owns a shard key. Stored rows depend on these functions, so
// their results never change.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "protocol/postgres_messages.h"

namespace holdfast {

// The position of a pair in its database.
enum class PairIndex : std::uint16_t {};
enum class ShardNumber : std::uint16_t {};

// It has the advisory locks, and runs DDL and the writes of copied tables before the other pairs.
inline constexpr PairIndex kFirstPair{0};
inline constexpr std::size_t kShardCount = 16384;
inline constexpr std::size_t kMaxPairCount = 1024;

// Values of one kind that compare equal have the same shard.
enum class ShardKeyKind : std::uint8_t { kInteger, kText, kUuid };

// The parameter of a prepared statement that is its shard key.
struct KeyParameter {
  std::uint32_t index = 0;
  ShardKeyKind kind{};

  friend bool operator==(const KeyParameter&, const KeyParameter&) = default;
};

ShardNumber hash_integer_key(std::int64_t key);
// For text, and for the 16 bytes of a UUID.
ShardNumber hash_string_key(std::string_view key);
// Returns nothing if `bytes`, the value of a Bind parameter, is not in a canonical form.
std::optional<ShardNumber> hash_parameter(ShardKeyKind kind, std::string_view bytes,
                                          postgres::Format format);

// Each pair owns one range of shards.
inline PairIndex get_shard_owner(ShardNumber shard, std::size_t pair_count) {
  return static_cast<PairIndex>(static_cast<std::size_t>(shard) * pair_count / kShardCount);
}

}  // namespace holdfast
