#include "sql/executor/row_locking.h"

#include <fmt/format.h>

namespace holdfast::sql {

void throw_row_lock_unavailable(const TableDefinition& table) {
  throw_sql_error(sqlstate::kLockNotAvailable,
                  fmt::format("could not obtain lock on row in relation \"{}\"", table.name));
}

void throw_concurrent_change(bool is_deleted) {
  throw_sql_error(sqlstate::kSerializationFailure,
                  fmt::format("could not serialize access due to concurrent {}",
                              is_deleted ? "delete" : "update"));
}

std::optional<Entry> lock_latest_row(const TableDefinition& table, std::string_view key,
                                     const RowLock& lock, StatementRuntime& runtime) {
  DataAccess& access = runtime.get_access();
  const ConcurrencyMode concurrency_mode = runtime.get_concurrency_mode();
  const LockMode mode = concurrency_mode == ConcurrencyMode::kTwoPhaseLocking
                            ? get_two_phase_mode(lock.mode)
                            : lock.mode;
  if (!access.lock_key(table.tree_id, key, mode, get_wait_policy(lock))) {
    if (lock.wait_action == WaitAction::kNoWait) throw_row_lock_unavailable(table);
    return std::nullopt;
  }
  std::optional<Entry> entry = access.read_entry(table.tree_id, key, ReadMode::kLatest);
  if (concurrency_mode == ConcurrencyMode::kTransactionSnapshot &&
      (!entry || entry->is_newer_than_snapshot)) {
    throw_concurrent_change(!entry);
  }
  return entry;
}

RowDecoder make_slot_decoder(const TableDefinition& table, std::span<const ColumnSlot> columns) {
  std::vector<RowDecoder::Target> targets;
  targets.reserve(columns.size());
  for (const ColumnSlot& column : columns) targets.push_back({column.column_number, column.slot});
  return {table, targets};
}

}  // namespace holdfast::sql
