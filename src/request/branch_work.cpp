#include "request/branch_work.h"

#include <fmt/core.h>

#include <algorithm>

#include "request/branch_coordinator.h"
#include "request/script_window.h"
#include "request/session_changes.h"
#include "request/statement_scope.h"
#include "request/transaction_block.h"
#include "sql/distribution/pair_fence.h"
#include "txn/two_phase_commit.h"
#include "txn/vote_pause.h"

namespace holdfast {
namespace {

// The participants decide the branches of an abandoned coordinator among themselves, and another
// one may have rolled back. May suspend before it reads the history.
void check_coordinator_membership(TransactionManager& manager, const FinishWork& work) {
  if (work.decision != Decision::kCommit || !work.coordinator) return;
  Interrupts interrupts(manager.scheduler);
  DataAccess access(manager, SessionId{}, interrupts);
  if (std::ranges::count(sql::read_map_history(access).absent_pairs, *work.coordinator) == 0)
    return;
  throw SqlException(
      {.sqlstate = sqlstate::kTransactionResolutionUnknown,
       .message = fmt::format("pair {} was abandoned while it coordinated the commit",
                              to_integer(*work.coordinator) + 1),
       .detail = "The remaining pairs either all commit the transaction or all roll it back.",
       .hint = "Connect again, and check whether the transaction has committed."});
}

class WorkVisitor {
 public:
  WorkVisitor(SessionEnvironment& environment, CommitCoordinator& commits, Session& session,
              std::size_t next_offset)
      : environment_(environment),
        commits_(commits),
        session_(session),
        block_(environment, session),
        next_offset_(next_offset) {}

  WorkOutcome operator()(const ContinueWork& work) {
    RequestProgress& progress = session_.progress.edit();
    progress.phase = work.progress.phase;
    progress.execution = work.progress.execution;
    progress.arrival_time = work.progress.arrival_time;
    progress.query = work.progress.query;
    if (progress.query) progress.query->message_offset = next_offset_;
    // The end of this step adds the size of its own message.
    progress.message_offset += work.progress.message_offset;
    adopt_query_text(session_, work);
    session_.routing.edit().redirect_count = work.redirect_count;
    session_.routing.edit().map_version = work.map_version;
    return WorkOutcome::kFinished;
  }

  WorkOutcome operator()(const OperationWork& work) try {
    session_.distribution->become_participant();
    const SessionChangeRecorder recorder(session_);
    sql::OperationResult result = run_operations(work);
    session_.routing.edit().first_work_write_id = session_.progress->first_write_id;
    result.needs_prepare = needs_prepare(session_);
    result.session_changes = recorder.encode_changes();
    return send_answer(result);
  } catch (const SqlException&) {
    return_setvals();
    throw;
  }

  WorkOutcome operator()(const VoteWork& work) {
    // A restart may find the branch prepared by its earlier attempt.
    const auto may_notify = [&](TransactionManager& manager) {
      return manager.versions.has_written_system_tree(session_.id, kDeferredCheckTree) &&
             manager.versions.get_prepared_transactions().find_by_session(session_.id) == nullptr;
    };
    if (work.may_wait_elsewhere && session_.distribution->get_own_pair() == kFirstPair &&
        session_.handle->get_summary().has_deferred_checks && call_write_thread(may_notify))
      return send_answer(VoteAnswer());
    session_.routing.edit().is_voting = true;
    // After a takeover, the summary claims writes until the write thread has been asked.
    const auto has_writes = [&](TransactionManager& manager) {
      return manager.versions.get_table().find_transaction(session_.id) != nullptr;
    };
    if (!work.reference && session_.handle->get_summary().has_writes &&
        call_write_thread(has_writes)) {
      throw_sql_error(sqlstate::kInternalError,
                      "a branch with writes was asked to commit by itself");
    }
    if (!work.reference) return WorkOutcome::kNeedsCommit;
    const PreparedDescription description{work.reference->format_name(), session_.identity->role_id,
                                          environment_.scheduler.get_loop().get_wall_time(),
                                          encode_value(*work.reference)};
    const std::optional<LedgerEntry> entry = call_write_thread([&](TransactionManager& manager) {
      end_vote_pause(manager, session_.id);
      start_prepare(manager, session_.id, description, description.prepare_time);
      return store_participant_entry(manager, session_, *work.reference, work.ledger_plan);
    });
    if (entry) send_answer(VoteAnswer(*entry));
    return WorkOutcome::kNeedsCommit;
  }

