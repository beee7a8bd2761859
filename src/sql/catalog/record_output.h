#pragma once

#include <string>

#include "sql/execution_context.h"
#include "sql/types/type_id.h"
#include "sql/types/value.h"

namespace holdfast::sql {

// Like append_binary_value(), but a field of a row type has the OID that pg_attribute shows, which
// drivers compare. A Value knows only the base type of a domain.
void append_binary_output(std::string& output, TypeId type, const Value& value,
                          const ExecutionContext& context);

}  // namespace holdfast::sql
