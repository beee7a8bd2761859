// The step loop and its error handling.

#include "request/request_runner.h"

#include <fmt/core.h>

#include <optional>
#include <stdexcept>
#include <variant>

#include "protocol/cancel_marker.h"
#include "request/remote_slot_step.h"
#include "request/replication_steps.h"
#include "request/statement_log.h"
#include "request/string_staging.h"
#include "session/session_activity.h"
#include "session/stall_limit.h"
#include "sql/types/utf8.h"
#include "txn/unexpected_exception.h"

namespace holdfast {
namespace {

using postgres::FrontendType;

constexpr std::size_t kMaxSpareBufferCount = 64;
constexpr std::size_t kMaxSpareBufferCapacity = std::size_t{32} << 10;

SqlError make_timeout_error() {
  return {sqlstate::kQueryCanceled, "canceling statement due to statement timeout"};
}

// Called in a handler for `exception`. A worker thread changes shared state only through calls and
// effects, so its failed bounds or type check costs only the statement. During a commit, an error
// could report a false outcome.
SqlError convert_defect(const std::exception& exception, const Session& session) {
  const bool is_failed_check =
      dynamic_cast<const std::logic_error*>(&exception) != nullptr ||
      dynamic_cast<const std::bad_optional_access*>(&exception) != nullptr ||
      dynamic_cast<const std::bad_variant_access*>(&exception) != nullptr;
  if (!is_failed_check || !session.handle->get_link().has_thread() ||
      session.progress->phase == Phase::kCommit)
    handle_unexpected_exception(exception);
  return {.sqlstate = sqlstate::kInternalError,
          .message = fmt::format("internal error: {}", exception.what())};
}

// For a closing session. An earlier primary may have committed its transaction.
bool is_slot_drop_due(const Session& session) {
  const std::optional<RemoteSlot>& slot = session.replication->remote_slot;
  const Phase phase = session.progress->phase;
  if (!slot) return false;
  if (phase == Phase::kDropRemoteSlot) return true;
  // A takeover publishes or voids each commit record, and the session's end rolls back any writes.
  const bool is_committed = phase == Phase::kCommit && session.attempt.is_resumed() &&
                            !session.handle->get_summary().has_writes;
  return is_committed == (slot->drop_condition == sql::SlotDropCondition::kCommit);
}

}  // namespace

SqlError make_cancel_error() {
  return {sqlstate::kQueryCanceled, "canceling statement due to user request"};
}

RequestRunner::RequestRunner(SessionEnvironment& environment, CommitCoordinator& commits,
                             Session& session)
    : environment_(environment),
      commits_(commits),
      session_(session),
      loop_(environment.scheduler.get_loop()),
      block_(environment, session),
      binder_(environment, session),
      statement_timer_(loop_, [this] { session_.handle->raise_error(make_timeout_error()); }) {
  if (environment.spare_buffers.empty()) return;
  session.reply.get_output().swap(environment.spare_buffers.back());
  environment.spare_buffers.pop_back();
}

RequestRunner::~RequestRunner() {
  session_.reply.discard_output();
  std::string buffer = std::move(session_.reply.get_output());
  if (buffer.capacity() <= kMaxSpareBufferCapacity &&
      environment_.spare_buffers.size() < kMaxSpareBufferCount) {
    environment_.spare_buffers.push_back(std::move(buffer));
  }
}

// The request counts as queued meanwhile, so that a repetition, a cancel or a closure finds it.
void RequestRunner::stage_request(Request& request) {
  session_.staged_strings.expire_strings();  // An earlier primary may have left some.
  stage_string(environment_, session_, session_.queued_request.emplace(std::move(request)).payload);
  request = *std::exchange(session_.queued_request, std::nullopt);
  if (request.sequence_number == session_.attachment->cancelled_number) {
    session_.progress.edit().is_cancel_requested = true;
  }
}

void RequestRunner::start_request(Request request) {
  if (needs_fragments(request.payload.size())) [[unlikely]]
    stage_request(request);
  if (session_.reply.get_status() != ReplyStatus::kPartial) {
    session_.request.edit() = std::move(request.payload);
    RequestProgress& progress = session_.progress.edit();
    // A COPY is one statement, however many requests carry its data.
    if (!*session_.copy_in) {
      session_.request_start_time = loop_.get_time();
      progress.arrival_time = loop_.get_wall_time();
    }
    if (request.age > Duration::zero()) session_.attempt.account_for_resend(request.age);
  } else if (session_.distribution && !request.payload.empty()) {
    session_.call_results.edit() = std::move(request.payload);
  }
  session_.reply.start_reply(request.sequence_number);
  session_.reply_snapshot_pin.reset();
  finish_step();
}

void RequestRunner::inherit_request() {
  session_.attempt.resume_attempt([this] { return commits_.is_prepared(session_.id); });
  // The flag is not mirrored, and a finished step of this reply may have committed writes.
  has_reported_writes_ = session_.identity->is_routed && !session_.routing->is_called;
  session_.reply.discard_output();
  session_.discard_unfinished_chunks();
  session_.staged_strings.expire_strings();
  environment_.mark_changed(session_);
}

void RequestRunner::run_request() {
  session_.unpaced_record_size = 0;
  const RequestProgress& progress = *session_.progress;
  if (progress.is_cancel_requested) session_.handle->raise_error(make_cancel_error());
  while (session_.is_request_in_progress() && !session_.attachment->is_closing) {
    std::unique_ptr<SqlError> error;  // GCC would zero-fill a std::optional at every step.
    try {
      session_.distribution ? run_routed_step() : run_step();
    } catch (SqlException& exception) {
      error = std::make_unique<SqlError>(std::move(exception.get_error()));
    } catch (const std::exception& exception) {
      error = std::make_unique<SqlError>(convert_defect(exception, session_));
    }
    if (error) {
      session_.distribution ? handle_routed_error(std::move(*error))
                            : handle_error(std::move(*error));
    } else if (progress.is_cancel_requested && !regenerable_rows_ &&
               session_.handle->get_interrupts().find_error() == nullptr) {
      // A routine has handled the cancel. The step's output may end with ReadyForQuery.
      session_.progress.edit().is_cancel_requested = false;
      session_.reply.get_output().insert(0, make_handled_cancel_marker());
    }
    finish_step();
    if (timed_statement_) finish_timing();
    if (session_.attachment->is_closing) break;

    const bool needs_input =
        progress.phase == Phase::kNextCommand && (!progress.query || *session_.copy_in);
    if (session_.distribution && needs_gateway()) {
      finish_reply(ReplyStatus::kPartial);
      return;
    }
    if (needs_input && get_unread_input().empty()) {
      finish_reply(ReplyStatus::kComplete);
    } else if (progress.phase != Phase::kCommit && !has_run_final_commit_ &&
               session_.reply.get_size_with_output() >= kChunkSize) {
      finish_reply(ReplyStatus::kPartial);
    } else if (!regenerable_rows_) {  // Otherwise the rows could be mirrored after all.
      environment_.scheduler.yield_if_due();
      if (needs_fragments(session_.unpaced_record_size) && progress.phase != Phase::kCommit)
          [[unlikely]]
        wait_for_stream_capacity();
    }
  }
  if (session_.attachment->is_closing && is_slot_drop_due(session_))
    drop_remote_slot(environment_, session_);
}

// A step may change much more than it writes: each SET mirrors all settings again.
void RequestRunner::wait_for_stream_capacity() {
  session_.unpaced_record_size = 0;
  const TransactionManager& manager = session_.handle->get_link().get_manager();
  session_.handle->call_write_thread([&](Interrupts&) { manager.wait_for_stream_capacity(); });
}

void RequestRunner::run_step() {
  const RequestProgress& progress = *session_.progress;
  const std::optional<RemoteSlot>& slot = session_.replication->remote_slot;
  if (progress.phase == Phase::kCommit) {
    commit_transaction();
    if (slot && progress.phase != Phase::kCommit && progress.phase != Phase::kDropRemoteSlot)
      session_.replication.edit().remote_slot.reset();
  } else if (progress.phase == Phase::kDropRemoteSlot) {
    const bool is_committed = slot->drop_condition == sql::SlotDropCondition::kCommit;
    const bool needs_ready = slot->needs_ready_for_query;
    drop_remote_slot(environment_, session_);
    session_.progress.edit().phase = is_committed ? Phase::kCommit : Phase::kNextCommand;
    if (needs_ready) send_ready_for_query();
  } else if (progress.phase == Phase::kContinueCall) {
    continue_call();
  } else if (progress.phase == Phase::kDeliverNotifications) {
    deliver_notifications();
  } else if (progress.phase == Phase::kContinuePortal) {
    // The client discards the rows of the earlier steps if this one fails.
    running_portal_name_ = progress.execution.portal_name;
    running_cursor_name_ = progress.execution.cursor_name;
    admit_work();
    if (progress.query) get_script();
    execute_stored_portal(progress.execution);
  } else if (*session_.copy_in) {
    load_copy_data();
  } else if (session_.replication->sender) {
    continue_stream();
  } else if (progress.query) {
    run_query_statement();
  } else if (!get_unread_input().empty()) {
    run_command();
  }
}

void RequestRunner::finish_step() {
  session_.attempt.finish_attempt();
  RequestProgress& progress = session_.progress.edit();
  progress.message_offset += std::exchange(command_size_, 0);
  // As in PostgreSQL, each message of a pipeline has its own time, and a Query's statements share
  // one. It is mirrored with this step, so a restart of the next one has the same.
  if (progress.phase == Phase::kNextCommand && !progress.query && !*session_.copy_in &&
      progress.message_offset > 0 && progress.message_offset < session_.request->size())
    progress.arrival_time = loop_.get_wall_time();

  command_type_.reset();
  running_portal_name_.reset();
  running_cursor_name_.reset();
  command_text_ = {};
  session_.reply.accept_output();
  session_.staged_strings.expire_strings();
  environment_.mark_changed(session_);
}

void RequestRunner::finish_reply(ReplyStatus status) {
  if (session_.distribution) {
    finish_routed_reply(status);
    environment_.mark_changed(session_);  // If that has suspended, the last step's mark is gone.
  }
  session_.reply.finish_reply(status);
  session_.handle->get_interrupts().clear_error();
  if (status == ReplyStatus::kPartial) return;

  if (auto& rows = regenerable_rows_) {
    const auto& pin = rows->snapshot_pin;
    session_.reply.omit_rows(rows->offset, rows->size, std::move(rows->recipe),
                             pin ? std::optional(pin->get_sequence()) : std::nullopt);
    if (session_.reply.find_snapshot_sequence()) session_.reply_snapshot_pin = pin;
  }
  session_.request.reset();
  if (*session_.copy_in) {
    session_.progress.edit().message_offset = 0;
    return;
  }
  const StatementPointer& statement = session_.latest_statement;
  if (statement && statement->text.size() > sql::kMaxCachedTextSize)
    set_latest_text(session_, statement->text);
  const TimePoint now = loop_.get_time();
  environment_.statistics.request_latency.record_duration(now - session_.request_start_time);
  session_.request_start_time = now;
  const RequestProgress& progress = *session_.progress;
  if (progress.is_skipping_to_sync || progress.is_ready_for_query_due) {
    session_.progress.edit() = {.is_skipping_to_sync = progress.is_skipping_to_sync,
                                .is_ready_for_query_due = progress.is_ready_for_query_due};
  } else {
    session_.progress.reset();
  }
}

void RequestRunner::handle_error(SqlError error) {
  if (needs_fragments(session_.reply.get_notice_size())) [[unlikely]] {
    session_.reply.discard_rows();
    stage_parts(environment_, session_,
                {session_.reply.get_accepted_bytes(), session_.reply.get_output()}, nullptr);
    session_.reply.keep_output_on_error();
  }
  ++environment_.statistics.error_count;
  record_failure(error);
  convert_error_position(error);
  regenerable_rows_.reset();
  session_.reply.discard_rows();
  postgres::append_error(session_.reply.get_output(), error);
  session_.handle->get_interrupts().clear_error();
  restart_timeout();
  session_.discard_unfinished_chunks();
  if (*session_.copy_in) end_copy_in();
  const bool was_streaming = session_.replication->sender.has_value();
  if (was_streaming) ReplicationSteps(environment_, session_).end_stream();
  forget_suspended_statement();
  if (running_cursor_name_) session_.fail_portal(*running_cursor_name_);
  if (running_portal_name_) fail_running_portal();

  RequestProgress& progress = session_.progress.edit();
  if (progress.phase == Phase::kCommit) {
    if (error.sqlstate == sqlstate::kTransactionRollback) {
      ++environment_.statistics.refused_commit_count;
    }
    block_.roll_back(false);
  } else {
    block_.fail_transaction();
  }

  const bool needs_ready = was_streaming || progress.query || progress.commit.is_implicit ||
                           command_type_ == FrontendType::kQuery ||
                           command_type_ == FrontendType::kSync ||
                           command_type_ == FrontendType::kFunctionCall;
  progress.phase = Phase::kNextCommand;
  progress.is_skipping_to_sync = true;
  progress.is_cancel_requested = false;
  progress.execution = {};
  progress.commit = {};
  if (const std::optional<RemoteSlot>& slot = session_.replication->remote_slot) {
    if (slot->drop_condition == sql::SlotDropCondition::kRollback) {
      session_.replication.edit().remote_slot->needs_ready_for_query = needs_ready;
      progress.phase = Phase::kDropRemoteSlot;
      return;
    }
    session_.replication.edit().remote_slot.reset();
  }
  if (needs_ready) send_ready_for_query();
}

// In a block, the name stays in use until the rollback, so that using it gives 25P02. The statement
// is replaced, because a large one would have to be mirrored.
void RequestRunner::fail_running_portal() {
  session_.close_portal(*running_portal_name_);
  if (session_.transaction->block_state != BlockState::kExplicit) return;
  session_.store_portal(*running_portal_name_, {.source = binder_.intern_placeholder()});
}

void RequestRunner::record_failure(const SqlError& error) {
  if (!command_text_.empty()) {
    // Such text is never logged: a misplaced quote would turn a literal into other tokens.
    return set_latest_text(session_, get_statement_text(session_));
  }
  if (error.sqlstate == sqlstate::kDeadlockDetected) {
    const StatementPointer& statement = session_.latest_statement;
    log_deadlock(environment_, session_, statement ? statement->text : get_statement_text(session_),
                 error);
  }
  // A refused statement has not replaced the latest one.
  if (error.sqlstate != sqlstate::kInFailedSqlTransaction) note_statement_end(std::nullopt);
}

void RequestRunner::finish_timing() {
  const bool is_commit_next = session_.transaction->block_state == BlockState::kImplicit &&
                              !session_.progress->query && is_before_sync();
  if (is_commit_next || session_.progress->phase == Phase::kCommit) return;
  const StatementPointer statement = std::exchange(timed_statement_, nullptr);
  const TimePoint start_time = std::max(session_.request_start_time, session_.statement_end_time);
  session_.statement_end_time = loop_.get_time();
  const Duration duration = session_.statement_end_time - start_time;
  if (timed_row_count_)
    count_statement(environment_, session_, *statement, duration, *timed_row_count_);
  if (duration >= session_.get_settings().min_logged_duration.value_or(Duration::max())) {
    log_slow_statement(environment_, session_, statement->text, duration);
  }
}

// Errors have a byte offset in one statement; clients expect a character index in their own text.
void RequestRunner::convert_error_position(SqlError& error) const {
  if (error.position == 0) return;
  std::string_view text = command_text_;
  std::size_t offset = error.position - 1;
  const std::optional<QueryProgress>& query = session_.progress->query;
  const std::vector<sql::Statement>& script = session_.parsed_script.statements;
  std::uint64_t first_position = 1;
  if (query && query->get_index_in_text() < script.size()) {
    if (query->window) first_position += query->window->character_offset;
    text = session_.get_query_text();
    offset += script[query->get_index_in_text()].get_script_offset();
  }
  error.position = offset > text.size() || text.empty()
                       ? 0
                       : static_cast<int>(sql::count_characters(sql::truncate_utf8(text, offset)) +
                                          first_position);
}

void RequestRunner::restart_timeout() {
  statement_timer_.cancel();
  if (session_.get_settings().statement_timeout != Duration::zero())
    session_.attempt.start_timeout();
}

void RequestRunner::admit_work() {
  if (refusal_ != Refusal::kNone || session_.progress->stall_count > 0) [[unlikely]] {
    if (std::optional<SqlError> refusal = find_refusal()) throw SqlException(std::move(*refusal));
  }
  const Duration timeout = session_.get_settings().statement_timeout;
  if (timeout == Duration::zero()) return;
  const TimePoint deadline = session_.attempt.get_timeout_start_time() + timeout;
  if (loop_.get_time() >= deadline) throw SqlException(make_timeout_error());
  statement_timer_.start_at(deadline);
}

std::optional<SqlError> RequestRunner::find_refusal() const {
  if (session_.progress->stall_count > kMaxStallCount) {
    return SqlError{
        .sqlstate = sqlstate::kInsufficientResources,
        .message = fmt::format("{} primaries stopped responding while running this statement",
                               session_.progress->stall_count),
        .hint = "Split the statement, or raise failure_timeout."};
  }
  if (refusal_ == Refusal::kNone) return std::nullopt;
  if (refusal_ == Refusal::kDraining) {
    return SqlError{.sqlstate = sqlstate::kCannotConnectNow,
                    .message = "the database is moving to its other site",
                    .detail = "The request has not run.",
                    .hint = "Connect to the other site."};
  }
  if (refusal_ == Refusal::kOverload) {
    return SqlError{
        .sqlstate = sqlstate::kInsufficientResources,
        .message = "the primary is overloaded",
        .detail =
            "The request waited behind others for longer than queue_timeout, and has not run.",
        .hint = "Retry later."};
  }
  return SqlError{
      .sqlstate = sqlstate::kInternalError,
      .message = "the primary crashed while running this request",
      .detail = "The new primary did not run the request again, because it might crash too.",
      .hint = "Do not retry the statement before the log of the former primary is checked."};
}

const std::vector<sql::Statement>& RequestRunner::get_script() {
  std::vector<sql::Statement>& script = session_.parsed_script.statements;
  if (script.empty()) script = environment_.sql.parse_script(session_.get_query_text());
  return script;
}

std::string_view RequestRunner::get_unread_input() const {
  return std::string_view(*session_.request)
      .substr(session_.progress->message_offset + command_size_);
}

bool RequestRunner::is_before_sync() const {
  const std::optional<QueryProgress>& query = session_.progress->query;
  return query ? query->statement_index + 1 == query->statement_count
               : starts_with_sync(get_unread_input());
}

bool RequestRunner::is_before_final_sync() const {
  return is_before_sync() &&
         get_unread_input().size() == (session_.progress->query ? 0 : postgres::kHeaderSize);
}

}  // namespace holdfast
