#pragma once

// Which pair of a distributed database owns a shard key. Stored rows depend on the hashes and on
// the initial map, so those never change.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/pair_id.h"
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

struct ShardRange {
  ShardNumber first{};
  ShardNumber last{};

  [[nodiscard]] bool contains(ShardNumber shard) const { return shard >= first && shard <= last; }
  [[nodiscard]] std::size_t get_size() const { return to_integer(last) - to_integer(first) + 1; }
  // Returns the first `size` shards, or all. Precondition: `size` is positive.
  [[nodiscard]] ShardRange get_prefix(std::size_t size) const {
    return {first, static_cast<ShardNumber>(to_integer(first) + std::min(size, get_size()) - 1)};
  }

  friend bool operator==(const ShardRange&, const ShardRange&) = default;
};

struct ShardAssignment {
  ShardRange shards;
  PairIndex pair{};

  friend bool operator==(const ShardAssignment&, const ShardAssignment&) = default;
};

enum class PairState : std::uint8_t {
  kActive,
  kJoining,  // It has its share of the sequences, but no catalog yet.
  kRemoved,  // Final. Its index is not reused.
};

struct PairSlot {
  PairState state{};
  // Of each `sequence_period` successive values of a sequence, the pair takes one.
  std::uint32_t sequence_period = 1;
  std::uint32_t sequence_turn = 0;
  PairId added_id{};  // 0 for the pairs that the database was created from.
};

// The pairs of a database and their shards. Every pair stores it in its catalog, and one
// transaction changes all copies.
struct ShardMap {
  // Precondition of both: the map has a pair.
  [[nodiscard]] const ShardAssignment& find_assignment(ShardNumber shard) const;
  [[nodiscard]] PairIndex get_owner(ShardNumber shard) const { return find_assignment(shard).pair; }
  [[nodiscard]] bool has_state(PairIndex pair, PairState state) const {
    return to_integer(pair) < pairs.size() && pairs[to_integer(pair)].state == state;
  }
  [[nodiscard]] std::vector<PairIndex> list_active_pairs() const;
  [[nodiscard]] std::size_t count_shards(PairIndex pair) const;

  void assign_shards(const ShardAssignment& assignment);

  std::uint64_t version = 0;
  std::vector<PairSlot> pairs;  // By PairIndex.
  // They cover all shards in ascending order, and neighbours have different pairs.
  std::vector<ShardAssignment> assignments;
};

// Returns version 0, in which each pair owns one range of shards.
ShardMap make_initial_map(std::size_t pair_count);

// Returns moves of as few shards as possible, each from one pair. They empty `drained_pair`, or
// without one give the active pairs equal shard counts. Precondition: another pair is active.
std::vector<ShardAssignment> plan_moves(const ShardMap& map, std::optional<PairIndex> drained_pair);

}  // namespace holdfast
