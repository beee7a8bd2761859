#pragma once

// A prefilter stands in for a condition that must itself run later, above a view or an EXCEPT. It
// passes each row on which the condition is true or fails, so it selects the same index ranges and
// removes rows as early, but raises no error that depends on a row.

#include <absl/functional/function_ref.h>

#include "sql/binder/expression_analysis.h"

namespace holdfast::sql {

// A call of this function returns its boolean argument, or true if that raises a data error. The
// evaluator implements it.
extern const Function kErrorGuardFunction;

inline bool is_error_guard(const Expression& expression) {
  return expression.function == &kErrorGuardFunction;
}

// Appends the prefilter of `condition` to `conjuncts`. It omits
// the operands of AND and OR that `is_usable` rejects. Precondition: `condition` is not volatile.
void append_prefilter(
    const ExpressionPtr& condition, ExpressionList& conjuncts,
    absl::FunctionRef<bool(const Expression&)> is_usable = [](const Expression&) { return true; });

// Returns `condition` inside an error guard.
ExpressionPtr make_error_guard(ExpressionPtr condition);

// Returns `condition` without error guards, for choosing an index. It must not be evaluated.
ExpressionPtr remove_error_guards(const ExpressionPtr& condition);

}  // namespace holdfast::sql
