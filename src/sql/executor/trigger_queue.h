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

  // As in PostgreSQL, AFTER events and foreign key actions run in the order in which they were
  // queued. An `action_count` is a position in the queue of the ForeignKeyEnforcer.

  // Precedes record_write(), with the positions before and after the actions of that row.
  void record_actions(std::size_t previous_action_count, std::size_t action_count) {
    previous_action_count_ = previous_action_count;
    action_count_ = action_count;
  }
  // For ForeignKeyEnforcer::postpone_statement(). `store_actions` precedes the storing of each
  // event. It gets the positions of the row's actions, and returns how many of those it has stored.
  void postpone_events(absl::FunctionRef<std::size_t(std::size_t, std::size_t)> store_actions);
  // `action_count` includes the stored actions of the event's row.
  void load_postponed_event(const WritePlanPtr& plan, const ForeignKeyCheck& stored,
                            std::size_t action_count);
  // These enclose the writes of a foreign key action. Its AFTER events fire as `role`, or if that
  // is null as the statement's role.
  void start_action(std::shared_ptr<const RoleDefinition> role) {
    is_in_action_ = true;
    action_role_ = std::move(role);
  }
  void finish_action() {
    is_in_action_ = false;
    action_role_.reset();
  }
  [[nodiscard]] bool is_in_action() const { return is_in_action_; }
  // Follows the writes of the statement, and those of each action.
  void queue_statement_events();
  // Returns whether fire_events() would reach an event.
  [[nodiscard]] bool has_due_event(std::size_t action_count) const {
    return fired_event_count_ < events_.size() &&
           events_[fired_event_count_].previous_action_count <= action_count;
  }
  // Fires the events that follow at most `action_count` actions. Returns whether there were any.
  bool fire_events(std::size_t action_count);
  // Fires the remaining events.
  void finish_statement();

 private:
  // The writes of one kind to one table.
  class Target;

  // An AFTER STATEMENT event has neither row.
  struct Event {
    Target* target;
    std::size_t action_count;
    Value old_row;
    Value new_row;
    std::vector<const TriggerDefinition*> triggers;  // Those whose condition holds.
    std::size_t previous_action_count = action_count;
    std::shared_ptr<const RoleDefinition> role;
  };

  // Returns null if no trigger of the table fires. The result is valid until finish_statement().
  Target* open_target(const WritePlanPtr& plan, TriggerEvent event);
  bool is_fired(Target& target, const BoundTrigger& trigger, const Value& old_row,
                const Value& new_row);
  void fire_statement_triggers(Target& target, TriggerTiming timing);
  void record_change(Target& target, Value old_row, Value new_row, bool is_descendant_row);
  void queue_event(Event change);
  void fire_row_trigger(const Event& event, const TriggerDefinition& trigger);

  StatementRuntime& runtime_;
  std::vector<std::unique_ptr<Target>> targets_;
  std::vector<Event> events_;
  std::size_t fired_event_count_ = 0;
  std::size_t previous_action_count_ = 0;
  std::size_t action_count_ = 0;
  bool is_in_action_ = false;
  std::shared_ptr<const RoleDefinition> action_role_;
};

// Fires the trigger of a ForeignKeyCheck::Kind::kTriggerEvent, unless it has been dropped.
void fire_deferred_trigger(const ForeignKeyCheck& event, ExecutionContext& context);

void fire_truncate_triggers(const TableDefinition& table, TriggerTiming timing,
                            ExecutionContext& context);

// Throws 27000.
[[noreturn]] void throw_row_changed_by_routine();

}  // namespace holdfast::sql
