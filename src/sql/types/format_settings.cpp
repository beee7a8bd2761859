#include "sql/types/format_settings.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "sql/types/ascii.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"
#include "sql/types/time_zone_database.h"
#include "sql/types/value_errors.h"
#include "sql/types/zone_abbreviations.h"

namespace holdfast::sql {
namespace {

constexpr std::int64_t kSecondsPerDay = 86400;

struct Abbreviation {
  int minutes_east = 0;
  std::string_view zone_name;  // Empty if `minutes_east` applies.
};

const Abbreviation* find_abbreviation(std::string_view name) {
  static const auto kAbbreviations = [] {
    std::map<std::string_view, Abbreviation> abbreviations;
    const auto add_names = [&](std::string_view names, Abbreviation abbreviation) {
      for (; !names.empty(); ascii::skip_spaces(names))
        abbreviations.emplace(ascii::consume_while(names, ascii::is_letter), abbreviation);
    };
    for (const auto& [minutes_east, names] : kOffsetAbbreviations) add_names(names, {minutes_east});
    for (const auto& [zone_name, names] : kZoneAbbreviations) add_names(names, {0, zone_name});
    return abbreviations;
  }();
  if (!std::ranges::all_of(name, ascii::is_letter)) return nullptr;
  const auto entry = kAbbreviations.find(ascii::convert_to_lower(name));
  return entry == kAbbreviations.end() ? nullptr : &entry->second;
}

std::optional<NamedTimeZone> find_posix_zone(std::string_view name) {
  std::string_view input = name;
  if (input.starts_with('<')) {
    input.remove_prefix(input.find('>') + 1);
  } else {
    ascii::consume_while(input, ascii::is_letter);
  }
  const bool is_east = ascii::consume_sign(input);
  std::int64_t seconds = 0;
  for (const int unit : {3600, 60, 1}) {
    const auto number = ascii::parse_number<int>(ascii::consume_digits(input));
    if (!number || *number >= (unit == 3600 ? 24 : 60)) return std::nullopt;
    seconds += *number * unit;
    if (input.empty()) {
      return NamedTimeZone{make_fixed_time_zone(is_east ? seconds : -seconds),
                           ascii::convert_to_upper(name)};
    }
    if (!ascii::consume_character(input, ':')) break;
  }
  return std::nullopt;
}

std::optional<NamedTimeZone> find_zone_by_name(std::string_view name) {
  auto zone = find_iana_zone(name);
  return zone ? zone : find_posix_zone(name);
}

// Parses a number of hours or "INTERVAL '...'".
std::optional<double> parse_seconds_east(std::string_view name) {
  if (!ascii::equals_ignoring_case(name.substr(0, 8), "interval")) {
    ascii::consume_character(name, '+');
    const auto hours = ascii::parse_number<double>(name);
    return hours ? std::optional(*hours * 3600) : std::nullopt;
  }
  name = ascii::trim_spaces(name.substr(8));
  if (!ascii::consume_character(name, '\'') || !name.ends_with('\'')) return std::nullopt;
  const Interval interval = parse_interval(name.substr(0, name.size() - 1));
  if (interval.months != 0 || interval.days != 0) return std::nullopt;
  return static_cast<double>(interval.microseconds) / kMicrosecondsPerSecond;
}

}  // namespace

absl::TimeZone make_fixed_time_zone(std::int64_t seconds_east) {
  if (std::abs(seconds_east) >= kSecondsPerDay) {
    throw_formatted_error(sqlstate::kInvalidParameterValue,
                          "time zone offset of {} seconds is out of range", seconds_east);
  }
  return absl::FixedTimeZone(static_cast<int>(seconds_east));
}

std::optional<NamedTimeZone> find_time_zone(std::string_view name) {
  const auto seconds_east = parse_seconds_east(name);
  if (!seconds_east) return find_zone_by_name(name);
  if (!(std::abs(*seconds_east) < kSecondsPerDay)) return std::nullopt;
  const auto seconds = static_cast<int>(*seconds_east);
  std::string offset;
  append_zone_offset(offset, seconds);
  return NamedTimeZone{make_fixed_time_zone(seconds),
                       fmt::format("<{}>{}{}", offset, seconds < 0 ? '+' : '-', offset.substr(1))};
}

std::optional<absl::TimeZone> find_time_zone_or_abbreviation(std::string_view name,
                                                             std::int64_t timestamp) {
  // Since the end of 2010, MSK has changed its offset, and is Moscow's only abbreviation.
  constexpr std::int64_t kStartOf2011 = 4018 * kMicrosecondsPerDay;
  if (timestamp >= kStartOf2011 && ascii::equals_ignoring_case(name, "msk")) name = "Europe/Moscow";
  if (const Abbreviation* abbreviation = find_abbreviation(name)) {
    if (abbreviation->zone_name.empty())
      return make_fixed_time_zone(abbreviation->minutes_east * 60);
    name = abbreviation->zone_name;
  }
  const auto zone = find_zone_by_name(name);
  return zone ? std::optional(zone->time_zone) : std::nullopt;
}

std::vector<absl::TimeZone> list_installed_zones(std::string_view text) {
  const auto is_in_name = [](char next) {
    return ascii::is_letter(next) || ascii::is_digit(next) ||
           std::string_view("/_+-\\").find(next) != std::string_view::npos;
  };
  std::vector<absl::TimeZone> zones;
  while (!text.empty()) {
    ascii::consume_while(text, [](char next) { return !ascii::is_letter(next); });
    std::string word(ascii::consume_while(text, is_in_name));
    std::erase(word, '\\');  // An element of an array may escape any character.
    if (word.empty()) break;
    auto zone = find_time_zone_or_abbreviation(word, INT64_MAX);
    // A name may directly follow the digits of a date or time, as in T103000Asia/Almaty.
    constexpr std::size_t kMaxPrefixSize = 32;
    for (std::size_t index = 1; !zone && index < std::min(word.size(), kMaxPrefixSize); ++index) {
      if (ascii::is_digit(word[index - 1]) && ascii::is_letter(word[index]))
        zone = find_time_zone_or_abbreviation(std::string_view(word).substr(index), INT64_MAX);
    }
    if (zone && *zone != absl::UTCTimeZone() && find_iana_zone(zone->name()))
      zones.push_back(*zone);
  }
  return zones;
}

absl::TimeZone get_time_zone_or_abbreviation(std::string_view name, std::int64_t timestamp) {
  if (const auto zone = find_time_zone_or_abbreviation(name, timestamp)) return *zone;
  throw_formatted_error(sqlstate::kInvalidParameterValue, "time zone {} not recognized",
                        quote_input(name));
}

bool is_default_abbreviation(std::string_view name) { return find_abbreviation(name) != nullptr; }

bool has_changing_offset(std::string_view abbreviation) {
  const Abbreviation* entry = find_abbreviation(abbreviation);
  return entry != nullptr &&
         (!entry->zone_name.empty() || ascii::equals_ignoring_case(abbreviation, "msk"));
}

absl::TimeZone get_zone_of_utc_time(std::string_view name, std::int64_t timestamp) {
  const absl::TimeZone zone = get_time_zone_or_abbreviation(name, timestamp);
  const Abbreviation* abbreviation = find_abbreviation(name);
  if (abbreviation == nullptr || abbreviation->zone_name.empty() || !is_finite_timestamp(timestamp))
    return zone;
  const std::int64_t local = convert_utc_to_local(timestamp, zone);
  return make_fixed_time_zone((local - convert_local_to_utc(local, zone)) / kMicrosecondsPerSecond);
}

absl::TimeZone get_zone_of_local_time(std::string_view name, std::int64_t local_timestamp) {
  const absl::TimeZone zone = get_time_zone_or_abbreviation(name, local_timestamp);
  // MSK is the only abbreviation with several offsets that the time zone data still contains.
  if (!ascii::equals_ignoring_case(name, "msk") || !is_finite_timestamp(local_timestamp))
    return zone;
  return make_fixed_time_zone(
      get_zone_info(convert_local_to_utc(local_timestamp, zone), zone).offset);
}

}  // namespace holdfast::sql
