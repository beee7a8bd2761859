#include "engine/worker_pool.h"

#include <fmt/core.h>

#include "engine/cancellation.h"
#include "session/sent_signals.h"
#include "session/session_activity.h"

namespace holdfast {
namespace {

// A worker needs a few microseconds for each.
constexpr std::size_t kSliceSessionCount = 64;

}  // namespace

void WorkerPool::stop_workers() {
  if (std::exchange(is_stopped_, true)) return;
  for (SessionWorker& worker : workers_) worker.get_link().close_worker_queue();
  std::vector<std::vector<Session*>> sessions_by_worker(workers_.size());
  for (Session* session : sessions_.list_sessions()) {
    sessions_by_worker[get_worker_index(session->id, workers_.size())].push_back(session);
  }
  for (std::size_t index = 0; index < workers_.size(); ++index)
    workers_[index].stop_serving(sessions_by_worker[index]);
}

void WorkerPool::visit_in_slices(absl::FunctionRef<void(Session&)> post,
                                 absl::FunctionRef<void(SessionId)> finish) {
  std::vector<SessionId> session_ids;
  for (Session* session = sessions_.find_next({}); session != nullptr;
       session = sessions_.find_next(session_ids.back())) {
    session_ids.clear();
    for (; session != nullptr && session_ids.size() < kSliceSessionCount * workers_.size();
         session = sessions_.find_next(session->id)) {
      session_ids.push_back(session->id);
      post(*session);
    }
    wait_for_workers();
    for (const SessionId session_id : session_ids) finish(session_id);
  }
}

void WorkerPool::wait_for_workers() {
  std::vector<std::uint64_t> barriers;
  barriers.reserve(workers_.size());
  for (SessionWorker& worker : workers_) barriers.push_back(worker.get_link().post_barrier());
  for (std::size_t index = 0; index < workers_.size(); ++index)
    workers_[index].get_link().wait_for_barrier(barriers[index]);
}

RequestStatistics WorkerPool::sum_statistics() const {
  RequestStatistics statistics;
  for (const SessionWorker& worker : workers_) statistics += worker.get_statistics();
  return statistics;
}

void WorkerPool::run_on_owner(SessionId session_id, absl::FunctionRef<void()> function) {
  WorkerLink& link = get_owner(session_id).get_link();
  if (!link.has_thread()) return function();
  link.post_to_worker(function);
  link.wait_for_barrier(link.post_barrier());
}

// The sender's record precedes the delivery, and a repeated step delivers the same message again.
bool WorkerPool::signal_session(Session& sender, bool is_administrator, SessionId session_id,
                                sql::SessionSignal signal) {
  std::optional<SignalMessage> message = take_repeated_signal(sender, session_id, signal);
  if (!message) {
    const Session* session = sessions_.find_by_id(session_id);
    if (session == nullptr) return false;
    if (!is_administrator && session->identity->role_id != sender.identity->role_id) {
      throw_sql_error(sqlstate::kInsufficientPrivilege,
                      fmt::format("process {} belongs to another user", to_integer(session_id)));
    }
    check_signals_repeated(sender);
    // No request has the number 0.
    run_on_owner(session_id, [&] {
      message = {session_id, find_active_number(*session).value_or(SequenceNumber{}), signal};
    });
    run_on_owner(sender.id, [&] {
      record_sent_signal(sender, *message);
      get_owner(sender.id).get_encoder().mark_changed(sender);
    });
  }
  if (Session* session = sessions_.find_by_id(session_id)) {
    run_on_owner(session_id, [&] { get_owner(session_id).deliver_signal(*session, *message); });
  }
  return true;
}

void WorkerPool::visit_activities(const std::function<void(const sql::SessionActivity&)>& visit) {
  std::deque<sql::SessionActivity> activities;
  visit_in_slices(
      [&](Session& session) {
        post_to_owner(
            session.id, [&session, &activity = activities.emplace_back()](SessionWorker& worker) {
              activity = describe_activity(session, worker.get_link().get_scheduler().get_loop());
            });
      },
      [&](SessionId) {
        visit(activities.front());
        activities.pop_front();
      });
}

}  // namespace holdfast
