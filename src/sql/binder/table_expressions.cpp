#include "sql/binder/table_expressions.h"

#include <fmt/format.h>

#include <utility>

#include "sql/binder/stored_expressions.h"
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

}  // namespace

StandaloneExpression bind_standalone_expression(const ast::Expression& expression,
                                                const ExpressionOptions& options,
                                                const BindingContext& context) {
  return lower_standalone_expression(resolve_standalone_expression(expression, options, context),
                                     options, context);
}

WritePlanPtr bind_write_plan(TablePtr table, const BindingContext& context) {
  BinderState state{.context = context};
  const Slot first_slot = allocate_row_slots(state.statement, *table, {});
  WritePlan plan{.generations = bind_generations(state, *table, first_slot),
                 .checks = bind_checks(state, *table, first_slot),
                 .indexes = bind_indexes(state, *table, first_slot)};
  for (const ColumnDefinition& column : table->columns) {
    plan.defaults.push_back(bind_column_default(state, column));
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
  plan.table = std::move(table);
  return std::make_shared<const WritePlan>(std::move(plan));
}

}  // namespace holdfast::sql
