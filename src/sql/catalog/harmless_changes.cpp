#include "sql/catalog/harmless_changes.h"

#include <algorithm>
#include <vector>

#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/partitions.h"
#include "txn/index_build_lock.h"
#include "txn/transaction_handle.h"

namespace holdfast::sql {
namespace {

// Returns whether the transaction may write the table without maintaining that index.
bool has_index_mark(DataAccess& access, IndexBuildId build_id) {
  return access.run_on_write_thread([&] {
    const auto marks =
        access.get_locks().get_lock_state().list_index_marks(access.get_session_id());
    return std::ranges::count(marks, build_id) > 0;
  });
}

template <typename Element>
void remove_additions(std::vector<Element>& latest, const std::vector<Element>& old) {
  latest.resize(std::min(latest.size(), old.size()));
}

void clear_descriptive_fields(TableDefinition& table) {
  table.comment.clear();
  for (ColumnDefinition& column : table.columns) column.comment.clear();
  table.storage_parameters.clear();
  for (IndexDefinition& index : table.indexes) {
    index.comment.clear();
    index.constraint_comment.clear();
    index.storage_parameters.clear();
  }
  for (CheckDefinition& check : table.checks) check.comment.clear();
  for (ForeignKeyDefinition& key : table.foreign_keys) key.comment.clear();
}

// The write plan of a partition enforces the foreign keys that reference the tables above it.
bool has_written_partition(const TableDefinition& table, DataAccess& access,
                           absl::FunctionRef<bool(ObjectId)> is_written) {
  if (!table.is_partitioned()) return false;
  CatalogReader catalog(access, ReadMode::kSnapshot);
  return std::ranges::any_of(
      list_hierarchy(std::make_shared<const TableDefinition>(table), catalog), is_written,
      &TableDefinition::id);
}

// Reverts, in `latest`, the changes that leave the rows and the index entries of the snapshot
// readable by the `old` definition. Each is listed, so that any other one stays harmful.
void revert_changes_for_reader(TableDefinition& latest, TableDefinition& old) {
  for (ColumnDefinition& column : latest.columns) {
    const ColumnDefinition& old_column = old.get_column(column.number);
    if (column.is_dropped) column = old_column;
    column.name = old_column.name;
    column.is_not_null = old_column.is_not_null;
    column.not_null = old_column.not_null;
    column.default_expression = old_column.default_expression;
    column.default_id = old_column.default_id;
    column.identity = old_column.identity;
  }
  std::erase_if(old.indexes, [&](const IndexDefinition& index) {
    return !index.is_primary && latest.find_index(index.id) == nullptr;
  });
  latest.foreign_keys = old.foreign_keys;
  latest.owned_sequence_ids = old.owned_sequence_ids;
  latest.triggers = old.triggers;
}

bool is_table_change_harmless(std::string_view old_value, std::string_view latest_value,
                              DataAccess& access, absl::FunctionRef<bool(ObjectId)> is_written) {
  auto old_definition = decode_catalog_entry<StoredDefinition>(old_value);
  auto latest_definition = decode_catalog_entry<StoredDefinition>(latest_value);
  auto* old = std::get_if<TableDefinition>(&old_definition);
  auto* latest = std::get_if<TableDefinition>(&latest_definition);
  if (old == nullptr || latest == nullptr) return false;
  // The transaction catches up with a concurrent build when it commits.
  std::erase_if(latest->indexes, [&](const IndexDefinition& index) {
    return old->find_index(index.id) == nullptr && has_index_mark(access, {old->id, index.tree_id});
  });
  // A dropped index lasts as long as the snapshot, and only a constraint needs its latest entries.
  std::erase_if(old->indexes, [&](const IndexDefinition& index) {
    return latest->find_index(index.id) == nullptr && !index.is_unique &&
           index.constraint_id == kNoObject;
  });
  // Foreign key checks and actions read the latest definition of the other table themselves.
  if (!is_written(old->id) && old->kind != RelationKind::kDomain) {
    const bool is_written_parent = has_written_partition(*old, access, is_written);
    remove_additions(latest->columns, old->columns);
    if (old->kind == RelationKind::kTable && !is_written_parent)
      revert_changes_for_reader(*latest, *old);
    remove_additions(latest->indexes, old->indexes);
    remove_additions(latest->foreign_keys, old->foreign_keys);
    if (!is_written_parent) latest->referencing_foreign_keys = old->referencing_foreign_keys;
    latest->checks = old->checks;
  }
  clear_descriptive_fields(*old);
  clear_descriptive_fields(*latest);
  return encode_catalog_entry(old_definition) == encode_catalog_entry(latest_definition);
}

// Returns whether a foreign key or a partitioning links `table`, or a table above it, to a written
// one.
bool affects_written_table(const TableDefinition& table, CatalogReader& catalog, DataAccess& access,
                           absl::FunctionRef<bool(ObjectId)> is_written) {
  const auto has_written_rows = [&](ObjectId id) {
    const TablePtr other = catalog.find_table(id);
    return !other || is_written(id) || has_written_partition(*other, access, is_written);
  };
  return has_written_rows(table.id) ||
         std::ranges::any_of(table.foreign_keys, has_written_rows,
                             &ForeignKeyDefinition::referenced_table_id) ||
         std::ranges::any_of(table.referencing_foreign_keys, has_written_rows,
                             &ForeignKeyReference::table_id) ||
         std::ranges::any_of(table.parent_ids, [&](ObjectId id) {
           const TablePtr parent = catalog.find_table(id);
           return !parent || affects_written_table(*parent, catalog, access, is_written);
         });
}

// Returns whether the entry, which has `old_value` in the snapshot, describes a scanned table that
// affects no written one.
bool is_only_scanned(std::string_view key, std::string_view old_value, DataAccess& access,
                     absl::FunctionRef<bool(ObjectId)> is_written,
                     std::span<const ObjectId> scanned_table_ids) {
  const CatalogKeyKind kind = get_key_kind(key);
  ObjectId id = kNoObject;
  if (kind == CatalogKeyKind::kDefinition) id = decode_value<ObjectId>(get_key_suffix(key));
  if (kind == CatalogKeyKind::kRelationName || kind == CatalogKeyKind::kRelationId)
    id = decode_catalog_entry<RelationEntry>(old_value).id;
  if (std::ranges::count(scanned_table_ids, id) == 0) return false;
  CatalogReader catalog(access, ReadMode::kSnapshot);
  const TablePtr table = catalog.find_table(id);
  return table && table->kind == RelationKind::kTable &&
         !affects_written_table(*table, catalog, access, is_written);
}

bool has_all_labels(const EnumDefinition& latest, const EnumDefinition& old) {
  return std::ranges::includes(latest.labels, old.labels, {}, &EnumLabel::value, &EnumLabel::value);
}

}  // namespace

bool has_only_harmless_changes(const CatalogReadSet& read_set, const ExecutionContext& context,
                               absl::FunctionRef<bool(ObjectId)> is_written,
                               std::span<const ObjectId> scanned_table_ids) {
  CatalogStore latest_store(context.access, ReadMode::kLatest);
  const auto is_harmless = [&](const CatalogEntries::value_type& entry) {
    const auto& [key, old_value] = entry;
    const std::optional<std::string> value = latest_store.read_value(key);
    const CatalogKeyKind kind = get_key_kind(key);
    if (value == old_value || kind == CatalogKeyKind::kRole) return true;
    // The marker only tells whether "$user" can name a schema.
    if (kind == CatalogKeyKind::kSchemaMarker)
      return !latest_store.read_value(make_schema_key(context.user_name));
    if (key == make_schema_key(kPublicSchema))
      return !decode_catalog_entry<SchemaDefinition>(*value).is_usage_revoked;
    if (old_value &&
        is_only_scanned(key, *old_value, context.access, is_written, scanned_table_ids))
      return true;
    if (!value || !old_value) return false;
    if (kind == CatalogKeyKind::kEnum) {
      return has_all_labels(decode_catalog_entry<EnumDefinition>(*value),
                            decode_catalog_entry<EnumDefinition>(*old_value));
    }
    return kind == CatalogKeyKind::kDefinition &&
           is_table_change_harmless(*old_value, *value, context.access, is_written);
  };
  const auto is_usage_unchanged = [&](const std::pair<const ObjectId, bool>& usage) {
    return has_any_privilege(context, usage.first, kUsagePrivilege) == usage.second;
  };
  return std::ranges::all_of(read_set.get_entries(), is_harmless) &&
         std::ranges::all_of(read_set.get_schema_usages(), is_usage_unchanged);
}

}  // namespace holdfast::sql
