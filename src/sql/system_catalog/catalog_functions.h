#pragma once

#include "sql/functions/function.h"

namespace holdfast::sql {

// Returns the functions that read the catalog, for the constructor of FunctionRegistry:
// nextval and its relatives,  pg_get_indexdef and so on.
FunctionTable make_catalog_functions();

}  // namespace holdfast::sql
