#pragma once

#include <deque>
#include <variant>

#include "engine/abandonment_monitor.h"
#include "engine/branch_login.h"
#include "engine/branch_resolver.h"
#include "engine/login.h"
#include "engine/wait_reporter.h"
#include "engine/worker_choice.h"
#include "engine/worker_pool.h"
#include "sql/catalog/definitions.h"
#include "txn/two_phase_commit.h"

namespace holdfast {

// Authenticates users and opens their sessions, on the write thread.
class LoginServer {
 public:
  LoginServer(PrimaryHost& host, const EngineOptions& options, TransactionManager& transactions,
              BranchServices& branch_services, PreparedLockRestorer& lock_restorer, Random& random,
              SessionTable& sessions, EndedSessions& ended_sessions, WorkerPool& workers,
              const ClientIdSet& connected_client_ids);

  void queue_call(ClientId client_id, std::variant<SaltRequest, OpenRequest> request);

 private:
  struct Authentication {
    std::string server_signature;  // Empty without a password.
    std::string login_key;         // Empty unless the database is distributed.
  };

  void answer_calls();
  // A pair can join a database at any time, and that has no effect before the next login.
  void look_up_database(
      AbandonmentMonitor::StartKind start_kind = AbandonmentMonitor::StartKind::kJoin);
  // Keeps the pairs of `membership_` current, and reports them.
  void follow_shard_map();
  void answer_call(ClientId client_id, const SaltRequest& request);
  void answer_call(ClientId client_id, const OpenRequest& request);
  [[nodiscard]] std::optional<Authentication> authenticate_user(const OpenRequest& request,
                                                                const LoginRole& role) const;
  void finish_login(ClientId client_id, const OpenRequest& request, const LoginRole& role,
                    const std::optional<Authentication>& authentication);
  Session& open_session(ClientId client_id, const OpenRequest& request, const LoginRole& role,
                        std::string login_key);

  PrimaryHost& host_;
  const EngineOptions& options_;
  TransactionManager& transactions_;
  BranchServices& branch_services_;
  Random& random_;
  SessionTable& sessions_;
  EndedSessions& ended_sessions_;
  WorkerPool& workers_;
  const ClientIdSet& connected_client_ids_;
  // A task answers them, because reading a role may suspend.
  std::deque<std::pair<ClientId, std::variant<SaltRequest, OpenRequest>>> calls_;
  Signal call_queued_;
  // Present once the pair is known to be part of a distributed database. Restored data has only the
  // first.
  std::optional<sql::Membership> membership_;
  std::optional<BranchResolver> branch_resolver_;
  std::optional<AbandonmentMonitor> abandonment_monitor_;
  std::deque<WaitReporter> wait_reporters_;
  std::optional<SponsorChecker> sponsor_checker_;
  bool is_joining_ = false;
  Task map_task_;
  Task task_;
};

}  // namespace holdfast
