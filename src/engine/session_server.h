#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>

#include "engine/login_server.h"
#include "engine/notification_cleaner.h"
#include "engine/worker_pool.h"

namespace holdfast {

// The write thread's side of the session protocol: it routes each message to the worker of its
// session. Construction takes constant time: what an earlier primary left is resumed in the
// background, or when its client resends it; see journal/takeover-stall.md.
class SessionServer {
 public:
  struct Resources {
    PrimaryHost& host;
    const EngineOptions& options;
    Random& random;
    TransactionManager& transactions;
    CommitCoordinator& commits;
    PreparedLockRestorer& lock_restorer;
    SessionTable& sessions;
    // One element for each worker.
    std::deque<sql::SqlProcessor>& processors;
    std::span<StatementPool> statement_pools;
  };

  explicit SessionServer(const Resources& resources);
  // Messages to the workers may use the stacks of the tasks below.
  ~SessionServer() { workers_.stop_workers(); }

  // See ReplicatedState for these.
  void handle_message(ClientId client_id, ClientMessage message);
  void adopt_connection(const WorkerHello& hello, std::unique_ptr<Connection> connection);
  void release_replies(const ReplyPermit& permit);
  void set_client_connected(ClientId client_id, bool is_connected);
  void end_grace_period(ClientId client_id);
  void start_image_round(std::function<void(std::size_t)> pause_round);
  [[nodiscard]] bool is_image_round_active() const { return image_task_.is_active(); }
  void stop_serving();
  // Must precede each publication. `permit` covers it, or permits nothing.
  void set_commit_permit(const ReplyPermit& permit) { commit_permit_.store_permit(permit); }
  // Called at a takeover or an eviction, which has delayed requests and replies.
  void postpone_idle_timeouts();

  [[nodiscard]] SnapshotHorizon finish_frame();
  [[nodiscard]] RequestStatistics sum_statistics() const { return workers_.sum_statistics(); }

 private:
  void route_request(ClientId client_id, Request request);
  template <typename Call, typename DefaultReply>
  void route_call(Session* session, ClientId client_id, const Call& call, DefaultReply reply);
  [[nodiscard]] Session* find_by_key(SessionId session_id, std::uint32_t secret_key) const;
  // Returns false unless the key names a connected client.
  bool relay_cancel(const CancelNotice& notice);
  void inherit_locks();
  void resume_sessions();
  void close_abandoned_sessions();

  PrimaryHost& host_;
  const EngineOptions& options_;
  TransactionManager& transactions_;
  const CommitCoordinator& commits_;
  PreparedLockRestorer& lock_restorer_;
  SessionTable& sessions_;
  Scheduler& scheduler_;
  EndedSessions ended_sessions_;
  SharedView shared_view_;
  SharedPermit commit_permit_;
  WorkerPool workers_;
  ClientIdSet connected_client_ids_;
  LoginServer logins_;
  NotificationCleaner notification_cleaner_{transactions_, sessions_, workers_};

  // Keeps all versions until each inherited session has pinned its snapshot.
  std::optional<Snapshot> purge_blocker_;
  absl::btree_map<ClientId, TimePoint> disconnect_times_;
  Signal client_disconnected_;
  Task abandonment_task_;
  Task resumption_task_;
  Task image_task_;
};

}  // namespace holdfast
