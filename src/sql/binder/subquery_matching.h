#pragma once

// Recognizes repeated subqueries, so that a select item can match a key of GROUP BY or DISTINCT.

#include <cstdint>

#include "sql/binder/bound_query.h"

namespace holdfast::sql {

// Returns the Expression::subquery_class of statement.subqueries[index], which has just been bound
// and has allocated the slots from `first_slot` on.
std::uint32_t classify_subquery(BoundStatement& statement, std::uint32_t index, Slot first_slot);

}  // namespace holdfast::sql
