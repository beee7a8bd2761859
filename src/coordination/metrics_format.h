#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace holdfast {

// Each converts a status document to the Prometheus text format. docs/monitoring.md lists the
// metrics.
std::string format_node_metrics(const nlohmann::json& status);
std::string format_gateway_metrics(const nlohmann::json& status);

}  // namespace holdfast
