#pragma once

// The IANA time zones that are installed on this machine. A process reads each of them once.

#include "sql/types/format_settings.h"

namespace holdfast::sql {

// Ignores the case of `name`.
std::optional<NamedTimeZone> find_iana_zone(std::string_view name);

// These are equal in two processes if the zones have the same offsets at all times.
std::uint64_t hash_zone_rules(absl::TimeZone zone);
std::uint64_t hash_all_zone_rules();

}  // namespace holdfast::sql
