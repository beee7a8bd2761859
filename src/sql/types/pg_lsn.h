#pragma once

// A pg_lsn Value is a string of 8 big-endian bytes, which is also its binary format.

#include <string>
#include <string_view>

#include "common/ids.h"
#include "sql/types/value.h"

namespace holdfast::sql {

Value make_lsn_value(Lsn lsn);
Lsn get_lsn(const Value& value);

// The text has the two halves in hexadecimal, as in "16/B374D848". Throws 22P02.
Lsn parse_lsn(std::string_view text);
std::string format_lsn(Lsn lsn);

}  // namespace holdfast::sql
