#pragma once

// Equal values need not be identical: 2.5 and 2.50, or 'a' and 'a ' as char(n).

#include "sql/planner/plan.h"

namespace holdfast::sql {

// Returns true only if `condition` has one result for all rows that are equal in `columns`.
bool treats_equal_rows_alike(const Expression& condition, const std::vector<TypedSlot>& columns);

}  // namespace holdfast::sql
