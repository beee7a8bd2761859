#pragma once

// PostgreSQL compares a date, a timestamp and a timestamptz directly, even if one operand is
// outside the range of the other's type. The resolver casts one operand instead, so that cast is
// lowered to a saturating cast, which cannot overflow. Only a comparison may read its result.

#include <vector>

#include "sql/binder/scope.h"

namespace holdfast::sql {

// Lowers an argument of a call of `function`, which need not be a comparison.
ExpressionPtr lower_operand(Scope& scope, const Function& function, const ResolvedPtr& operand);
ExpressionList lower_operands(Scope& scope, const Function& function, const ResolvedList& operands);

std::vector<const Function*> list_saturating_casts();
// Returns whether calls with equal arguments and types match. A saturating cast matches the checked
// one, so that a comparison can use a group key or an index that has the latter.
bool are_functions_equivalent(const Function* left, const Function* right);

}  // namespace holdfast::sql