  WorkOutcome operator()(const FinishWork& work) {
    // Such a branch is not prepared, and the step must not suspend after its rollback.
    const bool is_open = session_.routing->transaction_id != GlobalTransactionId{};
    if (is_open) block_.roll_back(/*is_chained=*/false);
    block_.start_if_idle();
    if (is_open || work.prepared_name.empty()) return WorkOutcome::kNeedsCommit;
    session_.routing.edit().timestamp_floor = work.timestamp;
    return call_write_thread([&](TransactionManager& manager) {
      const PreparedTransactionTable& table = manager.versions.get_prepared_transactions();
      // The gateway and this pair's own resolver may both bring the decision.
      while (table.find_by_session(session_.id) == nullptr) {
        check_coordinator_membership(manager, work);
        const PreparedTransaction* branch = table.find_by_global_id(work.prepared_name);
        if (branch == nullptr) break;
        if (branch->state == PreparedState::kPrepared) {
          manager.versions.append_decision({session_.id, branch->holder_id, work.decision});
        } else {
          manager.scheduler.sleep_for(std::chrono::milliseconds(5));
        }
      }
      return WorkOutcome::kNeedsCommit;
    });
  }

  WorkOutcome operator()(const OutcomeQuery& query) {
    return send_answer(find_statuses(query.references));
  }

  WorkOutcome operator()(const RelayStart& /*start*/) {
    const auto references_by_coordinator = call_write_thread([&](TransactionManager& manager) {
      std::map<PairIndex, std::vector<CommitReference>> references;
      manager.versions.get_prepared_transactions().visit_prepared(
          [&](const PreparedTransaction& branch) {
            if (!commits_.branch_services.gate.needs_decision(branch, manager.scheduler.get_loop()))
              return;
            const auto reference = decode_value<CommitReference>(branch.description.coordinator);
            references[reference.coordinator].push_back(reference);
          });
      return references;
    });
    for (const auto& [coordinator, references] : references_by_coordinator)
      send_call(coordinator, DecisionRequest{session_.distribution->get_own_pair(), references});
    return WorkOutcome::kFinished;
  }

  WorkOutcome operator()(const DecisionRequest& request) {
    const auto [statuses, timestamp] = find_statuses(request.references);
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      const bool is_committed = statuses[index] == TransactionStatus::kCommitted;
      if (!is_committed && statuses[index] != TransactionStatus::kAborted) continue;
      const std::string name = request.references[index].format_name();
      send_call(request.participant,
                FinishWork{name, is_committed ? Decision::kCommit : Decision::kRollback, timestamp,
                           request.references[index].coordinator});
    }
    return WorkOutcome::kFinished;
  }

  WorkOutcome operator()(const PreparedQuery& /*query*/) {
    return send_answer(call_write_thread([](TransactionManager& manager) {
      return std::pair(list_prepared_branches(manager), manager.versions.get_last_timestamp());
    }));
  }

  WorkOutcome operator()(const WaitReport& report) {
    return send_answer(call_write_thread([&](TransactionManager& manager) {
      return manager.global_waits.apply_report(report, manager.scheduler.get_loop().get_time());
    }));
  }

  WorkOutcome operator()(const SnapshotWork& work) {
    return send_answer(run_snapshot_stage(commits_, session_, work));
  }

  WorkOutcome operator()(const SponsorQuery& query) {
    return send_answer(call_write_thread([&](TransactionManager&) {
      SponsorAnswers answers;
      for (const SessionToken& token : query.tokens) {
        const SessionIdentity* identity = environment_.directory.find_identity(token);
        if (identity != nullptr && identity->is_routed)
          answers[token] = {identity->role_id, identity->database->signing_key};
      }
      return answers;
    }));
  }

  WorkOutcome operator()(const StateQuery& query) {
    return send_answer(call_write_thread([&](TransactionManager& manager) {
      Interrupts interrupts(manager.scheduler);
      DataAccess access(manager, SessionId{}, interrupts);
      StateAnswer answer{
          sql::is_pair_verified(access),
          *sql::ShardMapReader(*session_.identity->database).read_map(access, ReadMode::kLatest)};
      if (query.needs_hashes) answer.hashes = sql::hash_shared_state(access);
      answer.has_prepared_change = access.has_hidden_prepared_version();
      return answer;
    }));
  }

