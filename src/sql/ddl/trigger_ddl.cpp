#include "sql/ddl/trigger_ddl.h"

#include "common/fiber.h"
#include "common/scoped_assignment.h"
#include "sql/binder/definition_binder.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/routines.h"
#include "sql/ddl/object_names.h"
#include "sql/ddl/pending_checks.h"
#include "sql/ddl/role_ddl.h"
#include "sql/distribution/distribution_context.h"
#include "sql/resolved/row_types.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/variable_source.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TriggerEvent;

// OLD and NEW in the condition of a trigger.
class TriggerRows final : public VariableSource {
 public:
  TriggerRows(const TableDefinition& rows, const TriggerDefinition& trigger)
      : rows_(rows), trigger_(trigger) {}

  NameConflictRule resolve_conflict(const SessionServices& /*session*/) override {
    return NameConflictRule::kUseVariable;
  }
  [[nodiscard]] bool has_variable(std::span<const std::string> names) const override {
    return !names.empty() && rows_.find_column(names[0]) != nullptr;
  }

  Reference resolve_variable(std::span<const std::string> names,
                             std::vector<TypeId>& /*parameter_types*/) override {
    if (!trigger_.is_row_level || trigger_.has_event(names[0] == "old" ? kInsert : kDelete)) {
      throw_formatted_error(sqlstate::kInvalidObjectDefinition,
                            "this trigger's WHEN condition cannot reference {} values",
                            names[0] == "old" ? "OLD" : "NEW");
    }
    const ColumnDefinition& column = rows_.get_column(names[0]);
    return {
        make_resolved(resolved::Column{.number = column.number}, make_value_type({column.type_id})),
        1};
  }

  void set_call_targets(std::span<const ast::ExpressionPtr> /*arguments*/) override {
    HOLDFAST_UNREACHABLE();
  }

 private:
  const TableDefinition& rows_;
  const TriggerDefinition& trigger_;
};

void check_trigger(const TriggerDefinition& trigger, const ast::CreateTrigger& statement,
                   RelationKind kind) {
  const auto reject_if = [](bool is_invalid, SqlState state, const char* message) {
    if (is_invalid) throw_sql_error(state, message);
  };
  const bool is_instead = trigger.timing == TriggerTiming::kInsteadOf;
  const bool is_view = kind == RelationKind::kView;
  reject_if(is_instead && !is_view, sqlstate::kWrongObjectType,
            "tables cannot have INSTEAD OF triggers");
  reject_if(is_view && ((trigger.is_row_level && !is_instead) || trigger.has_event(kTruncate) ||
                        trigger.has_transition_table()),
            sqlstate::kWrongObjectType, "views cannot have this kind of trigger");
  reject_if(trigger.is_row_level && trigger.has_event(kTruncate), sqlstate::kFeatureNotSupported,
            "TRUNCATE FOR EACH ROW triggers are not supported");
  reject_if(is_instead &&
                (!trigger.is_row_level || statement.condition || !statement.column_names.empty()),
            sqlstate::kFeatureNotSupported,
            "INSTEAD OF triggers must be FOR EACH ROW, without WHEN and a column list");
  reject_if(statement.is_replace && statement.is_constraint, sqlstate::kFeatureNotSupported,
            "CREATE OR REPLACE CONSTRAINT TRIGGER is not supported");
  if (!trigger.has_transition_table()) return;
  reject_if(trigger.timing != TriggerTiming::kAfter, sqlstate::kInvalidObjectDefinition,
            "transition table name can only be specified for an AFTER trigger");
  reject_if(trigger.has_event(kTruncate) || !std::has_single_bit(trigger.events) ||
                !statement.column_names.empty(),
            sqlstate::kFeatureNotSupported,
            "transition tables need one INSERT, UPDATE or DELETE event without a column list");
  reject_if((trigger.has_event(kInsert) && !trigger.old_table_name.empty()) ||
                (trigger.has_event(kDelete) && !trigger.new_table_name.empty()),
            sqlstate::kInvalidObjectDefinition, "the event has no such transition table");
  reject_if(trigger.old_table_name == trigger.new_table_name, sqlstate::kInvalidObjectDefinition,
            "OLD TABLE name and NEW TABLE name cannot be the same");
}

ObjectId get_trigger_function(const ast::RelationName& name, CatalogReader& catalog) {
  catalog.check_schema_exists(name.schema);
  for (const RoutinePtr& routine : find_routines(name.schema, name.name, catalog)) {
    if (!routine->list_input_types().empty()) continue;
    if (routine->result_type == TypeId::kTrigger) return routine->id;
    throw_formatted_error(sqlstate::kInvalidObjectDefinition,
                          "function {} must return type trigger", name.name);
  }
  throw_formatted_error(sqlstate::kUndefinedFunction, "function {}() does not exist", name.name);
}

