#pragma once

#include <boost/intrusive/list.hpp>

#include "engine/session_encoder.h"
#include "session/session.h"

namespace holdfast {

// Mirrors the latest statement of each session that stays idle while it may hold locks, so that
// pg_stat_activity shows it after a takeover. A busy session adds nothing to the stream.
class IdleStatementMirror {
 public:
  IdleStatementMirror(EventLoop& loop, SessionEncoder& encoder)
      : loop_(loop), encoder_(encoder), timer_(loop, [this] { check_sessions(); }) {}

  // Called when `session` has become idle.
  void watch_session(Session& session) {
    if (!may_hold_locks(session) || session.idle_hook.is_linked()) return;
    sessions_.push_back(session);
    if (!timer_.is_pending()) timer_.start_after(kCheckInterval);
  }
  // Must be called on the worker before the destruction.
  void stop_timer() { timer_.cancel(); }

 private:
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(20);

  using SessionList = boost::intrusive::list<
      Session,
      boost::intrusive::member_hook<Session, decltype(Session::idle_hook), &Session::idle_hook>,
      boost::intrusive::constant_time_size<false>>;

  static bool may_hold_locks(const Session& session) {
    return session.transaction->block_state != BlockState::kIdle ||
           !session.advisory_lock_counts.get_slots().empty();
  }
  void check_sessions();

  EventLoop& loop_;
  SessionEncoder& encoder_;
  SessionList sessions_;
  Timer timer_;
};

}  // namespace holdfast
