#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>

namespace holdfast {

struct WorkerStatus {
  bool is_accepting = false;
  std::uint64_t connection_count = 0;
  std::uint64_t accepted_count = 0;
  std::map<std::string, bool> reachable_pairs;  // Whether the pair has a serving primary.
};

// Returns the document of the gateway's status endpoint. An absent element stands for a thread that
// did not answer.
nlohmann::json format_gateway_status(std::span<const std::optional<WorkerStatus>> workers);

}  // namespace holdfast
