// The steps of a session of a distributed database, as far as they differ.

#include "protocol/cancel_marker.h"
#include "request/branch_coordinator.h"
#include "request/branch_work.h"
#include "request/portable_state.h"
#include "request/request_runner.h"
#include "request/sequential_calls.h"
#include "request/session_changes.h"
#include "request/string_staging.h"
#include "session/session_activity.h"
#include "sql/distribution/map_changes.h"
#include "sql/distribution/returned_setvals.h"

namespace holdfast {
namespace {

// From a removed pair to the first, to the one that the plan prefers, and on to the one that a
// function needs.
constexpr std::uint8_t kMaxRedirectCount = 3;
// The delays between that many attempts add up to more than a takeover may take.
constexpr std::uint8_t kMaxSnapshotAttemptCount = 7;
// For a sole query that meets a prepared branch. The delay doubles up to 64 ms. The total of about
// 3 s outlasts a takeover of the coordinator.
constexpr int kMaxSnapshotRetryCount = 53;
constexpr Duration kFirstSnapshotRetryDelay = std::chrono::microseconds(500);
constexpr int kMaxDelayDoublingCount = 7;

VersionStore& get_versions(const Session& session) {
  return session.handle->get_link().get_manager().versions;
}

// Returns whether this pair has stored its removal, and that was no abandonment. Suspends.
bool is_own_pair_drained(Session& session) {
  bool is_drained = false;
  session.handle->call_write_thread([&](Interrupts& interrupts) {
    DataAccess access(session.handle->get_link().get_manager(), SessionId{}, interrupts);
    const sql::DatabaseMember& member = *session.identity->database;
    try {
      const auto map = sql::ShardMapReader(member).read_map(access, ReadMode::kLatest);
      is_drained =
          !map->pairs.empty() && map->has_state(member.own_pair, PairState::kRemoved) &&
          std::ranges::count(sql::read_map_history(access).absent_pairs, member.own_pair) == 0;
    } catch (const SqlException&) {
      is_drained = false;  // A cancel. No step is running that could report it.
    }
  });
  return is_drained;
}

// Returns the answers of the earlier pairs of a sequential write, and then `answers`.
std::vector<std::string_view> join_answers(const std::optional<SequentialCalls>& calls,
                                           std::span<const std::string_view> answers) {
  std::vector<std::string_view> joined_answers;
  if (calls) joined_answers.assign(calls->answers.begin(), calls->answers.end());
  joined_answers.insert(joined_answers.end(), answers.begin(), answers.end());
  return joined_answers;
}

// Runs what the OperationResults in `answers` leave to this pair, and the continuation of the
// statement. Returns the sum of their row counts. Suspends before it changes the session.
std::uint64_t run_follow_up_operations(SessionEnvironment& environment, Session& session,
                                       std::span<const std::string_view> answers) {
  std::uint64_t row_count = 0;
  std::uint64_t map_version = 0;
  std::vector<sql::RemoteOperation> operations;
  const std::optional<SequentialCalls> calls = find_sequential_calls(session);
  for (const std::string_view answer : join_answers(calls, answers)) {
    auto result = decode_value<sql::OperationResult>(answer);
    std::erase_if(result.returned_operations, [](const sql::RemoteOperation& operation) {
      return std::holds_alternative<sql::SettingOverrides>(operation);
    });
    row_count += result.row_count;
    map_version = std::max(map_version, result.map_version);
    std::ranges::move(result.returned_operations, std::back_inserter(operations));
  }
  if (!calls && !session.routing->continuation.empty())
    operations.push_back(decode_value<sql::RemoteOperation>(session.routing->continuation));
  if (operations.empty()) return row_count;
  session.distribution->start_step(/*is_redirected=*/false, map_version);
  StatementScope scope(environment, session, StatementScope::Purpose::kQuery);
  environment.sql.run_remote_operations(operations, scope.get_context());
  scope.finish_step();
  return row_count;
}

// No rollback undoes the setval calls of a failed statement. Suspends.
void run_setvals_of_answers(SessionEnvironment& environment, Session& session,
                            std::span<const std::string_view> answers) {
  std::vector<sql::RemoteOperation> operations;
  const std::optional<SequentialCalls> calls = find_sequential_calls(session);
  for (const std::string_view answer : join_answers(calls, answers)) {
    for (auto& operation : decode_value<sql::OperationResult>(answer).returned_operations) {
      if (std::holds_alternative<sql::SequenceAssignment>(operation))
        operations.push_back(std::move(operation));
    }
  }
  if (operations.empty()) return;
  StatementScope scope(environment, session, StatementScope::Purpose::kQuery);
  sql::run_returned_assignments(operations, scope.get_context());
}

// Stores the coordinator's copies of the votes' ledger entries, and returns their timestamps.
// Suspends.
std::vector<std::optional<WallTime>> record_votes(Session& session,
                                                  std::span<const std::string_view> answers) {
  std::vector<std::optional<WallTime>> timestamps;
  std::vector<LedgerEntry> entries;
  for (const std::string_view bytes : answers) {
    auto answer = decode_value<VoteAnswer>(bytes);
    if (auto* entry = std::get_if<LedgerEntry>(&answer)) {
      entries.push_back(std::move(*entry));
    } else if (const auto* timestamp = std::get_if<std::optional<WallTime>>(&answer)) {
      timestamps.push_back(*timestamp);
    }
  }
  if (entries.empty()) return timestamps;
  session.handle->call_write_thread([&](Interrupts& interrupts) {
    DataAccess access(session.handle->get_link().get_manager(), session.id, interrupts);
    for (const LedgerEntry& entry : entries) store_ledger_entry(access, entry);
  });
  return timestamps;
}

// Returns whether the snapshot shows a pair that was added too late to take part. Suspends.
bool has_pair_without_snapshot(SessionEnvironment& environment, Session& session) {
  StatementScope scope(environment, session, StatementScope::Purpose::kQuery);
  session.distribution->lock_pair_list(scope.get_context());
  return std::ranges::any_of(session.distribution->list_other_pairs(), [&](PairIndex pair) {
    return std::ranges::count(session.routing->branches, pair, &RemoteBranch::pair) == 0;
  });
}

BranchWork decode_work(const Session& session, const RoutingInput& input) {
  const auto* signed_work = std::get_if<WorkInput>(&input);
  if (signed_work == nullptr) return RelayStart{};
  return decode_value<BranchWork>(
      make_signer(session).verify_message(SignedKind::kWork, signed_work->work));
}

// Makes the session's current_query() and statement_timeout those of the calling statement.
void adopt_calling_statement(Session& session, const BranchWork& work) {
  std::visit(
      [&](const auto& content) {
        if constexpr (requires { content.client_query; }) {
          session.latest_statement.reset();
          session.latest_text = content.client_query;
        }
        if constexpr (requires { content.elapsed_time; })
          session.progress.edit().timeout_start_offset = -content.elapsed_time;
      },
      work);
}

// The deferred triggers of a vote run in a later step than its VoteWork, and the text is not
// mirrored.
void restore_client_query(Session& session) {
  for (std::string_view input = *session.request; !input.empty();) {
    const postgres::FrontendMessage message = postgres::take_frontend_message(input);
    if (message.type == kRoutingInputType)
      adopt_calling_statement(session, decode_work(session, decode_routing_input(message.body)));
  }
}

}  // namespace

bool RequestRunner::restore_reply_state() {
  std::vector<Directive> directives;
  std::string buffer;
  split_directives(session_.reply.get_accepted_bytes(), directives, buffer);
  bool has_call = false;
  for (const Directive& directive : directives) {
    has_call |= std::holds_alternative<BranchCall>(directive);
    if (std::holds_alternative<Redirect>(directive)) is_active_session_ = false;
  }
  if (!is_active_session_) return true;
  if (!has_call) return false;
  session_.has_unsent_notification = session_.routing->awaited_calls == AwaitedCalls::kNone;
  has_run_final_commit_ =
      session_.has_unsent_notification && !session_.progress->query && is_before_final_sync();
  return needs_gateway();
}

void RequestRunner::run_routed_step() {
  if (std::exchange(is_first_routed_step_, false)) {
    if (session_.routing->is_voting) restore_client_query(session_);
    if (restore_reply_state()) return;
  }
  const RoutingState& routing = *session_.routing;
  sql::DistributionContext& distribution = *session_.distribution;
  if (distribution.snapshot_retry_count > 0)
    environment_.scheduler.sleep_for(
        kFirstSnapshotRetryDelay *
        (1 << std::min(distribution.snapshot_retry_count - 1, kMaxDelayDoublingCount)));
  distribution.start_step(/*is_redirected=*/routing.redirect_count > 0, routing.map_version);
  was_locking_ = session_.transaction->concurrency_mode == sql::ConcurrencyMode::kTwoPhaseLocking;
  had_uncommitted_work_ = !was_locking_ && has_uncommitted_work(session_);
  if (routing.deferred_error) throw SqlException({});  // handle_routed_error() replaces it.
  distribution.is_committing = session_.progress->phase == Phase::kCommit;
  if (session_.identity->is_routed) distribution.gate = &commits_.branch_services.gate;
  distribution.is_copying = session_.copy_in->has_value();
  const RequestProgress& progress = *session_.progress;
  distribution.can_continue_copy = progress.query && progress.phase == Phase::kNextCommand;
  distribution.is_copy_continued = distribution.can_continue_copy && progress.execution.has_started;
  distribution.has_copied_rows =
      distribution.is_copy_continued && progress.execution.delivered_row_count > 0;
  if (progress.phase == Phase::kContinuePortal) distribution.next_copy_pair = routing.copy_pair;
  if (distribution.is_copy_continued && routing.copy_pair)
    distribution.require_pair(*routing.copy_pair);
  distribution.needs_global_snapshot = needs_global_snapshot(session_);
  distribution.has_global_snapshot = session_.transaction->has_global_snapshot;
  if (routing.timestamp_floor != WallTime{})
    get_versions(session_).keep_timestamps_after(routing.timestamp_floor);
  if (routing.awaited_calls == AwaitedCalls::kSnapshot) return continue_snapshot();
  std::vector<std::string_view> gathered_answers;
  if (routing.awaited_calls == AwaitedCalls::kRows) {
    distribution.set_gathered_results(gathered_answers = read_call_answers());
  } else if (routing.awaited_calls != AwaitedCalls::kNone) {
    return finish_calls();
  }
  // The gateway polls for notifications with a Sync.
  if (!session_.settings->assigned.channels.empty() && distribution.is_origin() &&
      session_.transaction->block_state == BlockState::kIdle &&
      session_.progress->phase == Phase::kNextCommand && starts_with_sync(*session_.request) &&
      !session_.progress->is_ready_for_query_due)
    distribution.require_pair(kFirstPair);
  const bool had_writes = BranchCoordinator(environment_, session_).is_any_prepare_needed();
  if (routing.undone_effects)
    session_.attempt.get_effects().replay_undone_effects(*routing.undone_effects);
  run_step();
  apply_session_changes(environment_, session_, gathered_answers);
  if (routing.undone_effects) session_.routing.edit().undone_effects.reset();
  if (const bool has_only_map_change = distribution.is_changing_map && !had_writes;
      !distribution.may_change_map && routing.has_only_map_change != has_only_map_change)
    session_.routing.edit().has_only_map_change = has_only_map_change;
  if (distribution.next_copy_pair) session_.routing.edit().copy_pair = distribution.next_copy_pair;
  if (command_type_ == kRoutingInputType || routing.awaited_calls == AwaitedCalls::kVotes) return;
  forget_step_route();
  if (distribution.has_operations()) send_step_operations(environment_, session_);
}

std::vector<std::string_view> RequestRunner::read_call_answers() {
  auto [answers, error] = BranchCoordinator(environment_, session_).read_results();
  if (!error) return std::move(answers);
  if (const AwaitedCalls calls = session_.routing->awaited_calls;
      calls == AwaitedCalls::kOperations || calls == AwaitedCalls::kRows)
    run_setvals_of_answers(environment_, session_, answers);
  if (session_.routing->awaited_calls == AwaitedCalls::kVotes)
    BranchCoordinator(environment_, session_).apply_voter_states(answers);
  throw SqlException(std::move(*error));
}

void RequestRunner::forget_step_route() {
  session_.distribution->snapshot_retry_count = 0;
  if (session_.routing->redirect_count > 0) session_.routing.edit().redirect_count = 0;
  if (session_.routing->map_version > 0) session_.routing.edit().map_version = 0;
  if (session_.routing->awaited_calls == AwaitedCalls::kNone) return;
  session_.routing.edit().awaited_calls = AwaitedCalls::kNone;
  session_.routing.edit().continuation.clear();
  session_.call_results.reset();
}

void RequestRunner::run_routing_input(std::string_view body) {
  command_type_ = kRoutingInputType;
  RequestProgress& progress = session_.progress.edit();
  progress.is_skipping_to_sync = false;
  const RoutingInput input = decode_routing_input(body);
  if (const auto* attach = std::get_if<AttachInput>(&input)) {
    set_latest_text(session_, {});  // It may be that of another connection.
    return attach_connection(environment_, session_, *attach);
  }
  if (std::holds_alternative<ResultsInput>(input)) {
    throw_sql_error(sqlstate::kProtocolViolation, "unexpected results of other pairs");
  }
  const BranchWork work = decode_work(session_, input);
  adopt_calling_statement(session_, work);
  session_.known_context_hash = 0;  // The gateway has only passed the context on.
  is_active_session_ = std::holds_alternative<ContinueWork>(work);
  progress.is_ready_for_query_due = session_.transaction->block_state != BlockState::kIdle;
  if (!is_active_session_) session_.routing.edit().is_called = true;
  // Only the active session ends the other branches.
  if (!is_active_session_ && !session_.routing->branches.empty()) {
    session_.routing.edit().branches.clear();
  }
  if (std::holds_alternative<OperationWork>(work)) admit_work();
  if (run_branch_work(environment_, commits_, session_, work,
                      progress.message_offset + command_size_) == WorkOutcome::kNeedsCommit) {
    start_commit({.is_implicit = true});
  }
}

bool RequestRunner::defer_completion(std::string_view tag, std::optional<std::uint64_t> row_count) {
  if (!session_.distribution->has_operations()) return false;
  session_.routing.edit().completion = {std::string(tag), row_count};
  return true;
}

bool RequestRunner::defer_copy_end(std::uint64_t row_count) {
  RequestProgress& progress = session_.progress.edit();
  if (!session_.distribution->next_copy_pair && !session_.routing->copy_pair) {
    progress.execution = {};
    return false;
  }
  session_.close_portal("");
  progress.phase = Phase::kNextCommand;
  progress.execution = {.delivered_row_count = row_count, .has_started = true};
  return true;
}

void RequestRunner::finish_calls() {
  const auto answers = read_call_answers();
  if (auto calls = find_sequential_calls(session_); calls && !calls->uncalled_pairs.empty()) {
    apply_session_changes(environment_, session_, answers);
    record_sequential_answers(*calls, answers, session_);
    forget_step_route();
    return call_next_pair(std::move(*calls), environment_, session_);
  }
  const bool are_votes = session_.routing->awaited_calls == AwaitedCalls::kVotes;
  const std::uint64_t row_count =
      are_votes ? 0 : run_follow_up_operations(environment_, session_, answers);
  std::vector<std::optional<WallTime>> timestamps;
  if (are_votes) {
    timestamps = record_votes(session_, answers);
    BranchCoordinator(environment_, session_).apply_voter_states(answers);
  } else {
    apply_session_changes(environment_, session_, answers);
  }
  RoutingState& routing = session_.routing.edit();
  routing.votes = are_votes ? VoteState::kComplete : VoteState::kNone;
  for (const std::optional<WallTime> timestamp : timestamps) {
    if (!timestamp) routing.votes = VoteState::kPostponed;
    routing.timestamp_floor = std::max(routing.timestamp_floor, timestamp.value_or(WallTime{}));
  }
  forget_step_route();
  if (routing.completion && routing.completion->row_count)
    *routing.completion->row_count += row_count;
  if (session_.distribution->has_operations())
    return BranchCoordinator(environment_, session_)
        .send_operations(session_.distribution->take_operations());
  if (std::optional<StatementCompletion> completion = std::exchange(routing.completion, {})) {
    // A new primary lacks it.
    if (!session_.latest_statement) session_.latest_statement = binder_.intern_placeholder();
    if (!completion->command_tag.empty())
      return complete_statement(completion->command_tag, completion->row_count);
    postgres::append_message(session_.reply.get_output(), postgres::BackendType::kPortalSuspended);
    note_statement_end(completion->row_count.value_or(0));
    advance_to_next_command();
  }
}

void RequestRunner::continue_snapshot() {
  BranchCoordinator coordinator(environment_, session_);
  const RoutingState& routing = *session_.routing;
  const SnapshotStage stage = routing.snapshot_stage;
  SnapshotWork next_work{stage == SnapshotStage::kPause ? SnapshotStage::kTake
                                                        : SnapshotStage::kResume};
  bool is_paused = stage != SnapshotStage::kAbandon;
  const auto add_answer = [&](SnapshotAnswer answer) {
    is_paused &= answer.is_paused;
    next_work.undecided_ids.merge(answer.undecided_ids);
  };
  for (const std::string_view bytes : read_call_answers())
    add_answer(decode_value<SnapshotAnswer>(bytes));
  // This pair is the last to pause and the first to take its snapshot.
  if (stage != SnapshotStage::kTake) add_answer(run_snapshot_stage(commits_, session_, {stage}));
  if (stage == SnapshotStage::kPause && is_paused)
    add_answer(run_snapshot_stage(commits_, session_, next_work));

  if (stage < SnapshotStage::kResume) {
    coordinator.request_snapshot_stage(is_paused ? next_work
                                                 : SnapshotWork{SnapshotStage::kAbandon});
  } else if (is_paused && !has_pair_without_snapshot(environment_, session_)) {
    session_.transaction.edit().has_global_snapshot = true;
    session_.transaction.edit().concurrency_mode = sql::ConcurrencyMode::kTransactionSnapshot;
    forget_step_route();
  } else if (routing.failed_snapshot_count + 1 < kMaxSnapshotAttemptCount) {
    environment_.scheduler.sleep_for(CommitCoordinator::kMaxPauseTime *
                                     (1 << routing.failed_snapshot_count) / 2);
    admit_work();
    session_.handle->get_interrupts().throw_if_raised();
    ++session_.routing.edit().failed_snapshot_count;
    coordinator.request_snapshot_stage({SnapshotStage::kPause});
  } else {
    throw SqlException({.sqlstate = sqlstate::kSerializationFailure,
                        .message = "could not take a snapshot of every pair of the database",
                        .detail = "In each attempt, some pair was too slow."});
  }
}

bool RequestRunner::request_missing_votes() {
  BranchCoordinator coordinator(environment_, session_);
  if (session_.routing->votes == VoteState::kComplete || !coordinator.needs_votes()) return false;
  coordinator.request_votes();
  return true;
}

bool RequestRunner::defer_error(const SqlError& error) {
  sql::DistributionContext& distribution = *session_.distribution;
  if (!distribution.is_origin()) return false;
  distribution.roll_back_operations(0);
  if (!distribution.has_operations()) return false;
  regenerable_rows_.reset();
  session_.reply.discard_rows();
  session_.discard_unfinished_chunks();
  stage_notices(environment_, session_);
  if (session_.handle->get_summary().has_writes)
    session_.handle->reserve_writes(session_.progress->first_write_id);
  // Otherwise the gateway would cancel the calls too.
  if (std::exchange(session_.progress.edit().is_cancel_requested, false))
    session_.reply.get_output() += make_handled_cancel_marker();
  DeferredError& deferred_error = session_.routing.edit().deferred_error.emplace(
      DeferredError{std::string(error.sqlstate.code), error, command_type_, running_portal_name_,
                    running_cursor_name_});
  deferred_error.error.sqlstate = {};
  BranchCoordinator(environment_, session_).send_operations(distribution.take_operations());
  return true;
}

SqlError RequestRunner::take_deferred_error() {
  DeferredError deferred_error = *std::exchange(session_.routing.edit().deferred_error, {});
  command_type_ = deferred_error.command_type;
  running_portal_name_ = std::move(deferred_error.portal_name);
  running_cursor_name_ = std::move(deferred_error.cursor_name);
  deferred_error.error.sqlstate = intern_sqlstate(deferred_error.sqlstate);
  return std::move(deferred_error.error);
}

void RequestRunner::handle_routed_error(SqlError error) {
  if (session_.routing->deferred_error) error = take_deferred_error();
  if (session_.routing->has_only_map_change) session_.routing.edit().has_only_map_change = false;
  const bool is_redirect =
      session_.distribution->is_signal(error.sqlstate) && error.sqlstate == sqlstate::kWrongPair;
  // The earlier redirects have followed an outdated map.
  if (is_redirect &&
      session_.distribution->get_destination().map_version > session_.routing->map_version) {
    session_.routing.edit().redirect_count = 0;
  }
  // Another pair would send a step that has used advisory locks back, to use them again.
  if (is_redirect && (session_.routing->redirect_count == kMaxRedirectCount ||
                      session_.attempt.get_effects().has_used_advisory_locks())) {
    error = {.sqlstate = sqlstate::kFeatureNotSupported,
             .message = "statement needs several pairs of the database",
             .detail =
                 "Its shard keys, its functions and its ON CONFLICT rows must agree on one "
                 "pair. DDL and advisory locks need the first pair.",
             .hint = "Run one statement for each key, in one transaction."};
  } else if (is_redirect &&
             (session_.progress->phase == Phase::kCommit || *session_.copy_in ||
              (session_.distribution->is_copy_continued && !session_.routing->copy_pair))) {
    error.sqlstate = sqlstate::kFeatureNotSupported;
  }
  if (session_.routing->copy_pair) session_.routing.edit().copy_pair.reset();
  if (!session_.distribution->is_signal(error.sqlstate)) {
    if (session_.routing->undone_effects) session_.routing.edit().undone_effects.reset();
    if (defer_error(error)) return;
    if (session_.distribution->is_copy_continued) session_.progress.edit().execution = {};
    handle_error(std::move(error));
    if (session_.routing->completion) session_.routing.edit().completion.reset();
    forget_step_route();
    session_.call_results.reset();
    return;
  }

  undo_step();
  BranchCoordinator coordinator(environment_, session_);
  // After the other signals, the step starts again with the same rows.
  if (session_.routing->awaited_calls == AwaitedCalls::kRows &&
      (is_redirect || error.sqlstate == sqlstate::kRowsRequired))
    coordinator.undo_gathering();
  std::optional<UndoneEffects>& undone_effects = session_.routing.edit().undone_effects;
  undone_effects = is_redirect ? std::nullopt
                               : session_.attempt.get_effects().make_undone_effects(undone_effects);
  TransactionState& transaction = session_.transaction.edit();
  if (!transaction.has_global_snapshot) {
    transaction.snapshot_sequence.reset();
    session_.snapshot_pin.reset();
    transaction.concurrency_mode.reset();
    // With locks, the query would also wait for transactions that stay open for seconds.
    const bool retries_snapshot =
        session_.distribution->has_met_prepared_version &&
        session_.distribution->snapshot_retry_count++ < kMaxSnapshotRetryCount;
    if (was_locking_ || error.sqlstate == sqlstate::kRowsRequired ||
        (error.sqlstate == sqlstate::kLocksRequired && !retries_snapshot)) {
      session_.distribution->snapshot_retry_count = 0;
      transaction.concurrency_mode = sql::ConcurrencyMode::kTwoPhaseLocking;
    }
  }
  if (error.sqlstate == sqlstate::kSnapshotRequired) {
    session_.routing.edit().failed_snapshot_count = 0;
    coordinator.request_snapshot_stage({SnapshotStage::kPause});
  } else if (error.sqlstate == sqlstate::kRowsRequired) {
    // If the last other pair has left while the step waited, that starts again with the new map.
    if (session_.distribution->list_other_pairs().empty()) return;
    coordinator.send_operations(session_.distribution->take_operations());
    // The results of require_operation() go to its continuation instead.
    if (session_.routing->continuation.empty())
      session_.routing.edit().awaited_calls = AwaitedCalls::kRows;
  } else if (error.sqlstate == sqlstate::kWrongPair) {
    coordinator.redirect_request(session_.distribution->get_destination(),
                                 was_locking_ || had_uncommitted_work_ ||
                                     session_.routing->transaction_id != GlobalTransactionId{});
    forget_step_route();
    is_active_session_ = false;
  }
}

void RequestRunner::undo_step() {
  command_size_ = 0;
  regenerable_rows_.reset();
  has_run_deferred_checks_ = false;
  session_.reply.discard_output();
  session_.discard_unfinished_chunks();
  if (session_.handle->get_summary().has_writes) {
    session_.handle->reserve_writes(session_.progress->first_write_id);
  }
}

bool RequestRunner::needs_gateway() const {
  return session_.routing->awaited_calls != AwaitedCalls::kNone ||
         (session_.has_unsent_notification && !has_run_final_commit_ &&
          (session_.progress->query || !get_unread_input().empty()));
}

void RequestRunner::finish_routed_reply(ReplyStatus status) {
  // The application may commit the value on another pair, while this transaction stays open or
  // rolls back. This suspends, so it precedes each change that a new primary would repeat.
  if (session_.routing->awaited_calls == AwaitedCalls::kNone &&
      std::exchange(session_.distribution->has_drawn_value, false) &&
      !is_reply_implied_by_commit_) {
    session_.handle->call_write_thread(
        [&](Interrupts&) { commits_.branch_services.sync_counters(); });
  }
  // A drain waits for a commit and moves its rows, but does not wait for the request's later steps.
  if (has_reported_writes_ && !session_.routing->is_called &&
      (is_reply_implied_by_commit_ || !is_own_pair_drained(session_)))
    append_directive(session_.reply.get_output(), CommittedWrites{});
  if (!std::exchange(session_.has_unsent_notification, false) && status == ReplyStatus::kComplete &&
      !session_.routing->branches.empty() && session_.transaction->block_state == BlockState::kIdle)
    BranchCoordinator(environment_, session_).release_unused_branches();
  BranchCoordinator(environment_, session_).request_lock_check();
  if (status == ReplyStatus::kComplete && session_.routing->is_called) {
    session_.routing.edit().is_called = false;
    if (std::string& text = session_.latest_text; truncate_statement(text).size() < text.size())
      std::string(truncate_statement(text)).swap(text);
    is_active_session_ = false;
  }
  if (status == ReplyStatus::kComplete && session_.routing->is_voting) {
    session_.routing.edit().is_voting = false;
    BranchCoordinator(environment_, session_).report_voter_state();
    append_work_answer(session_, VoteAnswer(get_versions(session_).get_last_timestamp()));
  }
  if (status == ReplyStatus::kComplete && is_active_session_ && session_.identity->is_routed) {
    report_if_movable(session_);
    BranchCoordinator(environment_, session_).report_idle_timeout();
  }
}

}  // namespace holdfast
