#pragma once

#include "sql/binder/expression.h"

namespace holdfast::sql {

// Returns whether `predicate`, that of a partial index, is provably true for each row that passes
// all of `conditions`. The literals of conditions on the predicate's columns become constants.
bool is_predicate_implied(const ExpressionPtr& predicate, const ExpressionList& conditions);
// For the target of ON CONFLICT, which fails without a proof. Also tries normalize_condition().
bool is_arbiter_predicate_implied(const ExpressionPtr& predicate, const ExpressionList& conditions);

}  // namespace holdfast::sql
