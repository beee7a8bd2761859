#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/type_id.h"

// The text format of integers and floats.
namespace holdfast::sql {

// `type` is int2, int4, int8, oid or a reg* type.
std::int64_t parse_integer(std::string_view text, TypeId type);

// `type` is float4 or float8.
double parse_float(std::string_view text, TypeId type);
// With `extra_float_digits` above 0, appends the shortest text that restores `number` exactly.
void append_float(std::string& output, double number, TypeId type, int extra_float_digits);

}  // namespace holdfast::sql
