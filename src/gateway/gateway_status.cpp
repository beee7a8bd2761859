#include "gateway/gateway_status.h"

#include <nlohmann/json.hpp>

namespace holdfast {

nlohmann::json format_gateway_status(std::span<const std::optional<WorkerStatus>> workers) {
  WorkerStatus total{.is_accepting = !workers.empty()};
  for (const std::optional<WorkerStatus>& worker : workers) {
    total.is_accepting &= worker && worker->is_accepting;
    if (!worker) continue;
    total.connection_count += worker->connection_count;
    total.accepted_count += worker->accepted_count;
    for (const auto& [name, is_reachable] : worker->reachable_pairs) {
      total.reachable_pairs.try_emplace(name, true).first->second &= is_reachable;
    }
  }
  return {{"ready", total.is_accepting},
          {"connection_count", total.connection_count},
          {"accepted_count", total.accepted_count},
          {"reachable_pairs", total.reachable_pairs}};
}

}  // namespace holdfast
