#pragma once

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

// Adds a function in FROM to scope.query. `alias` may be empty.
FromEntry resolve_function_table(NameScope& scope, const ast::FunctionTable& node,
                                 const std::string& alias);

// Adds the transition table `name` of the running trigger, if it has one, as such a function.
std::optional<FromEntry> resolve_transition_table(NameScope& scope, const ast::RelationName& name);

}  // namespace holdfast::sql
