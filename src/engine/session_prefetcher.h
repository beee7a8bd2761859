#pragma once

#include <boost/intrusive/list.hpp>

#include "session/session.h"

namespace holdfast {

// Loads the state of the sessions that run next into the CPU cache, while an earlier one runs.
// Between two requests of a session, those of thousands of others have evicted it.
class SessionPrefetcher {
 public:
  // Called when the session's task is created, and when it starts.
  void enqueue_session(Session& session);
  void start_session(Session& session);

 private:
  static void prefetch_referenced_state(const Session& session);

  boost::intrusive::list<
      Session,
      boost::intrusive::member_hook<Session, decltype(Session::start_hook), &Session::start_hook>,
      boost::intrusive::constant_time_size<false>>
      queued_sessions_;
};

}  // namespace holdfast
