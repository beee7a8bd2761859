#pragma once

// Resolves calls of scalar, aggregate, window and set-returning functions.

#include <string_view>

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

// The call of a set-returning function with several columns has their row type.
ResolvedPtr resolve_function_call(NameScope& scope, const ast::FunctionCall& node,
                                  ast::Location location);
// Returns such a call of the set-returning function `name`.
ResolvedPtr make_set_returning_call(ResolverState& state, std::string_view name,
                                    ResolvedList arguments, ast::Location location);
ResolvedPtr resolve_keyword_function(const ResolverState& state, const ast::KeywordFunction& node,
                                     ast::Location location);
// Resolves the keys in scope.clause.
resolved::WindowPtr resolve_window(NameScope& scope, const ast::Window& node);

}  // namespace holdfast::sql
