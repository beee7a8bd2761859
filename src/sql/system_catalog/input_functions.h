#pragma once

#include "sql/functions/function.h"

namespace holdfast::sql {

// pg_input_is_valid and pg_input_error_info.
FunctionTable make_input_functions();

}  // namespace holdfast::sql
