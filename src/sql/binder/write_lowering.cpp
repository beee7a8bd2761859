#include "sql/binder/write_lowering.h"

#include <algorithm>
#include <utility>

#include "common/fiber.h"
#include "sql/binder/copied_domain_values.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/expression_lowering.h"
#include "sql/binder/from_lowering.h"
#include "sql/binder/hierarchy_lowering.h"
#include "sql/binder/implication.h"
#include "sql/binder/select_lowering.h"
#include "sql/binder/stored_expressions.h"
#include "sql/binder/write_target.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/routines.h"
#include "sql/resolved/row_types.h"
#include "sql/resolved/tree_walk.h"

namespace holdfast::sql {
namespace {

// Allocates the row that later references to the target read.
Slot allocate_target_row(Scope& scope, const TableDefinition& table) {
  const Slot slot =
      allocate_row_slots(scope.state.statement, table, scope.source->relations[0].alias);
  scope.write_target->bind_row(0, slot);
  return slot;
}

// `number` is that of a column of the written relation.
ExpressionPtr get_written_default(Scope& scope, ColumnNumber number) {
  ExpressionPtr& value = scope.column_defaults[static_cast<std::size_t>(number - 1)];
  if (value != nullptr) return value;
  const TableDefinition& table = *scope.write_target->get_written_table();
  const ColumnDefinition& source = scope.write_target->find_default_source(number);
  const TablePtr owner = &source == &table.get_column(number)
                             ? find_identity_owner(table, source, scope.state.context.catalog)
                             : nullptr;
  return value = bind_column_default(scope.state, owner ? owner->get_column(source.name) : source);
}

PrivilegeSet get_insert_privileges(const ResolvedQuery& query, const resolved::Insert& insert) {
  const std::optional<resolved::OnConflict>& clause = insert.on_conflict;
  if (clause && clause->is_update) return kInsertPrivilege | kUpdatePrivilege | kSelectPrivilege;
  const bool has_conflict_target =
      clause && (!clause->index_keys.empty() || clause->constraint_index_id != kNoObject);
  const bool reads_new_row =
      std::ranges::any_of(query.outputs, [](const resolved::OutputColumn& output) {
        return compute_properties(*output.value).has_local_column;
      });
  return reads_new_row || has_conflict_target ? kInsertPrivilege | kSelectPrivilege
                                              : kInsertPrivilege;
}

// Only a view can give a column two names.
[[noreturn]] void throw_repeated_assignment() {
  throw_sql_error(sqlstate::kSyntaxError,
                  "multiple assignments to the same column of a view's table");
}

std::vector<ColumnAssignment> lower_assignments(Scope& scope,
                                                const std::vector<resolved::Assignment>& items) {
  std::vector<ColumnAssignment> assignments;
  for (const resolved::Assignment& item : items) {
    const ExpressionPtr subquery = lower_expression(scope, item.row);
    const ExpressionPtr record =
        subquery ? make_slot_like(scope.state.statement.allocate_slot(), *subquery) : nullptr;
    for (const resolved::ColumnValue& column : item.values) {
      assignments.push_back({scope.write_target->map_assigned_column(column),
                             lower_with_operands(scope, column.value, {&record, 1})});
    }
    if (subquery == nullptr) continue;
    // Assignments are evaluated in column order, so the row's first column runs the subquery.
    const auto first =
        std::ranges::min_element(assignments.end() - std::ssize(item.values), assignments.end(), {},
                                 &ColumnAssignment::column_number);
    first->value = make_let(record->index, subquery, first->value);
  }
  std::ranges::sort(assignments, {}, &ColumnAssignment::column_number);
  if (std::ranges::adjacent_find(assignments, {}, &ColumnAssignment::column_number) !=
      assignments.end())
    throw_repeated_assignment();
  return assignments;
}

// Returns a value for each column of the written relation.
ExpressionList lower_new_row(Scope& scope, const resolved::Insert& source) {
  const TableDefinition& table = *scope.write_target->get_written_table();
  scope.write_target->reject_computed_defaults();
  ExpressionList values(table.columns.size());
  for (const resolved::ColumnValue& column : source.values) {
    const ColumnNumber number = scope.write_target->map_assigned_column(column, source.overriding);
    if (source.overriding == ast::Insert::Overriding::kUserValue &&
        get_identity_kind(table, table.get_column(number), scope.state.context.catalog) !=
            IdentityKind::kNone)
      continue;
    if (values[number - 1] != nullptr) throw_repeated_assignment();
    values[number - 1] = lower_expression(scope, column.value);
  }
  for (const ColumnDefinition& column : table.columns) {
    ExpressionPtr& value = values[column.number - 1];
    if (value == nullptr) value = get_written_default(scope, column.number);
  }
  return values;
}

MergeAction lower_merge_clause(Scope& scope, WriteTarget& target, const MergeNode& node,
                               const resolved::MergeClause& clause) {
  MergeAction action{clause.is_matched, lower_expression(scope, clause.condition)};
  if (std::holds_alternative<std::monostate>(clause.action)) return action;
  const auto* insert = std::get_if<resolved::Insert>(&clause.action);
  const auto* update = std::get_if<resolved::Update>(&clause.action);
  const auto [event, privilege, command] =
      insert != nullptr
          ? std::tuple(TriggerEvent::kInsert, kInsertPrivilege, PolicyCommand::kInsert)
      : update != nullptr
          ? std::tuple(TriggerEvent::kUpdate, kUpdatePrivilege, PolicyCommand::kUpdate)
          : std::tuple(TriggerEvent::kDelete, kDeletePrivilege, PolicyCommand::kDelete);
  action.event = event;
  target.start_merge_action(event);
  target.require_access(privilege);
  if (insert != nullptr) {
    for (ExpressionPtr& value : lower_new_row(scope, *insert))
      action.assignments.push_back(
          {static_cast<ColumnNumber>(action.assignments.size() + 1), std::move(value)});
  } else {
    action.old_row_check = target.lower_row_check(node.old_row_slot, command, PolicyClause::kUsing);
    if (update == nullptr) return action;
    action.assignments = lower_assignments(scope, update->assignments);
  }
  ExpressionList checks = {
      target.lower_row_check(node.new_row_slot, command, PolicyClause::kWithCheck),
      target.lower_check_options(node.new_row_slot)};
  std::erase(checks, nullptr);
  action.row_check = make_condition(checks);
  return action;
}

// Assigning a column that a foreign key could reference needs the stronger lock.
LockMode get_upsert_lock_mode(const TableDefinition& table,
                              const std::vector<ColumnAssignment>& assignments) {
  for (const IndexDefinition& index : table.indexes) {
    if (!index.can_be_referenced()) continue;
    for (const ColumnAssignment& assignment : assignments) {
      if (std::ranges::count(index.keys, assignment.column_number, &IndexKey::column_number) > 0) {
        return LockMode::kForUpdate;
      }
    }
  }
  return LockMode::kForNoKeyUpdate;
}

// Lowers an UPDATE or a DELETE that an INSTEAD OF trigger replaces.
void lower_replaced_write(Scope& scope, Slot old_row_slot,
                          const std::vector<ColumnAssignment>& assignments) {
  const TablePtr& view = scope.write_target->get_written_table();
  InsertNode node{.write_plan = bind_write_plan(view, scope.state.context),
                  .values = make_row_values(*view, old_row_slot),
                  .replaced_event = scope.write_target->get_event()};
  node.old_values = node.values;
  for (const ColumnAssignment& assignment : assignments) {
    node.values[assignment.column_number - 1] = assignment.value;
    node.assigned_columns.push_back(assignment.column_number);
  }
  node.new_row_slot = allocate_target_row(scope, *view);
  lower_outputs(scope);
  if (node.replaced_event == TriggerEvent::kUpdate)
    scope.query->written_row_check = scope.write_target->lower_check_options(node.new_row_slot);
  scope.query->write = std::move(node);
}

WritePlanPtr bind_target_plan(Scope& scope, const TableRelation& target) {
  require_member_locks(scope.state.statement, target, LockMode::kRowExclusive);
  return (target.members.empty() ? bind_write_plan : bind_hierarchy_write_plan)(
      target.table, scope.state.context);
}

// Returns the positions of the unique indexes of `table` that have `index_keys`, or else all.
std::vector<std::size_t> find_matching_indexes(Scope& scope, const TableDefinition& table,
                                               const ResolvedList& index_keys,
                                               const ResolvedPtr& index_predicate) {
  const ScopedAssignment settings_guard(scope.state.ignores_session_settings, true);
  const ScopedAssignment literal_guard(scope.state.folds_session_literals, true);
  const bool folds_parameters = std::exchange(scope.state.folds_parameters, false);
  const ExpressionList keys = lower_expressions(scope, index_keys);
  scope.state.folds_parameters = folds_parameters;
  // Only with folded constants does a key have the shape of the stored expression.
  for (const ExpressionPtr& key : keys) require_constant_literals(*key);
  ExpressionList conditions;
  lower_conjuncts(scope, index_predicate, conditions);
  const auto is_subset = [](const ExpressionList& subset, const ExpressionList& superset) {
    return std::ranges::all_of(
        subset, [&](const ExpressionPtr& key) { return contains_expression(superset, key); });
  };

  std::vector<std::size_t> arbiters;
  const std::vector<BoundIndex> indexes =
      bind_indexes(scope.state, table, scope.relations[0].first_slot);
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    const BoundIndex& index = indexes[position];
    const bool is_match =
        keys.empty() ||
        (is_subset(keys, index.keys) && is_subset(index.keys, keys) &&
         (index.predicate == nullptr || is_arbiter_predicate_implied(index.predicate, conditions)));
    const bool can_be_inferred = index.definition->is_declared_unique() ||
                                 (keys.empty() && index.definition->has_exclusion());
    if (can_be_inferred && is_match &&
        is_index_complete(table, *index.definition, scope.state.context.catalog))
      arbiters.push_back(position);
  }
  return arbiters;
}

// Returns the parameters whose values can decide whether `predicate` implies that of an index.
std::vector<std::uint32_t> list_deciding_parameters(const TableDefinition& table,
                                                    const ResolvedPtr& predicate) {
  std::vector<std::uint32_t> indexes;
  if (predicate == nullptr || std::ranges::none_of(table.indexes, [](const IndexDefinition& index) {
        return index.is_declared_unique() && !index.predicate.is_empty();
      }))
    return indexes;
  visit_nodes(*predicate, {[&](const ResolvedExpression& node, EnclosingQueries /*queries*/) {
    if (const auto* parameter = node.find_node<resolved::Parameter>())
      indexes.push_back(parameter->index);
  }});
  return indexes;
}

// Returns `expression`, which may be null, with base types for its polymorphic routine calls.
ResolvedPtr remove_input_domains(const ResolvedPtr& expression, CatalogReader& catalog) {
  if (expression == nullptr) return nullptr;
  check_stack_depth();
  ResolvedExpression result = *expression;
  for (ResolvedPtr& argument : result.arguments) argument = remove_input_domains(argument, catalog);
  if (auto* call = std::get_if<resolved::RoutineCall>(&result.node);
      call != nullptr && !call->input_domain_ids.empty()) {
    call->input_domain_ids.clear();
    result.type.domain_id = get_called_routine(*call, catalog)->result_domain_id;
  }
  return std::make_shared<const ResolvedExpression>(std::move(result));
}

std::vector<std::size_t> infer_arbiter_indexes(Scope& scope, const TableDefinition& table,
                                               const resolved::OnConflict& clause) {
  if (clause.constraint_index_id != kNoObject) {
    return {static_cast<std::size_t>(table.find_index(clause.constraint_index_id) -
                                     table.indexes.data())};
  }
  BinderState& state = scope.state;
  const std::vector<std::uint32_t> parameters =
      list_deciding_parameters(table, clause.index_predicate);
  std::ranges::copy(parameters, std::back_inserter(state.folded_parameter_indexes));
  if (!parameters.empty() &&
      (!state.parameter_values || state.parameter_values->size() < state.parameter_types.size()))
    return {};
  const ScopedAssignment fold_parameters(state.folds_parameters, !parameters.empty());
  std::vector<std::size_t> arbiters =
      find_matching_indexes(scope, table, clause.index_keys, clause.index_predicate);
  if (!arbiters.empty() || clause.index_keys.empty()) return arbiters;
  // An upgrade may have given the index COLLATE "C".
  ResolvedList ascii_keys = clause.index_keys;
  for (ResolvedPtr& key : ascii_keys) key = apply_ascii_locale(key);
  arbiters =
      find_matching_indexes(scope, table, ascii_keys, apply_ascii_locale(clause.index_predicate));
  if (!arbiters.empty()) return arbiters;
  // The calls in an index of an earlier release have no RoutineCall::input_domain_ids.
  CatalogReader& catalog = state.context.catalog;
  ResolvedList base_keys = clause.index_keys;
  for (ResolvedPtr& key : base_keys) key = remove_input_domains(key, catalog);
  arbiters = find_matching_indexes(scope, table, base_keys,
                                   remove_input_domains(clause.index_predicate, catalog));
  if (!arbiters.empty()) return arbiters;
  throw_sql_error(
      sqlstate::kInvalidColumnReference,
      "there is no unique or exclusion constraint matching the ON CONFLICT specification");
}

ConflictAction lower_conflict_clause(Scope& scope, const TableDefinition& table,
                                     const resolved::OnConflict& clause) {
  ConflictAction action{
      .is_update = clause.is_update,
      .excluded_row_slot = allocate_row_slots(scope.state.statement, table, "excluded"),
      .existing_row_slot = allocate_target_row(scope, table)};
  action.arbiter_indexes = infer_arbiter_indexes(scope, table, clause);
  for (const std::size_t position : action.arbiter_indexes) {
    const IndexDefinition& index = table.indexes[position];
    if (!is_index_complete(table, index, scope.state.context.catalog)) {
      throw_sql_error(sqlstate::kInvalidColumnReference,
                      "a partition lacks the constraint \"" + index.name + "\"");
    }
    if (index.is_deferrable) {
      throw_sql_error(sqlstate::kObjectNotInPrerequisiteState,
                      "ON CONFLICT does not support deferrable unique constraints/exclusion "
                      "constraints as arbiters");
    }
    if (index.has_exclusion() && clause.is_update) {
      throw_sql_error(sqlstate::kWrongObjectType,
                      "ON CONFLICT DO UPDATE not supported with exclusion constraints");
    }
  }
  // Each partition then uses all of its own indexes.
  if (table.is_partitioned() && clause.index_keys.empty() &&
      clause.constraint_index_id == kNoObject)
    action.arbiter_indexes.clear();
  if (!clause.is_update) return action;

  scope.write_target->bind_row(clause.excluded_relation_index, action.excluded_row_slot);
  action.existing_row_check = scope.write_target->lower_row_check(
      action.existing_row_slot, PolicyCommand::kUpdate, PolicyClause::kUsing);
  action.assignments = lower_assignments(scope, clause.assignments);
  action.lock_mode = get_upsert_lock_mode(table, action.assignments);
  ExpressionList conditions;
  lower_conjuncts(scope, clause.condition, conditions);
  action.condition = make_condition(conditions);
  return action;
}

}  // namespace

