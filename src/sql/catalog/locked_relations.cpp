#include "sql/catalog/locked_relations.h"

#include "sql/catalog/catalog_reader.h"
#include "txn/table_lock_key.h"

namespace holdfast::sql {
namespace {

absl::flat_hash_map<TreeId, ObjectId> map_trees_to_tables(CatalogReader& catalog) {
  absl::flat_hash_map<TreeId, ObjectId> table_ids;
  for (const TablePtr& table : catalog.list_tables()) {
    table_ids[table->tree_id] = table->id;
    for (const IndexDefinition& index : table->indexes) table_ids[index.tree_id] = table->id;
  }
  return table_ids;
}

}  // namespace

std::optional<LockedRelation> LockedRelationFinder::operator()(const LockRequest& request) {
  if (request.space != kTableLockSpace && request.space < kFirstUserTree) return std::nullopt;
  Interrupts interrupts(transactions_.scheduler);
  DataAccess access(transactions_, SessionId{}, interrupts);
  CatalogReader catalog(access, ReadMode::kLatest);
  ObjectId relation_id = kNoObject;
  if (request.space == kTableLockSpace) {
    relation_id = parse_table_lock_key(request.target.begin);
  } else {
    if (!table_ids_by_tree_.contains(request.space)) {
      table_ids_by_tree_ = map_trees_to_tables(catalog);
    }
    const auto entry = table_ids_by_tree_.find(request.space);
    if (entry == table_ids_by_tree_.end()) return std::nullopt;
    relation_id = entry->second;
  }
  const std::optional<RelationEntry> relation = catalog.find_relation(relation_id);
  if (!relation) return std::nullopt;
  return LockedRelation{std::string(get_kind_name(relation->kind)), std::string(relation->schema),
                        relation->name};
}

}  // namespace holdfast::sql
