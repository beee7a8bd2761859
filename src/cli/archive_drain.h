#pragma once

#include <cstdint>
#include <string>

#include "cli/pair_access.h"

namespace holdfast::cli {

// Returns "; node NAME: ERROR" for each data node whose archiver fails or that does not answer.
std::string fetch_archiver_errors(FleetClient& fleet, const PairAccess& pair);

enum class DrainFailure : std::uint8_t { kThrow, kWarn };

// Precedes a change that ends the archive of `record`, if it has one. Waits until that has the
// commits before the call. It fails after 10 s without progress.
void drain_archive(FleetClient& fleet, const PairAccess& pair, const Configuration& record,
                   DrainFailure failure);

}  // namespace holdfast::cli
