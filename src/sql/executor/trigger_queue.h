#pragma once

#include <deque>

#include "sql/executor/deferred_checks.h"
#include "sql/executor/evaluator.h"
#include "sql/routine_runner.h"

namespace holdfast::sql {

// Fires the triggers of one statement, including those of its foreign key actions. AFTER events
// wait for finish_statement(), and deferred ones in kDeferredCheckTree. Only those outlast the
// step, so a takeover needs nothing else.
//
// A row has one value for each element of TableDefinition::columns. An absent one is empty.
class TriggerQueue {
 public:
  explicit TriggerQueue(StatementRuntime& runtime);
  ~TriggerQueue();

  // Fires the BEFORE STATEMENT triggers, unless the statement has started the same event on the
  // table
  // already. `is_continued` skips them too, for a further piece of a COPY.
  void start_statement(const WritePlanPtr& plan, TriggerEvent event,
                       std::span<const ColumnNumber> assigned_columns = {},
                       bool is_continued = false);

  // Fires the BEFORE ROW or INSTEAD OF triggers, which may change `new_row`. Returns false if one
  // has cancelled the write.
  bool fire_before_row(const WritePlanPtr& plan, std::span<const Value> old_row,
                       std::span<Value> new_row,
                       std::span<const ColumnNumber> assigned_columns = {});
  // Follows fire_before_row() and the write. A row of a descendant enters only transition tables.
  void record_write(const WritePlanPtr& plan, std::span<const Value> old_row,
                    std::span<const Value> new_row, bool is_descendant_row = false);

  // COPY runs in several steps. It calls the first function before finish_statement() in all but
  // the last, and the second before the writes of the last.
  void postpone_events();
  void load_postponed_events(const WritePlanPtr& plan);

  void finish_statement() {
    if (!targets_.empty()) fire_after_triggers();
  }

 private:
  // The writes of one kind to one table.
  class Target;

  struct RowChange {
    Target* target;
    Value old_row;
    Value new_row;
    std::vector<const TriggerDefinition*> triggers;  // Those whose condition holds.
  };

  // Returns null if no trigger of the table fires. The result is valid until finish_statement().
  Target* open_target(const WritePlanPtr& plan, TriggerEvent event);
  bool is_fired(Target& target, const BoundTrigger& trigger, const Value& old_row,
                const Value& new_row);
  void fire_statement_triggers(Target& target, TriggerTiming timing);
  void record_change(Target& target, Value old_row, Value new_row, bool is_descendant_row);
  void fire_after_triggers();

  StatementRuntime& runtime_;
  std::vector<std::unique_ptr<Target>> targets_;
  std::vector<RowChange> changes_;
};

// Fires the trigger of a ForeignKeyCheck::Kind::kTriggerEvent, unless it has been dropped.
void fire_deferred_trigger(const ForeignKeyCheck& event, ExecutionContext& context);

// The triggers cannot run DDL on the `truncated_tables`.
void fire_truncate_triggers(const TableDefinition& table, TriggerTiming timing,
                            std::span<TableDefinition* const> truncated_tables,
                            ExecutionContext& context);

// Throws 27000.
[[noreturn]] void throw_row_changed_by_routine();

}  // namespace holdfast::sql
