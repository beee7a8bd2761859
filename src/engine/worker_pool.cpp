#include "engine/worker_pool.h"

#include "engine/cancellation.h"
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

const SessionIdentity* WorkerPool::find_identity(const SessionToken& token) const {
  const SessionRoute* route = sessions_.find_by_token(token);
  return route == nullptr ? nullptr : &*route->session->identity;
}

std::optional<sql::RoleId> WorkerPool::find_session_role(SessionId session_id) const {
  const Session* session = sessions_.find_by_id(session_id);
  return session == nullptr ? std::nullopt : std::optional(session->identity->role_id);
}

SequenceNumber WorkerPool::fetch_active_number(SessionId session_id) {
  std::optional<SequenceNumber> number;
  if (const Session* session = sessions_.find_by_id(session_id))
    run_on_owner(session_id, [&] { number = find_active_number(*session); });
  return number.value_or(SequenceNumber{});
}

bool WorkerPool::has_snapshot(SessionId session_id, CommitSequence sequence) {
  bool is_pinned = false;
  if (const Session* session = sessions_.find_by_id(session_id)) {
    run_on_owner(session_id, [&] {
      is_pinned = session->transaction->snapshot_sequence == sequence ||
                  session->replication->exported_sequence == sequence;
    });
  }
  return is_pinned;
}

void WorkerPool::deliver_signal(const SignalMessage& message) {
  if (Session* session = sessions_.find_by_id(message.session_id))
    run_on_owner(session->id, [&] { get_owner(session->id).deliver_signal(*session, message); });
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
