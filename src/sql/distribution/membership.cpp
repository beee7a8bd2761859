#include "sql/distribution/membership.h"

#include "common/numbered_fields.h"
#include "sql/catalog/catalog_keys.h"

namespace holdfast {

template <>
constexpr std::tuple kNumberedFields<sql::DatabaseMember>{
    Field{1, &sql::DatabaseMember::database_name}, Field{2, &sql::DatabaseMember::own_pair},
    Field{3, &sql::DatabaseMember::initial_pair_count},
    Field{4, &sql::DatabaseMember::signing_key}};

template <>
constexpr std::tuple kNumberedFields<sql::Membership>{
    Field{1, &sql::Membership::member}, Field{2, &sql::Membership::pair_ids},
    Field{3, &sql::Membership::restored_history_id}};

namespace sql {

std::vector<PairId> list_pair_ids(const Membership& membership, const ShardMap& map) {
  std::vector<PairId> ids = membership.pair_ids;
  while (ids.size() < map.pairs.size()) ids.push_back(map.pairs[ids.size()].added_id);
  return ids;
}

std::optional<Membership> read_membership(DataAccess& access) {
  const std::optional<Entry> entry = access.get_reader().read_entry(
      kCatalogTree, make_catalog_key(CatalogKeyKind::kMembership), ReadMode::kLatest);
  return entry ? std::optional(decode_numbered_fields<Membership>(entry->value)) : std::nullopt;
}

void store_membership(DataAccess& access, const Membership& membership) {
  access.get_writer().put_entry(kCatalogTree, make_catalog_key(CatalogKeyKind::kMembership),
                                encode_numbered_fields(membership));
}

}  // namespace sql
}  // namespace holdfast
