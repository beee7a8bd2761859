#pragma once

#include <span>
#include <string_view>

#include "sql/functions/function_registry.h"

namespace holdfast::sql {

// Returns whether a call that `registry` cannot resolve is one of a documented PostgreSQL function.
bool is_unimplemented_call(const FunctionRegistry& registry, std::string_view name,
                           std::span<const TypeId> argument_types);

}  // namespace holdfast::sql
