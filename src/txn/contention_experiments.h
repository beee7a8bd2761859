#pragma once

// Switches for the two comparisons of journal/contended-rows.md. Both are off by default.

#include <cstdlib>
#include <string_view>

namespace holdfast {

inline std::string_view read_experiment_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// "always" ignores SpeculationBackoff, and "never" runs every writing plan as a call.
inline const std::string_view kListMode = read_experiment_variable("HOLDFAST_LISTS");
// Releases a transaction's locks at its commit record. With "interactive" a dependent statement
// returns once its predecessor is published; with "autocommit" its own commit waits for that. Only
// for measurements: a voided commit record does not restart its dependents.
inline const std::string_view kEarlyReleaseMode =
    read_experiment_variable("HOLDFAST_EARLY_RELEASE");

}  // namespace holdfast
