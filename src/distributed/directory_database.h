#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "distributed/shard_map.h"

namespace holdfast {

// The fleet directory's copy of a distributed database's pairs.
struct DirectoryDatabase {
  // `ids` has the id of each pair of `map`. A joining pair's empty map gives no pairs.
  static DirectoryDatabase from_map(std::vector<PairId> ids, const ShardMap& map) {
    ids.resize(map.pairs.size());
    for (std::size_t index = 0; index < ids.size(); ++index) {
      if (map.pairs[index].state == PairState::kRemoved) ids[index] = {};
    }
    const bool is_joining = !ids.empty() && map.pairs.back().state == PairState::kJoining;
    return {std::move(ids), is_joining, map.version};
  }

  [[nodiscard]] PairState get_pair_state(std::size_t index) const {
    if (pair_ids[index] == PairId{}) return PairState::kRemoved;
    return is_last_pair_joining && index + 1 == pair_ids.size() ? PairState::kJoining
                                                                : PairState::kActive;
  }

  // Returns the pairs without which the database cannot serve.
  [[nodiscard]] std::vector<PairId> list_active_pairs() const {
    std::vector<PairId> active_ids = pair_ids;
    if (is_last_pair_joining) active_ids.pop_back();
    std::erase(active_ids, PairId{});
    return active_ids;
  }

  friend bool operator==(const DirectoryDatabase&, const DirectoryDatabase&) = default;

  std::vector<PairId> pair_ids;  // By PairIndex. 0 stands for a pair that was removed.
  bool is_last_pair_joining = false;
  std::uint64_t map_version = 0;  // Of a shard map with these pairs; it orders the entries.
};

}  // namespace holdfast
