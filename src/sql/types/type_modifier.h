#pragma once

#include <optional>
#include <string_view>

#include "sql/types/value.h"

namespace holdfast::sql {

// Pads, truncates or rounds `value` to `modifier`; for an array type, each element. NULL and
// kNoTypeModifier have no effect. Throws 22003 for a numeric overflow and, unless
// `is_explicit_cast`, 22001 for a string that is too long.
Value apply_type_modifier(TypeId type, TypeModifier modifier, const Value& value,
                          bool is_explicit_cast = false);

// Returns the value of `text` if `modifier` decides how it is read: the fields of an interval, also
// in an array, give a bare number its unit.
std::optional<Value> parse_by_modifier(TypeId type, TypeModifier modifier, std::string_view text);

// Returns true only if `new_modifier` leaves every value of `old_modifier` unchanged.
bool is_widening_modifier(TypeId type, TypeModifier old_modifier, TypeModifier new_modifier);

}  // namespace holdfast::sql
