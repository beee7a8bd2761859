#pragma once

#include "sql/cache/plan_cache.h"

namespace holdfast::sql {

// The parts of SqlProcessor::execute_statement() that the statements of routines share. Their
// caller owns the plans and has chosen the view.

// Returns whether `syntax` has a plan. Precondition: it is no session command without a query.
bool has_query(const ast::Statement& syntax);
bool is_call_without_result(const ast::Statement& syntax, const StatementPlan& plan);

// Checks privileges, takes table locks and runs `plan`. Returns nothing if the catalog has changed,
// so that the plan must be replaced. See StepOptions for `max_row_count`.
std::optional<ExecutionResult> run_nested_plan(PreparedPlan& plan, const ast::Statement& syntax,
                                               std::span<const Value> parameters,
                                               std::uint64_t max_row_count,
                                               ExecutionContext& context, RowSink& sink);

// For a statement without a query, other than COPY.
ExecutionResult run_nested_utility(const StatementData& statement, ExecutionContext& context);

}  // namespace holdfast::sql
