#pragma once

#include "sql/functions/function_registry.h"

namespace holdfast::sql {

// Returns the built-in and the catalog functions. The registry is immutable.
const FunctionRegistry& get_function_registry();

}  // namespace holdfast::sql