  WorkOutcome operator()(const DifferenceReport& report) {
    block_.start_if_idle();
    session_.handle->call_write_thread([&](Interrupts& interrupts) {
      DataAccess access(session_.handle->get_link().get_manager(), session_.id, interrupts);
      sql::store_pair_differences(report.detail, report.hint, report.loss_names, access);
    });
    return WorkOutcome::kNeedsCommit;
  }

  WorkOutcome operator()(const LedgerWork& work) {
    if (needs_transaction(work)) block_.start_if_idle();
    run_ledger_work(session_, work);
    return needs_transaction(work) ? WorkOutcome::kNeedsCommit : WorkOutcome::kFinished;
  }

  WorkOutcome operator()(const SessionCheck& /*check*/) { return WorkOutcome::kFinished; }

  WorkOutcome operator()(const RelayedQuery& work) {
    return send_answer(call_write_thread([&](TransactionManager&) {
      const auto relay_query = commits_.branch_services.relay_outcome_query;
      return relay_query ? relay_query(encode_value(work.query)) : std::string();
    }));
  }

 private:
  // Also returns the last timestamp.
  std::pair<std::vector<TransactionStatus>, WallTime> find_statuses(
      const std::vector<CommitReference>& references) {
    return call_write_thread([&](TransactionManager& manager) {
      Interrupts interrupts(manager.scheduler);
      DataAccess access(manager, SessionId{}, interrupts);
      const HistoryId restored_history_id =
          sql::read_membership(access).value().restored_history_id;
      std::vector<TransactionStatus> statuses;
      statuses.reserve(references.size());
      for (const CommitReference& reference : references) {
        statuses.push_back(find_commit_status(manager, reference, restored_history_id));
      }
      return std::pair(statuses, manager.versions.get_last_timestamp());
    });
  }

  void send_call(PairIndex pair, const BranchWork& work) {
    const std::string signed_work =
        make_signer(session_).sign_message(SignedKind::kWork, encode_value(work));
    append_directive(
        session_.reply.get_output(),
        BranchCall{.mode = CallMode::kNotification, .targets = {{pair}}, .work = signed_work});
  }

  sql::OperationResult run_operations(const OperationWork& work) {
    StatementScope scope = open_scope(work);
    scope.get_context().statement_time = work.statement_time;
    scope.use_literal_analysis({.literal_analysis = work.literal_analysis});
    if (!work.literal_analysis) scope.get_context().literal_settings = nullptr;
    sql::OperationResult result =
        environment_.sql.run_remote_operations(work.operations, scope.get_context());
    scope.finish_step();
    return result;
  }

  StatementScope open_scope(const OperationWork& work) {
    const auto* scan =
        work.operations.empty() ? nullptr : std::get_if<sql::PausedScan>(work.operations.data());
    if (scan == nullptr) return {environment_, session_, StatementScope::Purpose::kQuery};
    const TransactionState& transaction = *session_.transaction;
    return {
        environment_, session_,
        ReadView{transaction.concurrency_mode.value(),
                 transaction.snapshot_sequence.value_or(CommitSequence{}), scan->write_id_limit}};
  }

  // No rollback undoes those of a failed OperationWork.
  void return_setvals() {
    sql::DistributionContext& distribution = *session_.distribution;
    distribution.roll_back_operations(0);
    if (distribution.has_thrown_signal() || !distribution.has_operations()) return;
    sql::OperationResult result;
    for (auto& entry : distribution.take_operations())
      result.returned_operations.push_back(std::move(entry.operation));
    send_answer(result);
    session_.reply.keep_output_on_error();
  }

  template <typename Function>
  std::invoke_result_t<Function, TransactionManager&> call_write_thread(Function function) {
    std::invoke_result_t<Function, TransactionManager&> result{};
    session_.handle->call_write_thread(
        [&](Interrupts&) { result = function(session_.handle->get_link().get_manager()); });
    return result;
  }

  template <typename Answer>
  WorkOutcome send_answer(const Answer& answer) {
    append_work_answer(session_, answer);
    return WorkOutcome::kFinished;
  }

  SessionEnvironment& environment_;
  CommitCoordinator& commits_;
  Session& session_;
  TransactionBlock block_;
  std::size_t next_offset_;
};

}  // namespace

WorkOutcome run_branch_work(SessionEnvironment& environment, CommitCoordinator& commits,
                            Session& session, const BranchWork& work, std::size_t next_offset) {
  return std::visit(WorkVisitor(environment, commits, session, next_offset), work);
}

}  // namespace holdfast