// Returns null only with `if_exists`.
TableDefinition* edit_relation(CatalogEditor& editor, const ast::RelationName& name, LockMode mode,
                               bool if_exists = false) {
  const std::optional<RelationEntry> entry = editor.lock_existing_relation(name, mode, if_exists);
  if (!entry) return nullptr;
  if (entry->kind != RelationKind::kTable && entry->kind != RelationKind::kView)
    throw_wrong_kind(name.name, RelationKind::kTable);
  return &editor.edit_table(entry->id, mode);
}

template <typename Rule>
void insert_rule(std::vector<Rule>& rules, Rule rule, std::string_view kind,
                 const TableDefinition& table) {
  const auto position = std::ranges::lower_bound(rules, rule.name, {}, &Rule::name);
  if (position != rules.end() && position->name == rule.name) {
    throw_formatted_error(sqlstate::kDuplicateObject, R"({} "{}" for relation "{}" already exists)",
                          kind, rule.name, table.name);
  }
  rules.insert(position, std::move(rule));
}

template <typename Rule>
Rule extract_rule(std::vector<Rule>& rules, const std::string& name, std::string_view kind,
                  const TableDefinition& table) {
  const auto position = std::ranges::find(rules, name, &Rule::name);
  if (position == rules.end())
    throw_formatted_error(sqlstate::kUndefinedObject, R"({} "{}" for table "{}" does not exist)",
                          kind, name, table.name);
  Rule rule = std::move(*position);
  rules.erase(position);
  return rule;
}

template <typename Rule>
void change_rule(CatalogEditor& editor, const TableDefinition& table, std::vector<Rule>& rules,
                 const ast::ChangeTableRule& statement) {
  using enum ast::ChangeTableRule::Action;
  const std::string_view kind = statement.is_policy ? "policy" : "trigger";
  if (statement.action == kDropIfExists &&
      std::ranges::count(rules, statement.name, &Rule::name) == 0) {
    return editor.send_notice(fmt::format(R"({} "{}" for relation "{}" does not exist, skipping)",
                                          kind, statement.name, table.name));
  }
  Rule rule = extract_rule(rules, statement.name, kind, table);
  if (statement.action == kDrop || statement.action == kDropIfExists) return;
  (statement.action == kRename ? rule.name : rule.comment) = statement.text;
  insert_rule(rules, std::move(rule), kind, table);
}

StoredQuery define_policy_query(CatalogEditor& editor, const TableDefinition& table,
                                const ast::ExpressionPtr& condition) {
  const ast::FromItem item{ast::TableReference{{table.schema, table.name}}};
  const ast::Query query{.body = ast::Select{.from = {std::make_shared<const ast::FromItem>(item)},
                                             .where = condition}};
  StoredQuery stored;
  editor.resolve_under_locks([&](const BindingContext& context) {
    stored = define_view_query(query, context).query;
    return collect_dependencies(stored);
  });
  return stored;
}

void update_partitions(CatalogEditor& editor, const TableDefinition& table) {
  if (!table.is_partitioned()) return;
  for (const auto& child : table.children)
    copy_row_triggers(editor, table, editor.edit_table(child.id, LockMode::kShareRowExclusive));
}

void set_trigger_state(CatalogEditor& editor, const TableDefinition& table,
                       TriggerDefinition& trigger, TriggerState state, bool is_only = false) {
  trigger.state = state;
  if (is_only) return;
  for (const auto& child : table.children) {
    TableDefinition& partition = editor.edit_table(child.id, LockMode::kShareRowExclusive);
    for (TriggerDefinition& copy : partition.triggers) {
      if (copy.parent_id == trigger.id) set_trigger_state(editor, partition, copy, state);
    }
  }
}

void reject_copied_trigger(const TableDefinition& table, const std::string& name, SqlState state) {
  const auto trigger = std::ranges::find(table.triggers, name, &TriggerDefinition::name);
  if (trigger == table.triggers.end() || trigger->parent_id == kNoObject) return;
  throw_formatted_error(state, R"(trigger "{}" of partition "{}" belongs to the partitioned table)",
                        name, table.name);
}

