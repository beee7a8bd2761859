#pragma once

#include <span>
#include <vector>

#include "sql/functions/function_registry.h"

namespace holdfast::sql {

// Returns the best matches among `overloads` by the rules in the chapter "Type Conversion" of
// PostgreSQL's manual. A call is valid if there is exactly one; its polymorphic types are then
// resolved, or 42804 is thrown.
std::vector<ResolvedCall> select_overloads(const FunctionRegistry& registry,
                                           std::span<const Function> overloads,
                                           std::span<const TypeId> argument_types);

}  // namespace holdfast::sql
