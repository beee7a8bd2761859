#include "request/branch_coordinator.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "request/operation_list.h"
#include "request/portable_state.h"
#include "request/script_window.h"
#include "request/session_changes.h"
#include "request/transaction_block.h"
#include "sql/distribution/map_changes.h"
#include "txn/shard_lock.h"

namespace holdfast {
namespace {

using AddressedOperation = sql::DistributionContext::AddressedOperation;

constexpr std::size_t kMessageOverheadSize = 64;

SqlError make_branch_error(PairIndex pair, const postgres::ErrorFields& fields) {
  // The branch may be prepared, but this transaction has not committed, and now never will.
  if (fields.severity == "FATAL") {
    return {.sqlstate = sqlstate::kTransactionRollback,
            .message = fmt::format("transaction lost its session on pair {} of the database",
                                   to_integer(pair) + 1),
            .detail = fmt::format("The session ended with SQLSTATE {}: {}.", fields.sqlstate,
                                  fields.message),
            .hint = "Check the status of the pair, then retry the transaction."};
  }
  return {.sqlstate = {fields.sqlstate},
          .message = std::string(fields.message),
          .detail = std::string(fields.detail),
          .hint = std::string(fields.hint),
          .context = std::string(fields.context),
          .schema_name = std::string(fields.schema_name),
          .table_name = std::string(fields.table_name),
          .column_name = std::string(fields.column_name),
          .constraint_name = std::string(fields.constraint_name)};
}

// No snapshot of all pairs pauses a removed pair, so a commit point there must precede the removal.
void lock_coordinator_role(TransactionManager& manager, SessionId session_id,
                           Interrupts& interrupts, const sql::DatabaseMember& member) {
  DataAccess(manager, session_id, interrupts)
      .get_locks()
      .lock_key(kShardLockSpace, kCoordinatorLockKey, LockMode::kAccessShare);
  DataAccess access(manager, SessionId{}, interrupts);  // The pair coordinates its own removal.
  if (sql::ShardMapReader(member)
          .read_map(access, ReadMode::kLatest)
          ->has_state(member.own_pair, PairState::kRemoved))
    throw_sql_error(sqlstate::kTransactionRollback, "the transaction's pair has left the database");
}

bool changes_catalog(const AddressedOperation& entry) {
  const auto* statement = std::get_if<sql::RepeatedStatement>(&entry.operation);
  return statement != nullptr ? statement->kind == sql::RepeatedStatement::Kind::kDdl
                              : std::holds_alternative<sql::TableDistribution>(entry.operation) ||
                                    std::holds_alternative<sql::MapReplacement>(entry.operation) ||
                                    std::holds_alternative<sql::RepairStart>(entry.operation);
}

bool may_write(const AddressedOperation& entry) {
  if (std::holds_alternative<sql::PausedScan>(entry.operation)) return false;
  const auto* statement = std::get_if<sql::RepeatedStatement>(&entry.operation);
  return statement == nullptr || statement->kind != sql::RepeatedStatement::Kind::kRead;
}

void forward_notice(Session& session, std::string_view body) {
  std::string message;
  postgres::append_message(message, postgres::BackendType::kNoticeResponse, body);
  if (session.reply.get_size_with_output() < 2 * kChunkSize) session.reply.append_notice(message);
}

// Returns OperationWork::client_query for `work_count` works.
std::string_view get_client_query(const Session& session, std::size_t work_count) {
  const std::string_view text = !session.progress->query && session.latest_statement
                                    ? std::string_view(session.latest_statement->text)
                                    : find_client_query(session).value_or("");
  return can_send_client_query(session, text.size() * work_count) ? text : std::string_view();
}

Duration measure_elapsed_time(const SessionEnvironment& environment, const Session& session) {
  // The operations of a failed statement must run, even if that has timed out.
  if (session.routing->deferred_error) return {};
  return environment.scheduler.get_loop().get_time() - session.attempt.get_timeout_start_time();
}

// A prepared branch hides its writes, and any branch keeps its locks.
CallMode choose_finish_mode(const RoutingState& routing, Decision decision) {
  if (decision == Decision::kRollback) return CallMode::kReleaseBeforeReply;
  if (routing.prepared_name.empty()) return CallMode::kNotification;  // The votes have committed.
  // A statement reads the catalog without waiting for a prepared branch.
  return routing.has_ddl ? CallMode::kNotificationBeforeReply : CallMode::kDecisionBeforeReply;
}

}  // namespace

void check_participant_membership(TransactionManager& manager, Interrupts& interrupts,
                                  const std::vector<PairIndex>& participants) {
  DataAccess access(manager, SessionId{}, interrupts);
  for (const PairIndex pair : sql::read_map_history(access).absent_pairs) {
    if (std::ranges::count(participants, pair) == 0) continue;
    throw_sql_error(
        sqlstate::kTransactionRollback,
        fmt::format("the transaction has used pair {}, which was abandoned", to_integer(pair) + 1));
  }
}

bool needs_prepare(const Session& session) {
  if (session.handle->get_summary().has_writes) return true;
  const auto is_read_at_commit = [&](const auto& entry) {
    return session.portals.find(entry.first)->is_held && entry.second.value.view;
  };
  return !session.transaction->has_global_snapshot &&
         (!session.unlocked_reads.get_slots().empty() ||
          std::ranges::any_of(session.portal_positions.get_slots(), is_read_at_commit));
}

std::vector<PairIndex> BranchCoordinator::list_participants() const {
  std::vector<PairIndex> pairs;
  for (const RemoteBranch& branch : session_.routing->branches) {
    if (branch.is_in_transaction) pairs.push_back(branch.pair);
  }
  return pairs;
}

bool BranchCoordinator::needs_votes() const {
  return !list_participants().empty() || has_writes_under_remote_locks();
}

bool BranchCoordinator::is_any_prepare_needed() const {
  return session_.handle->get_summary().has_writes ||
         std::ranges::any_of(session_.routing->branches, &RemoteBranch::needs_prepare);
}

bool BranchCoordinator::has_writes_under_remote_locks() const {
  const RoutingState& routing = *session_.routing;
  return routing.lock_owner_id != GlobalTransactionId{} && !routing.branches.empty() &&
         routing.branches.front().pair == kFirstPair &&
         routing.branches.front().has_session_state && is_any_prepare_needed();
}

void BranchCoordinator::assign_transaction_id() {
  while (session_.routing->transaction_id == GlobalTransactionId{}) {
    session_.routing.edit().transaction_id =
        environment_.random.generate_value<GlobalTransactionId>();
  }
}

void BranchCoordinator::update_lock_owner_id() {
  if (session_.distribution->get_own_pair() != kFirstPair) return;
  GlobalTransactionId& id = session_.routing.edit().lock_owner_id;
  if (session_.advisory_lock_counts.get_slots().empty()) {
    id = {};
    return;
  }
  while (id == GlobalTransactionId{})
    id = environment_.random.generate_value<GlobalTransactionId>();
}

RemoteBranch& BranchCoordinator::edit_branch(PairIndex pair) {
  std::vector<RemoteBranch>& branches = session_.routing.edit().branches;
  const auto entry = std::ranges::lower_bound(branches, pair, {}, &RemoteBranch::pair);
  return entry != branches.end() && entry->pair == pair ? *entry
                                                        : *branches.insert(entry, {.pair = pair});
}

void BranchCoordinator::append_call(BranchCall call, const BranchWork& work) {
  const std::string signed_work =
      make_signer(session_).sign_message(SignedKind::kWork, encode_value(work));
  call.work = signed_work;
  append_directive(session_.reply.get_output(), std::move(call));
}

void BranchCoordinator::redirect_request(const sql::DistributionContext::Destination& destination,
                                         bool has_run_statement) {
  ContinueWork work{*session_.progress, *session_.query_text,
                    static_cast<std::uint8_t>(session_.routing->redirect_count + 1),
                    std::max(session_.routing->map_version, destination.map_version),
                    measure_elapsed_time(environment_, session_)};
  std::string window_text;
  const bool keeps_script = open_script_window(session_, work, window_text);
  const bool has_query_message = work.progress.query && work.query_text.empty();
  const std::size_t first_offset = has_query_message
                                       ? std::exchange(work.progress.query->message_offset, 0)
                                       : work.progress.message_offset;
  work.progress.message_offset -= first_offset;
  std::string messages;
  append_routing_input(messages,
                       WorkInput{make_signer(session_).sign_message(
                           SignedKind::kWork, encode_value(BranchWork(std::move(work))))});
  messages.append(*session_.request, first_offset);

  const TransactionSummary summary = session_.handle->get_summary();
  const RemoteBranch own_branch{
      .pair = session_.distribution->get_own_pair(),
      .is_in_transaction =
          has_run_statement && (summary.has_locks || has_uncommitted_work(session_) ||
                                session_.transaction->has_global_snapshot ||
                                !session_.portal_positions.get_slots().empty()),
      .needs_prepare = has_run_statement && needs_prepare(session_),
      .has_session_state = keeps_script || has_session_state(session_)};
  const bool keeps_session = own_branch.is_in_transaction || own_branch.has_session_state;
  if (keeps_session) edit_branch(own_branch.pair) = own_branch;
  if (own_branch.is_in_transaction) assign_transaction_id();
  update_lock_owner_id();
  const std::string context = export_context(session_);
  append_directive(session_.reply.get_output(), Redirect{destination.pair, keeps_session, context,
                                                         messages, destination.shards});

  session_.routing.edit().branches.clear();
  session_.routing.edit().has_only_map_change = false;
  if (!own_branch.is_in_transaction) {
    TransactionBlock(environment_, session_).roll_back(/*is_chained=*/false);
  }
  // Without a ReadyForQuery, the branch is not idle, and so has no idle timeout.
  session_.progress.edit() = {.message_offset = session_.request->size(),
                              .is_ready_for_query_due = own_branch.is_in_transaction};
  if (!keeps_script) session_.forget_query_text();
}

void BranchCoordinator::send_operations(const std::vector<AddressedOperation>& operations) {
  // The pairs that no operation names get the same work, under the key without a value.
  std::map<std::optional<PairIndex>, std::vector<CallTarget>> targets_by_address;
  bool is_for_all_pairs = false;
  for (const AddressedOperation& entry : operations) {
    const std::optional<PairIndex> pair = entry.pair;
    is_for_all_pairs |= !pair;
    if (pair) targets_by_address[pair] = {{*pair}};
  }
  for (const PairIndex pair : session_.distribution->list_other_pairs()) {
    if (is_for_all_pairs && !targets_by_address.contains(pair))
      targets_by_address[std::nullopt].push_back({pair});
  }
  std::vector<std::string> works;
  std::size_t total_size = 0;
  // A move cannot split a row, which may fill a whole message.
  const bool has_whole_rows =
      std::ranges::any_of(operations, sql::has_stored_rows, &AddressedOperation::operation);
  const std::string_view client_query = get_client_query(session_, targets_by_address.size());
  for (const auto& [address, targets] : targets_by_address) {
    OperationWork work{.statement_time = session_.progress->arrival_time,
                       .elapsed_time = measure_elapsed_time(environment_, session_),
                       .client_query = client_query};
    if (session_.latest_statement)
      work.literal_analysis = session_.latest_statement->literal_analysis;
    work.operations = select_operations(operations, address, *session_.settings);
    works.push_back(make_signer(session_).sign_message(SignedKind::kWork,
                                                       encode_value(BranchWork(std::move(work)))));
    total_size += works.back().size();
    if (total_size > kMaxPostgresMessageSize - kMessageOverheadSize || !has_whole_rows)
      sql::check_transfer_size(total_size - works.size() * client_query.size());
  }

  assign_transaction_id();
  RoutingState& routing = session_.routing.edit();
  routing.has_ddl |= std::ranges::any_of(operations, changes_catalog);
  routing.awaited_calls = AwaitedCalls::kOperations;
  routing.continuation = session_.distribution->take_continuation();
  const std::string context = export_context(session_);
  const bool has_writes = std::ranges::any_of(operations, may_write);
  auto work = works.begin();
  for (const auto& [address, targets] : targets_by_address) {
    append_directive(session_.reply.get_output(),
                     BranchCall{CallMode::kAwaited, targets, context, *work++});
    for (const CallTarget& target : targets) {
      RemoteBranch& branch = edit_branch(target.pair);
      branch.is_in_transaction = true;
      branch.needs_prepare |= has_writes;
      branch.rolled_back_serial.reset();
      branch.is_last_work_undone = false;
    }
  }
}

void BranchCoordinator::request_snapshot_stage(const SnapshotWork& work) {
  assign_transaction_id();
  RoutingState& routing = session_.routing.edit();
  routing.awaited_calls = AwaitedCalls::kSnapshot;
  routing.snapshot_stage = work.stage;
  const std::string context = export_context(session_);
  BranchCall call{.mode = CallMode::kAwaited, .context = context};
  for (const PairIndex pair : session_.distribution->list_other_pairs())
    edit_branch(pair).is_in_transaction = true;
  for (const PairIndex pair : list_participants()) call.targets.push_back({pair});
  append_call(std::move(call), work);
}

void BranchCoordinator::request_votes() {
  VoteWork work{.client_query = get_client_query(session_, 1)};
  if (is_any_prepare_needed()) {
    CommitReference& reference = work.reference.emplace(
        CommitReference{.coordinator = session_.distribution->get_own_pair()});
    const std::vector<PairIndex> participants = list_participants();
    // From here on, a branch that asks is told to wait, and not that the transaction has aborted.
    session_.handle->call_write_thread([&](Interrupts& interrupts) {
      TransactionManager& manager = session_.handle->get_link().get_manager();
      lock_coordinator_role(manager, session_.id, interrupts, *session_.identity->database);
      check_participant_membership(manager, interrupts, participants);
      VersionStore& versions = manager.versions;
      reference.transaction_id = versions.assign_transaction_id(session_.id);
      reference.history_id = versions.get_transaction_ids().get_state().history_id;
      work.ledger_plan = make_ledger_plan(manager, session_);
    });
    assign_transaction_id();
    reference.global_id = session_.routing->transaction_id;
    session_.routing.edit().prepared_name = reference.format_name();
  }
  session_.routing.edit().awaited_calls = AwaitedCalls::kVotes;
  const std::string context = export_context(session_);
  if (has_writes_under_remote_locks()) edit_branch(kFirstPair).is_in_transaction = true;
  BranchCall call{.mode = CallMode::kVote, .context = context};
  if (session_.routing->votes == VoteState::kPostponed) {
    call.targets.push_back({kFirstPair});
  } else {
    for (const PairIndex pair : list_participants()) call.targets.push_back({pair});
    work.may_wait_elsewhere = call.targets.size() > 1 ||
                              session_.handle->get_summary().has_deferred_checks ||
                              !session_.unlocked_reads.get_slots().empty();
  }
  append_call(std::move(call), work);
}

BranchCoordinator::CallOutcome BranchCoordinator::read_results() {
  std::string_view payload = *session_.call_results;
  const auto input = decode_routing_input(postgres::take_frontend_message(payload).body);
  const auto* results = std::get_if<ResultsInput>(&input);
  if (results == nullptr) {
    throw_sql_error(sqlstate::kProtocolViolation, "expected the results of other pairs");
  }
  std::vector<std::string_view> answers;
  const AwaitedCalls calls = session_.routing->awaited_calls;
  std::optional<std::pair<PairIndex, std::string_view>> first_error;
  for (auto [pair, output] : results->results) {
    while (!output.empty()) {
      const auto [type, body] = postgres::take_backend_message(output);
      if (type == postgres::BackendType::kErrorResponse) {
        first_error = first_error.value_or(std::pair(pair, body));
        if (calls == AwaitedCalls::kRows) edit_branch(pair).needs_prepare = true;
      }
      if (type == postgres::BackendType::kNoticeResponse) forward_notice(session_, body);
      const auto answer = type == kDirectiveType ? decode_work_answer(body) : std::nullopt;
      if (!answer) continue;
      answers.push_back(make_signer(session_).verify_message(SignedKind::kAnswer, *answer));
      // Even a query writes if one of its functions does.
      if (calls == AwaitedCalls::kRows && Decoder(answers.back()).read_value<bool>())
        edit_branch(pair).needs_prepare = true;
    }
  }
  if (!first_error) return {std::move(answers)};
  return {std::move(answers),
          make_branch_error(first_error->first, postgres::decode_error(first_error->second))};
}

void BranchCoordinator::report_voter_state() {
  update_lock_owner_id();
  append_work_answer(
      session_, VoteAnswer(VoteSessionState{session_.distribution->get_own_pair(),
                                            has_session_state(session_),
                                            session_.routing->lock_owner_id, *session_.sequences}));
}

void BranchCoordinator::apply_voter_states(std::span<const std::string_view> answers) {
  const SequenceValues sent_sequences = *session_.sequences;
  for (const std::string_view bytes : answers) {
    const auto answer = decode_value<VoteAnswer>(bytes);
    const auto* state = std::get_if<VoteSessionState>(&answer);
    if (state == nullptr) continue;
    edit_branch(state->pair).has_session_state |= state->has_session_state;
    if (state->pair == kFirstPair) session_.routing.edit().lock_owner_id = state->lock_owner_id;
    merge_sequence_values(sent_sequences, state->sequences, session_);
  }
}

void BranchCoordinator::request_lock_check() {
  if (session_.routing->lock_owner_id == GlobalTransactionId{} || session_.routing->is_called ||
      session_.distribution->get_own_pair() == kFirstPair)
    return;
  append_call({.mode = CallMode::kCheckBeforeReply, .targets = {{kFirstPair}}}, SessionCheck{});
}

void BranchCoordinator::report_idle_timeout() {
  const Duration timeout = session_.get_settings().idle_in_transaction_timeout;
  if (timeout == Duration::zero() || session_.routing->branches.empty() ||
      session_.transaction->block_state < BlockState::kExplicit || *session_.copy_in ||
      session_.progress->is_ready_for_query_due)
    return;
  append_directive(session_.reply.get_output(), IdleTimeout{timeout});
}

void BranchCoordinator::roll_back_to_savepoint(std::uint64_t serial) {
  for (const PairIndex pair : list_participants()) {
    std::optional<std::uint64_t>& earliest_serial = edit_branch(pair).rolled_back_serial;
    earliest_serial = std::min(earliest_serial.value_or(serial), serial);
  }
}

void BranchCoordinator::undo_gathering() {
  for (const PairIndex pair : list_participants()) edit_branch(pair).is_last_work_undone = true;
}

void BranchCoordinator::release_unused_branches() {
  const RoutingState& routing = *session_.routing;
  const auto is_unused = [&](const RemoteBranch& branch) {
    if (branch.pair == kFirstPair && (routing.lock_owner_id != GlobalTransactionId{} ||
                                      !session_.settings->assigned.channels.empty()))
      return false;
    return std::ranges::none_of(session_.portals.get_slots(), [&](const auto& entry) {
      return entry.second.value.remote_pair == branch.pair;
    });
  };
  BranchCall call{.mode = CallMode::kNotification};
  for (const RemoteBranch& branch : routing.branches) {
    if (is_unused(branch)) call.targets.push_back({branch.pair, /*keeps_session=*/false});
  }
  if (call.targets.empty()) return;
  std::erase_if(session_.routing.edit().branches, is_unused);
  const std::string context = export_context(session_);  // It closes their cursors.
  call.context = context;
  append_call(std::move(call), FinishWork{});
}

void BranchCoordinator::finish_branches(Decision decision) {
  if (session_.routing->transaction_id == GlobalTransactionId{}) return;
  RoutingState& routing = session_.routing.edit();
  BranchCall call{.mode = choose_finish_mode(routing, decision)};
  std::vector<RemoteBranch> kept_branches;
  for (const RemoteBranch& branch : routing.branches) {
    if (branch.is_in_transaction) call.targets.push_back({branch.pair, branch.has_session_state});
    if (branch.has_session_state) {
      kept_branches.push_back({.pair = branch.pair, .has_session_state = true});
    }
  }
  if (!call.targets.empty()) {
    append_call(std::move(call),
                FinishWork{routing.prepared_name, decision,
                           session_.handle->get_link().get_manager().versions.get_last_timestamp(),
                           session_.distribution->get_own_pair()});
    session_.has_unsent_notification = true;
  }
  routing = {.branches = std::move(kept_branches),
             .lock_owner_id = routing.lock_owner_id,
             .is_called = routing.is_called,
             .is_voting = routing.is_voting,
             .is_profile_changed = routing.is_profile_changed};
}

}  // namespace holdfast
