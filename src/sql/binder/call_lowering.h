#pragma once

// Lowers calls of scalar, aggregate, window and set-returning functions.

#include "sql/binder/scope.h"

namespace holdfast::sql {

// `node` is that of `expression`.
ExpressionPtr lower_call(Scope& scope,
                         const ResolvedExpression& expression);  // A Call or a RoutineCall.
ExpressionPtr lower_call(Scope& scope, const ResolvedExpression& expression,
                         const resolved::AggregateCall& node);
ExpressionPtr lower_call(Scope& scope, const ResolvedExpression& expression,
                         const resolved::WindowCall& node);

// Returns a window without calls.
BoundWindow lower_window_keys(Scope& scope, const resolved::Window& window);

// Lowers a key of a clause, a window or an aggregate's ORDER BY. See volatile_calls.h.
ExpressionPtr lower_key(Scope& scope, const ResolvedPtr& key);

}  // namespace holdfast::sql
