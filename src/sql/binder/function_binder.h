#pragma once

// Binds calls of scalar, aggregate, window and set-returning functions.

#include <string_view>

#include "sql/binder/scope.h"

namespace holdfast::sql {

ExpressionPtr bind_function_call(Scope& scope, const ast::FunctionCall& node,
                                 ast::Location location);
ExpressionPtr bind_frame_offset(Scope& scope, const ast::WindowFrame& frame,
                                const ast::Expression& offset);
ExpressionPtr bind_keyword_function(BinderState& state, const ast::KeywordFunction& node,
                                    ast::Location location);

// Allocates the result slots of the set-returning `call`. Appends them to `columns`, where a single
// unnamed column is called `default_name`.
GeneratorCall make_generator_call(BoundStatement& statement, const ExpressionPtr& call,
                                  std::string_view default_name, std::vector<ScopeColumn>& columns);

}  // namespace holdfast::sql
