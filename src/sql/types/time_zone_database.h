#pragma once

// The IANA time zones that are installed on this machine. A process reads each of them once.

#include <string>
#include <vector>

#include "sql/types/format_settings.h"

namespace holdfast::sql {

// Ignores the case of `name`.
std::optional<NamedTimeZone> find_iana_zone(std::string_view name);

// Returns the fixed offset for which `zone` used `abbreviation` last before `local_timestamp`, or
// else first after it. Returns nothing if `zone` never used it. Ignores case.
std::optional<absl::TimeZone> find_abbreviation_in_zone(std::string_view abbreviation,
                                                        absl::TimeZone zone,
                                                        std::int64_t local_timestamp);

// Like find_abbreviation_in_zone(), for a time in UTC.
std::optional<absl::TimeZone> find_abbreviation_at_instant(std::string_view abbreviation,
                                                           absl::TimeZone zone,
                                                           std::int64_t timestamp);
// Returns whether `zone` used `abbreviation` for several offsets, or for both standard time and
// daylight saving time, as Europe/Dublin did with GMT.
bool has_several_offsets(std::string_view abbreviation, absl::TimeZone zone);
// Returns whether `zone` gives a default abbreviation another offset at any time.
bool redefines_abbreviation(absl::TimeZone zone);
// Returns whether has_several_offsets() holds for a default abbreviation.
bool has_ambiguous_abbreviation(absl::TimeZone zone);
// Returns whether a zone might give `zone_name` another meaning than its default.
bool is_local_abbreviation(std::string_view zone_name);

// These are equal in two processes if the zones have the same offsets at all times.
std::uint64_t hash_zone_rules(absl::TimeZone zone);
std::uint64_t hash_all_zone_rules();

std::vector<std::string> list_iana_zone_names();

}  // namespace holdfast::sql
