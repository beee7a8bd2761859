#include "sql/executor/domain_checks.h"

#include <algorithm>

#include "sql/executor/row_format.h"

namespace holdfast::sql {

void check_row_domains(const WritePlan& plan, Evaluator& evaluator, std::span<const Value> old_row,
                       std::span<const Value> new_row,
                       std::span<const ColumnNumber> assigned_columns,
                       GeneratedValues generated_values) {
  if (plan.domain_checks.empty()) return;
  evaluator.load_table_row(new_row);
  auto next_check = plan.domain_checks.begin();
  for (const ColumnDefinition& column : plan.table->columns) {
    if (column.domain_id == kNoObject) continue;
    const ExpressionPtr& check = *next_check++;
    const std::size_t index = get_column_index(column.number);
    if (column.is_generated() && generated_values == GeneratedValues::kAbsent) continue;
    if (old_row.empty() || std::ranges::count(assigned_columns, column.number) > 0 ||
        !new_row[index].is_copy_of(old_row[index]))
      evaluator.evaluate_expression(*check);
  }
}

}  // namespace holdfast::sql
