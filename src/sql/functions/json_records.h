#pragma once

#include "sql/functions/function.h"

namespace holdfast::sql {

// json_populate_record, json_to_record, and their variants for jsonb and for sets.
FunctionTable make_json_record_functions();

// Returns whether `function` is one of those. Lowering then appends three arguments that describe
// the result: a record of NULLs with its names and types, and the arrays of its type modifiers and
// domains.
bool takes_result_fields(const Function& function);

}  // namespace holdfast::sql
