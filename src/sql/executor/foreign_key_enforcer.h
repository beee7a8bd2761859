#pragma once

// Foreign key checks and referential actions.
//
// A check locks the referenced row with kForKeyShare, and removing a key needs kForUpdate. So the
// transaction that removes a key either waits for the referencing row to be published and then
// finds it, or comes first and fails the check. That holds in every concurrency mode.

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/binder/table_expressions.h"
#include "sql/executor/buffers.h"
#include "sql/executor/deferred_checks.h"
#include "sql/executor/row_format.h"
#include "sql/executor/trigger_queue.h"

namespace holdfast::sql {

class ObjectUseScope;
class TableWriter;

// Makes the other pairs run their foreign key actions in the origin's order, relative to the writes
// of its triggers. A *shared entry* of the action queue exists on every pair, in the same order: a
// removed key of a copied table, or a barrier. The other entries concern the rows of one pair.
struct ActionProgress {
  std::uint64_t shared_entry_count = 0;  // Of those that the origin has started in the statement.
  // The origin is about to write a copied table. The barrier separates the events and entries of
  // those writes from the entries that earlier actions have queued.
  bool appends_barrier = false;
};

// Collects the foreign key work of a statement's writes, and performs it at the statement's end.
// It takes the locks of the other tables itself. Violations throw 23503.
class ForeignKeyEnforcer {
 public:
  explicit ForeignKeyEnforcer(StatementRuntime& runtime);
  ~ForeignKeyEnforcer();

  // Called by TableWriter after each write. `old_row` is empty for an insertion, and `new_row` for
  // a deletion. With `checks_all_references`, an update also checks the foreign keys that it keeps.
  void record_write(const WritePlan& plan, std::span<const Value> old_row, std::string_view new_key,
                    std::span<const Value> new_row, bool checks_all_references = false);

  // Schedules the check of an entry of a deferrable unique or exclusion constraint. The
  // record_write() of its row must follow.
  void record_possible_conflict(const TableDefinition& table, const IndexDefinition& index,
                                std::string_view entry_key);

  [[nodiscard]] TriggerQueue& get_triggers() { return triggers_; }

  // Runs the actions, the immediate checks and the AFTER triggers, and stores the deferred ones. It
  // advances the command, so no scan of the statement may continue afterwards.
  void finish_statement();

  // On a participant: runs the queued actions up to `progress`, ahead of finish_statement().
  // Returns the ExecutionContext::cursor_object_ids that must apply to DDL until then.
  [[nodiscard]] std::vector<TreeId> apply_progress(const ActionProgress& progress);

  // Stores the checks that would fail as if they were deferred. COPY runs them in its last piece,
  // because a later row or an AFTER trigger may satisfy them.
  void postpone_failed_checks() { postpones_failed_checks_ = true; }
  // The same for only the foreign keys of a table to itself. The commit runs them on a pair that
  // receives the rows of a COPY.
  void defer_self_references() { defers_self_references_ = true; }

  // Replaces finish_statement() in all pieces of a COPY but the last. It stores the AFTER events
  // and the checks of their rows, in the order of the writes.
  void postpone_statement();
  // Queues those events and the stored checks of `constraint_ids`, before the last piece writes.
  void load_postponed_statement(const WritePlanPtr& plan, std::set<ObjectId> constraint_ids);

  // Runs a check that was deferred.
  void run_check(const ForeignKeyCheck& check);
  // For ADD CONSTRAINT: checks all rows of `table`. The caller's locks exclude writers of both
  // tables, and it has advanced the command. Neither definition needs to be stored yet.
  void validate_table(const TableDefinition& table, const ForeignKeyDefinition& foreign_key,
                      const TableDefinition& referenced_table);

 private:
  struct OpenTable;
  struct Constraint;
  class ActionWriter;

