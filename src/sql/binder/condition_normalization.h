#pragma once

#include "sql/binder/expression.h"

namespace holdfast::sql {

// Returns a condition that is true for the same rows. Its strict calls have no NULL constant as an
// argument, NOT is applied to the comparisons, and no operand of AND or OR is a constant.
ExpressionPtr normalize_condition(const ExpressionPtr& condition);

}  // namespace holdfast::sql
