#include "sql/types/time_zone_database.h"

#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>

#include "common/digest.h"
#include "sql/types/ascii.h"
#include "sql/types/datetime.h"

namespace holdfast::sql {
namespace {

// Maps lowercase IANA names to their spelling. Abseil is case-sensitive, accepts file paths and
// caches every failed lookup, so it only receives names from this index.
std::map<std::string, std::string> load_zone_names() {
  std::map<std::string, std::string> names = {{"utc", "UTC"}};
  std::ifstream file("/usr/share/zoneinfo/tzdata.zi");
  for (std::string line; std::getline(file, line);) {
    // The formats are "Z name ..." for a zone and "L target name" for a link.
    if (!line.starts_with("Z ") && !line.starts_with("L ")) continue;
    std::istringstream words(line.substr(2));
    std::string name;
    words >> name;
    if (line.front() == 'L') words >> name;
    names.emplace(ascii::convert_to_lower(name), name);
  }
  return names;
}

// Abseil creates the mutex of its zone cache on first use, in code that ThreadSanitizer does not
// instrument. A first use before main() orders that creation before every thread's lock.
[[maybe_unused]] const absl::TimeZone kFirstLoadedZone = absl::FixedTimeZone(3600);

const std::map<std::string, std::string>& get_zone_names() {
  static const std::map<std::string, std::string> kZoneNames = load_zone_names();
  return kZoneNames;
}

// Returns a time in the first period of `zone`, and then the start of each further period.
std::vector<absl::Time> list_period_starts(absl::TimeZone zone) {
  // Later transitions only repeat the rule of the last years.
  constexpr absl::civil_year_t kLastYear = 2100;
  std::vector<absl::Time> starts{absl::FromCivil(absl::CivilYear(1800), absl::UTCTimeZone())};
  absl::TimeZone::CivilTransition transition;
  while (zone.NextTransition(starts.back(), &transition) && transition.to.year() <= kLastYear)
    starts.push_back(std::max(zone.At(transition.to).trans, starts.back() + absl::Seconds(1)));
  return starts;
}

// For each lowercase abbreviation of a zone: its fixed offsets, by the time of their first use.
// An offset occurs again if it changed between standard time and daylight saving time.
using OffsetHistory = std::map<absl::Time, absl::TimeZone>;
using AbbreviationHistory = std::map<std::string, OffsetHistory>;

const AbbreviationHistory& get_abbreviation_history(absl::TimeZone zone) {
  thread_local absl::node_hash_map<absl::TimeZone, AbbreviationHistory> histories;
  AbbreviationHistory& history = histories[zone];
  if (!history.empty()) return history;
  std::map<std::string, bool> was_daylight_saving;
  for (const absl::Time start : list_period_starts(zone)) {
    const absl::TimeZone::CivilInfo period = zone.At(start);
    const absl::TimeZone offset = absl::FixedTimeZone(period.offset);
    const std::string name = ascii::convert_to_lower(period.zone_abbr);
    auto& offsets = history[name];
    const bool changes_kind =
        std::exchange(was_daylight_saving[name], period.is_dst) != period.is_dst;
    if (offsets.empty() || offsets.rbegin()->second != offset || changes_kind)
      offsets.emplace(start, offset);
  }
  return history;
}

// Returns nullptr if `zone` never used `abbreviation`.
const OffsetHistory* find_offset_history(std::string_view abbreviation, absl::TimeZone zone) {
  if (!std::ranges::all_of(abbreviation, ascii::is_letter)) return nullptr;
  const AbbreviationHistory& history = get_abbreviation_history(zone);
  const auto entry = history.find(ascii::convert_to_lower(abbreviation));
  return entry != history.end() ? &entry->second : nullptr;
}

}  // namespace

std::optional<NamedTimeZone> find_iana_zone(std::string_view name) {
  const auto entry = get_zone_names().find(ascii::convert_to_lower(name));
  absl::TimeZone zone;
  if (entry == get_zone_names().end() || !absl::LoadTimeZone(entry->second, &zone))
    return std::nullopt;
  return NamedTimeZone{zone, entry->second};
}

std::optional<absl::TimeZone> find_abbreviation_in_zone(std::string_view abbreviation,
                                                        absl::TimeZone zone,
                                                        std::int64_t local_timestamp) {
  const bool needs_instant = has_several_offsets(abbreviation, zone);
  return find_abbreviation_at_instant(
      abbreviation, zone, needs_instant ? convert_local_to_utc(local_timestamp, zone) : 0);
}

std::optional<absl::TimeZone> find_abbreviation_at_instant(std::string_view abbreviation,
                                                           absl::TimeZone zone,
                                                           std::int64_t timestamp) {
  const OffsetHistory* offsets = find_offset_history(abbreviation, zone);
  if (offsets == nullptr) return std::nullopt;
  const auto next = offsets->upper_bound(absl::FromUnixMicros(-kUnixEpochTimestamp) +
                                         absl::Microseconds(timestamp));
  return (next == offsets->begin() ? next : std::prev(next))->second;
}

bool has_several_offsets(std::string_view abbreviation, absl::TimeZone zone) {
  const OffsetHistory* offsets = find_offset_history(abbreviation, zone);
  return offsets != nullptr && offsets->size() > 1;
}

bool redefines_abbreviation(absl::TimeZone zone) {
  return std::ranges::any_of(get_abbreviation_history(zone), [](const auto& entry) {
    const auto& [name, offsets] = entry;
    if (!is_default_abbreviation(name)) return false;
    if (has_changing_offset(name)) return true;
    const int default_offset = get_time_zone_or_abbreviation(name, 0).At(absl::UnixEpoch()).offset;
    return std::ranges::any_of(offsets, [&](const auto& period) {
      return period.second.At(period.first).offset != default_offset;
    });
  });
}

bool has_ambiguous_abbreviation(absl::TimeZone zone) {
  return std::ranges::any_of(get_abbreviation_history(zone), [](const auto& entry) {
    return entry.second.size() > 1 && is_default_abbreviation(entry.first);
  });
}

bool is_local_abbreviation(std::string_view zone_name) {
  const std::string name = ascii::convert_to_lower(zone_name);
  return std::ranges::all_of(name, ascii::is_letter) && name != "z" && name != "utc" &&
         name != "gmt";
}

std::uint64_t hash_zone_rules(absl::TimeZone zone) {
  Digest digest;
  for (const absl::Time start : list_period_starts(zone))
    digest.add_values(absl::ToUnixSeconds(start), zone.At(start).offset);
  return digest.get_hash();
}

std::uint64_t hash_all_zone_rules() {
  static const std::uint64_t kHash = [] {
    Digest digest;
    for (const auto& [key, name] : get_zone_names()) {
      if (const auto zone = find_iana_zone(name))
        digest.add_values(name, hash_zone_rules(zone->time_zone));
    }
    return digest.get_hash();
  }();
  return kHash;
}

std::vector<std::string> list_iana_zone_names() {
  std::vector<std::string> names;
  names.reserve(get_zone_names().size());
  for (const auto& [lowercase_name, name] : get_zone_names()) names.push_back(name);
  return names;
}

}  // namespace holdfast::sql