  // These return nothing if the object has been dropped.
  std::shared_ptr<OpenTable> open_table(ObjectId table_id, LockMode mode);
  std::optional<Constraint> open_constraint(const ForeignKeyCheck& check, LockMode mode);
  using RowLookup = absl::FunctionRef<bool(const TableDefinition&, const ForeignKeyDefinition&)>;
  // Calls `look_up` with `table`, or with its partition for `key` if it has one.
  bool find_referenced_row(const TableDefinition& table, const ForeignKeyDefinition& foreign_key,
                           std::span<const Value> key, RowLookup look_up);
  bool lock_reference(const TableDefinition& table, const ForeignKeyDefinition& foreign_key,
                      std::span<const Value> key);
  void open_writer(OpenTable& table);
  // Appends `constraint`, or its copies in the partitions that store rows, and locks their tables.
  void list_stored_constraints(const Constraint& constraint, std::vector<Constraint>& constraints);

  void record_reference(const BoundForeignKey& foreign_key, std::string_view key,
                        std::span<const Value> row, RowBuffer& queue);
  void record_removed_key(const TableDefinition& table, const BoundForeignKey& foreign_key,
                          std::span<const Value> old_row, std::span<const Value> new_row);
  void schedule_check(const ForeignKeyDefinition& foreign_key, const ForeignKeyCheck& check,
                      RowBuffer& queue);
  void queue_row_conflicts(RowBuffer& queue);
  void append_shared_entry(const ForeignKeyCheck& check);
  // Returns the entry at `next_action_index_`, and advances that.
  ForeignKeyCheck take_next_action();
  // These two are for the origin. The first is the precondition of the second.
  [[nodiscard]] bool has_started_distributed_action() const;
  void send_progress(const ActionProgress& progress);
  // Returns whether an action may have updated the row of `check` since that was queued at
  // `action_index`, or one of its foreign key is pending. An action may then make the row valid.
  bool is_check_superseded(const ForeignKeyCheck& check, std::size_t action_index);
  void run_action(const ForeignKeyCheck& check, ObjectUseScope& written_tables);
  void write_referencing_rows(const ForeignKeyCheck& check, ObjectUseScope& written_tables);
  bool can_postpone_check(const Constraint& constraint);
  void check_index_entry(const ForeignKeyCheck& check);
  void check_referencing_row(const Constraint& constraint, const ForeignKeyCheck& check);
  void check_removed_key(const Constraint& constraint, const ForeignKeyCheck& check);

  StatementRuntime& runtime_;
  // Both hold encoded ForeignKeyChecks. As in PostgreSQL, actions and checks run in the order of
  // the writes, and for one write in that of the constraints' creation. `pending_checks_`
  // run last, because a cascade may still change their rows: superseded checks, those of entries
  // without a visible conflict, and in a table without triggers, those of index entries and of the
  // references of updated rows.
  RowBuffer pending_actions_;
  RowBuffer pending_checks_;
  std::size_t next_action_index_ = 0;
  // See ActionProgress. The first has the indexes of `pending_actions_`, and may be shorter.
  std::vector<bool> is_shared_entry_;
  std::uint64_t started_shared_count_ = 0;
  std::uint64_t sent_shared_count_ = 0;
  // The index of the first shared entry that other pairs run for their distributed rows.
  std::optional<std::size_t> first_distributed_index_;
  std::vector<std::string> row_conflicts_;  // Encoded checks of the row that is being written.
  // By table id and row key: the size of `pending_actions_` at the row's last update by an action.
  std::map<std::pair<ObjectId, std::string>, std::size_t> action_updates_;
  // By foreign key of a table with triggers: the index in `pending_actions_` of its last action.
  std::map<ObjectId, std::size_t> last_action_indexes_;
  std::map<ObjectId, std::shared_ptr<OpenTable>> open_tables_;
  std::set<ObjectId> revalidated_constraint_ids_;
  std::uint64_t statement_number_ = 1;
  bool postpones_failed_checks_ = false;
  bool defers_self_references_ = false;
  TriggerQueue triggers_{runtime_};
};

}  // namespace holdfast::sql
