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

inline WaitPolicy get_wait_policy(const RowLock& lock) {
  return lock.wait_action == WaitAction::kWait ? WaitPolicy::kWait : WaitPolicy::kNoWait;
}

// Throws the 55P03 of NOWAIT.
[[noreturn]] void throw_row_lock_unavailable(const TableDefinition& table);
// Throws the 40001 of a row that changed after the transaction's snapshot.
[[noreturn]] void throw_concurrent_row_change(bool is_deleted);

// Locks the row `key`, which an earlier read found, and returns its latest version. Returns nothing
// if the row no longer exists or SKIP LOCKED skips it. Under a transaction snapshot, throws 40001
// if the row has changed. `key` must not point into an Entry.
//
// As in PostgreSQL, kForKeyShare ignores a change of other columns, and returns the snapshot's
// version.
//
// READ COMMITTED cannot follow a row whose primary key has changed. Rather than miss it, it throws
// StaleSnapshotException, or 40001 in a cursor. With `is_key_required`, the statement would reject
// the row under any other key.
std::optional<Entry> lock_latest_row(const TableDefinition& table, std::string_view key,
                                     const RowLock& lock, bool is_key_required,
                                     StatementRuntime& runtime);

// Returns whether the transaction has updated or deleted the row `key` since the statement or the
// cursor began. A locking read omits such a row, because the version that it sees is outdated.
bool has_later_own_write(const TableDefinition& table, std::string_view key,
                         StatementRuntime& runtime);

// Records that an update changes the primary key `old_key`, for statements with older snapshots.
void mark_row_as_moved(TreeId tree_id, std::string_view old_key, DataAccess& access);

// Returns a decoder that loads `columns` into their slots.
RowDecoder make_slot_decoder(const TableDefinition& table, std::span<const ColumnSlot> columns);

}  // namespace holdfast::sql
