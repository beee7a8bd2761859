#include "sql/executor/foreign_key_lookup.h"

#include <algorithm>

#include "sql/catalog/catalog_keys.h"
#include "sql/executor/row_locking.h"
#include "sql/types/comparison.h"
#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

struct KeyPrefix {
  std::string bytes;
  std::size_t column_count = 0;
};

// Encodes the leading keys of `index` that are among `columns`, whose values are `key`.
KeyPrefix encode_key_prefix(const IndexDefinition& index, std::span<const ColumnNumber> columns,
                            std::span<const Value> key) {
  KeyPrefix prefix;
  for (const IndexKey& index_key : index.keys) {
    const auto column = std::ranges::find(columns, index_key.column_number);
    if (column == columns.end()) break;
    append_key_value(prefix.bytes, index_key.type_id,
                     key[static_cast<std::size_t>(column - columns.begin())],
                     get_key_order(index_key));
    ++prefix.column_count;
  }
  return prefix;
}

// A statement can outlast DROP INDEX CONCURRENTLY, which refuses a write list.
bool is_dropped(const DataAccess& snapshot, TreeId tree_id) {
  if (snapshot.find_write_list() != nullptr) return false;
  snapshot.assert_write_thread();
  return snapshot.get_manager().versions.get_table().find_drop_sequence(tree_id).has_value();
}

// One entry of the unique index that a foreign key references.
class ReferencedEntry {
 public:
  ReferencedEntry(const TableDefinition& table, const ForeignKeyDefinition& foreign_key,
                  std::span<const Value> key)
      : index_(*table.find_index(foreign_key.referenced_index_id)),
        entry_key_(encode_key_prefix(index_, foreign_key.referenced_columns, key).bytes) {}

  std::optional<std::string> read_row_key(DataAccess& access, ReadMode mode) const {
    const std::optional<Entry> entry =
        access.get_reader().read_entry(index_.tree_id, entry_key_, mode);
    if (!entry) return std::nullopt;
    return index_.is_primary ? entry_key_ : std::string(entry->value);
  }

  [[nodiscard]] bool is_written_since(DataAccess& access, WriteId first_write_id) const {
    return access.get_reader().has_written_key(index_.tree_id, entry_key_, first_write_id);
  }

  void lock_entry(DataAccess& access) const {
    access.get_locks().lock_entry(index_.tree_id, entry_key_, LockMode::kForKeyShare);
  }

 private:
  const IndexDefinition& index_;
  std::string entry_key_;
};

}  // namespace

Row extract_columns(std::span<const Value> row, std::span<const ColumnNumber> columns) {
  Row values;
  values.reserve(columns.size());
  for (const ColumnNumber number : columns) values.push_back(row[get_column_index(number)]);
  return values;
}

bool has_referenced_row(const TableDefinition& referenced_table,
                        const ForeignKeyDefinition& foreign_key, std::span<const Value> key,
                        DataAccess& access, ReadMode mode) {
  return ReferencedEntry(referenced_table, foreign_key, key).read_row_key(access, mode).has_value();
}

bool has_hidden_change(const TableDefinition& referenced_table,
                       const ForeignKeyDefinition& foreign_key, std::span<const Value> key,
                       DataAccess& access) {
  SnapshotReader& reader = access.get_reader();
  const WriteId limit = reader.get_write_id_limit();
  return ReferencedEntry(referenced_table, foreign_key, key).is_written_since(access, limit) ||
         (!reader.get_stable_catalog_version() &&
          reader.has_written_key(kCatalogTree, make_definition_key(referenced_table.id), limit));
}

