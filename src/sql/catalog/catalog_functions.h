#pragma once

#include "sql/functions/function.h"

namespace holdfast::sql {

// Returns the functions and casts that read the catalog, for the constructor of FunctionRegistry:
// nextval and its relatives, the reg* casts, pg_get_indexdef and so on.
FunctionTable make_catalog_functions();

}  // namespace holdfast::sql
