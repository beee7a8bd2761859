#pragma once

// The format of the events of docs/audit-log.md, which nodes and gateways write.

#include <spdlog/fwd.h>

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "common/sql_error.h"

namespace holdfast {

std::string format_audit_event(const nlohmann::ordered_json& event);

// These queue the line like any other, but whatever the level of `logger` is.
void log_audit_event(spdlog::logger& logger, const nlohmann::ordered_json& event);
void log_failed_login(spdlog::logger& logger, std::string_view user, std::string_view client_host,
                      SqlState sqlstate);

}  // namespace holdfast