void lower_write(Scope& scope, const resolved::Insert& source) {
  const WriteTarget write_target(scope);
  write_target.require_access(get_insert_privileges(*scope.source, source));
  const TablePtr& table = write_target.get_written_table();
  InsertNode insert{.write_plan = bind_write_plan(table, scope.state.context)};
  if (table->kind == RelationKind::kView) insert.replaced_event = TriggerEvent::kInsert;
  if (!scope.source->from.empty()) scope.query->from = lower_relation(scope, scope.source->from[0]);
  insert.values = lower_new_row(scope, source);
  // DO UPDATE uses the same plan for other values.
  if (!source.on_conflict || !source.on_conflict->is_update) {
    insert.write_plan = omit_checks_of_copied_values(
        insert.write_plan, *scope.source, source.values, write_target, scope.state.context.catalog);
  }
  if (source.on_conflict)
    insert.on_conflict = lower_conflict_clause(scope, *table, *source.on_conflict);
  insert.new_row_slot = allocate_target_row(scope, *table);
  insert.row_check = write_target.lower_row_check(insert.new_row_slot, PolicyCommand::kInsert,
                                                  PolicyClause::kWithCheck);
  if (insert.on_conflict && insert.on_conflict->is_update) {
    insert.on_conflict->row_check = write_target.lower_row_check(
        insert.new_row_slot, PolicyCommand::kUpdate, PolicyClause::kWithCheck);
  }
  lower_outputs(scope);
  scope.query->written_row_check = write_target.lower_check_options(insert.new_row_slot);
  scope.query->write = std::move(insert);
}

