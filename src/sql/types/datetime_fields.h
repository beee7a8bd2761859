#pragma once

// PostgreSQL splits the input of a time or an interval into fields before it reads them, and a
// slash, a point or a hyphen can join characters into one field that then has no meaning. The
// parsers read in one pass, and would skip that punctuation.

#include <string_view>

#include "sql/types/type_id.h"

namespace holdfast::sql {

// These return false if PostgreSQL rejects `text` for the shape of a field.
bool has_valid_datetime_fields(TypeId type, std::string_view text);
bool has_valid_interval_fields(std::string_view text);

}  // namespace holdfast::sql
