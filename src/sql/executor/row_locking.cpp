#include "sql/executor/row_locking.h"

#include <fmt/format.h>

#include "common/encoding.h"
#include "sql/types/key_encoding.h"

namespace holdfast::sql {
namespace {

std::string make_marker_key(TreeId tree_id, std::string_view row_key) {
  return encode_value(tree_id).append(row_key).substr(0, kMaxKeySize);
}

// Returns whether the row still has its snapshot's values in all columns that can be referenced.
bool has_unchanged_keys(const TableDefinition& table, std::string_view key, DataAccess& access) {
  const RowFormat format(table);
  const auto encode_keys = [&](ReadMode mode) -> std::optional<std::string> {
    const std::optional<Entry> entry = access.read_entry(table.tree_id, key, mode);
    if (!entry) return std::nullopt;
    Row row(table.columns.size());
    format.decode_row(key, entry->value, row);
    std::string keys;
    for (const IndexDefinition& index : table.indexes) {
      if (!index.is_unique || !index.predicate.empty()) continue;
      for (const IndexKey& index_key : index.keys) {
        if (index_key.column_number == 0) continue;
        append_key_value(keys, index_key.type_id, row[get_column_index(index_key.column_number)]);
      }
    }
    return keys;
  };
  return encode_keys(ReadMode::kSnapshot) == encode_keys(ReadMode::kLatest);
}

}  // namespace

void throw_row_lock_unavailable(const TableDefinition& table) {
  throw_sql_error(sqlstate::kLockNotAvailable,
                  fmt::format("could not obtain lock on row in relation \"{}\"", table.name));
}

void throw_concurrent_row_change(bool is_deleted) {
  throw_sql_error(sqlstate::kSerializationFailure,
                  fmt::format("could not serialize access due to concurrent {}",
                              is_deleted ? "delete" : "update"));
}

std::optional<Entry> lock_latest_row(const TableDefinition& table, std::string_view key,
                                     const RowLock& lock, bool is_key_required,
                                     StatementRuntime& runtime) {
  DataAccess& access = runtime.get_access();
  const ConcurrencyMode concurrency_mode = runtime.get_concurrency_mode();
  const LockMode mode = concurrency_mode == ConcurrencyMode::kTwoPhaseLocking
                            ? get_two_phase_mode(lock.mode)
                            : lock.mode;
  if (!access.lock_key(table.tree_id, key, mode, get_wait_policy(lock))) {
    if (lock.wait_action == WaitAction::kNoWait) throw_row_lock_unavailable(table);
    return std::nullopt;
  }
  if (mode == LockMode::kForKeyShare && access.has_changed_since_snapshot(table.tree_id, key) &&
      has_unchanged_keys(table, key, access)) {
    return access.read_entry(table.tree_id, key, ReadMode::kSnapshot);
  }
  const std::optional<Entry> entry = access.read_entry(table.tree_id, key, ReadMode::kLatest);
  if ((entry && !entry->is_newer_than_snapshot) ||
      concurrency_mode == ConcurrencyMode::kTwoPhaseLocking) {
    return entry;
  }
  if (concurrency_mode == ConcurrencyMode::kTransactionSnapshot)
    throw_concurrent_row_change(!entry);
  if (is_key_required || lock.wait_action == WaitAction::kSkipLocked) return entry;
  if (access.has_changed_since_snapshot(kMovedRowTree, make_marker_key(table.tree_id, key))) {
    SqlError error{sqlstate::kSerializationFailure,
                   "could not serialize access due to concurrent update of a primary key"};
    if (access.owns_snapshot()) throw StaleSnapshotException(std::move(error));
    throw SqlException(std::move(error));
  }
  return access.read_entry(table.tree_id, key, ReadMode::kLatest);
}

bool has_later_own_write(const TableDefinition& table, std::string_view key,
                         StatementRuntime& runtime) {
  DataAccess& access = runtime.get_access();
  return access.has_written_key(table.tree_id, key, access.get_write_id_limit());
}

// The tombstone lasts exactly as long as a snapshot that precedes it.
void mark_row_as_moved(TreeId tree_id, std::string_view old_key, DataAccess& access) {
  const std::string key = make_marker_key(tree_id, old_key);
  access.put_entry(kMovedRowTree, key, {});
  access.erase_entry(kMovedRowTree, key);
}

RowDecoder make_slot_decoder(const TableDefinition& table, std::span<const ColumnSlot> columns) {
  std::vector<RowDecoder::Target> targets;
  targets.reserve(columns.size());
  for (const ColumnSlot& column : columns) targets.push_back({column.column_number, column.slot});
  return {table, targets};
}

}  // namespace holdfast::sql
