#include "protocol/audit_events.h"

#include <spdlog/logger.h>

#include <nlohmann/json.hpp>

namespace holdfast {

std::string format_audit_event(const nlohmann::ordered_json& event) {
  return "audit: " + event.dump(-1, ' ', /*ensure_ascii=*/true,
                                nlohmann::ordered_json::error_handler_t::replace);
}

void log_audit_event(spdlog::logger& logger, const nlohmann::ordered_json& event) {
  const std::shared_ptr<spdlog::logger> unfiltered_logger = logger.clone(logger.name());
  unfiltered_logger->set_level(spdlog::level::warn);
  unfiltered_logger->warn(format_audit_event(event));
}

void log_failed_login(spdlog::logger& logger, std::string_view user, std::string_view client_host,
                      SqlState sqlstate) {
  constexpr std::size_t kMaxFieldSize = 63;  // No valid name or address is longer.
  log_audit_event(logger, {{"event", "failed_login"},
                           {"user", user.substr(0, kMaxFieldSize)},
                           {"client", client_host.substr(0, kMaxFieldSize)},
                           {"sqlstate", sqlstate.code}});
}

}  // namespace holdfast
