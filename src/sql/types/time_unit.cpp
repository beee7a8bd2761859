#include "sql/types/time_unit.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include <array>
#include <string>

#include "sql/types/ascii.h"
#include "sql/types/datetime.h"

namespace holdfast::sql {
namespace {

// Indexed by TimeUnit.
constexpr auto kSpellings = std::to_array<const char*>({
    "microsecond microseconds us usec usecs usecond useconds",
    "millisecond milliseconds ms msec msecs msecond mseconds",
    "second seconds s sec secs",
    "minute minutes m min mins",
    "hour hours h hr hrs",
    "day days d",
    "week weeks w",
    "month months mon mons",
    "quarter qtr",
    "year years y yr yrs",
    "decade decades dec decs",
    "century centuries c cent",
    "millennium millennia millenniums mil mils",
    "epoch",
    "dow",
    "isodow",
    "doy",
    "isoyear",
    "julian",
    "timezone",
    "timezone_hour",
    "timezone_minute",
});

}  // namespace

std::optional<TimeUnit> find_time_unit(std::string_view name) {
  static const auto kUnitsBySpelling = [] {
    absl::flat_hash_map<std::string, TimeUnit> units;
    for (std::size_t index = 0; index < kSpellings.size(); ++index) {
      for (const absl::string_view spelling : absl::StrSplit(kSpellings[index], ' '))
        units.emplace(spelling, static_cast<TimeUnit>(index));
    }
    return units;
  }();
  const auto unit = kUnitsBySpelling.find(ascii::convert_to_lower(name));
  return unit == kUnitsBySpelling.end() ? std::nullopt : std::optional(unit->second);
}

std::int64_t get_unit_microseconds(TimeUnit unit) {
  constexpr auto kLengths = std::to_array<std::int64_t>(
      {1, 1000, kMicrosecondsPerSecond, kMicrosecondsPerMinute, kMicrosecondsPerHour,
       kMicrosecondsPerDay, 7 * kMicrosecondsPerDay});
  return kLengths.at(static_cast<std::size_t>(unit));
}

std::int64_t get_unit_months(TimeUnit unit) {
  constexpr auto kLengths = std::to_array<std::int64_t>({1, 3, 12, 120, 1200, 12000});
  return kLengths.at(static_cast<std::size_t>(unit) - static_cast<std::size_t>(TimeUnit::kMonth));
}

}  // namespace holdfast::sql
