#pragma once

#include "sql/catalog/catalog_reader.h"
#include "sql/functions/function.h"

namespace holdfast::sql {

// The functions and casts that translate between names and OIDs, and those about the search path.
FunctionTable make_name_functions();

}  // namespace holdfast::sql
