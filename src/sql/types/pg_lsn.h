#pragma once

// A pg_lsn Value is a string of 8 big-endian bytes, which is also its binary format.

#include <string>
#include <string_view>

#include "common/ids.h"
#include "sql/types/value.h"
#include "txn/log_position.h"

namespace holdfast::sql {

Value make_lsn_value(LogPosition lsn);
LogPosition get_lsn(const Value& value);

// The text has the two halves in hexadecimal, as in "16/B374D848". Throws 22P02.
LogPosition parse_lsn(std::string_view text);
std::string format_lsn(LogPosition lsn);

}  // namespace holdfast::sql
