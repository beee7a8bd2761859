#pragma once

#include <span>

#include "sql/binder/table_expressions.h"
#include "sql/executor/evaluator.h"

namespace holdfast::sql {

enum class GeneratedValues : std::uint8_t { kAbsent, kComputed };

// Throws 23502 or 23514 if a value of `new_row` violates the domain of its column. An update, which
// has an `old_row`, tests only the columns that it assigns or changes: the others may violate a
// constraint that is NOT VALID. `evaluator` has the slots of `plan`.
void check_row_domains(const WritePlan& plan, Evaluator& evaluator, std::span<const Value> old_row,
                       std::span<const Value> new_row,
                       std::span<const ColumnNumber> assigned_columns,
                       GeneratedValues generated_values);

}  // namespace holdfast::sql