void lower_write(Scope& scope, const resolved::Update& source) {
  const WriteTarget write_target(scope);
  write_target.require_access(kUpdatePrivilege | kSelectPrivilege);
  const Slot old_row_slot = write_target.lower_old_rows();
  if (write_target.get_written_table()->kind == RelationKind::kView)
    return lower_replaced_write(scope, old_row_slot, lower_assignments(scope, source.assignments));
  auto& target = std::get<TableRelation>(scope.relations[0].relation->node);
  UpdateNode update{.write_plan = bind_target_plan(scope, target),
                    .key_slot = target.get_key_slot(),
                    .old_row_slot = target.first_slot,
                    .assignments = lower_assignments(scope, source.assignments)};
  if (!update.write_plan->domain_checks.empty()) {
    std::vector<resolved::ColumnValue> values;
    for (const resolved::Assignment& item : source.assignments)
      values.insert(values.end(), item.values.begin(), item.values.end());
    update.write_plan = omit_checks_of_copied_values(update.write_plan, *scope.source, values,
                                                     write_target, scope.state.context.catalog);
  }
  // TableWriter takes the stronger lock only if a key really changes, since ORMs assign every
  // column.
  target.lock = RowLock{LockMode::kForNoKeyUpdate};
  update.new_row_slot = allocate_target_row(scope, *target.table);
  update.row_check = write_target.lower_row_check(update.new_row_slot, PolicyCommand::kUpdate,
                                                  PolicyClause::kWithCheck);
  lower_outputs(scope);
  scope.query->written_row_check = write_target.lower_check_options(update.new_row_slot);
  scope.query->write = std::move(update);
}

