#include "sql/binder/stored_expressions.h"

#include "sql/binder/coercion.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/expression_builder.h"
#include "sql/catalog/index_versions.h"
#include "sql/parser/parser.h"

namespace holdfast::sql {
namespace {

Scope make_row_scope(BinderState& state, const TableDefinition& table, Slot first_slot,
                     std::string_view construct) {
  return {.state = state,
          .relations = {make_table_scope(table, {}, first_slot)},
          .clause = {construct}};
}

}  // namespace

ExpressionPtr bind_column_default(BinderState& state, const ColumnDefinition& column) {
  if (column.is_dropped || column.default_expression.empty()) {
    return make_constant({}, column.type_id, column.type_modifier);
  }
  Scope scope{.state = state, .clause = {"DEFAULT expressions"}};
  return coerce_to_column(state,
                          bind_expression(scope, *parse_expression(column.default_expression)),
                          {column.type_id, column.type_modifier}, column.name, ast::kNoLocation);
}

std::vector<BoundIndex> bind_indexes(BinderState& state, const TableDefinition& table,
                                     Slot first_slot) {
  const ScopedAssignment guard(state.has_exact_float_text, true);
  Scope scope = make_row_scope(state, table, first_slot, "index expressions");
  std::vector<BoundIndex> indexes;
  for (const IndexDefinition& definition : table.indexes) {
    BoundIndex& index = indexes.emplace_back(BoundIndex{.definition = &definition});
    index.is_outdated = is_index_outdated(table, definition, state.context.catalog);
    for (const IndexKey& key : definition.keys) {
      index.keys.push_back(
          key.column_number == 0
              ? resolve_unknown_type(state,
                                     bind_expression(scope, *parse_expression(key.expression)))
              : make_slot(first_slot + static_cast<Slot>(key.column_number - 1), key.type_id));
    }
    if (!definition.predicate.empty()) {
      index.predicate = bind_boolean(scope, *parse_expression(definition.predicate), "WHERE");
    }
    const auto is_stable = [](const ExpressionPtr& expression) {
      return expression && expression->volatility != Volatility::kImmutable;
    };
    index.depends_on_interval_style =
        is_stable(index.predicate) || std::ranges::any_of(index.keys, is_stable);
    index.is_outdated |= index.depends_on_interval_style;
  }
  return indexes;
}

ExpressionList bind_checks(BinderState& state, const TableDefinition& table, Slot first_slot) {
  Scope scope = make_row_scope(state, table, first_slot, "check constraints");
  ExpressionList checks;
  for (const CheckDefinition& check : table.checks) {
    checks.push_back(bind_boolean(scope, *parse_expression(check.expression), "CHECK"));
  }
  return checks;
}

ExpressionList bind_generations(BinderState& state, const TableDefinition& table, Slot first_slot) {
  const ScopedAssignment guard(state.has_exact_float_text, true);
  Scope scope = make_row_scope(state, table, first_slot, "column generation expressions");
  ExpressionList values;
  for (const GeneratedColumn& generated : table.extension->generated_columns) {
    const ColumnDefinition& column = table.get_column(generated.number);
    values.push_back(
        coerce_to_column(state, bind_expression(scope, *parse_expression(generated.expression)),
                         {column.type_id, column.type_modifier}, column.name, ast::kNoLocation));
  }
  return values;
}

}  // namespace holdfast::sql
