#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/pair_id.h"
#include "distributed/shard_map.h"
#include "txn/data_access.h"

namespace holdfast::sql {

// What each session of a pair knows of the pair's distributed database.
struct DatabaseMember {
  std::string database_name;
  PairIndex own_pair{};
  std::uint16_t initial_pair_count = 0;  // See make_initial_map(). 0 on a pair that was added.
  // In the catalog, the database's secret. In a session, its login key; see engine/branch_login.h.
  std::string signing_key;
};

// The catalog entry that makes a pair part of a distributed database.
struct Membership {
  DatabaseMember member;
  std::vector<PairId> pair_ids;     // By PairIndex, as of the pair's latest joining.
  HistoryId restored_history_id{};  // It began with a restore of all pairs to one time.
};

// Returns the id of each pair of `map`.
std::vector<PairId> list_pair_ids(const Membership& membership, const ShardMap& map);

// Both may suspend.
std::optional<Membership> read_membership(DataAccess& access);
void store_membership(DataAccess& access, const Membership& membership);

}  // namespace holdfast::sql
