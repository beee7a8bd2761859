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
         session.copy_in->has_value();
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

std::string_view get_statement_text(const Session& session) {
  if (session.progress->query) return session.get_query_text();
  if (session.latest_statement) return session.latest_statement->text;
  // A new primary may not have restarted the command yet.
  const auto name = postgres::peek_bound_statement_name(
      std::string_view(*session.request).substr(session.progress->message_offset));
  const StatementPointer* statement = name ? session.statements.find(*name) : nullptr;
  return statement != nullptr ? std::string_view((*statement)->text) : "";
}

}  // namespace

sql::SessionActivity describe_activity(const Session& session, EventLoop& loop) {
  sql::SessionActivity activity{
      .session_id = session.id,
      .role_id = session.identity->role_id,
      .user_name = session.identity->user_name,
      .application_name = session.settings->find_value("application_name").value_or(""),
      .state = get_state(session),
      .wait = get_wait(session),
      .start_time = session.identity->start_time,
      .state_change_time =
          session.is_request_in_progress()
              ? session.progress->arrival_time
              : loop.get_wall_time() - (loop.get_time() - session.request_start_time),
      .statement_text =
          std::string(sql::truncate_utf8(get_statement_text(session), kMaxStatementTextSize))};
  if (session.transaction->block_state != BlockState::kIdle) {
    activity.transaction_start_time = session.transaction->start_time;
  }
  return activity;
}

}  // namespace holdfast
