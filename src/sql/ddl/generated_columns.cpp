#include "sql/ddl/generated_columns.h"
#include <fmt/format.h>
#include <algorithm>
#include "sql/parser/parser.h"
#include "sql/system_catalog/definition_text.h"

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

}  // namespace

void add_generation(CatalogEditor& editor, TableDefinition& table, ColumnNumber number,
                    const ast::Expression& expression) {
  const StandaloneExpression bound = bind_standalone_expression(
      expression, make_binding_options(table, number), editor.open_binding_context());
  table.get_column(number).default_id = editor.get_access().allocate_id();
  table.extension->generated_columns.push_back(
      {number, editor.store_expression(expression, bound.record), bound.referenced_columns});
  for (const GeneratedColumn& column : table.extension->generated_columns) {
    if (find_dependent_columns(table, column.number).empty()) continue;
    throw_sql_error(
        sqlstate::kInvalidObjectDefinition,
        fmt::format("cannot use generated column \"{}\" in column generation expression",
                    table.get_column(column.number).name));
  }
  bind_generation(editor, table, number);
}

StandaloneExpression bind_generation(CatalogEditor& editor, const TableDefinition& table,
                                     ColumnNumber number) {
  const ast::ExpressionPtr expression =
      parse_expression(table.find_generated_column(number)->expression);
  const ExpressionOptions options = make_binding_options(table, number);
  const BindingContext context = editor.open_binding_context();
  if (bind_standalone_expression(*expression, {options.construct, &table}, context).volatility !=
      Volatility::kImmutable) {
    throw_sql_error(sqlstate::kInvalidObjectDefinition, "generation expression is not immutable");
  }
  StandaloneExpression bound = bind_standalone_expression(*expression, options, context);
  // Every update computes the column again, so such a cast could change it with the session.
  if (bound.volatility != Volatility::kImmutable) {
    throw_unsupported("a generated column whose cast to the column's type is not immutable");
  }
  return bound;
}

bool remove_generation(TableDefinition& table, ColumnNumber number) {
  return std::erase_if(table.extension->generated_columns,
                       [&](const GeneratedColumn& column) { return column.number == number; }) > 0;
}

std::vector<ColumnNumber> find_dependent_columns(const TableDefinition& table,
                                                 ColumnNumber number) {
  std::vector<ColumnNumber> numbers;
  for (const GeneratedColumn& column : table.extension->generated_columns) {
    if (std::ranges::count(column.referenced_columns, number) > 0) numbers.push_back(column.number);
  }
  return numbers;
}

}  // namespace holdfast::sql
