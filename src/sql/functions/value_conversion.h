#pragma once

#include "sql/functions/function.h"
#include "sql/resolved/resolved_expression.h"

namespace holdfast::sql {

// Casts whose types are known only at run time. They may suspend.

// Applies the assignment cast, or converts through text if there is none, as PL/pgSQL does.
Value convert_value(const Value& value, TypeId source_type, TypeId target_type,
                    TypeModifier target_modifier, ExecutionContext& execution);

// The cast from a record to the row type `context.result_type`. It converts the fields by position,
// and throws 42846 if their number differs.
Value cast_record(Arguments arguments, const CallContext& context);

}  // namespace holdfast::sql