void lower_write(Scope& scope, const resolved::Delete& /*source*/) {
  const WriteTarget write_target(scope);
  write_target.require_access(kDeletePrivilege | kSelectPrivilege);
  const Slot old_row_slot = write_target.lower_old_rows();
  if (write_target.get_written_table()->kind == RelationKind::kView)
    return lower_replaced_write(scope, old_row_slot, {});
  auto& target = std::get<TableRelation>(scope.relations[0].relation->node);
  target.lock = RowLock{LockMode::kForUpdate};
  lower_outputs(scope);
  scope.query->write = DeleteNode{.write_plan = bind_target_plan(scope, target),
                                  .key_slot = target.get_key_slot(),
                                  .old_row_slot = target.first_slot};
}

void lower_write(Scope& scope, const resolved::Merge& source) {
  WriteTarget write_target(scope);
  write_target.require_access(kSelectPrivilege);
  const Slot joined_row_slot = write_target.lower_old_rows();
  BoundQuery& query = *scope.query;
  auto& target = std::get<TableRelation>(scope.relations[0].relation->node);
  target.lock = RowLock{LockMode::kForNoKeyUpdate};
  target.is_merge_target = true;
  if (!std::ranges::all_of(source.clauses, &resolved::MergeClause::is_matched)) {
    const std::vector<RelationPtr>& inputs = std::get<InnerJoin>(query.from->node).inputs;
    query.from = make_relation(
        OuterJoin{JoinKind::kLeft, inputs[1], inputs[0], std::exchange(query.conditions, {})});
  }
  MergeNode node{.write_plan = bind_target_plan(scope, target),
                 .key = make_slot(target.get_key_slot(), TypeId::kBytea),
                 .joined_values = make_row_values(*target.table, joined_row_slot),
                 .old_row_slot = allocate_target_row(scope, *target.table),
                 .new_row_slot = allocate_row_slots(scope.state.statement, *target.table, {})};
  node.recheck = make_condition(write_target.lower_conditions(node.old_row_slot));
  for (const resolved::MergeClause& clause : source.clauses)
    node.actions.push_back(lower_merge_clause(scope, write_target, node, clause));
  query.write = std::move(node);
}

ExpressionPtr get_column_default(Scope& scope, ColumnNumber number) {
  const WriteTarget& target = *scope.write_target;
  const ColumnDefinition& column =
      target.get_written_table()->get_column(target.map_column(number));
  // As in PostgreSQL, only an INSERT into a view uses the table's default.
  if (target.has_updatable_view() && target.get_event() == TriggerEvent::kUpdate)
    return bind_column_default(scope.state, target.get_named_relation().get_column(number));
  return get_written_default(scope, column.number);
}

}  // namespace holdfast::sql
