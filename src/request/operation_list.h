#pragma once

#include <optional>
#include <span>
#include <vector>

#include "session/settings.h"
#include "sql/distribution/distribution_context.h"

namespace holdfast {

// Returns what `pair` runs of a step's `operations`, given the `settings` of the step's end. An
// absent `pair` stands for each one that no operation names.
std::vector<sql::RemoteOperation> select_operations(
    std::span<const sql::DistributionContext::AddressedOperation> operations,
    std::optional<PairIndex> pair, const Settings& settings);

}  // namespace holdfast
