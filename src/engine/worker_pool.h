#pragma once

#include <deque>

#include "engine/session_worker.h"

namespace holdfast {

// The write thread's access to the sessions of all workers.
class WorkerPool final : public SessionDirectory {
 public:
  explicit WorkerPool(SessionTable& sessions) : sessions_(sessions) {}
  ~WorkerPool() override { stop_workers(); }

  void add_worker(const SessionWorker::Resources& resources) { workers_.emplace_back(resources); }
  // Idempotent.
  void stop_workers();

  // Runs `function(worker)` on the worker of the session. That session stays valid until then, if
  // it is in the table now.
  template <typename Function>
  void post_to_owner(SessionId session_id, Function function) {
    SessionWorker& worker = get_owner(session_id);
    worker.get_link().post_to_worker(
        [&worker, function = std::move(function)]() mutable { function(worker); });
  }
  // Calls `post` for some sessions, waits for the workers, and then calls `finish` for those
  // sessions, until it has visited all. Only `finish` may suspend.
  void visit_in_slices(absl::FunctionRef<void(Session&)> post,
                       absl::FunctionRef<void(SessionId)> finish);
  // See WorkerLink::wait_for_barrier().
  void wait_for_workers();
  [[nodiscard]] std::deque<SessionWorker>& get_workers() { return workers_; }
  [[nodiscard]] RequestStatistics sum_statistics() const;

  void run_on_owner(SessionId session_id, absl::FunctionRef<void()> function) override;
  std::optional<sql::RoleId> find_session_role(SessionId session_id) const override;
  const SessionIdentity* find_identity(const SessionToken& token) const override;
  SequenceNumber fetch_active_number(SessionId session_id) override;
  void announce_notifications(const std::set<std::string>& channels) override {
    for (SessionWorker& worker : get_workers()) worker.announce_notifications(channels);
  }
  bool has_snapshot(SessionId session_id, CommitSequence sequence) override;
  void deliver_signal(const SignalMessage& message) override;
  void visit_activities(const std::function<void(const sql::SessionActivity&)>& visit) override;

 private:
  SessionWorker& get_owner(SessionId session_id) {
    return workers_[get_worker_index(session_id, workers_.size())];
  }

  SessionTable& sessions_;
  std::deque<SessionWorker> workers_;
  bool is_stopped_ = false;
};

}  // namespace holdfast
