#include "sql/executor/trigger_queue.h"

#include "common/encoding.h"
#include "sql/binder/expression_analysis.h"
#include "sql/distribution/row_forwarding.h"
#include "sql/executor/domain_checks.h"
#include "sql/executor/role_scope.h"
#include "sql/resolved/row_types.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_modifier.h"

namespace holdfast::sql {

class TriggerQueue::Target {
 public:
  Target(WritePlanPtr write_plan, TriggerEvent write_event)
      : plan(std::move(write_plan)),
        event(write_event),
        fields_(list_row_fields(*plan->table)),
        null_record_(make_record_value(fields_, std::vector<Value>(fields_.size()))) {
    for (const BoundTrigger& trigger : plan->triggers) {
      const TriggerDefinition& definition = *trigger.definition;
      if (!definition.has_event(event)) continue;
      has_transition_table |= definition.has_transition_table();
      has_after_statement_trigger |=
          !definition.is_row_level && definition.timing == TriggerTiming::kAfter;
      if (definition.is_row_level)
        (definition.timing == TriggerTiming::kAfter ? has_after_row_trigger
                                                    : has_before_row_trigger) = true;
    }
  }

  [[nodiscard]] Value make_record(std::span<const Value> row) const {
    if (row.empty()) return {};
    std::vector<Value> values;
    values.reserve(fields_.size());
    for (const RecordField& field : fields_) values.push_back(row[field.number - 1]);
    const std::span<const TypeId> types = null_record_.get_field_types();
    return Value::from_record(std::move(values), {types.begin(), types.end()},
                              null_record_.get_field_names());
  }

  void assign_row(const Value& record, std::span<Value> row) const {
    if (!std::ranges::equal(record.get_field_types(), null_record_.get_field_types())) {
      throw_sql_error(
          sqlstate::kDatatypeMismatch,
          "returned row structure does not match the structure of the triggering table");
    }
    for (std::size_t index = 0; index < fields_.size(); ++index) {
      const RecordField& field = fields_[index];
      const Value& value = record.get_elements()[index];
      row[field.number - 1] = value.is_null() || field.type_modifier == kNoTypeModifier
                                  ? value
                                  : apply_type_modifier(field.type_id, field.type_modifier, value,
                                                        /*is_explicit_cast=*/false);
    }
  }

  // A generated column counts as assigned if one of its inputs is, or a trigger can change them.
  void set_assigned_columns(std::span<const ColumnNumber> columns) {
    assigned_columns.assign(columns.begin(), columns.end());
    for (const BoundGeneration& generation : plan->generations) {
      const SlotSet inputs = get_slots(*generation.value);
      if (has_before_row_trigger || std::ranges::any_of(columns, [&](ColumnNumber number) {
            return inputs.contains(number - 1);
          }))
        assigned_columns.push_back(generation.column_number);
    }
  }

  Evaluator& open_evaluator(StatementRuntime& runtime) {
    return evaluator_ ? *evaluator_ : evaluator_.emplace(runtime, plan->slot_count);
  }

  const WritePlanPtr plan;
  const TriggerEvent event;
  std::vector<ColumnNumber> assigned_columns;
  bool is_started = false;  // Statement triggers fire only for the table that a statement names.
  bool needs_statement_event = false;
  std::size_t statement_event_index = 0;  // Of the latest one, which replaces those not yet fired.
  bool is_closed = false;  // A trigger has seen the transition tables, so later writes get others.
  bool has_after_statement_trigger = false;
  bool has_before_row_trigger = false;
  bool has_after_row_trigger = false;
  bool has_transition_table = false;
  TransitionTables transition_tables;
  std::shared_ptr<const RoleDefinition> statement_role;  // See start_action().

