#include "sql/types/time_zone_database.h"

#include <fstream>
#include <map>
#include <sstream>

#include "common/digest.h"
#include "sql/types/ascii.h"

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

}  // namespace

std::optional<NamedTimeZone> find_iana_zone(std::string_view name) {
  const auto entry = get_zone_names().find(ascii::convert_to_lower(name));
  absl::TimeZone zone;
  if (entry == get_zone_names().end() || !absl::LoadTimeZone(entry->second, &zone))
    return std::nullopt;
  return NamedTimeZone{zone, entry->second};
}

std::uint64_t hash_zone_rules(absl::TimeZone zone) {
  // Later transitions only repeat the rule of the last years.
  constexpr absl::civil_year_t kLastYear = 2100;
  absl::Time time = absl::FromCivil(absl::CivilYear(1800), absl::UTCTimeZone());
  Digest digest;
  absl::TimeZone::CivilTransition transition;
  while (true) {
    digest.add_values(absl::ToUnixSeconds(time), zone.At(time).offset);
    if (!zone.NextTransition(time, &transition) || transition.to.year() > kLastYear)
      return digest.get_hash();
    time = std::max(zone.At(transition.to).trans, time + absl::Seconds(1));
  }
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

}  // namespace holdfast::sql
