#include "request/audit_log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/sink.h>

#include <nlohmann/json.hpp>

#include "common/background_job.h"
#include "protocol/client_address.h"
#include "protocol/session_messages.h"
#include "sql/cache/statement_cache.h"
#include "sql/parser/redaction.h"

namespace holdfast {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxAuditedTextSize = std::size_t{1} << 20;

Json describe_session(std::string_view event_name, const Session& session) {
  return {{"event", event_name},
          {"pid", to_integer(session.id)},
          {"user", session.identity->user_name},
          {"client", session.identity->client_host},
          {"application", session.settings->find_value("application_name").value_or("")}};
}

std::string format_event(const Json& event) {
  return "audit: " + event.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

void log_session_event(spdlog::logger* logger, const Session& session, std::string_view event_name,
                       std::string_view setting_name) {
  if (logger != nullptr && session.settings->find_value(setting_name) == "on")
    logger->warn(format_event(describe_session(event_name, session)));
}

}  // namespace

void audit_statement(spdlog::logger* logger, Scheduler& scheduler, Interrupts& interrupts,
                     const Session& session, const sql::StatementData& statement) {
  const sql::StatementClassSet classes = session.get_settings().audited_classes;
  if (classes.is_empty() || logger == nullptr) return;
  const sql::StatementClass statement_class = sql::classify_statement(statement.shape->syntax);
  if (!classes.has_class(statement_class)) return;

  Json header = describe_session("statement", session);
  header["class"] = sql::get_class_name(statement_class);
  if (statement.text.size() > kMaxAuditedTextSize) header["truncated"] = true;
  // The logger's own queue would drop lines when it is full, and lose them in a crash.
  const auto write_line = [header, text = statement.text.substr(0, kMaxAuditedTextSize + 1),
                           name = logger->name(), sinks = logger->sinks()](const auto&) {
    Json event = header;
    event["statement"] =
        sql::redact_literals(text, kMaxAuditedTextSize, sql::Placeholder::kQuestionMark);
    const std::string line = format_event(event);
    for (const auto& sink : sinks) sink->log({name, spdlog::level::warn, line});
    return true;
  };
  compute_in_background(scheduler, write_line, [&] { interrupts.throw_if_raised(); });
}

void audit_login(spdlog::logger* logger, const Session& session) {
  log_session_event(logger, session, "login", "log_connections");
}

void audit_logout(spdlog::logger* logger, const Session& session) {
  log_session_event(logger, session, "logout", "log_disconnections");
}

void audit_failed_login(spdlog::logger* logger, const OpenRequest& request, const SqlError& error) {
  if (logger == nullptr) return;
  const auto host = request.parameters.find(kClientHostParameter);
  logger->warn(format_event(
      {{"event", "failed_login"},
       {"user", request.user.substr(0, sql::kMaxNameSize)},
       {"client",
        host == request.parameters.end() ? "" : host->second.substr(0, sql::kMaxNameSize)},
       {"sqlstate", error.sqlstate.code}}));
}

}  // namespace holdfast
