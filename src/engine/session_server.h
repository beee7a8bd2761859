#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>

#include "engine/engine.h"
#include "engine/session_mirror.h"
#include "engine/session_prefetcher.h"
#include "engine/session_table.h"
#include "request/commit_coordinator.h"
#include "request/commit_outcomes.h"
#include "sql/catalog/definitions.h"

namespace holdfast {

// The primary's side of the session protocol: it opens and ends sessions, runs each request at most
// once, and hands replies to the host. Construction takes constant time: what an earlier primary
// left is resumed in the background, or when its client resends it.
class SessionServer {
 public:
  SessionServer(PrimaryHost& host, const EngineOptions& options, SessionEnvironment& environment,
                SessionTable& sessions, SessionMirror& mirror, CommitCoordinator& commits);
  ~SessionServer();

  void handle_message(ClientId client_id, ClientMessage message);
  void set_client_connected(ClientId client_id, bool is_connected);
  // Called from the task of `sender`. See SessionServices::signal_session().
  bool signal_session(Session& sender, bool is_administrator, SessionId session_id,
                      sql::SessionSignal signal);

 private:
  struct OrphanRequest {
    ClientId client_id;
    SessionToken token;
    SequenceNumber sequence_number;
    Duration age;
    bool is_terminated = false;  // By pg_terminate_backend().
  };

  struct LoginCall {
    ClientId client_id;
    std::variant<SaltRequest, OpenRequest> request;
  };

  // Defined in session_server_takeover.cpp.
  void resume_sessions();
  void restore_primary_state(Session& session);
  // Starts the task of a request that an earlier primary left, unless it has one.
  void resume_request(Session& session);
  [[nodiscard]] const Waiter* find_waiter(const Session& session) const;

  void queue_login_call(LoginCall call);
  void answer_login_calls();
  void answer_login_call(ClientId client_id, const SaltRequest& request);
  void answer_login_call(ClientId client_id, const OpenRequest& request);
  Session& open_session(ClientId client_id, const OpenRequest& request,
                        const sql::RoleDefinition& role);
  void handle_request(ClientId client_id, Request request);
  [[nodiscard]] Session* find_by_key(SessionId session_id, std::uint32_t secret_key) const;
  void handle_cancel(ClientId client_id, const CancelTargetRequest& request);
  void handle_cancel(ClientId client_id, const CancelRequest& request);
  // `is_own_task`: the caller is the task of the session that `message` names.
  void deliver_signal(const SignalMessage& message, bool is_own_task);

  void start_session_task(Session& session);
  void run_requests(Session& session);
  void answer_repeated_request(Session& session);
  [[nodiscard]] bool regenerate_reply(Session& session);
  void send_reply(const Session& session, Lsn required_lsn);
  void reject_request(ClientId client_id, const Session& session, SequenceNumber sequence_number);
  // Sends `message` once followers have everything that has happened so far.
  void send_message(ClientId client_id, EngineMessage message);

  void start_idle_timer(Session& session);
  void close_session(Session& session);
  // Makes the session's task return once no commit record is pending, and then closes the session.
  void start_closing(Session& session);
  void queue_closing(const Session& session);
  void end_closing_sessions();
  void answer_orphan_requests();
  void close_abandoned_sessions();
  void expire_outcomes();

  PrimaryHost& host_;
  const EngineOptions& options_;
  SessionEnvironment& environment_;
  SessionTable& sessions_;
  SessionMirror& mirror_;
  CommitCoordinator& commits_;
  Scheduler& scheduler_;
  EventLoop& loop_;

  // Keeps all versions until each inherited session has pinned its snapshot.
  std::optional<Snapshot> purge_blocker_;
  absl::flat_hash_set<ClientId> connected_client_ids_;
  absl::btree_map<ClientId, TimePoint> disconnect_times_;
  Signal client_disconnected_;
  std::deque<OrphanRequest> orphan_requests_;  // Their sessions are unknown.
  Signal orphan_request_queued_;
  OutcomeRetention outcome_retention_{options_.commit_outcome_retention};
  std::deque<LoginCall> login_calls_;  // A task answers them, because reading a role may suspend.
  Signal login_call_queued_;
  std::vector<SessionId> closing_session_ids_;  // Their tasks have returned.
  Timer closing_timer_;
  SessionPrefetcher prefetcher_{environment_.transactions};
  // The latest session task that returned. The next one frees it while it is in the CPU cache.
  Task finished_task_;
  Task login_task_;
  Task orphan_task_;
  Task abandonment_task_;
  Task expiry_task_;
  Task resumption_task_;
};

}  // namespace holdfast
