#pragma once

// Ranges of a column that contain every row which passes a condition. The condition must still be
// evaluated.

#include <vector>

#include "sql/binder/expression_analysis.h"

namespace holdfast::sql {

// The internal functions that the bounds call.
std::vector<const Function*> list_bound_functions();

// Returns the bounds of `key` that `key LIKE pattern` implies.
std::vector<KeyComparison> find_pattern_bounds(const ExpressionPtr& key,
                                               const ExpressionPtr& pattern);

// If the operand of `comparison` is a date or a timestamp that is cast to a wider type, as in
// `timestamp_column < now()`, returns bounds of the value before the cast.
std::vector<KeyComparison> find_time_cast_bounds(const KeyComparison& comparison);

}  // namespace holdfast::sql
