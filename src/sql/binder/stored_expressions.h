#pragma once

// Binds the SQL text in a table's definition. The table's columns are in consecutive slots from
// `first_slot`.

#include <vector>

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

// Returns a NULL constant if the column has no default.
ExpressionPtr bind_column_default(BinderState& state, const ColumnDefinition& column);
std::vector<BoundIndex> bind_indexes(BinderState& state, const TableDefinition& table,
                                     Slot first_slot);
ExpressionList bind_generations(BinderState& state, const TableDefinition& table, Slot first_slot);
ExpressionList bind_checks(BinderState& state, const TableDefinition& table, Slot first_slot);

}  // namespace holdfast::sql
