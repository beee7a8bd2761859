#pragma once

#include "sql/functions/function.h"

namespace holdfast::sql {

// The built-in trigger functions, and the functions that an event trigger calls.
FunctionTable make_builtin_triggers();

}  // namespace holdfast::sql
