#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "fleet/directory.h"

namespace holdfast::cli {

// Returns the document of `holdfast status --json`, which docs/monitoring.md describes. `statuses`
// has the status document of each node in `directory` by name, or null if it did not answer.
nlohmann::ordered_json summarize_fleet(const FleetDirectory& directory,
                                       std::map<std::string, nlohmann::json> statuses);

// `fleet` is a result of summarize_fleet().
std::string format_fleet_table(const nlohmann::ordered_json& fleet);

}  // namespace holdfast::cli
