#pragma once

// Lowers the trees in a table's definition. The table's columns are in consecutive slots from
// `first_slot`. An expression with a Refusal becomes a call that fails when it is evaluated.

#include <vector>

#include "sql/binder/scope.h"

namespace holdfast::sql {

// Returns the internal function that such a call uses.
const Function& get_refusal_function();

// Decodes `expression`, and applies the cast that bind_stored_expression() describes.
ResolvedPtr decode_with_cast(const StoredExpression& expression, const ExpressionOptions& options,
                             const BindingContext& context);
StandaloneExpression lower_standalone_expression(const ResolvedPtr& expression,
                                                 const ExpressionOptions& options,
                                                 const BindingContext& context);

// Returns a NULL constant if the column has no default.
ExpressionPtr bind_column_default(BinderState& state, const ColumnDefinition& column);
std::vector<BoundIndex> bind_indexes(BinderState& state, const TableDefinition& table,
                                     Slot first_slot);
// Like bind_indexes(), with the expressions from which a writer computes the entries.
std::vector<BoundIndex> bind_written_indexes(BinderState& state, const TableDefinition& table,
                                             Slot first_slot);
std::vector<BoundGeneration> bind_generations(BinderState& state, const TableDefinition& table,
                                              Slot first_slot);
ExpressionList bind_partition_keys(BinderState& state, const TableDefinition& table,
                                   Slot first_slot);
ExpressionList bind_checks(BinderState& state, const TableDefinition& table, Slot first_slot);

}  // namespace holdfast::sql
