#pragma once

#include "sql/execution_context.h"
#include "sql/planner/plan.h"
#include "sql/statement_result.h"

namespace holdfast::sql {

// Runs a plan without parameters to its end, as for CREATE TABLE AS, and returns its row count. It
// does not call RowSink::start_result, and ignores requests to pause. The caller holds the plan's
// table locks.
std::uint64_t run_plan(const StatementPlanPtr& plan, ExecutionContext& context, RowSink& sink);

}  // namespace holdfast::sql
