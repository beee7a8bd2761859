#pragma once

#include "sql/functions/function.h"

namespace holdfast::sql {

// The types regproc and regprocedure, and the functions that describe a routine.
FunctionTable make_routine_functions();

}  // namespace holdfast::sql
