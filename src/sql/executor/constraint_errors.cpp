#include "sql/executor/constraint_errors.h"

#include <fmt/format.h>

#include "sql/catalog/authorizer.h"
#include "sql/executor/row_format.h"
#include "sql/resolved/deparser.h"
#include "sql/types/utf8.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {

std::string describe_value(TypeId type, const Value& value, const ExecutionContext& context) {
  return value.is_null() ? "null" : format_text_value(type, value, context.format_settings);
}

std::string describe_failing_row(const TableDefinition& table, std::span<const Value> row,
                                 const ExecutionContext& context) {
  constexpr std::size_t kMaxFieldSize = 64;
  std::vector<std::string> fields;
  for (const ColumnDefinition& column : table.columns) {
    if (column.is_dropped) continue;
    std::string text =
        describe_value(column.type_id, row[get_column_index(column.number)], context);
    if (text.size() > kMaxFieldSize) text = std::string(truncate_utf8(text, kMaxFieldSize)) + "...";
    fields.push_back(std::move(text));
  }
  if (!can_see_all_rows(context, table)) return {};
  return fmt::format("Failing row contains ({}).", fmt::join(fields, ", "));
}

std::string describe_key(const TableDefinition& table, std::span<const std::string_view> names,
                         std::span<const std::string> texts, const ExecutionContext& context) {
  if (!can_see_all_rows(context, table)) return "Key";
  return fmt::format("Key ({})=({})", fmt::join(names, ", "), fmt::join(texts, ", "));
}

std::string describe_column_key(const TableDefinition& table, std::span<const ColumnNumber> columns,
                                std::span<const Value> values, const ExecutionContext& context) {
  std::vector<std::string_view> names;
  std::vector<std::string> texts;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const ColumnDefinition& column = table.get_column(columns[index]);
    names.emplace_back(column.name);
    texts.push_back(describe_value(column.type_id, values[index], context));
  }
  return describe_key(table, names, texts, context);
}

std::string describe_index_values(const TableDefinition& table, const IndexDefinition& index,
                                  std::span<const Value> values, ExecutionContext& context) {
  std::vector<std::string> names;
  std::vector<std::string> texts;
  CatalogReader catalog(context);
  for (const IndexKey& key : index.keys) {
    names.push_back(key.column_number != 0
                        ? table.get_column(key.column_number).name
                        : format_index_expression(key.expression, table,
                                                  {catalog, context, /*is_pretty=*/true}));
    texts.push_back(describe_value(key.type_id, values[texts.size()], context));
  }
  return describe_key(table, std::vector<std::string_view>(names.begin(), names.end()), texts,
                      context);
}

void throw_table_error(const TableDefinition& table, SqlError error) {
  error.schema_name = table.schema;
  error.table_name = table.name;
  throw SqlException(std::move(error));
}

}  // namespace holdfast::sql