// NEW has no generated values yet when the condition of a BEFORE trigger is evaluated.
void reject_generated_values(const ResolvedExpression& node, const TableDefinition& table,
                             ColumnNumber new_row_number) {
  check_stack_depth();
  const auto* field = node.find_node<resolved::FieldSelection>();
  const auto* row = (field != nullptr ? *node.arguments[0] : node).find_node<resolved::Column>();
  if (row == nullptr) {
    for (const ResolvedPtr& argument : node.arguments) {
      if (argument) reject_generated_values(*argument, table, new_row_number);
    }
  } else if (row->number == new_row_number &&
             (field != nullptr
                  ? table.get_column(field->number).is_generated()
                  : std::ranges::any_of(table.columns, &ColumnDefinition::is_generated))) {
    throw_sql_error(sqlstate::kInvalidObjectDefinition,
                    "BEFORE trigger's WHEN condition cannot reference NEW generated columns");
  }
}

}  // namespace

void check_hierarchy_trigger(const TableDefinition& table, const TriggerDefinition& trigger) {
  if (trigger.is_row_level && trigger.has_transition_table() &&
      (table.is_partitioned() || !table.parent_ids.empty()))
    throw_unsupported("a row trigger with a transition table in a table hierarchy");
}

void copy_row_triggers(CatalogEditor& editor, const TableDefinition& parent,
                       TableDefinition& partition) {
  std::erase_if(partition.triggers, [&](const TriggerDefinition& copy) {
    return copy.parent_id != kNoObject &&
           std::ranges::count(parent.triggers, copy.parent_id, &TriggerDefinition::id) == 0;
  });
  const ColumnMap columns = map_columns(parent, partition);
  for (TriggerDefinition trigger : parent.triggers) {
    if (!trigger.is_row_level) continue;
    const std::string name = trigger.name;
    if (const auto copy =
            std::ranges::find(partition.triggers, trigger.id, &TriggerDefinition::parent_id);
        copy != partition.triggers.end()) {
      trigger = extract_rule(partition.triggers, copy->name, "trigger", partition);
      trigger.name = name;
    } else {
      // The condition reads the fields of the parent's row type by their positions.
      if (!trigger.condition.is_empty() &&
          !std::ranges::equal(list_row_fields(parent), list_row_fields(partition), {},
                              &RecordField::name, &RecordField::name)) {
        throw_unsupported("a trigger with WHEN for a partition whose columns are in another order");
      }
      RowWriter& writer = editor.get_access().get_writer();
      trigger.parent_id = std::exchange(trigger.id, writer.allocate_id());
      if (trigger.constraint_id != kNoObject) trigger.constraint_id = writer.allocate_id();
      trigger.comment.clear();
      for (ColumnNumber& number : trigger.columns) number = columns[number - 1];
    }
    insert_rule(partition.triggers, std::move(trigger), "trigger", partition);
  }
  update_partitions(editor, partition);
}

void create_trigger(CatalogEditor& editor, const ast::CreateTrigger& statement) {
  if (editor.get_context().distribution != nullptr &&
      (statement.events & to_integer(TriggerEvent::kTruncate)) != 0)
    throw_not_distributable("a TRUNCATE trigger");  // Each pair would fire it.
  TableDefinition& table = *edit_relation(editor, statement.table, LockMode::kShareRowExclusive);
  if (table.is_materialized_view()) throw_wrong_kind(table.name, RelationKind::kTable);
  RowWriter& writer = editor.get_access().get_writer();
  TriggerDefinition trigger{.id = writer.allocate_id(),
                            .name = statement.name,
                            .timing = statement.timing,
                            .events = statement.events,
                            .is_row_level = statement.is_row_level,
                            .arguments = statement.arguments,
                            .old_table_name = statement.old_table_name,
                            .new_table_name = statement.new_table_name,
                            .is_deferrable = statement.is_deferrable,
                            .is_initially_deferred = statement.is_initially_deferred};
  check_trigger(trigger, statement, table.kind);
  check_hierarchy_trigger(table, trigger);
  reject_copied_trigger(table, trigger.name, sqlstate::kDuplicateObject);
  if (statement.condition) {
    const TableDefinition rows = make_trigger_rows(table);
    TriggerRows variables(rows, trigger);
    const ScopedAssignment<VariableSource*> use_variables(editor.get_context().variables,
                                                          &variables);
    trigger.condition = editor.define_locked_expression(
        *statement.condition,
        {.construct = "trigger WHEN conditions", .table = &rows, .target_type = TypeId::kBool});
    if (trigger.timing == TriggerTiming::kBefore) {
      reject_generated_values(*decode_expression(trigger.condition), table,
                              rows.get_column("new").number);
    }
  }
  trigger.routine_id = get_trigger_function(statement.function, editor.open_reader());
  for (const std::string& name : statement.column_names) {
    if (std::ranges::count(trigger.columns, table.get_column(name).number) > 0)
      throw_formatted_error(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once",
                            name);
    trigger.columns.push_back(table.get_column(name).number);
  }
  if (statement.is_constraint) {
    check_constraint_name_unused(table, trigger.name);
    trigger.constraint_id = writer.allocate_id();
  }
  const auto old_trigger =
      std::ranges::find(table.triggers, trigger.name, &TriggerDefinition::name);
  if (statement.is_replace && old_trigger != table.triggers.end() &&
      old_trigger->constraint_id == kNoObject) {
    trigger.comment = old_trigger->comment;
    table.triggers.erase(old_trigger);
  }
  insert_rule(table.triggers, std::move(trigger), "trigger", table);
  update_partitions(editor, table);
}

