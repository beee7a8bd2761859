#pragma once

#include <deque>

#include "engine/engine.h"
#include "engine/session_table.h"
#include "request/abandonment.h"
#include "request/commit_outcomes.h"
#include "request/two_phase_commands.h"

namespace holdfast {

// A request whose session does not exist.
struct OrphanRequest {
  ClientId client_id;
  SessionToken token;
  SequenceNumber sequence_number;
  Lsn known_commit_lsn;
  bool is_terminated = false;  // By pg_terminate_backend().
  DecisionEvidence decision_evidence = DecisionEvidence::kNone;
  // The request whose partial reply it continues, or else `sequence_number`.
  SequenceNumber first_number = sequence_number;
};

OrphanRequest make_orphan_request(ClientId client_id, const Request& request);

SqlError make_termination_error();

// Ends sessions on the write thread, and tells their clients the outcome of an unanswered request.
class EndedSessions {
 public:
  EndedSessions(PrimaryHost& host, const EngineOptions& options, TransactionManager& transactions,
                SessionTable& sessions);

  void register_session(const Session& session) {
    retention_.retain_session(session.identity->token_hash);
  }
  // Precondition: the session has no pending commit record.
  [[nodiscard]] std::unique_ptr<Session> end_session(SessionId session_id);
  void answer_request(const OrphanRequest& request);
  // Until this call, a pair of a distributed database reports no commit. `gate` must outlive the
  // object.
  void set_abandonment_gate(const AbandonmentGate& gate) { abandonment_gate_ = &gate; }

 private:
  void answer_requests();
  // Returns whether the pair has been abandoned. Suspends while its gate is closed.
  [[nodiscard]] bool detect_abandonment();
  [[nodiscard]] bool may_end_prepared_transaction(const OrphanRequest& request) const;
  void expire_outcomes(Duration period);

  PrimaryHost& host_;
  TransactionManager& transactions_;
  SessionTable& sessions_;
  OutcomeRetention retention_;
  const AbandonmentGate* abandonment_gate_ = nullptr;
  std::deque<OrphanRequest> requests_;
  Signal request_queued_;
  Task request_task_;
  Task expiry_task_;
};

}  // namespace holdfast
