#pragma once

#include <cstdint>

#include "sql/types/format_settings.h"
#include "sql/types/value.h"

namespace holdfast::sql {

// A time with time zone. Its Value is a string that sorts by the time in UTC, then by the offset.
struct ZonedTime {
  std::int64_t time = 0;    // Microseconds since local midnight.
  std::int64_t offset = 0;  // Seconds east of UTC.
};

// Throws 22009 if the offset is 16 hours or more.
Value encode_zoned_time(ZonedTime value);
ZonedTime decode_zoned_time(const Value& value);

}  // namespace holdfast::sql
