#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace holdfast::sql {

// The units of interval input and date_trunc in ascending order, then the other fields of extract.
enum class TimeUnit : std::uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,

  kEpoch,
  kDayOfWeek,
  kIsoDayOfWeek,
  kDayOfYear,
  kIsoYear,
  kJulianDay,
  kTimeZone,
  kTimeZoneHour,
  kTimeZoneMinute,
};

// Accepts PostgreSQL's spellings and abbreviations in any case.
std::optional<TimeUnit> find_time_unit(std::string_view name);

// Returns the length of `unit`, from kMicrosecond to kWeek, in microseconds.
std::int64_t get_unit_microseconds(TimeUnit unit);
// Returns the length of `unit`, from kMonth to kMillennium, in months.
std::int64_t get_unit_months(TimeUnit unit);

}  // namespace holdfast::sql
