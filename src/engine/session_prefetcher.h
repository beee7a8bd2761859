#pragma once

#include <boost/intrusive/list.hpp>

#include "session/session.h"

namespace holdfast {

// Loads the state of the sessions that run next into the CPU cache, while an earlier one runs.
// Between two requests of a session, those of thousands of others have evicted it.
class SessionPrefetcher {
 public:
  // Prefetches the fields that a worker reads to queue a request.
  static void prefetch_admission_state(const Session& session);

  // Called when the session's task is created, and when it starts.
  void enqueue_session(Session& session, TaskClass task_class);
  void start_session(Session& session, TaskClass task_class);

 private:
  using SessionQueue = boost::intrusive::list<
      Session,
      boost::intrusive::member_hook<Session, decltype(Session::start_hook), &Session::start_hook>,
      boost::intrusive::constant_time_size<false>>;

  static void prefetch_referenced_state(const Session& session);
  SessionQueue& get_queue(TaskClass task_class) {
    return task_class == TaskClass::kOpenTransaction ? open_transactions_ : new_transactions_;
  }

  // The scheduler keeps the order of tasks only within a class.
  SessionQueue open_transactions_;
  SessionQueue new_transactions_;
};

}  // namespace holdfast
