#pragma once

// A transaction's deferred constraint checks and its SET CONSTRAINTS modes. Both are entries of
// kDeferredCheckTree under the transaction's id, so they are mirrored and follow savepoints.

#include <set>
#include <string>

#include "sql/catalog/definitions.h"
#include "sql/execution_context.h"
#include "sql/parser/ast.h"

namespace holdfast::sql {

// Part of the data format.
struct ForeignKeyCheck {
  enum class Kind : std::uint8_t {
    kReferencingRow,     // `subject` is the key of a row that must have a referenced row.
    kDeletedKey,         // `subject` holds the referenced columns of a deleted row.
    kUpdatedKey,         // `subject` holds their old values, then their new values.
    kIndexEntry,         // `subject` is the key of an entry that must conflict with no other.
    kTriggerEvent = 10,  // `subject` holds the event and the rows for a trigger.
  };
  ObjectId table_id{};  // The referencing table.
  ObjectId constraint_id{};
  Kind kind = Kind::kReferencingRow;
  TreeId tree_id{};  // The tree that `subject` is a key of, if any.
  std::string subject;
};

// These return whether the checks of a constraint currently wait for the commit.
bool is_constraint_deferred(const ForeignKeyDefinition& foreign_key, DataAccess& access);
bool is_constraint_deferred(const IndexDefinition& index, DataAccess& access);
void store_deferred_check(const ForeignKeyCheck& check, DataAccess& access);

// The tables of a foreign key whose writes have caused a stored check.
struct PendingChecks {
  bool has_referencing_write = false;
  bool has_referenced_write = false;
};
PendingChecks find_pending_checks(ObjectId constraint_id, DataAccess& access);

// Erases each stored check of `constraint_ids`, and then passes it to `consume`. An empty set
// stands for all constraints.
void take_stored_checks(const std::set<ObjectId>& constraint_ids, DataAccess& access,
                        absl::FunctionRef<void(const ForeignKeyCheck&)> consume);
// Takes and runs such checks, including those that their triggers store.
void run_stored_checks(const std::set<ObjectId>& constraint_ids, ExecutionContext& context);

// For notifications.h. The second function erases the entries, in the order in which they were
// stored.
void store_pending_notification(std::string_view entry, DataAccess& access);
void take_pending_notifications(DataAccess& access,
                                absl::FunctionRef<void(const std::string&)> consume);

// Makes the commit run TableDefinition::commit_action of `table`.
void request_commit_action(const TableDefinition& table, DataAccess& access);
// Erases those requests, and returns the ids of their tables.
std::vector<ObjectId> take_commit_actions(DataAccess& access);

// SET CONSTRAINTS.
void set_constraint_modes(const ast::SetConstraints& statement, ExecutionContext& context);

// Returns whether the transaction has a stored check, a mode or a commit action.
bool has_deferred_work(DataAccess& access);
// Runs all stored checks, and erases the transaction's entries.
void run_deferred_checks(ExecutionContext& context);

}  // namespace holdfast::sql
