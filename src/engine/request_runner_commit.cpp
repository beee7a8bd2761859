// The steps of a commit.

#include "engine/commit_outcomes.h"
#include "engine/request_runner.h"
#include "session/portal_runner.h"

namespace holdfast {

void RequestRunner::end_implicit_transaction() {
  RequestProgress& progress = session_.progress.edit();
  const bool is_implicit = session_.transaction->block_state == BlockState::kImplicit;
  progress.commit.is_implicit = is_implicit;
  progress.phase = is_implicit ? Phase::kPrepareCommit : Phase::kReadyForQuery;
}

bool RequestRunner::is_commit_last_in_request() const {
  const RequestProgress& progress = *session_.progress;
  if (progress.commit.is_chained) return false;
  if (progress.commit.is_implicit) return get_unread_input().empty();
  return is_before_final_sync();
}

void RequestRunner::prepare_commit() {
  throw_if_work_is_refused();
  // Each held cursor is a step of its own.
  if (PortalRunner(environment_, session_).materialize_held_cursor()) return;
  statement_timer_.cancel();

  VersionStore& versions = environment_.transactions.versions;
  const bool has_writes = versions.get_table().find_transaction(session_.id) != nullptr;
  if (has_writes) {
    CommitOutcome outcome{loop_.get_wall_time(), session_.reply.get_sequence_number(),
                          std::string(session_.reply.get_accepted_bytes())};
    outcome.reply += session_.progress->commit.pending_output;
    if (is_commit_last_in_request()) {
      postgres::append_ready_for_query(outcome.reply, postgres::TransactionStatus::kIdle);
    }
    StatementScope scope(environment_, session_, StatementScope::Purpose::kQuery);
    if (versions.has_written_system_tree(session_.id, kDeferredCheckTree)) {
      environment_.sql.check_deferred_constraints(scope.get_context());
    }
    store_commit_outcome(scope.get_context().access, session_.identity->token_hash, outcome);
    session_.progress.edit().timeout_start_offset = loop_.get_time() - session_.request_start_time;
  }
  session_.progress.edit().phase = Phase::kAwaitCommit;
}

void RequestRunner::await_commit() {
  const RequestProgress& progress = *session_.progress;
  const bool is_last = is_commit_last_in_request();
  if (environment_.transactions.versions.get_table().find_transaction(session_.id) != nullptr) {
    // The time before the request reached a primary counts as waiting; its execution does not.
    commits_.commit_transaction(session_, session_.request_start_time +
                                              progress.timeout_start_offset - progress.initial_age);
    is_reply_implied_by_commit_ = is_last;
    ++environment_.statistics.commit_count;
  }

  // The transaction is committed, so nothing below may fail.
  block_.finish_commit(progress.commit.is_chained);
  session_.reply.get_output() += progress.commit.pending_output;
  session_.progress.edit().phase = progress.commit.is_implicit ? Phase::kReadyForQuery
                                   : progress.statement_index  ? Phase::kNextStatement
                                                               : Phase::kNextMessage;
  session_.progress.edit().commit = {};
}

}  // namespace holdfast