bool lock_referenced_row(const TableDefinition& referenced_table,
                         const ForeignKeyDefinition& foreign_key, std::span<const Value> key,
                         StatementRuntime& runtime) {
  DataAccess& access = runtime.get_access();
  const ConcurrencyMode mode = runtime.get_concurrency_mode();
  const bool has_fixed_snapshot = mode == ConcurrencyMode::kTransactionSnapshot;
  const ReferencedEntry entry(referenced_table, foreign_key, key);

  // kLatest does not wait for an update that keeps the key.
  std::optional<std::string> row_key =
      entry.read_row_key(access, has_fixed_snapshot ? ReadMode::kSnapshot : ReadMode::kLatest);
  while (true) {
    if (!row_key && mode == ConcurrencyMode::kTwoPhaseLocking) {
      entry.lock_entry(access);
      row_key = entry.read_row_key(access, ReadMode::kLocking);
    }
    if (!row_key) return false;
    access.get_locks().lock_key(referenced_table.tree_id, *row_key, LockMode::kForKeyShare);
    std::optional<std::string> latest_row_key = entry.read_row_key(access, ReadMode::kLatest);
    if (latest_row_key == row_key) return true;
    if (has_fixed_snapshot) throw_concurrent_row_change(false);
    row_key = std::move(latest_row_key);
  }
}

ReferencingRowScanner::ReferencingRowScanner(const TableDefinition& table, const RowFormat& format,
                                             const ForeignKeyDefinition& foreign_key,
                                             std::span<const Value> key, LockMode mode,
                                             StatementRuntime& runtime)
    : table_(table),
      format_(format),
      foreign_key_(foreign_key),
      key_(key),
      mode_(mode),
      runtime_(runtime),
      snapshot_(runtime.get_access().open_latest_snapshot()),
      row_(table.columns.size()) {
  KeyPrefix best_prefix;
  for (const IndexDefinition& index : table.indexes) {
    if (!foreign_key.padded_columns.empty()) break;
    KeyPrefix prefix = encode_key_prefix(index, foreign_key.columns, key);
    if (!index.predicate.is_empty() || !index.is_ordered() ||
        prefix.column_count <= best_prefix.column_count)
      continue;
    if (is_dropped(*snapshot_, index.tree_id)) continue;
    best_prefix = std::move(prefix);
    secondary_index_ = index.is_primary ? nullptr : &index;
  }
  scanner_.emplace(snapshot_->get_reader(),
                   secondary_index_ != nullptr ? secondary_index_->tree_id : table.tree_id,
                   make_prefix_range(best_prefix.bytes), ScanDirection::kForward,
                   ReadMode::kSnapshot);
}

bool ReferencingRowScanner::read_next() {
  const auto lock_key = [this] {
    return runtime_.get_access().get_locks().lock_key(table_.tree_id, row_key_, mode_);
  };
  while (const Entry* entry = scanner_->read_next()) {
    row_key_ = secondary_index_ != nullptr
                   ? get_indexed_row_key(*secondary_index_, entry->key, entry->value)
                   : entry->key;
    if (!load_row(secondary_index_ != nullptr ? snapshot_->get_reader().read_entry(
                                                    table_.tree_id, row_key_, ReadMode::kSnapshot)
                                              : *entry)) {
      continue;
    }
    const std::optional<Entry> row =
        lock_tracked_row(*snapshot_, table_.tree_id, row_key_, lock_key);
    if (load_row(row)) return true;
    if (runtime_.get_concurrency_mode() == ConcurrencyMode::kTransactionSnapshot)
      throw_concurrent_row_change(!row);
  }
  return false;
}

// Returns whether the row exists and references the key.
bool ReferencingRowScanner::load_row(const std::optional<Entry>& entry) {
  if (!entry) return false;
  format_.decode_row(row_key_, entry->value, row_);
  for (std::size_t index = 0; index < key_.size(); ++index) {
    const ColumnNumber number = foreign_key_.columns[index];
    const bool is_padded = std::ranges::count(foreign_key_.padded_columns, number) > 0;
    if (compare_values(is_padded ? TypeId::kBpchar : table_.get_column(number).type_id,
                       row_[get_column_index(number)], key_[index]) != 0) {
      return false;
    }
  }
  return true;
}

}  // namespace holdfast::sql
