#include "distributed/shard_map.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <xxhash.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <charconv>
#include <map>
#include <string>

namespace holdfast {
namespace {

constexpr std::size_t kUuidSize = 16;

ShardNumber get_next_shard(ShardNumber shard) {
  return static_cast<ShardNumber>(to_integer(shard) + 1);
}

std::optional<std::int64_t> parse_integer(std::string_view bytes, postgres::Format format) {
  if (format == postgres::Format::kText) {
    std::int64_t value = 0;
    const auto [end, error] = std::from_chars(bytes.data(), bytes.data() + bytes.size(), value);
    if (error != std::errc() || end != bytes.data() + bytes.size()) return std::nullopt;
    return value;
  }
  const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
  if (bytes.size() == sizeof(std::int16_t)) return boost::endian::load_big_s16(data);
  if (bytes.size() == sizeof(std::int32_t)) return boost::endian::load_big_s32(data);
  if (bytes.size() == sizeof(std::int64_t)) return boost::endian::load_big_s64(data);
  return std::nullopt;
}

}  // namespace

ShardNumber hash_integer_key(std::int64_t key) {
  const std::int64_t bytes = boost::endian::native_to_little(key);
  return hash_string_key({reinterpret_cast<const char*>(&bytes), sizeof(bytes)});
}

ShardNumber hash_string_key(std::string_view key) {
  return static_cast<ShardNumber>(XXH64(key.data(), key.size(), 0) % kShardCount);
}

std::optional<ShardNumber> hash_parameter(ShardKeyKind kind, std::string_view bytes,
                                          postgres::Format format) {
  if (kind == ShardKeyKind::kInteger) {
    const std::optional<std::int64_t> value = parse_integer(bytes, format);
    return value ? std::optional(hash_integer_key(*value)) : std::nullopt;
  }
  if (kind == ShardKeyKind::kText || format == postgres::Format::kBinary) {
    return hash_string_key(bytes);
  }
  std::string digits(bytes.substr(0, 3 * kUuidSize));
  std::erase(digits, '-');
  if (digits.size() != 2 * kUuidSize || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  return hash_string_key(absl::HexStringToBytes(digits));
}

const ShardAssignment& ShardMap::find_assignment(ShardNumber shard) const {
  return *std::ranges::lower_bound(assignments, shard, {},
                                   [](const ShardAssignment& entry) { return entry.shards.last; });
}

std::vector<PairIndex> ShardMap::list_active_pairs() const {
  std::vector<PairIndex> indexes;
  for (std::size_t index = 0; index < pairs.size(); ++index) {
    if (pairs[index].state == PairState::kActive) indexes.push_back(static_cast<PairIndex>(index));
  }
  return indexes;
}

std::size_t ShardMap::count_shards(PairIndex pair) const {
  std::size_t count = 0;
  for (const ShardAssignment& entry : assignments)
    count += entry.pair == pair ? entry.shards.get_size() : 0;
  return count;
}

void ShardMap::assign_shards(const ShardAssignment& assignment) {
  const auto append = [this](ShardRange shards, PairIndex pair) {
    if (assignments.empty() || assignments.back().pair != pair)
      assignments.push_back({shards, pair});
    assignments.back().shards.last = shards.last;
  };
  const auto [first, last] = assignment.shards;
  for (const auto& [shards, pair] : std::exchange(assignments, {})) {
    if (shards.first < first)
      append(shards.get_prefix(to_integer(first) - to_integer(shards.first)), pair);
    if (shards.contains(first)) append(assignment.shards, assignment.pair);
    if (shards.last > last)
      append({std::max(shards.first, get_next_shard(last)), shards.last}, pair);
  }
}

ShardMap make_initial_map(std::size_t pair_count) {
  const auto get_first_shard = [&](std::size_t index) {
    return (index * kShardCount + pair_count - 1) / pair_count;
  };
  ShardMap map;
  for (std::uint32_t index = 0; index < pair_count; ++index) {
    map.pairs.push_back({PairState::kActive, static_cast<std::uint32_t>(pair_count), index});
    map.assignments.push_back({{static_cast<ShardNumber>(get_first_shard(index)),
                                static_cast<ShardNumber>(get_first_shard(index + 1) - 1)},
                               static_cast<PairIndex>(index)});
  }
  return map;
}

std::vector<ShardAssignment> plan_moves(const ShardMap& map,
                                        std::optional<PairIndex> drained_pair) {
  std::map<PairIndex, std::size_t> counts;
  for (const PairIndex pair : map.list_active_pairs()) counts[pair] = map.count_shards(pair);
  std::map<PairIndex, std::size_t> final_counts = counts;
  std::size_t unassigned_count = drained_pair ? counts[*drained_pair] : 0;
  if (drained_pair) final_counts.erase(*drained_pair);
  while (true) {
    const auto [least, most] = std::ranges::minmax_element(
        final_counts, {}, [](const auto& entry) { return entry.second; });
    if (drained_pair ? unassigned_count == 0 : most->second <= least->second + 1) break;
    --(drained_pair ? unassigned_count : most->second);
    ++least->second;
  }

  std::vector<ShardAssignment> moves;
  for (auto [shards, source] : map.assignments) {
    for (auto& [target, count] : counts) {
      if (shards.first > shards.last || counts[source] <= final_counts[source]) break;
      if (count >= final_counts[target]) continue;
      const ShardRange moved = shards.get_prefix(
          std::min(counts[source] - final_counts[source], final_counts[target] - count));
      moves.push_back({moved, target});
      counts[source] -= moved.get_size();
      count += moved.get_size();
      shards.first = get_next_shard(moved.last);
    }
  }
  return moves;
}

}  // namespace holdfast
