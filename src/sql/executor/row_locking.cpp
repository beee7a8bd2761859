#include "sql/executor/row_locking.h"

#include <fmt/format.h>

#include "sql/types/key_encoding.h"
#include "txn/row_tracker.h"

namespace holdfast::sql {
namespace {

using Change = RowTracker::Change;

// Returns whether the row still has its snapshot's values in all columns that can be referenced.
bool has_unchanged_keys(const TableDefinition& table, std::string_view key, DataAccess& access) {
  std::string tracked_key(key);
  if (RowTracker(access, table.tree_id, tracked_key).follow_markers() != Change::kNone)
    return false;
  const RowFormat format(table);
  const auto encode_keys = [&](ReadMode mode) -> std::optional<std::string> {
    const std::optional<Entry> entry = access.get_reader().read_entry(table.tree_id, key, mode);
    if (!entry) return std::nullopt;
    Row row(table.columns.size());
    format.decode_row(key, entry->value, row);
    std::string keys;
    for (const IndexDefinition& index : table.indexes) {
      if (!index.can_be_referenced()) continue;
      for (const IndexKey& index_key : index.keys) {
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

void throw_concurrent_definition_change() {
  throw_sql_error(sqlstate::kSerializationFailure,
                  "could not serialize access due to a concurrent change of a table definition");
}

std::optional<Entry> read_latest_row(const TableDefinition& table, std::string& key,
                                     StatementRuntime& runtime) {
  DataAccess& access = runtime.get_access();
  if (runtime.get_concurrency_mode() == ConcurrencyMode::kStatementSnapshot &&
      RowTracker(access, table.tree_id, key).follow_markers() == Change::kDeleted) {
    return std::nullopt;
  }
  return access.get_reader().read_entry(table.tree_id, key, ReadMode::kLatest);
}

std::optional<Entry> lock_tracked_row(DataAccess& snapshot, TreeId tree_id, std::string& key,
                                      absl::FunctionRef<bool()> lock_key) {
  RowTracker tracker(snapshot, tree_id, key);
  for (Change change = tracker.follow_markers(); change != Change::kDeleted;) {
    if (key == kOtherPartitionKey) {
      throw_sql_error(
          sqlstate::kSerializationFailure,
          "tuple to be locked was already moved to another partition due to concurrent update");
    }
    if (!lock_key()) break;
    // The read precedes the markers, because an insert that the lock did not wait for may commit.
    const std::optional<Entry> entry =
        snapshot.get_reader().read_entry(tree_id, key, ReadMode::kLatest);
    if (entry && !entry->is_newer_than_snapshot) return entry;
    change = tracker.follow_markers();
    if (change != Change::kNone) continue;
    return entry ? snapshot.get_reader().read_entry(tree_id, key, ReadMode::kLatest) : std::nullopt;
  }
  return std::nullopt;
}

std::optional<Entry> lock_latest_row(const TableDefinition& table, std::string& key,
                                     const RowLock& lock, StatementRuntime& runtime) {
  DataAccess& access = runtime.get_access();
  const ConcurrencyMode concurrency_mode = runtime.get_concurrency_mode();
  const LockMode mode = get_requested_mode(lock, runtime);
  const auto lock_key = [&] {
    if (lock.wait_action == WaitAction::kSkipLocked)
      return access.get_locks().try_lock_candidate(table.tree_id, key, mode);
    if (access.get_locks().lock_key(table.tree_id, key, mode, get_wait_policy(lock))) return true;
    throw_row_lock_unavailable(table);
  };
  const auto read_row = [&](ReadMode read_mode) {
    return access.get_reader().read_entry(table.tree_id, key, read_mode);
  };
  const std::string snapshot_key = mode == LockMode::kForKeyShare ? key : std::string();
  const std::uint64_t wait_count = access.get_locks().get_lock_wait_count();

  std::optional<Entry> entry;
  if (concurrency_mode == ConcurrencyMode::kStatementSnapshot) {
    entry = lock_tracked_row(access, table.tree_id, key, lock_key);
  } else if (lock_key()) {
    entry = read_row(ReadMode::kLatest);
  } else {
    return std::nullopt;
  }
  if (entry && entry->is_newer_than_snapshot && mode == LockMode::kForKeyShare &&
      key == snapshot_key && access.get_locks().get_lock_wait_count() == wait_count) {
    if (has_unchanged_keys(table, key, access)) return read_row(ReadMode::kSnapshot);
    entry = read_row(ReadMode::kLatest);
  }
  if (concurrency_mode == ConcurrencyMode::kTransactionSnapshot &&
      (!entry || entry->is_newer_than_snapshot)) {
    throw_concurrent_row_change(!entry);
  }
  return entry;
}

void lock_contended_indexed_rows(const TableDefinition& table, const IndexDefinition& index,
                                 const KeyRange& entries, ScanDirection direction, LockMode mode,
                                 DataAccess& access) {
  const auto open_scanner = [&] {
    return Scanner(access.get_reader(), index.tree_id, entries, direction, ReadMode::kLatest);
  };
  std::string row_key;
  const auto read_row_key = [&](Scanner& scanner) {
    const Entry* entry = scanner.read_next();
    if (entry != nullptr) row_key = get_indexed_row_key(index, entry->key, entry->value);
    return entry != nullptr;
  };
  std::size_t row_count = 0;
  std::size_t lock_count = 0;
  for (Scanner scanner = open_scanner(); read_row_key(scanner);) {
    ++row_count;
    if (access.get_locks().is_key_contended(table.tree_id, row_key, mode)) lock_count = row_count;
  }
  for (Scanner scanner = open_scanner(); lock_count > 0 && read_row_key(scanner); --lock_count)
    access.get_locks().lock_entry(table.tree_id, row_key, mode);
}

bool has_later_own_write(const TableDefinition& table, std::string_view key,
                         StatementRuntime& runtime) {
  DataAccess& access = runtime.get_access();
  const WriteId first_write_id = access.get_reader().get_write_id_limit();
  if (runtime.get_concurrency_mode() != ConcurrencyMode::kStatementSnapshot) {
    return access.get_reader().has_written_key(table.tree_id, key, first_write_id);
  }
  // The transaction may have written the row under a new key, or another row under the old one.
  std::string latest_key(key);
  return RowTracker(access, table.tree_id, latest_key).follow_markers() != Change::kDeleted &&
         access.get_reader().has_written_key(table.tree_id, latest_key, first_write_id);
}

RowDecoder make_slot_decoder(const TableDefinition& table, std::span<const ColumnSlot> columns) {
  std::vector<RowDecoder::Target> targets;
  targets.reserve(columns.size());
  for (const ColumnSlot& column : columns) targets.push_back({column.column_number, column.slot});
  return {table, targets};
}

}  // namespace holdfast::sql
