#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <string_view>

namespace holdfast::sql {

// The session settings that affect values. DateStyle is always ISO, MDY and IntervalStyle is always
// postgres.
struct FormatSettings {
  absl::TimeZone time_zone;  // Defaults to UTC.
  int extra_float_digits = 1;
};

struct NamedTimeZone {
  absl::TimeZone time_zone;
  std::string name;  // Canonical, as SHOW prints it. Looking it up yields the same zone.
};

// Accepts what SET TIME ZONE does: an IANA name in any case, a number of hours east of UTC ("-7",
// "5.5"), "INTERVAL '+05:30'", or a fixed POSIX offset, which counts west ("UTC+3", "+05:30",
// "<-07>+07").
std::optional<NamedTimeZone> find_time_zone(std::string_view name);

}  // namespace holdfast::sql
