#pragma once

// The IANA time zones that are installed on this machine. A process reads each of them once.

#include "sql/types/format_settings.h"

namespace holdfast::sql {

// Ignores the case of `name`.
std::optional<NamedTimeZone> find_iana_zone(std::string_view name);

// Returns the fixed offset for which `zone` used `abbreviation` last before `local_timestamp`, or
// else first after it. Returns nothing if `zone` never used it. Ignores case.
std::optional<absl::TimeZone> find_abbreviation_in_zone(std::string_view abbreviation,
                                                        absl::TimeZone zone,
                                                        std::int64_t local_timestamp);

// These are equal in two processes if the zones have the same offsets at all times.
std::uint64_t hash_zone_rules(absl::TimeZone zone);
std::uint64_t hash_all_zone_rules();

}  // namespace holdfast::sql
