#include "sql/binder/table_expressions.h"

#include <fmt/format.h>

#include <utility>

#include "sql/binder/coercion.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/stored_expressions.h"
#include "sql/catalog/enums.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

ExpressionPtr coerce_to_target(BinderState& state, const ExpressionPtr& value,
                               const ExpressionOptions& options, ast::Location location) {
  if (options.target_type == TypeId::kUnspecified) return resolve_unknown_type(state, value);
  if (options.target_column_name.empty() && options.target_modifier == kNoTypeModifier) {
    std::string_view construct = options.construct;
    if (construct == "check constraints") construct = "CHECK";
    if (construct == "index predicates") construct = "WHERE";
    return coerce_argument(state, value, options.target_type, construct, location);
  }
  return coerce_to_column(state, value, {options.target_type, options.target_modifier},
                          options.target_column_name, location);
}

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

void BindingRecord::check_storable() const {
  if (has_user_regtype) throw_unsupported("a regtype literal of an enum type in a definition");
}

StandaloneExpression bind_standalone_expression(const ast::Expression& expression,
                                                const ExpressionOptions& options,
                                                const BindingContext& context) {
  BindingRecord record;
  BindingContext recording_context = context;
  recording_context.record = &record;
  BinderState state{.context = recording_context,
                    .has_exact_float_text = options.construct.starts_with("index") ||
                                            options.construct == "column generation expressions"};
  state.cast_recorder = options.cast_recorder;
  Scope scope{.state = state, .clause = {options.construct}};
  if (options.table != nullptr) {
    const Slot first_slot = allocate_row_slots(state.statement, *options.table, {});
    scope.relations.push_back(make_table_scope(*options.table, {}, first_slot));
  }
  StandaloneExpression result;
  result.expression = coerce_to_target(state, bind_expression(scope, expression), options,
                                       get_start_location(expression));
  if (options.construct != "EXECUTE parameters") record.check_storable();
  result.slot_count = static_cast<Slot>(state.statement.slots.size());
  result.record = std::move(record);
  result.volatility = result.expression->volatility;
  for (const Slot slot : get_slots(*result.expression)) {
    result.referenced_columns.push_back(static_cast<ColumnNumber>(slot + 1));
  }
  return result;
}

ResolvedType resolve_type_name(const ast::TypeName& name, CatalogReader& catalog) {
  return call_with_location(name.location, [&] {
    const TypeId type_id = get_type(name.schema, name.name, catalog);
    return ResolvedType{
        name.is_array ? get_array_type(type_id) : type_id,
        name.modifiers.empty() ? kNoTypeModifier : pack_type_modifier(type_id, name.modifiers)};
  });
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
