#pragma once

#include <boost/intrusive/list.hpp>
#include <span>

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
  // Called at several points of each request. A processor drops the prefetches that exceed its
  // queue of about 20 misses, and a session has three times as many cache lines.
  void continue_prefetch();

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
  std::span<const std::byte> remaining_memory_;  // Of a session, which may have ended.
};

}  // namespace holdfast
