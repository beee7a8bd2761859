#pragma once

#include "sql/planner/plan.h"

namespace holdfast::sql {

// Adds the effects of the functions that `expression` calls outside its subqueries.
void add_call_effects(const Expression& expression, PlanEffects& effects);

// A routine can show its arguments in a notice or in any error, so it must not get a row that the
// statement would not give it. This ignores the calls inside subqueries.
bool may_pass_row_to_routine(const Expression& expression);

}  // namespace holdfast::sql
