#pragma once

// The Value of a bit or a varbit is a string of the characters 0 and 1.

#include "sql/types/value.h"

namespace holdfast::sql {

// Throws 22026 or 22001 if only an explicit cast could give `value` that `length`.
Value apply_bit_length(TypeId type, std::size_t length, const Value& value, bool is_explicit_cast);

}  // namespace holdfast::sql
