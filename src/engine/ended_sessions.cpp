#include "engine/ended_sessions.h"

#include <algorithm>

#include "engine/login.h"
#include "engine/session_records.h"
#include "protocol/session_errors.h"
#include "sql/distribution/map_changes.h"
#include "sql/distribution/shard_map_store.h"

namespace holdfast {
namespace {

SqlError make_unknown_outcome_error() {
  return {.sqlstate = sqlstate::kTransactionResolutionUnknown,
          .message = "session does not exist, and the outcome of this request is no longer known",
          .hint = "Reconnect, and check whether the transaction committed before repeating it."};
}

SqlError make_partial_commit_error() {
  return {.sqlstate = sqlstate::kTransactionResolutionUnknown,
          .message = "session ended after this request had committed some or all of its work",
          .hint = "Reconnect, and check what has committed before repeating it."};
}

}  // namespace

OrphanRequest make_orphan_request(ClientId client_id, const Request& request) {
  return {.client_id = client_id,
          .token = request.token,
          .sequence_number = request.sequence_number,
          .known_commit_lsn = request.known_commit_lsn,
          .decision_evidence = find_decision_evidence(request.payload),
          .first_number = request.payload.empty() ? get_successor(request.acknowledged_number)
                                                  : request.sequence_number};
}

SqlError make_termination_error() {
  return {sqlstate::kAdminShutdown, "terminating connection due to administrator command"};
}

EndedSessions::EndedSessions(PrimaryHost& host, const EngineOptions& options,
                             TransactionManager& transactions, SessionTable& sessions)
    : host_(host),
      transactions_(transactions),
      sessions_(sessions),
      retention_(transactions),
      request_queued_(transactions.scheduler),
      request_task_(transactions.scheduler.start_task([this] { answer_requests(); })),
      expiry_task_(transactions.scheduler.start_task(
          [this, period = options.commit_outcome_retention] { expire_outcomes(period); })) {}

std::unique_ptr<Session> EndedSessions::end_session(SessionId session_id) {
  transactions_.roll_back_transaction(session_id);
  transactions_.locks.release_all_locks(session_id);
  host_.get_record_writer().append_record(RecordClass::kSession,
                                          SessionRecord(SessionEndRecord{session_id}));
  std::unique_ptr<Session> session = sessions_.erase_session(session_id);
  register_session(*session);
  return session;
}

void EndedSessions::answer_request(const OrphanRequest& request) {
  requests_.push_back(request);
  request_queued_.notify_all();
}

bool EndedSessions::may_end_prepared_transaction(const OrphanRequest& request) const {
  return request.decision_evidence == DecisionEvidence::kKeywords ||
         (request.decision_evidence == DecisionEvidence::kUnknownStatement &&
          !transactions_.versions.get_prepared_transactions().is_empty());
}

bool EndedSessions::detect_abandonment() {
  constexpr Duration kPollInterval = std::chrono::milliseconds(5);
  Interrupts interrupts(transactions_.scheduler);
  DataAccess access(transactions_, SessionId{}, interrupts);
  const std::optional<sql::Membership> membership = sql::read_membership(access);
  if (!membership) return false;
  while (abandonment_gate_ == nullptr ||
         !abandonment_gate_->is_open(transactions_.scheduler.get_loop())) {
    if (abandonment_gate_ != nullptr && abandonment_gate_->is_abandoned) return true;
    transactions_.scheduler.sleep_for(kPollInterval);
  }
  return std::ranges::count(sql::read_map_history(access).absent_pairs,
                            membership->member.own_pair) > 0;
}

void EndedSessions::answer_requests() {
  while (true) {
    request_queued_.wait_until([this] { return !requests_.empty(); });
    const OrphanRequest request = requests_.front();
    requests_.pop_front();
    Reply reply{request.token, request.sequence_number, ReplyStatus::kSessionEnded};
    const SessionToken token_hash = hash_session_token(request.token);
    std::optional<CommitOutcome> outcome = find_commit_outcome(transactions_, token_hash);
    const bool has_committed = outcome && outcome->sequence_number == request.sequence_number;
    // The other pairs may have rolled back their branches.
    const bool is_abandoned = has_committed && detect_abandonment();
    if (has_committed && !is_abandoned) reply.payload = std::move(outcome->reply);
    const bool has_committed_earlier = outcome &&
                                       outcome->sequence_number >= request.first_number &&
                                       outcome->sequence_number < request.sequence_number;
    // A session's later commit replaces the outcome of an earlier one.
    const bool is_outcome_known =
        outcome ? outcome->sequence_number <= request.sequence_number
                : retention_.covers_request(token_hash, request.known_commit_lsn);
    const bool is_rolled_back = is_outcome_known && !may_end_prepared_transaction(request);
    reply.payload += make_fatal_payload(is_abandoned            ? make_unknown_outcome_error()
                                        : request.is_terminated ? make_termination_error()
                                        : has_committed ? make_lost_session_after_commit_error()
                                        : has_committed_earlier ? make_partial_commit_error()
                                        : is_rolled_back        ? make_lost_session_error()
                                                                : make_unknown_outcome_error());
    host_.send_message(request.client_id, std::move(reply), host_.get_record_writer().get_lsn());
    transactions_.scheduler.yield_if_due();
  }
}

void EndedSessions::expire_outcomes(Duration period) {
  while (true) {
    // A whole retention period passes first, because the clients of a recovered pair retry now,
    // however long it was down.
    transactions_.scheduler.sleep_for(period);
    retention_.start_period();
    for (SessionId session_id{}; const Session* session = sessions_.find_next(session_id);) {
      session_id = session->id;
      retention_.retain_session(session->identity->token_hash);
      transactions_.scheduler.yield_if_due();
    }
    retention_.expire_outcomes();
  }
}

}  // namespace holdfast
