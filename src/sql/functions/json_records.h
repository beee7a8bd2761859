#pragma once

#include "sql/functions/function.h"

namespace holdfast::sql {

// json_populate_record, json_to_record, and their variants for jsonb and for sets.
FunctionTable make_json_record_functions();

// Returns whether `function` is one of those. Lowering then appends two arguments that describe the
// result: a record of NULLs with its names and types, and the array of its type modifiers.
bool takes_result_fields(const Function& function);

}  // namespace holdfast::sql
