#pragma once

#include "sql/functions/function.h"

namespace holdfast::sql {

// The SQL functions about roles and privileges.
FunctionTable make_role_functions();

}  // namespace holdfast::sql
