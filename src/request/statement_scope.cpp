#include "request/statement_scope.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "request/reply_writer.h"
#include "request/transaction_block.h"
#include "session/sent_signals.h"
#include "session/session_activity.h"
#include "session/setting_definitions.h"
#include "sql/catalog/authorizer.h"

namespace holdfast {
namespace {

using sql::ConcurrencyMode;

// READ ONLY ends with the savepoint in which it was set.
bool is_permanently_read_only(const Session& session) {
  const auto& savepoints = session.savepoints.get_slots();
  return savepoints.empty() ? session.transaction->is_read_only
                            : savepoints.begin()->second.value.is_read_only;
}

ConcurrencyMode choose_mode(const Session& session, StatementScope::Purpose purpose) {
  const TransactionState& transaction = *session.transaction;
  if (transaction.concurrency_mode) return *transaction.concurrency_mode;
  if (purpose == StatementScope::Purpose::kDescription ||
      transaction.isolation_level == sql::IsolationLevel::kReadCommitted) {
    return ConcurrencyMode::kStatementSnapshot;
  }
  // Commits are published in a serial order, so a reader of one snapshot is serializable.
  const bool reads_only =
      is_permanently_read_only(session) || purpose == StatementScope::Purpose::kSoleQuery;
  return transaction.isolation_level == sql::IsolationLevel::kRepeatableRead || reads_only
             ? ConcurrencyMode::kTransactionSnapshot
             : ConcurrencyMode::kTwoPhaseLocking;
}

SavepointNumber choose_savepoint_number(const Session& session) {
  const TransactionState& transaction = *session.transaction;
  // Two-phase locking keeps every lock, because the client has seen what the lock protects.
  if (transaction.block_state != BlockState::kExplicit ||
      transaction.isolation_level == sql::IsolationLevel::kSerializable) {
    return {};
  }
  return transaction.get_savepoint_number(session.counters->savepoint_count);
}

std::size_t sum_restarted_write_size(const Session& session) {
  return session.transaction->restarted_write_size + session.progress->restarted_write_size;
}

// Throws 40001 if a restart could not return to the snapshot that its earlier attempt has mirrored.
// That attempt may have released the lock, and a newer snapshot contains the next holder's commits.
void check_snapshot_restored(const Session& session, const sql::ExecutionContext& context) {
  if (context.concurrency_mode == ConcurrencyMode::kTwoPhaseLocking) return;
  context.access.run_on_write_thread([&] {
    const auto& snapshots = session.handle->get_link().get_manager().inherited_snapshots;
    const auto inherited = snapshots.find(session.id);
    if (inherited == snapshots.end() ||
        inherited->second.get_lsn() == context.access.get_snapshot_lsn()) {
      return;
    }
    throw SqlException({.sqlstate = sqlstate::kSerializationFailure,
                        .message = "could not restart a statement that releases advisory locks",
                        .detail = "Its snapshot from before a takeover has expired, or predates a "
                                  "schema change. Locks that it has released stay released."});
  });
}

// Throws 40001 if a restart relies on an advisory lock that its earlier attempt has released.
void check_advisory_locks_held(const Session& session) {
  if (session.released_advisory_locks.empty()) return;
  throw SqlException(
      {.sqlstate = sqlstate::kSerializationFailure,
       .message = "could not restart a statement that has released advisory locks",
       .detail = fmt::format(
           "Before a takeover it released {} locks that it would now need. They stay released.",
           session.released_advisory_locks.size())});
}

}  // namespace

StatementScope::StatementScope(SessionEnvironment& environment, Session& session, Purpose purpose)
    : StatementScope(environment, session, choose_mode(session, purpose),
                     session.get_settings().search_path,
                     {.snapshot_lsn = session.transaction->snapshot_lsn,
                      .lock_timeout = session.get_settings().lock_timeout,
                      .savepoint_number = choose_savepoint_number(session),
                      .restarted_write_size = sum_restarted_write_size(session)}) {
  context_.is_sole_query = purpose == Purpose::kSoleQuery;
  context_.is_sole_ddl = purpose == Purpose::kSoleDdl;
}

StatementScope::StatementScope(SessionEnvironment& environment, Session& session,
                               const Portal& portal, const ReadView& view)
    : StatementScope(environment, session, view.mode, view.search_path,
                     {.snapshot_lsn = view.mode == ConcurrencyMode::kTwoPhaseLocking
                                          ? std::nullopt
                                          : std::optional(view.snapshot_lsn),
                      .write_id_limit = view.write_id_limit,
                      .lock_timeout = session.get_settings().lock_timeout,
                      .savepoint_number = view.savepoint_number,
                      .restarted_write_size = sum_restarted_write_size(session)}) {
  context_.fetch_savepoint_number = choose_savepoint_number(session);
  context_.pinned_catalog = &portal.pinned_catalog;
  use_literal_analysis(*portal.source);
}

StatementScope::StatementScope(SessionEnvironment& environment, Session& session,
                               ConcurrencyMode mode, std::string search_path,
                               const AccessOptions& options)
    : environment_(environment),
      session_(session),
      access_(*session.handle, options),
      format_settings_(
          session.get_settings().format.copy_with_time(session.transaction->start_time)),
      literal_settings_(format_settings_),
      search_path_(std::move(search_path)),
      context_{.access = access_,
               .session = *this,
               .authorizer = environment.sql.get_authorizer(),
               .random = environment.random,
               .loop = environment.scheduler.get_loop(),
               .format_settings = format_settings_,
               .concurrency_mode = mode,
               .is_read_only = session.transaction->is_read_only,
               .locks_read_tables =
                   mode == ConcurrencyMode::kTwoPhaseLocking ||
                   session.transaction->isolation_level != sql::IsolationLevel::kSerializable,
               .transaction_time = session.transaction->start_time,
               .statement_time = session.progress->arrival_time,
               .role_id = session.identity->role_id,
               .user_name = session.identity->user_name,
               .database_name = environment.database_name,
               .search_path = search_path_,
               .memory_limit = environment.statement_memory_limit,
               .literal_settings = &literal_settings_} {}

StatementScope::~StatementScope() {
  if (changed_sequences_) session_.sequences.edit() = std::move(*changed_sequences_);
  for (const auto& [lock, count] : changed_lock_counts_) {
    if (count == 0) {
      session_.advisory_lock_counts.erase(lock);
    } else {
      session_.advisory_lock_counts.edit(lock) = count;
    }
  }
}

ReadView StatementScope::get_view() const {
  return {context_.concurrency_mode, access_.get_snapshot_lsn(), access_.get_write_id_limit(),
          access_.get_savepoint_number(), search_path_};
}

void StatementScope::use_literal_analysis(const StatementSource& source) {
  if (!source.literal_analysis) return;
  const LiteralAnalysis& analysis = *source.literal_analysis;
  SessionFormat format = session_.get_settings().format;
  if (format.time_zone_name != analysis.time_zone_name)
    format.set_time_zone(analysis.time_zone_name);
  format.is_day_first = analysis.is_day_first;
  literal_settings_ = format.copy_with_time(analysis.transaction_time);
}

std::optional<LiteralAnalysis> StatementScope::make_literal_analysis(
    std::optional<std::uint64_t> dependency_hash) const {
  if (!dependency_hash) return std::nullopt;
  const SessionFormat& format = session_.get_settings().format;
  return LiteralAnalysis{format.time_zone_name, format.is_day_first, context_.transaction_time,
                         *dependency_hash};
}

void StatementScope::expect_locking_execution() {
  context_.locks_read_tables |=
      choose_mode(session_, Purpose::kQuery) == ConcurrencyMode::kTwoPhaseLocking;
}

void StatementScope::fix_transaction_snapshot() {
  context_.concurrency_mode = ConcurrencyMode::kTransactionSnapshot;
  fix_transaction_view();
}

void StatementScope::apply_settings() {
  check_advisory_locks_held(session_);
  if (changed_settings_) {
    TransactionBlock(environment_, session_).edit_settings() = std::move(*changed_settings_);
  }
  if (context_.is_read_only && !session_.transaction->is_read_only) {
    session_.transaction.edit().is_read_only = true;
  }
}

void StatementScope::finish_step() {
  check_signals_repeated(session_);
  apply_settings();
  fix_transaction_view();
}

void StatementScope::fix_transaction_view() {
  if (session_.transaction->concurrency_mode) return;
  TransactionState& transaction = session_.transaction.edit();
  transaction.concurrency_mode = context_.concurrency_mode;
  if (context_.concurrency_mode == ConcurrencyMode::kTransactionSnapshot) {
    transaction.snapshot_lsn = access_.get_snapshot_lsn();
    session_.snapshot_pin = session_.handle->get_link().pin_snapshot(access_.get_snapshot_lsn());
  }
}

std::optional<std::string> StatementScope::get_setting(std::string_view name) const {
  if (absl::AsciiStrToLower(std::string(name)) == kReadOnlySetting) {
    return std::string(format_boolean_setting(context_.is_read_only));
  }
  std::optional<std::string> value;
  if (changed_settings_) value = changed_settings_->find_value(name);
  return value ? value : TransactionBlock(environment_, session_).find_setting(name);
}

std::vector<std::string_view> StatementScope::list_setting_names() const {
  std::vector<std::string_view> names;
  for (const SettingDefinition& definition : get_setting_definitions()) {
    names.push_back(definition.name);
  }
  return names;
}

std::vector<sql::CursorInfo> StatementScope::list_cursors() const {
  std::vector<sql::CursorInfo> cursors;
  for (const std::string& name : session_.portals.get_sorted_keys()) {
    if (name.empty()) continue;
    const Portal& portal = *session_.portals.find(name);
    // The formats of a protocol portal do not make it a binary cursor.
    const bool is_binary = portal.source->is_inner && !portal.result_formats.empty() &&
                           portal.result_formats.front() == postgres::Format::kBinary;
    cursors.push_back({name, portal.source->text, portal.is_held, is_binary});
  }
  return cursors;
}

void StatementScope::set_setting(std::string_view name, std::optional<std::string> value,
                                 bool is_local) {
  check_setting_privilege(name, [&] { return sql::is_administrator(context_); });
  const TransactionBlock block(environment_, session_);
  if (const auto modes = block.parse_mode_setting(name, value)) {
    block.check_late_modes(*modes, context_.is_read_only);
    context_.is_read_only = modes->is_read_only.value_or(context_.is_read_only);
    return;
  }
  if (!changed_settings_) changed_settings_ = std::make_unique<Settings>(*session_.settings);
  if (value) changed_settings_->check_growth(environment_.memory_budget);
  changed_settings_->set_value(name, value, is_local);
  format_settings_ =
      changed_settings_->get_parsed_values().format.copy_with_time(context_.transaction_time);
}

sql::CheckedSetting StatementScope::check_setting(std::string_view name,
                                                  const std::optional<std::string>& value) const {
  if (name == kIsolationSetting || name == kReadOnlySetting) {
    throw SqlException({.sqlstate = sqlstate::kFeatureNotSupported,
                        .message = fmt::format("a default for \"{}\" is not supported", name),
                        .hint = fmt::format("Set default_{} instead.", name)});
  }
  return check_default_setting(name, value);
}

std::optional<std::int64_t> StatementScope::get_sequence_value(TreeId sequence_id) const {
  const SequenceValues& values = changed_sequences_ ? *changed_sequences_ : *session_.sequences;
  const auto entry = values.current_values.find(sequence_id);
  return entry == values.current_values.end() ? std::nullopt : std::optional(entry->second);
}

TreeId StatementScope::get_last_sequence_id() const {
  return (changed_sequences_ ? *changed_sequences_ : *session_.sequences).last_sequence_id;
}

void StatementScope::set_sequence_value(TreeId sequence_id, std::int64_t value, bool is_nextval) {
  if (!changed_sequences_) changed_sequences_ = *session_.sequences;
  changed_sequences_->current_values[sequence_id] = value;
  if (is_nextval) changed_sequences_->last_sequence_id = sequence_id;
}

void StatementScope::log_call(const LoggedCall& call, const CallResult& result) {
  if (const std::optional<CallLogChange> change = session_.call_log.append_call(call, result)) {
    LockTable& locks = session_.handle->get_link().get_manager().locks;
    access_.run_on_write_thread(
        [&] { locks.set_statement_calls(session_.id, {change->offset, change->bytes}); });
  }
}

sql::SequencePosition StatementScope::record_sequence_read(
    TreeId counter_id, bool is_nextval, absl::FunctionRef<sql::SequencePosition()> read) {
  const LoggedCall call = SequenceReadCall{counter_id, is_nextval};
  if (const auto result = session_.call_log.replay_call(call)) return result->position;
  check_advisory_locks_held(session_);
  const sql::SequencePosition position = read();
  log_call(call, {.position = position});
  return position;
}

void StatementScope::record_setval(TreeId counter_id, sql::SequencePosition current_position,
                                   sql::SequencePosition position, const sql::SequenceSetter& set) {
  const std::uint64_t call_count = ++setval_counts_[counter_id];
  const LoggedCall call = SetvalCall{counter_id, position};
  if (session_.call_log.replay_call(call)) return;
  check_advisory_locks_held(session_);
  environment_.directory.run_on_owner(session_.id, [&] {
    SetvalCalls& calls = session_.setval_calls.edit(counter_id);
    environment_.mark_changed(session_);
    const bool is_repeated =
        call_count == 1 && calls.call_count == 1 && position == calls.last_position;
    // If the counter is where the earlier attempt left it, all calls can run again. Otherwise a
    // repeated one must not take it back over the values that were returned meanwhile.
    const bool may_move_back =
        call_count > calls.call_count || current_position == calls.last_position;
    if (may_move_back) calls = {call_count, position};
    session_.handle->post_effect(
        [set, is_repeated, may_move_back, change = session_.call_log.append_call(call)](
            TransactionManager& manager, SessionId session_id) {
          if (!is_repeated) set(may_move_back);
          if (change)
            manager.locks.set_statement_calls(session_id, {change->offset, change->bytes});
        });
    session_.handle->get_link().end_effects();
  });
}

std::uint64_t& StatementScope::edit_advisory_lock_count(const AdvisoryLock& lock) {
  const std::uint64_t* count = session_.advisory_lock_counts.find(lock);
  return changed_lock_counts_.try_emplace(lock, count == nullptr ? 0 : *count).first->second;
}

bool StatementScope::acquire_advisory_lock(std::string_view key, LockMode mode, WaitPolicy policy) {
  session_.check_new_object(
      session_.advisory_lock_counts.get_slots().size() + changed_lock_counts_.size(),
      "advisory locks");
  const LockCall call{{std::string(key), mode}};
  const AdvisoryLock& lock = call.lock;
  if (const std::optional<CallResult> result = session_.call_log.replay_call(call)) {
    if (!result->is_granted) return false;
    ++edit_advisory_lock_count(lock);
    if (access_.run_on_write_thread([&] { return session_.has_released_advisory_lock(lock); }))
      session_.released_advisory_locks.insert(lock);
    return true;
  }
  const bool is_granted =
      access_.lock_key(kAdvisoryLockSpace, key, mode, policy, LockScope::kSession);
  if (is_granted) {
    ++edit_advisory_lock_count(lock);
    session_.released_advisory_locks.erase(lock);
  }
  log_call(call, {.is_granted = is_granted});
  return is_granted;
}

void StatementScope::give_up_advisory_lock(const AdvisoryLock& lock) {
  session_.released_advisory_locks.erase(lock);
  const LoggedCall call = UnlockCall{lock};
  if (session_.call_log.replay_call(call)) return;
  access_.run_on_write_thread([&] {
    access_.release_advisory_lock(lock.first, lock.second);
    log_call(call);
  });
}

bool StatementScope::release_advisory_lock(std::string_view key, LockMode mode) {
  check_snapshot_restored(session_, context_);
  const AdvisoryLock lock{std::string(key), mode};
  std::uint64_t& count = edit_advisory_lock_count(lock);
  const bool was_held = count > 0;
  if (was_held && --count == 0) give_up_advisory_lock(lock);
  // A statement can name any number of keys that its session does not hold.
  if (count == 0 && session_.advisory_lock_counts.find(lock) == nullptr)
    changed_lock_counts_.erase(lock);
  return was_held;
}

void StatementScope::release_all_advisory_locks() {
  check_snapshot_restored(session_, context_);
  for (const auto& [lock, slot] : session_.advisory_lock_counts.get_slots()) {
    changed_lock_counts_.try_emplace(lock, slot.value);
  }
  // The session may also hold locks that an earlier attempt of the statement took after this call.
  access_.run_on_write_thread([&] {
    for (auto& [lock, count] : changed_lock_counts_) {
      if (std::exchange(count, 0) > 0) give_up_advisory_lock(lock);
    }
  });
}

bool StatementScope::signal_session(SessionId session_id, sql::SessionSignal signal) {
  return access_.run_on_write_thread([&] {
    return environment_.directory.signal_session(session_, sql::is_administrator(context_),
                                                 session_id, signal);
  });
}

void StatementScope::visit_sessions(const std::function<void(const sql::SessionActivity&)>& visit) {
  access_.run_on_write_thread([&] {
    environment_.directory.visit_activities([&](const sql::SessionActivity& activity) {
      visit(activity);
      access_.check_interrupts();
    });
  });
}

void StatementScope::send_notice(std::string_view severity, const SqlError& notice) {
  append_notice(session_,
                severity == "WARNING" ? postgres::Severity::kWarning : postgres::Severity::kNotice,
                notice);
}

}  // namespace holdfast
