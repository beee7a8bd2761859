#pragma once

#include <optional>
#include <string_view>

#include "sql/executor/row_format.h"
#include "sql/executor/statement_runtime.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

using WaitAction = ast::LockingClause::WaitAction;

// Returns the mode that two-phase locking takes for `mode`. A read of the whole row must exclude
// every update, so kForKeyShare becomes kForShare.
inline LockMode get_two_phase_mode(LockMode mode) {
  return mode == LockMode::kForKeyShare ? LockMode::kForShare : mode;
}

inline LockMode get_requested_mode(const RowLock& lock, const StatementRuntime& runtime) {
  return runtime.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking
             ? get_two_phase_mode(lock.mode)
             : lock.mode;
}

inline WaitPolicy get_wait_policy(const RowLock& lock) {
  return lock.wait_action == WaitAction::kWait ? WaitPolicy::kWait : WaitPolicy::kNoWait;
}

// Throws the 55P03 of NOWAIT.
[[noreturn]] void throw_row_lock_unavailable(const TableDefinition& table);
// Throws the 40001 of a row that changed after the transaction's snapshot.
[[noreturn]] void throw_concurrent_row_change(bool is_deleted);
// Throws the 40001 of a table whose definition changed after the transaction's snapshot.
[[noreturn]] void throw_concurrent_definition_change();

// Returns the latest version of the row `key`, which an earlier read found, without a lock. Returns
// nothing if the row no longer exists. Under a statement snapshot, it follows the row to a new
// primary key and updates `key`. Not for a transaction snapshot.
std::optional<Entry> read_latest_row(const TableDefinition& table, std::string& key,
                                     StatementRuntime& runtime);

// Like read_latest_row(), but locks the row first, and returns nothing if SKIP LOCKED skips it.
// Under a transaction snapshot, throws 40001 if the row has changed.
//
// As in PostgreSQL, kForKeyShare ignores a change of other columns unless it had to wait for it,
// and returns the snapshot's version.
std::optional<Entry> lock_latest_row(const TableDefinition& table, std::string& key,
                                     const RowLock& lock, StatementRuntime& runtime);

// Calls `lock_key()` for each key that the row `key` of `snapshot` has until it is locked, and
// returns its latest version. Returns nothing if that call fails or the row no longer exists.
std::optional<Entry> lock_tracked_row(DataAccess& snapshot, TreeId tree_id, std::string& key,
                                      absl::FunctionRef<bool()> lock_key);

// Locks the rows of the first few `entries` of the secondary `index`, in order, up to the last one
// that is contended.
void lock_contended_indexed_rows(const TableDefinition& table, const IndexDefinition& index,
                                 const KeyRange& entries, ScanDirection direction, LockMode mode,
                                 DataAccess& access);

// Returns whether the transaction has updated or deleted the row that a read found under `key`,
// since the statement or the cursor began. A locking read omits such a row, because it is outdated.
bool has_later_own_write(const TableDefinition& table, std::string_view key,
                         StatementRuntime& runtime);

// Returns a decoder that loads `columns` into their slots.
RowDecoder make_slot_decoder(const TableDefinition& table, std::span<const ColumnSlot> columns);

// The key to which RowTracker follows a row that has left its partition. No row has it.
inline constexpr std::string_view kOtherPartitionKey = "\xFF";

}  // namespace holdfast::sql
