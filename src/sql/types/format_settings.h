#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/event_loop.h"
#include "sql/types/input_rules.h"

namespace holdfast::sql {

// The session settings that affect values. Output always has DateStyle ISO.
struct FormatSettings {
  absl::TimeZone time_zone;  // Defaults to UTC.
  int extra_float_digits = 1;
  bool is_day_first = false;       // DateStyle DMY: the input "01/02/2024" is in February.
  bool has_iso_intervals = false;  // IntervalStyle iso_8601 instead of postgres.
  // The start of the transaction. Without it, inputs such as 'now' and 'today' fail with 0A000.
  std::optional<WallTime> transaction_time;
  InputRules input_rules = InputRules::kCurrent;
  // Makes a timestamptz fail if it has an abbreviation to which `time_zone` could give a meaning.
  bool rejects_zone_abbreviations = false;

  [[nodiscard]] FormatSettings copy_with_time(WallTime time) const {
    FormatSettings copy = *this;
    copy.transaction_time = time;
    return copy;
  }
};

struct NamedTimeZone {
  absl::TimeZone time_zone;
  std::string name;  // Canonical, as SHOW prints it. Looking it up yields the same zone.
};

// Accepts what SET TIME ZONE does: an IANA name in any case, a number of hours east of UTC ("-7",
// "5.5"), "INTERVAL '+05:30'", or a fixed POSIX offset, which counts west ("UTC+3", "+05:30",
// "<-07>+07").
std::optional<NamedTimeZone> find_time_zone(std::string_view name);

// Accepts what AT TIME ZONE and timestamp input do: a common abbreviation such as "PST", an IANA
// name or a fixed POSIX offset. An abbreviation has the meaning that it had around `timestamp`,
// which may be local or UTC.
std::optional<absl::TimeZone> find_time_zone_or_abbreviation(std::string_view name,
                                                             std::int64_t timestamp);
// Like find_time_zone_or_abbreviation, but throws 22023.
absl::TimeZone get_time_zone_or_abbreviation(std::string_view name, std::int64_t timestamp);
// Like get_time_zone_or_abbreviation, for the conversion of `local_timestamp` to UTC. In an hour
// that Moscow skipped, MSK already has its new offset.
absl::TimeZone get_zone_of_local_time(std::string_view name, std::int64_t local_timestamp);
// The same for the opposite conversion. In both passes of a repeated hour, an abbreviation of
// kZoneAbbreviations has the later offset, as in PostgreSQL.
absl::TimeZone get_zone_of_utc_time(std::string_view name, std::int64_t timestamp);
bool is_default_abbreviation(std::string_view name);
bool has_changing_offset(std::string_view abbreviation);
// Returns the zones that the words of `text` name, if their rules come from this machine's files.
std::vector<absl::TimeZone> list_installed_zones(std::string_view text);
// Throws 22023 for an offset of a day or more.
absl::TimeZone make_fixed_time_zone(std::int64_t seconds_east);

}  // namespace holdfast::sql
