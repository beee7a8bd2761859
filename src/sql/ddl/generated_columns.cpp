#include "sql/ddl/generated_columns.h"

#include <fmt/format.h>

#include <utility>

#include "sql/binder/definition_binder.h"
#include "sql/resolved/dependencies.h"
#include "sql/resolved/tree_encoding.h"

namespace holdfast::sql {
namespace {

ExpressionOptions make_binding_options(const TableDefinition& table, ColumnNumber number) {
  const ColumnDefinition& column = table.get_column(number);
  return {.construct = "column generation expressions",
          .table = &table,
          .target_type = column.type_id,
          .target_modifier = column.type_modifier,
          .target_column_name = column.name};
}

[[noreturn]] void throw_generated_input(const ColumnDefinition& column) {
  throw_sql_error(sqlstate::kInvalidObjectDefinition,
                  fmt::format("cannot use generated column \"{}\" in column generation expression",
                              column.name));
}

}  // namespace

void add_generation(CatalogEditor& editor, TableDefinition& table, ColumnNumber number,
                    const ast::Expression& expression) {
  ColumnDefinition& column = table.get_column(number);
  column.generation_expression =
      editor.define_locked_expression(expression, make_binding_options(table, number));
  column.default_id = editor.get_access().get_writer().allocate_id();
  for (const auto& [table_id, input_number] :
       collect_dependencies(column.generation_expression, table.id).columns) {
    if (table.get_column(input_number).is_generated())
      throw_generated_input(table.get_column(input_number));
  }
  if (!find_dependent_columns(table, number).empty()) throw_generated_input(column);
  bind_generation(editor, table, number);
}

StandaloneExpression bind_generation(CatalogEditor& editor, const TableDefinition& table,
                                     ColumnNumber number) {
  const StoredExpression& expression = table.get_column(number).generation_expression;
  if (expression.refusal) throw_refusal(*expression.refusal);
  const ExpressionOptions options = make_binding_options(table, number);
  const BindingContext context = editor.open_binding_context();
  if (bind_stored_expression(expression, {options.construct, &table}, context).volatility !=
      Volatility::kImmutable) {
    throw_sql_error(sqlstate::kInvalidObjectDefinition, "generation expression is not immutable");
  }
  StandaloneExpression bound = bind_stored_expression(expression, options, context);
  // Every update computes the column again, so such a cast could change it with the session.
  if (bound.volatility != Volatility::kImmutable) {
    throw_unsupported("a generated column whose cast to the column's type is not immutable");
  }
  return bound;
}

bool remove_generation(TableDefinition& table, ColumnNumber number) {
  return !std::exchange(table.get_column(number).generation_expression, {}).is_empty();
}

std::vector<ColumnNumber> find_dependent_columns(const TableDefinition& table,
                                                 ColumnNumber number) {
  std::vector<ColumnNumber> numbers;
  for (const ColumnDefinition& column : table.columns) {
    if (collect_dependencies(column.generation_expression, table.id)
            .columns.contains({table.id, number})) {
      numbers.push_back(column.number);
    }
  }
  return numbers;
}

}  // namespace holdfast::sql
