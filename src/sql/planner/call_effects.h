#pragma once

#include "sql/planner/plan.h"

namespace holdfast::sql {

// Adds the effects of the functions that `expression` calls outside its subqueries.
void add_call_effects(const Expression& expression, PlanEffects& effects);

}  // namespace holdfast::sql