void define_policy(CatalogEditor& editor, const ast::DefinePolicy& statement) {
  TableDefinition& table = editor.edit_table(statement.table, LockMode::kAccessExclusive);
  PolicyDefinition policy =
      statement.is_alter
          ? extract_rule(table.policies, statement.name, "policy", table)
          : PolicyDefinition{editor.get_access().get_writer().allocate_id(), statement.name,
                             statement.command, statement.is_restrictive};
  if (statement.check &&
      (policy.command == PolicyCommand::kSelect || policy.command == PolicyCommand::kDelete))
    throw_sql_error(sqlstate::kSyntaxError, "WITH CHECK cannot be applied to SELECT or DELETE");
  if (statement.filter && policy.command == PolicyCommand::kInsert)
    throw_sql_error(sqlstate::kSyntaxError, "only WITH CHECK expression allowed for INSERT");
  if (statement.filter) policy.filter = define_policy_query(editor, table, statement.filter);
  if (statement.check) policy.check = define_policy_query(editor, table, statement.check);
  if (!statement.roles.empty()) policy.role_ids.clear();
  if (std::ranges::count(statement.roles, ast::RoleName(kPublicRoleName)) == 0) {
    for (const ast::RoleName& name : statement.roles)
      policy.role_ids.push_back(get_role(editor, name).id);
  }
  insert_rule(table.policies, std::move(policy), "policy", table);
}

void change_table_rule(CatalogEditor& editor, const ast::ChangeTableRule& statement) {
  TableDefinition* table =
      edit_relation(editor, statement.table, LockMode::kAccessExclusive,
                    statement.action == ast::ChangeTableRule::Action::kDropIfExists);
  if (table == nullptr) return;
  if (statement.is_policy) return change_rule(editor, *table, table->policies, statement);
  using enum ast::ChangeTableRule::Action;
  if (statement.action != kComment)
    reject_copied_trigger(*table, statement.name,
                          statement.action == kRename ? sqlstate::kFeatureNotSupported
                                                      : sqlstate::kDependentObjectsStillExist);
  change_rule(editor, *table, table->triggers, statement);
  update_partitions(editor, *table);
}

void enable_table_rules(CatalogEditor& editor, const ast::EnableTableRules& statement) {
  const bool affects_readers = statement.has_row_security || statement.forces_row_security;
  TableDefinition* table =
      edit_relation(editor, statement.table,
                    affects_readers ? LockMode::kAccessExclusive : LockMode::kShareRowExclusive,
                    statement.if_exists);
  if (table == nullptr) return;
  if (table->kind != RelationKind::kTable || table->is_materialized_view())
    throw_wrong_kind(table->name, RelationKind::kTable);
  reject_pending_checks(*table, "ALTER TABLE", editor.get_access());
  if (statement.disables_foreign_keys &&
      !(table->foreign_keys.empty() && table->referencing_foreign_keys.empty()))
    throw_unsupported("DISABLE TRIGGER ALL for a table with foreign keys");
  table->has_row_security = statement.has_row_security.value_or(table->has_row_security);
  table->forces_row_security = statement.forces_row_security.value_or(table->forces_row_security);
  for (const auto& [name, state] : statement.trigger_states) {
    if (name.empty()) {
      for (TriggerDefinition& trigger : table->triggers)
        set_trigger_state(editor, *table, trigger, state, statement.table.is_only);
      continue;
    }
    TriggerDefinition trigger = extract_rule(table->triggers, name, "trigger", *table);
    set_trigger_state(editor, *table, trigger, state, statement.table.is_only);
    insert_rule(table->triggers, std::move(trigger), "trigger", *table);
  }
}

}  // namespace holdfast::sql