 private:
  std::vector<RecordField> fields_;
  Value null_record_;
  std::optional<Evaluator> evaluator_;
};

namespace {

TriggerEvent get_row_event(std::span<const Value> old_row, std::span<const Value> new_row) {
  if (old_row.empty()) return TriggerEvent::kInsert;
  return new_row.empty() ? TriggerEvent::kDelete : TriggerEvent::kUpdate;
}

// The subject is the event, the old and the new record, and the id and the name of the role.
ForeignKeyCheck encode_event(ObjectId table_id, ObjectId constraint_id, TriggerEvent event,
                             const Value& old_row, const Value& new_row,
                             const ExecutionContext& context) {
  ForeignKeyCheck stored{table_id, constraint_id, ForeignKeyCheck::Kind::kTriggerEvent};
  for (const Value& value :
       {Value::from_integer(to_integer(event)), old_row, new_row,
        Value::from_integer(to_integer(context.role_id)), Value::from_string(context.user_name)})
    append_stored_value(stored.subject, value);
  return stored;
}

std::array<Value, 5> decode_event(std::string_view& input) {
  std::array<Value, 5> values;
  for (Value& value : values) read_stored_value(input, value);
  return values;
}

}  // namespace

TriggerQueue::TriggerQueue(StatementRuntime& runtime) : runtime_(runtime) {}
TriggerQueue::~TriggerQueue() = default;

void TriggerQueue::start_statement(const WritePlanPtr& plan, TriggerEvent event,
                                   std::span<const ColumnNumber> assigned_columns,
                                   bool is_continued) {
  Target* target = open_target(plan, event);
  if (target == nullptr) return;
  target->set_assigned_columns(assigned_columns);
  target->needs_statement_event = target->has_after_statement_trigger;
  target->statement_role = action_role_;
  if (!std::exchange(target->is_started, true) && !is_continued)
    fire_statement_triggers(*target, TriggerTiming::kBefore);
}

TriggerQueue::Target* TriggerQueue::open_target(const WritePlanPtr& plan, TriggerEvent event) {
  if (plan->triggers.empty()) return nullptr;
  if (runtime_.get_context().is_applying_rows) {
    check_origin_has_fired_triggers(*plan, event);
    return nullptr;
  }
  for (const std::unique_ptr<Target>& target : targets_) {
    if (target->plan->table->id == plan->table->id && target->event == event && !target->is_closed)
      return target.get();
  }
  return targets_.emplace_back(std::make_unique<Target>(plan, event)).get();
}

bool TriggerQueue::is_fired(Target& target, const BoundTrigger& trigger, const Value& old_row,
                            const Value& new_row) {
  const std::vector<ColumnNumber>& columns = trigger.definition->columns;
  if (!trigger.definition->has_event(target.event) ||
      (target.event == TriggerEvent::kUpdate && !columns.empty() &&
       std::ranges::find_first_of(columns, target.assigned_columns) == columns.end()))
    return false;
  const ReplicationRole role = runtime_.get_context().session.get_replication_role();
  if (!is_trigger_enabled(trigger.definition->state, role) ||
      (role == ReplicationRole::kSubscription && !trigger.definition->is_row_level &&
       runtime_.get_context().caller == nullptr))
    return false;
  if (!trigger.condition) return true;
  Evaluator& evaluator = target.open_evaluator(runtime_);
  evaluator.load_table_row(std::array{old_row, new_row});
  return evaluator.test_condition(trigger.condition);
}

void TriggerQueue::fire_statement_triggers(Target& target, TriggerTiming timing) {
  ExecutionContext& context = runtime_.get_context();
  for (const BoundTrigger& trigger : target.plan->triggers) {
    const TriggerDefinition& definition = *trigger.definition;
    if (definition.is_row_level || definition.timing != timing ||
        !is_fired(target, trigger, {}, {}))
      continue;
    target.is_closed |= definition.has_transition_table();
    context.get_routines().call_trigger({*target.plan->table,
                                         definition,
                                         target.event,
                                         {},
                                         {},
                                         &target.transition_tables,
                                         is_in_action_},
                                        context);
  }
}

bool TriggerQueue::fire_before_row(const WritePlanPtr& plan, std::span<const Value> old_row,
                                   std::span<Value> new_row,
                                   std::span<const ColumnNumber> assigned_columns) {
  Target* const opened_target = open_target(plan, get_row_event(old_row, new_row));
  if (opened_target == nullptr) return true;
  Target& target = *opened_target;
  if (target.event == TriggerEvent::kUpdate) target.set_assigned_columns(assigned_columns);
  if (!target.has_before_row_trigger) return true;
  if (!new_row.empty() && !plan->domain_checks.empty()) {
    check_row_domains(*plan, target.open_evaluator(runtime_), old_row, new_row, assigned_columns,
                      GeneratedValues::kAbsent);
  }
  ExecutionContext& context = runtime_.get_context();
  const Value old_record = target.make_record(old_row);
  Value new_record = target.make_record(new_row);
  for (const BoundTrigger& trigger : target.plan->triggers) {
    const TriggerDefinition& definition = *trigger.definition;
    if (!definition.is_row_level || definition.timing == TriggerTiming::kAfter ||
        !is_fired(target, trigger, old_record, new_record))
      continue;
    Value result = context.get_routines().call_trigger(
        {*target.plan->table, definition, target.event, old_record, new_record, nullptr,
         is_in_action_, target.assigned_columns},
        context);
    if (result.is_null()) return false;
    if (new_row.empty() || result.is_copy_of(new_record)) continue;
    target.assign_row(result, new_row);
    new_record = std::move(result);
  }
  return true;
}

void TriggerQueue::record_write(const WritePlanPtr& plan, std::span<const Value> old_row,
                                std::span<const Value> new_row, bool is_descendant_row) {
  Target* target = open_target(plan, get_row_event(old_row, new_row));
  if (target != nullptr &&
      ((target->has_after_row_trigger && !is_descendant_row) || target->has_transition_table)) {
    record_change(*target, target->make_record(old_row), target->make_record(new_row),
                  is_descendant_row);
  }
}

void TriggerQueue::record_change(Target& target, Value old_row, Value new_row,
                                 bool is_descendant_row) {
  Event change{&target, action_count_,          std::move(old_row), std::move(new_row),
               {},      previous_action_count_, action_role_};
  for (const BoundTrigger& trigger : target.plan->triggers) {
    const TriggerDefinition* definition = trigger.definition;
    if (!is_descendant_row && definition->is_row_level &&
        definition->timing == TriggerTiming::kAfter &&
        is_fired(target, trigger, change.old_row, change.new_row))
      change.triggers.push_back(definition);
  }
  queue_event(std::move(change));
}

void TriggerQueue::queue_event(Event change) {
  Target& target = *change.target;
  if (change.triggers.empty() && !target.has_transition_table) return;
  runtime_.charge_memory(sizeof(Event) + change.old_row.get_heap_size() +
                         change.new_row.get_heap_size());
  if (target.has_transition_table) {
    if (!change.old_row.is_null()) target.transition_tables.old_rows.push_back(change.old_row);
    if (!change.new_row.is_null()) target.transition_tables.new_rows.push_back(change.new_row);
  }
  events_.push_back(std::move(change));
}

// The table's id stands for the constraint of a postponed event. Its subject ends with the number
// of its row's actions, and the ids of the triggers whose condition held.
void TriggerQueue::postpone_events(
    absl::FunctionRef<std::size_t(std::size_t, std::size_t)> store_actions) {
  for (const Event& change : events_) {
    const std::size_t row_action_count =
        store_actions(change.previous_action_count, change.action_count);
    const ObjectId table_id = change.target->plan->table->id;
    ForeignKeyCheck stored = encode_event(table_id, table_id, change.target->event, change.old_row,
                                          change.new_row, runtime_.get_context());
    append_stored_value(stored.subject,
                        Value::from_integer(static_cast<std::int64_t>(row_action_count)));
    for (const TriggerDefinition* trigger : change.triggers)
      append_stored_value(stored.subject, Value::from_integer(to_integer(trigger->id)));
    store_deferred_check(stored, runtime_.get_access());
  }
  events_.clear();
  targets_.clear();
}

void TriggerQueue::load_postponed_event(const WritePlanPtr& plan, const ForeignKeyCheck& stored,
                                        std::size_t action_count) {
  std::string_view subject = stored.subject;
  auto [event, old_row, new_row, role_id, role_name] = decode_event(subject);
  const auto row_action_count =
      subject.empty() ? 0 : static_cast<std::size_t>(read_stored_value(subject).get_integer());
  const WritePlanPtr& owner =
      stored.table_id == plan->table->id ? plan : plan->member_plans.at(stored.table_id);
  // SET CONSTRAINTS in a routine may have taken some of the actions.
  Event change{.target = open_target(owner, TriggerEvent::kInsert),
               .action_count = action_count,
               .new_row = std::move(new_row),
               .previous_action_count = action_count - std::min(row_action_count, action_count)};
  if (change.target == nullptr) return;
  const std::vector<TriggerDefinition>& triggers = change.target->plan->table->triggers;
  while (!subject.empty()) {
    const auto id = static_cast<ObjectId>(read_stored_value(subject).get_integer());
    const auto trigger = std::ranges::find(triggers, id, &TriggerDefinition::id);
    if (trigger != triggers.end()) change.triggers.push_back(&*trigger);
  }
  queue_event(std::move(change));
}

void TriggerQueue::queue_statement_events() {
  const auto queue_statement_event = [this](const std::unique_ptr<Target>& target) {
    if (!std::exchange(target->needs_statement_event, false)) return;
    runtime_.charge_memory(sizeof(Event));
    target->statement_event_index = events_.size();
    events_.push_back(
        {.target = target.get(), .action_count = action_count_, .role = target->statement_role});
  };
  // As in PostgreSQL, ON CONFLICT and MERGE finish their events in reverse order.
  const auto other_targets = std::ranges::find_if(
      targets_, [&](const auto& target) { return target->plan != targets_[0]->plan; });
  std::for_each(std::make_reverse_iterator(other_targets), targets_.rend(), queue_statement_event);
  std::for_each(other_targets, targets_.end(), queue_statement_event);
}

bool TriggerQueue::fire_events(std::size_t action_count) {
  // PostgreSQL's foreign keys are triggers, which take their turns by name.
  constexpr std::string_view kForeignKeyTriggerName = "RI_ConstraintTrigger";
  bool has_fired = false;
  for (; fired_event_count_ < events_.size(); ++fired_event_count_) {
    Event& event = events_[fired_event_count_];
    if (event.previous_action_count > action_count) break;
    has_fired = true;
    const RoleScope use_role(runtime_.get_context(), event.role);
    const bool awaits_actions = event.action_count > action_count;
    while (!event.triggers.empty() &&
           (!awaits_actions || event.triggers.front()->name < kForeignKeyTriggerName)) {
      fire_row_trigger(event, *event.triggers.front());
      event.triggers.erase(event.triggers.begin());
    }
    if (awaits_actions) break;
    if (event.old_row.is_null() && event.new_row.is_null() &&
        event.target->statement_event_index == fired_event_count_)
      fire_statement_triggers(*event.target, TriggerTiming::kAfter);
    event = {};
  }
  return has_fired;
}

void TriggerQueue::fire_row_trigger(const Event& event, const TriggerDefinition& trigger) {
  ExecutionContext& context = runtime_.get_context();
  Target& target = *event.target;
  const TableDefinition& table = *target.plan->table;
  if (is_constraint_deferred(
          ForeignKeyDefinition{.id = trigger.constraint_id,
                               .is_deferrable = trigger.is_deferrable,
                               .is_initially_deferred = trigger.is_initially_deferred},
          context.access)) {
    return store_deferred_check(encode_event(table.id, trigger.constraint_id, target.event,
                                             event.old_row, event.new_row, context),
                                context.access);
  }
  target.is_closed |= trigger.has_transition_table();
  context.get_routines().call_trigger(
      {table, trigger, target.event, event.old_row, event.new_row, &target.transition_tables},
      context);
}

void TriggerQueue::finish_statement() {
  if (!targets_.empty()) {
    fire_events(std::numeric_limits<std::size_t>::max());
    events_ = std::vector<Event>();
    targets_.clear();
  }
  fired_event_count_ = previous_action_count_ = action_count_ = 0;
}

void fire_deferred_trigger(const ForeignKeyCheck& event, ExecutionContext& context) {
  const TablePtr table = CatalogReader(context, ReadMode::kLatest).find_table(event.table_id);
  if (table == nullptr) return;
  const auto trigger =
      std::ranges::find(table->triggers, event.constraint_id, &TriggerDefinition::constraint_id);
  if (trigger == table->triggers.end()) return;
  std::string_view subject = event.subject;
  const auto [kind, old_row, new_row, role_id, role_name] = decode_event(subject);
  // As in PostgreSQL, it runs as the role that has queued it, and cannot select another.
  ExecutionContext trigger_context = context.make_nested_context();
  std::shared_ptr<const RoleDefinition> role;
  if (const auto id = static_cast<RoleId>(role_id.get_integer()); id != context.role_id) {
    role = std::make_shared<const RoleDefinition>(
        RoleDefinition{.id = id, .name = std::string(role_name.get_string())});
  }
  const RoleScope use_role(trigger_context, std::move(role));
  context.get_routines().call_trigger(
      {*table, *trigger, static_cast<TriggerEvent>(kind.get_integer()), old_row, new_row},
      trigger_context);
}

void fire_truncate_triggers(const TableDefinition& table, TriggerTiming timing,
                            ExecutionContext& context) {
  for (const TriggerDefinition& trigger : table.triggers) {
    if (!is_trigger_enabled(trigger.state, context.session.get_replication_role()) ||
        trigger.timing != timing || !trigger.has_event(TriggerEvent::kTruncate))
      continue;
    context.get_routines().call_trigger({table, trigger, TriggerEvent::kTruncate}, context);
  }
}

void throw_row_changed_by_routine() {
  throw SqlException(
      {.sqlstate = sqlstate::kTriggeredDataChangeViolation,
       .message =
           "a trigger or a function has already changed a row that the statement is about to write",
       .hint = "Change other rows in an AFTER trigger."});
}

}  // namespace holdfast::sql
