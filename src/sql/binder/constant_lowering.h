#pragma once

#include "sql/binder/binder_state.h"
#include "sql/resolved/resolved_expression.h"

namespace holdfast::sql {

// Sessions share a plan. So a literal of BinderState::literals becomes a parameter if possible, and
// any other that depends on the session becomes a cast of its text. `node` is that of `expression`.
ExpressionPtr lower_constant(BinderState& state, const ResolvedExpression& expression,
                             const resolved::Constant& node);

}  // namespace holdfast::sql
