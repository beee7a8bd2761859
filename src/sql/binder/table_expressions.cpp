#include "sql/binder/table_expressions.h"

#include <fmt/format.h>

#include <utility>

#include "sql/binder/definition_binder.h"
#include "sql/binder/domain_lowering.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/hierarchy_lowering.h"
#include "sql/binder/stored_expressions.h"
#include "sql/catalog/logged_changes.h"
#include "sql/resolver/resolver.h"

namespace holdfast::sql {
namespace {

// Returns `table` itself for its own id, because the catalog may not hold that definition yet.
TablePtr get_related_table(CatalogReader& catalog, const TablePtr& table, ObjectId id) {
  if (id == table->id) return table;
  if (TablePtr related_table = catalog.find_table(id)) return related_table;
  throw_sql_error(sqlstate::kSerializationFailure,
                  fmt::format("could not serialize access due to a concurrent change of the "
                              "foreign keys of table \"{}\"",
                              table->name));
}

void add_partitioning(WritePlan& plan, const TablePtr& table, const BindingContext& context) {
  BinderState state{.context = context};
  ExpressionList keys =
      bind_partition_keys(state, *table, allocate_row_slots(state.statement, *table, {}));
  plan.partitionings.emplace(
      table->id, BoundPartitioning{table, map_columns(*plan.table, *table), std::move(keys),
                                   static_cast<Slot>(state.statement.slots.size()),
                                   PartitionSelector(*table)});
}

void add_ancestor_partitionings(WritePlan& plan, const BindingContext& context) {
  for (const TablePtr& ancestor : list_partition_ancestors(*plan.table, context.catalog))
    add_partitioning(plan, ancestor, context);
}

// A foreign key that references a partitioned table references the rows of its partitions.
void add_ancestor_references(WritePlan& plan, CatalogReader& catalog) {
  for (const TablePtr& ancestor : list_partition_ancestors(*plan.table, catalog)) {
    for (const ForeignKeyReference& reference : ancestor->referencing_foreign_keys) {
      const TablePtr owner = get_related_table(catalog, plan.table, reference.table_id);
      const ForeignKeyDefinition* definition = owner->find_foreign_key(reference.constraint_id);
      // Concurrent DDL has dropped it, so the plan is replaced once it has its locks.
      if (definition == nullptr) continue;
      const auto key = std::make_shared<ForeignKeyDefinition>(*definition);
      for (ColumnNumber& number : key->referenced_columns)
        number = plan.table->get_column(ancestor->get_column(number).name).number;
      plan.referencing_foreign_keys.push_back({key.get(), owner, plan.table, key});
    }
  }
}

WritePlan bind_single_table(TablePtr table, const BindingContext& context) {
  BinderState state{.context = context};
  const Slot first_slot = allocate_row_slots(state.statement, *table, {});
  WritePlan plan{.generations = bind_generations(state, *table, first_slot),
                 .checks = bind_checks(state, *table, first_slot),
                 .indexes = bind_written_indexes(state, *table, first_slot)};
  for (const ColumnDefinition& column : table->columns) {
    const TablePtr owner = find_identity_owner(*table, column, context.catalog);
    plan.defaults.push_back(
        bind_column_default(state, owner ? owner->get_column(column.name) : column));
    if (column.domain_id == kNoObject) continue;
    plan.domain_checks.push_back(bind_domain_checks(
        state, column.domain_id, make_slot(first_slot + column.number - 1, column.type_id)));
  }
  for (const ForeignKeyDefinition& foreign_key : table->foreign_keys) {
    plan.foreign_keys.push_back(
        {&foreign_key, table,
         get_related_table(context.catalog, table, foreign_key.referenced_table_id)});
  }
  for (const ForeignKeyReference& reference : table->referencing_foreign_keys) {
    const TablePtr referencing_table =
        get_related_table(context.catalog, table, reference.table_id);
    plan.referencing_foreign_keys.push_back(
        {referencing_table->find_foreign_key(reference.constraint_id), referencing_table, table});
  }
  plan.slot_count = static_cast<Slot>(state.statement.slots.size());
  plan.may_change_rows_early = std::ranges::any_of(plan.checks, &Expression::is_volatile);
  for (const TriggerDefinition& trigger : table->triggers) {
    if (trigger.state == TriggerState::kDisabled) continue;
    plan.triggers.push_back({&trigger});
    plan.has_triggers = true;
    plan.may_change_rows_early |= trigger.timing == TriggerTiming::kBefore;
    if (trigger.condition.is_empty()) continue;
    const TableDefinition rows = make_trigger_rows(*table);
    const StandaloneExpression condition = bind_stored_expression(
        trigger.condition, {.table = &rows, .target_type = TypeId::kBool}, context);
    plan.triggers.back().condition = condition.expression;
    plan.slot_count = std::max(plan.slot_count, condition.slot_count);
  }
  plan.logging = make_logging_plan(table, context.catalog);
  plan.table = std::move(table);
  add_ancestor_references(plan, context.catalog);
  return plan;
}

}  // namespace

StandaloneExpression bind_standalone_expression(const ast::Expression& expression,
                                                const ExpressionOptions& options,
                                                const BindingContext& context) {
  return lower_standalone_expression(resolve_standalone_expression(expression, options, context),
                                     options, context);
}

WritePlanPtr bind_write_plan(TablePtr table, const BindingContext& context) {
  if (table->is_partitioned()) return bind_hierarchy_write_plan(std::move(table), context);
  WritePlan plan = bind_single_table(std::move(table), context);
  add_ancestor_partitionings(plan, context);
  return std::make_shared<const WritePlan>(std::move(plan));
}

WritePlanPtr bind_hierarchy_write_plan(TablePtr table, const BindingContext& context) {
  WritePlan plan = bind_single_table(std::move(table), context);
  add_ancestor_partitionings(plan, context);
  for (const TablePtr& member : list_hierarchy(plan.table, context.catalog)) {
    context.execution.access.check_interrupts();
    reject_partly_altered_hierarchy(*plan.table, *member, context.execution);
    if (member->is_partitioned()) {
      add_partitioning(plan, member, context);
    } else {
      plan.member_plans[member->id] =
          std::make_shared<const WritePlan>(bind_single_table(member, context));
      plan.has_triggers |= plan.member_plans[member->id]->has_triggers;
      plan.may_change_rows_early |= plan.member_plans[member->id]->may_change_rows_early;
    }
  }
  return std::make_shared<const WritePlan>(std::move(plan));
}

}  // namespace holdfast::sql
