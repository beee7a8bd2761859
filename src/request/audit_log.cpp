#include "request/audit_log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/sink.h>

#include <nlohmann/json.hpp>

#include "common/background_job.h"
#include "protocol/audit_events.h"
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
          {"client", session.get_client_host()},
          {"application", session.settings->find_value("application_name").value_or("")}};
}

void log_session_event(spdlog::logger* logger, const Session& session, std::string_view event_name,
                       std::string_view setting_name) {
  if (logger != nullptr && session.settings->find_value(setting_name) == "on")
    log_audit_event(*logger, describe_session(event_name, session));
}

void write_statement_event(const spdlog::logger& logger, Scheduler& scheduler,
                           Interrupts& interrupts, const Session& session,
                           sql::StatementClass statement_class, std::string_view text) {
  Json header = describe_session("statement", session);
  header["class"] = sql::get_class_name(statement_class);
  if (text.size() > kMaxAuditedTextSize) header["truncated"] = true;
  // The logger's own queue would drop lines when it is full, and lose them in a crash.
  const auto write_line = [header, text = std::string(text.substr(0, kMaxAuditedTextSize + 1)),
                           name = logger.name(), sinks = logger.sinks()](const auto&) {
    Json event = header;
    event["statement"] =
        sql::redact_literals(text, kMaxAuditedTextSize, sql::Placeholder::kQuestionMark);
    const std::string line = format_audit_event(event);
    for (const auto& sink : sinks) sink->log({name, spdlog::level::warn, line});
    return true;
  };
  try {
    compute_in_background(scheduler, write_line, [&] { interrupts.throw_if_raised(); });
  } catch (const std::system_error& error) {
    const bool is_full = error.code().value() == ENOSPC || error.code().value() == EDQUOT;
    throw SqlException({.sqlstate = is_full ? sqlstate::kDiskFull : sqlstate::kIoError,
                        .message = "could not write the audit log: " + error.code().message(),
                        .detail = "The statement has not run."});
  }
}

}  // namespace

void audit_statement(spdlog::logger* logger, Scheduler& scheduler, Interrupts& interrupts,
                     const Session& session, const sql::StatementData& statement) {
  const sql::StatementClassSet classes = session.get_settings().audited_classes;
  if (classes.is_empty() || logger == nullptr) return;
  if (const auto statement_class = sql::find_statement_class(statement.shape->syntax, classes))
    write_statement_event(*logger, scheduler, interrupts, session, *statement_class,
                          statement.text);
}

void audit_replication_command(spdlog::logger* logger, Scheduler& scheduler, Interrupts& interrupts,
                               const Session& session, std::string_view text, bool reads_rows) {
  using enum sql::StatementClass;
  const sql::StatementClassSet classes = session.get_settings().audited_classes;
  const sql::StatementClass statement_class =
      reads_rows && !classes.has_class(kMisc) ? kRead : kMisc;
  if (logger != nullptr && classes.has_class(statement_class))
    write_statement_event(*logger, scheduler, interrupts, session, statement_class, text);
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
  log_failed_login(*logger, request.user, host == request.parameters.end() ? "" : host->second,
                   error.sqlstate);
}

}  // namespace holdfast
