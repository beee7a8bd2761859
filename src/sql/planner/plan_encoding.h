#pragma once

// The form in which an open query mirrors its plan. It is self-contained: it includes the
// definitions of the plan's tables, and names functions by their ids. Only the same program can
// decode it, so it is never stored on disk.
//
// The fields of plan.h are encoded by reflection, so a new one needs no code here unless it is a
// pointer. Cost estimates and the binder's fields of an Expression are omitted.

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "sql/planner/plan.h"

namespace holdfast::sql {

// Both call `check_interrupts` for each expression. Precondition: plan.can_pause.
std::string encode_plan(const StatementPlan& plan, absl::FunctionRef<void()> check_interrupts);
// Like the readers of stored rows, it trusts its input.
StatementPlanPtr decode_plan(std::string_view bytes, absl::FunctionRef<void()> check_interrupts);

}  // namespace holdfast::sql
