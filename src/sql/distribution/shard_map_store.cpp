#include "sql/distribution/shard_map_store.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "common/numbered_fields.h"
#include "protocol/digest.h"
#include "sql/catalog/catalog_keys.h"

namespace holdfast {

template <>
constexpr std::tuple kNumberedFields<ShardRange>{Field{1, &ShardRange::first},
                                                 Field{2, &ShardRange::last}};
template <>
constexpr std::tuple kNumberedFields<ShardAssignment>{Field{1, &ShardAssignment::shards},
                                                      Field{2, &ShardAssignment::pair}};
template <>
constexpr std::tuple kNumberedFields<PairSlot>{
    Field{1, &PairSlot::state}, Field{2, &PairSlot::sequence_period},
    Field{3, &PairSlot::sequence_turn}, Field{4, &PairSlot::added_id}};
template <>
constexpr std::tuple kNumberedFields<ShardMap>{
    Field{1, &ShardMap::version}, Field{2, &ShardMap::pairs}, Field{3, &ShardMap::assignments}};

namespace sql {
namespace {

// While the catalog has a writer, each statement reads the digest, but not the much larger map.
// Both entries are absent for the initial map.
std::string make_digest_key() { return make_catalog_key(CatalogKeyKind::kShardMap, "digest"); }
std::string make_map_key() { return make_catalog_key(CatalogKeyKind::kShardMap); }

// Lets all sessions of a process share one copy of equal maps. Thread-safe.
class ShardMapPool {
 public:
  ShardMapPtr find_map(const std::string& digest) {
    const std::scoped_lock lock(mutex_);
    const auto entry = maps_by_digest_.find(digest);
    return entry != maps_by_digest_.end() ? entry->second.lock() : nullptr;
  }

  ShardMapPtr add_map(const std::string& digest, ShardMap map) {
    auto pointer = std::make_shared<const ShardMap>(std::move(map));
    const std::scoped_lock lock(mutex_);
    absl::erase_if(maps_by_digest_, [](const auto& entry) { return entry.second.expired(); });
    maps_by_digest_[digest] = pointer;
    return pointer;
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<std::string, std::weak_ptr<const ShardMap>> maps_by_digest_;
};

ShardMapPtr load_map(SnapshotReader& reader, ReadMode mode, std::size_t initial_pair_count) {
  static ShardMapPool pool;
  const std::optional<Entry> digest_entry =
      reader.read_entry(kCatalogTree, make_digest_key(), mode);
  const std::string digest =
      digest_entry ? std::string(digest_entry->value) : std::to_string(initial_pair_count);
  if (ShardMapPtr map = pool.find_map(digest)) return map;
  if (!digest_entry) return pool.add_map(digest, make_initial_map(initial_pair_count));
  // The map may have changed between the two reads.
  const std::string_view bytes =
      reader.read_entry(kCatalogTree, make_map_key(), mode).value().value;
  return pool.add_map(compute_sha256(bytes), decode_numbered_fields<ShardMap>(bytes));
}

}  // namespace

const ShardMapPtr& ShardMapReader::read_map(DataAccess& access, ReadMode mode) {
  SnapshotReader& reader = access.get_reader();
  const std::optional<std::uint64_t> version = reader.get_stable_catalog_version();
  if (version && version == catalog_version_) return map_;
  map_ = load_map(reader, mode, initial_pair_count_);
  catalog_version_ = version == reader.get_stable_catalog_version() ? version : std::nullopt;
  return map_;
}

ShardMap read_latest_map(TransactionManager& transactions, const DatabaseMember& member) {
  Interrupts interrupts(transactions.scheduler);
  DataAccess access(transactions, SessionId{}, interrupts);
  return *ShardMapReader(member).read_map(access, ReadMode::kLatest);
}

void store_shard_map(DataAccess& access, const ShardMap& map) {
  const std::string bytes = encode_numbered_fields(map);
  access.get_writer().put_entry(kCatalogTree, make_digest_key(), compute_sha256(bytes));
  access.get_writer().put_entry(kCatalogTree, make_map_key(), bytes);
}

}  // namespace sql
}  // namespace holdfast
