#include "engine/idle_statement_mirror.h"

#include "session/session_activity.h"

namespace holdfast {

void IdleStatementMirror::check_sessions() {
  constexpr Duration kMinIdleTime = std::chrono::milliseconds(500);
  // Bounds the duration of a call, and the bytes that it adds to the stream.
  constexpr std::size_t kMaxCheckedCount = 32;

  const TimePoint now = loop_.get_time();
  SessionList recently_active_sessions;
  for (std::size_t count = 0; count < kMaxCheckedCount && !sessions_.empty(); ++count) {
    Session& session = sessions_.front();
    sessions_.pop_front();
    if (session.task.is_active() || !may_hold_locks(session)) continue;
    if (now - session.request_start_time < kMinIdleTime) {
      recently_active_sessions.push_back(session);
      continue;
    }
    IdleStatement statement{session.reply.get_sequence_number(),
                            std::string(get_statement_text(session))};
    session.idle_statement.edit() = std::move(statement);
    encoder_.mark_changed(session);
  }
  sessions_.splice(sessions_.end(), recently_active_sessions);
  if (!sessions_.empty()) timer_.start_after(kCheckInterval);
}

}  // namespace holdfast
