#pragma once

#include <absl/time/civil_time.h>
#include <absl/time/time.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/event_loop.h"
#include "sql/types/format_settings.h"
#include "sql/types/value.h"

// Dates count days from 2000-01-01, and timestamps count microseconds from its midnight. A local
// timestamp (type timestamp) counts as if its time zone were UTC. The year 0 is 1 BC.
namespace holdfast::sql {

inline constexpr std::int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr std::int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
inline constexpr std::int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
inline constexpr std::int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;
inline constexpr std::int64_t kUnixEpochTimestamp = -10957 * kMicrosecondsPerDay;
inline constexpr std::int64_t kJulianDayOfEpoch = 2451545;

// The extreme values of the representation stand for -infinity and infinity.
inline bool is_finite_date(std::int64_t date) { return date != INT32_MIN && date != INT32_MAX; }
inline bool is_finite_timestamp(std::int64_t timestamp) {
  return timestamp != INT64_MIN && timestamp != INT64_MAX;
}

inline constexpr std::array<std::string_view, 12> kMonthNames = {
    "January", "February", "March",     "April",   "May",      "June",
    "July",    "August",   "September", "October", "November", "December"};
inline constexpr std::array<std::string_view, 7> kWeekdayNames = {
    "Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"};

struct DateTimeFields {
  absl::CivilDay day;
  std::int64_t time = 0;  // Microseconds since midnight.
};

// These return the argument, or throw 22008 if it is not in PostgreSQL's finite range.
std::int64_t check_date_range(std::int64_t date);
std::int64_t check_timestamp_range(std::int64_t timestamp);

// Throws 22008 if there is no such day.
absl::CivilDay make_civil_day(std::int64_t year, std::int64_t month, std::int64_t day);
absl::CivilDay convert_date_to_civil_day(std::int64_t date);
std::int64_t convert_civil_day_to_date(absl::CivilDay day);
int count_days_in_month(absl::CivilMonth month);
// Returns 0 for Sunday to 6 for Saturday.
int get_day_of_week(absl::CivilDay day);
// Returns the Thursday of the ISO week, whose year is the ISO year.
absl::CivilDay get_iso_week_thursday(absl::CivilDay day);

// Precondition: `timestamp` is finite.
DateTimeFields split_timestamp(std::int64_t timestamp);
// Throws 22008 on overflow. The caller checks the range once it has applied the time zone.
std::int64_t join_timestamp(const DateTimeFields& fields);
std::int64_t convert_wall_time_to_timestamp(WallTime time);
// Rounds to `precision` fractional digits of a second.
std::int64_t round_microseconds(std::int64_t microseconds, int precision);

// Returns the offset and the abbreviation of `zone` at the finite `timestamp`.
absl::TimeZone::CivilInfo get_zone_info(std::int64_t timestamp, const absl::TimeZone& zone);

// The functions below preserve infinities and throw 22008 if the result is out of range.

std::int64_t convert_utc_to_local(std::int64_t timestamp, const absl::TimeZone& zone);
// A skipped local time takes the offset before the transition, a repeated one the offset after it.
std::int64_t convert_local_to_utc(std::int64_t local_timestamp, const absl::TimeZone& zone);
// Converts between date, timestamp and timestamptz, and from the timestamp types to time.
// Precondition for time: `value` is finite.
std::int64_t convert_datetime(std::int64_t value, TypeId source_type, TypeId target_type,
                              const absl::TimeZone& zone);
// Like convert_datetime for a cast to a timestamp type, but a result that is out of range becomes a
// value between the finite timestamps and an infinity, which is valid only in a comparison.
std::int64_t convert_datetime_saturating(std::int64_t value, TypeId source_type, TypeId target_type,
                                         const absl::TimeZone& zone);
// Adds the months and the days in the local time of `zone`, then the microseconds.
std::int64_t add_interval_to_timestamp(std::int64_t timestamp, const Interval& interval,
                                       const absl::TimeZone& zone = {});

// Text input and output for `type` date, time, timestamp or timestamptz. The inputs "now", "today",
// "tomorrow" and "yesterday" need FormatSettings::transaction_time.
std::int64_t parse_datetime(TypeId type, std::string_view text, const FormatSettings& settings);
// Returns the seconds east of UTC for an offset such as "+02", "-0330" or "+05:30", if it is valid.
std::optional<std::int64_t> parse_iso_zone_offset(std::string_view text);
enum class DateTimeStyle : std::uint8_t { kIso, kJson };
void append_datetime(std::string& output, TypeId type, std::int64_t value,
                     const absl::TimeZone& zone, DateTimeStyle style = DateTimeStyle::kIso);
inline constexpr std::size_t kMaxDateTimeSize = 64;
// Like append_datetime, into kMaxDateTimeSize bytes at `address`. Returns the end of the text.
char* write_datetime(char* address, TypeId type, std::int64_t value, const absl::TimeZone& zone,
                     DateTimeStyle style = DateTimeStyle::kIso);
// Appends HH:MM:SS and any fraction. The hours may exceed 24.
void append_time_of_day(std::string& output, std::uint64_t microseconds);
// Appends +HH, then :MM and :SS as far as they are needed.
void append_zone_offset(std::string& output, int offset_seconds, bool always_has_minutes = false);

}  // namespace holdfast::sql
