#pragma once

// The text with which `holdfast promote` describes the nodes and its plan.

#include <string>

#include "failover/forced_promotion.h"

namespace holdfast::cli {

std::string describe_record(const Configuration& record);
std::string describe_log(const NodeInspection& inspection);
std::string describe_loss(const PromotionPlan& plan, std::optional<InDoubtChoice> in_doubt_choice);

// Returns what the operator must still state. Empty if `plan` is executable.
std::vector<std::string> list_missing_statements(const PromotionPlan& plan);

}  // namespace holdfast::cli
