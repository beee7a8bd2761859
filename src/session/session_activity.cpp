#include "session/session_activity.h"

#include "sql/types/utf8.h"

namespace holdfast {
namespace {

using sql::ActivityState;
using sql::ActivityWait;

constexpr std::size_t kMaxStatementTextSize = 1024;

// A session is also active between the parts of a large reply, and between those of a COPY.
bool is_active(const Session& session) {
  return session.is_request_in_progress() || session.reply.get_status() == ReplyStatus::kPartial ||
         session.copy_in->has_value() || session.replication->sender;
}

ActivityState get_state(const Session& session) {
  if (is_active(session)) return ActivityState::kActive;
  const BlockState block_state = session.transaction->block_state;
  return block_state == BlockState::kIdle     ? ActivityState::kIdle
         : block_state == BlockState::kFailed ? ActivityState::kInFailedTransaction
                                              : ActivityState::kInTransaction;
}

ActivityWait get_wait(const Session& session) {
  if (session.reply.get_status() == ReplyStatus::kPartial) return ActivityWait::kClientWrite;
  if (!session.is_request_in_progress()) return ActivityWait::kClientRead;
  return session.progress->phase == Phase::kCommit ? ActivityWait::kCommit : ActivityWait::kNone;
}

std::optional<std::string_view> find_portal_text(const Session& session, std::string_view name) {
  const Portal* portal = session.portals.find(std::string(name));
  if (portal == nullptr) return std::nullopt;
  return portal->source->text;
}

std::string_view validate_text_prefix(std::string_view text) {
  text = sql::truncate_utf8(text, kMaxStatementTextSize);
  sql::validate_utf8(text);
  return text;
}

// Uses only mirrored state, because a new primary may not have restarted the step yet.
std::optional<std::string_view> find_step_text(const Session& session) try {
  const RequestProgress& progress = *session.progress;
  if (progress.query) return session.get_query_text();
  if (const auto& copy_in = *session.copy_in) return copy_in->source->text;
  if (progress.phase == Phase::kContinuePortal)
    return find_portal_text(session, progress.execution.portal_name);
  if (progress.phase == Phase::kCommit || progress.message_offset >= session.request->size())
    return std::nullopt;

  std::string_view input = std::string_view(*session.request).substr(progress.message_offset);
  const auto [type, body] = postgres::take_frontend_message(input);
  switch (type) {
    case postgres::FrontendType::kQuery:
      return validate_text_prefix(postgres::decode_query(body));
    case postgres::FrontendType::kParse:
      return validate_text_prefix(postgres::decode_parse(body).text);
    case postgres::FrontendType::kBind: {
      postgres::Bind bind;
      postgres::decode_bind(body, bind);
      const StatementPointer* statement = session.statements.find(bind.statement_name);
      if (statement == nullptr) return std::nullopt;
      return (*statement)->text;
    }
    case postgres::FrontendType::kExecute:
      return find_portal_text(session, postgres::decode_execute(body).portal_name);
    default:
      return std::nullopt;
  }
} catch (const SqlException&) {
  return std::nullopt;  // A malformed message fails its own session's request only.
}

std::string_view find_full_text(const Session& session) {
  if (const auto text = find_step_text(session)) return *text;
  if (session.latest_statement) return session.latest_statement->text;
  const IdleStatement& idle_statement = *session.idle_statement;
  return idle_statement.sequence_number == session.reply.get_sequence_number()
             ? idle_statement.text
             : session.latest_text;
}

}  // namespace

std::string_view truncate_statement(std::string_view text) {
  return sql::truncate_utf8(text, kMaxStatementTextSize);
}

std::string_view get_statement_text(const Session& session) {
  return truncate_statement(find_full_text(session));
}

std::string_view get_full_statement_text(const Session& session) { return find_full_text(session); }

void set_latest_text(Session& session, std::string_view text) {
  session.latest_text = truncate_statement(text);
  session.latest_statement.reset();
}

sql::SessionActivity describe_activity(const Session& session, EventLoop& loop) {
  sql::SessionActivity activity{
      .session_id = session.id,
      .role_id = session.identity->role_id,
      .user_name = session.identity->user_name,
      .application_name = session.settings->find_value("application_name").value_or(""),
      .client_host = session.get_client_host(),
      .client_port = session.attachment->client_host ? std::nullopt : session.identity->client_port,
      .state = get_state(session),
      .wait = get_wait(session),
      .start_time = session.identity->start_time,
      .state_change_time =
          session.is_request_in_progress()
              ? session.progress->arrival_time
              : loop.get_wall_time() - (loop.get_time() - session.request_start_time),
      .statement_text = std::string(get_statement_text(session))};
  if (session.transaction->block_state != BlockState::kIdle) {
    activity.transaction_start_time = session.transaction->start_time;
  }
  return activity;
}

}  // namespace holdfast
