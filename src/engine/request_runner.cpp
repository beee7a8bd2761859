// The step loop and its error handling.

#include "engine/request_runner.h"

#include <fmt/core.h>

#include "common/check.h"
#include "common/disk.h"
#include "engine/replicated_state.h"
#include "session/sent_signals.h"
#include "sql/types/utf8.h"
#include "storage/storage_error.h"

namespace holdfast {

using postgres::FrontendType;

SqlError make_cancel_error() {
  return {sqlstate::kQueryCanceled, "canceling statement due to user request"};
}

RequestRunner::RequestRunner(SessionEnvironment& environment, CommitCoordinator& commits,
                             Session& session)
    : environment_(environment),
      commits_(commits),
      session_(session),
      loop_(environment.transactions.scheduler.get_loop()),
      block_(environment, session),
      binder_(environment, session),
      statement_timer_(loop_, [this] {
        session_.interrupts.raise_error(
            {sqlstate::kQueryCanceled, "canceling statement due to statement timeout"});
      }) {}

void RequestRunner::start_request(Request request) {
  if (session_.reply.get_status() != ReplyStatus::kPartial) {
    session_.request.edit() = std::move(request.payload);
    session_.request_start_time = loop_.get_time();
    RequestProgress& progress = session_.progress.edit();
    progress.arrival_time = loop_.get_wall_time();
    progress.initial_age = std::clamp<Duration>(request.age, {}, std::chrono::hours(1));
  }
  session_.reply.start_reply(request.sequence_number);
  finish_step();
}

void RequestRunner::inherit_request() {
  environment_.transactions.versions.reserve_writes(session_.id, session_.progress->first_write_id);
  session_.discard_unfinished_chunks();
  session_.has_unsettled_advisory_locks = true;
  start_repeating_signals(session_);
  environment_.mark_changed(session_);
}

void RequestRunner::run_request() {
  if (session_.progress->is_cancel_requested) session_.interrupts.raise_error(make_cancel_error());
  while (session_.is_request_in_progress()) {
    if (session_.attachment->is_closing && !commits_.has_pending_commit(session_.id)) return;
    std::unique_ptr<SqlError> error;  // GCC would zero-fill a std::optional at every step.
    try {
      run_step();
    } catch (const sql::StaleSnapshotException&) {
      session_.reply.discard_unaccepted_output();
      inherit_request();
      continue;
    } catch (SqlException& exception) {
      error = std::make_unique<SqlError>(std::move(exception.get_error()));
    } catch (const DiskError&) {
      throw;
    } catch (const CorruptionError&) {
      throw;
    } catch (const std::exception& exception) {
      // The step may have left a tree or the stream half changed, so the standby's state is better.
      abort_on_failed_check(exception.what(), __FILE__, __LINE__);
    }
    if (error) handle_error(std::move(*error));
    finish_step();

    const Phase phase = session_.progress->phase;
    if (phase == Phase::kNextMessage && get_unread_input().empty()) {
      finish_reply(ReplyStatus::kComplete);
    } else if (phase <= Phase::kRunPortal && session_.reply.get_output().size() >= kChunkSize &&
               !is_reply_implied_by_commit_) {
      finish_reply(ReplyStatus::kPartial);
    } else if (!regenerable_rows_) {  // A frame that is sealed now would hold the rows.
      environment_.transactions.scheduler.yield_if_due();
    }
  }
}

void RequestRunner::run_step() {
  switch (session_.progress->phase) {
    case Phase::kNextMessage:
      return handle_next_message();
    case Phase::kNextStatement:
      return start_next_statement();
    case Phase::kRunPortal:
      return run_portal();
    case Phase::kPrepareCommit:
      return prepare_commit();
    case Phase::kAwaitCommit:
      return await_commit();
    case Phase::kReadyForQuery:
      return send_ready_for_query();
  }
}

void RequestRunner::finish_step() {
  environment_.transactions.finish_step(session_.id);
  session_.settle_advisory_locks(environment_.transactions.locks);
  forget_sent_signals(session_);
  RequestProgress& progress = session_.progress.edit();
  progress.message_offset += std::exchange(message_size_, 0);
  VersionStore& versions = environment_.transactions.versions;
  progress.first_write_id = versions.get_next_write_id();
  progress.stall_count = 0;
  // Ends the reservations of a repeated step.
  if (!session_.transaction->keeps_every_lock()) {
    versions.roll_back_writes(session_.id, progress.first_write_id);
  }
  message_type_.reset();
  message_text_ = {};
  session_.reply.accept_output();
  environment_.mark_changed(session_);
}

void RequestRunner::finish_reply(ReplyStatus status) {
  session_.reply.finish_reply(status);
  session_.interrupts.clear_error();
  if (status == ReplyStatus::kPartial) return;

  if (auto& rows = regenerable_rows_) {
    session_.reply.omit_rows(rows->offset, rows->size, std::move(rows->recipe));
  }
  session_.request.reset();
  const TimePoint now = loop_.get_time();
  environment_.statistics.request_latency.record_duration(now - session_.request_start_time);
  session_.request_start_time = now;
  const RequestProgress& progress = *session_.progress;
  if (progress.is_skipping_to_sync || progress.statement_index) {
    session_.progress.edit() = {.statement_index = progress.statement_index,
                                .statement_count = progress.statement_count,
                                .is_skipping_to_sync = progress.is_skipping_to_sync};
  } else {
    session_.progress.reset();
  }
}

void RequestRunner::handle_error(SqlError error) {
  ++environment_.statistics.error_count;
  convert_error_position(error);
  regenerable_rows_.reset();
  session_.reply.discard_unaccepted_output();
  postgres::append_error(session_.reply.get_output(), error);
  session_.interrupts.clear_error();
  statement_timer_.cancel();
  session_.discard_unfinished_chunks();
  session_.copy_in.reset();

  RequestProgress& progress = session_.progress.edit();
  const bool is_commit =
      progress.phase == Phase::kPrepareCommit || progress.phase == Phase::kAwaitCommit;
  if (is_commit) {
    if (error.sqlstate == sqlstate::kTransactionRollback) {
      ++environment_.statistics.refused_commit_count;
    }
    block_.roll_back(false);
  } else {
    block_.fail_transaction();
  }

  const bool needs_ready = progress.statement_index || (is_commit && progress.commit.is_implicit) ||
                           message_type_ == FrontendType::kQuery ||
                           message_type_ == FrontendType::kSync ||
                           message_type_ == FrontendType::kFunctionCall;
  progress.phase = needs_ready ? Phase::kReadyForQuery : Phase::kNextMessage;
  progress.is_skipping_to_sync = !needs_ready;
  progress.is_cancel_requested = false;
  progress.execution = {};
  progress.commit = {};
}

// Errors have a byte offset in one statement; clients expect a character index in their own text.
void RequestRunner::convert_error_position(SqlError& error) const {
  if (error.position == 0) return;
  std::string_view text = message_text_;
  std::size_t offset = error.position - 1;
  const std::uint64_t statement_index = session_.progress->statement_index.value_or(0);
  if (statement_index > 0 && statement_index <= session_.script.size()) {
    text = *session_.query_text;
    offset += session_.script[statement_index - 1].get_script_offset();
  }
  error.position =
      offset > text.size() || text.empty()
          ? 0
          : static_cast<int>(sql::count_characters(sql::truncate_utf8(text, offset))) + 1;
}

void RequestRunner::restart_timeout() {
  const Duration timeout = session_.get_settings().statement_timeout;
  if (timeout == Duration::zero()) {
    statement_timer_.cancel();
  } else {
    statement_timer_.start_at(session_.request_start_time +
                              session_.progress->timeout_start_offset + timeout);
  }
}

void RequestRunner::throw_if_work_is_refused() const {
  if (session_.progress->stall_count > kMaxStallCount) {
    throw SqlException(
        {.sqlstate = sqlstate::kInsufficientResources,
         .message = fmt::format("{} primaries stopped responding while running this statement",
                                session_.progress->stall_count),
         .hint = "Split the statement, or raise failure_timeout."});
  }
  if (!is_work_refused_) return;
  throw SqlException(
      {.sqlstate = sqlstate::kInternalError,
       .message = "the primary crashed while running this request",
       .detail = "The new primary did not run the request again, because it might crash too.",
       .hint = "Do not retry the statement before the log of the former primary is checked."});
}

const std::vector<sql::Statement>& RequestRunner::get_script() {
  if (session_.script.empty())
    session_.script = environment_.sql.parse_script(*session_.query_text);
  return session_.script;
}

std::string_view RequestRunner::get_unread_input() const {
  return std::string_view(*session_.request).substr(session_.progress->message_offset);
}

bool RequestRunner::is_before_sync() const {
  if (const std::optional<std::uint64_t> index = session_.progress->statement_index) {
    return *index == session_.progress->statement_count;
  }
  return get_unread_input().starts_with(std::string_view("S\0\0\0\4", postgres::kHeaderSize));
}

bool RequestRunner::is_before_final_sync() const {
  return is_before_sync() && get_unread_input().size() ==
                                 (session_.progress->statement_index ? 0 : postgres::kHeaderSize);
}

}  // namespace holdfast
