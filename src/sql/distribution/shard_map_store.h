#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "distributed/shard_map.h"
#include "sql/distribution/membership.h"

namespace holdfast::sql {

using ShardMapPtr = std::shared_ptr<const ShardMap>;

// One reader's cache of the shard map in the catalog. Its functions may suspend.
class ShardMapReader {
 public:
  explicit ShardMapReader(const DatabaseMember& member)
      : initial_pair_count_(member.initial_pair_count) {}

  // The reference is valid until the next call.
  const ShardMapPtr& read_map(DataAccess& access, ReadMode mode);

 private:
  std::uint16_t initial_pair_count_;
  ShardMapPtr map_;
  std::optional<std::uint64_t> catalog_version_;  // At which `map_` was read.
};

// For a task of the write thread. May suspend.
ShardMap read_latest_map(TransactionManager& transactions, const DatabaseMember& member);

void store_shard_map(DataAccess& access, const ShardMap& map);

}  // namespace holdfast::sql
