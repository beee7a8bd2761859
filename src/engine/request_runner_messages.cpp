// The steps that handle protocol messages and run statements.

#include <fmt/core.h>

#include "engine/request_runner.h"
#include "session/portal_runner.h"
#include "session/reply_writer.h"
#include "session/session_commands.h"
#include "sql/types/utf8.h"

namespace holdfast {

using postgres::BackendType;
using postgres::FrontendType;
using Purpose = StatementScope::Purpose;

void RequestRunner::handle_next_message() {
  std::string_view input = get_unread_input();
  if (input.empty()) return;
  // If the framing is invalid, the error consumes the rest of the request.
  message_size_ = input.size();
  if (*session_.copy_in) {
    handle_copy_message(input);
    return;
  }
  const postgres::FrontendMessage message = postgres::take_frontend_message(input);
  message_size_ -= input.size();
  if (session_.progress->is_skipping_to_sync && message.type != FrontendType::kSync) return;
  message_type_ = message.type;
  if (message.type != FrontendType::kSync) throw_if_work_is_refused();
  if (message.body.size() > MemoryBudget::kSmallConsumerSize) {
    environment_.transactions.memory_budget.check_growth("message", message.body.size());
    // Receiving and mirroring the message has taken a long step already.
    environment_.transactions.scheduler.yield_now();
  }
  dispatch_message(message);
}

void RequestRunner::dispatch_message(const postgres::FrontendMessage& message) {
  switch (message.type) {
    case FrontendType::kQuery:
      return start_query(postgres::decode_query(message.body));
    case FrontendType::kParse: {
      const postgres::Parse parse = postgres::decode_parse(message.body);
      message_text_ = parse.text;
      return binder_.handle_parse(parse);
    }
    case FrontendType::kBind:
      postgres::decode_bind(message.body, bind_);
      binder_.handle_bind(bind_);
      return block_.start_if_idle();
    case FrontendType::kDescribe:
      return binder_.handle_describe(postgres::decode_describe(message.body));
    case FrontendType::kExecute: {
      const postgres::Execute execute = postgres::decode_execute(message.body);
      return start_execution(execute.portal_name, execute.max_row_count);
    }
    case FrontendType::kClose:
      return binder_.handle_close(postgres::decode_close(message.body));
    case FrontendType::kSync:
      postgres::check_empty_body(message);
      return end_implicit_transaction();
    // A reply is always flushed, and a client keeps sending data after its COPY has failed.
    case FrontendType::kFlush:
    case FrontendType::kCopyData:
    case FrontendType::kCopyDone:
    case FrontendType::kCopyFail:
      return;
    case FrontendType::kFunctionCall:
      throw_unsupported("the FunctionCall message");
    default:
      throw_sql_error(
          sqlstate::kProtocolViolation,
          fmt::format("invalid frontend message type {}", static_cast<std::uint8_t>(message.type)));
  }
}

void RequestRunner::start_query(std::string_view text) {
  sql::validate_utf8(text);
  message_text_ = text;
  session_.script = environment_.sql.parse_script(text);
  session_.statements.erase("");
  if (session_.script.empty()) {
    postgres::append_message(session_.reply.get_output(), BackendType::kEmptyQueryResponse);
    end_implicit_transaction();
    return;
  }
  session_.query_text.edit() = text;
  RequestProgress& progress = session_.progress.edit();
  progress.statement_index = 0;
  progress.statement_count = session_.script.size();
  progress.phase = Phase::kNextStatement;
}

void RequestRunner::start_next_statement() {
  if (is_before_sync()) {
    end_implicit_transaction();
    return;
  }
  throw_if_work_is_refused();
  binder_.bind_simple_statement(get_script()[*session_.progress->statement_index]);
  start_execution("", 0);
  ++*session_.progress.edit().statement_index;
}

void RequestRunner::start_execution(std::string_view portal_name, std::uint32_t max_row_count) {
  binder_.reject_if_failed(
      binder_.get_statement(*binder_.get_portal(portal_name, "portal").source));
  session_.interrupts.throw_if_raised();
  block_.start_if_idle();
  RequestProgress& progress = session_.progress.edit();
  progress.phase = Phase::kRunPortal;
  progress.execution = {.portal_name = std::string(portal_name), .max_row_count = max_row_count};
  if (session_.get_settings().statement_timeout != Duration::zero()) {
    progress.timeout_start_offset = loop_.get_time() - session_.request_start_time;
  }
}

void RequestRunner::run_portal() {
  throw_if_work_is_refused();
  restart_timeout();
  if (session_.progress->statement_index) get_script();
  const std::string name = session_.progress->execution.portal_name;
  const Portal& portal = binder_.get_portal(name);
  const std::optional<sql::Statement>& statement = binder_.get_statement(*portal.source);
  if (!statement) {
    postgres::append_message(session_.reply.get_output(), BackendType::kEmptyQueryResponse);
    session_.progress.edit().phase =
        session_.progress->statement_index ? Phase::kNextStatement : Phase::kNextMessage;
  } else if (statement->get_kind() == sql::StatementKind::kCopyIn) {
    start_copy_in(portal.source);
  } else if (find_command<sql::ExecuteCommand>(*statement) != nullptr) {
    binder_.resolve_execute_command(name);
  } else if (statement->get_kind() != sql::StatementKind::kSessionCommand ||
             find_command<sql::FetchCommand>(*statement) != nullptr ||
             find_command<sql::ShowCommand>(*statement) != nullptr) {
    deliver_rows(name, *statement);
  } else {
    const CommandOutcome outcome = run_session_command(environment_, session_, portal);
    session_.close_portal(name);
    if (!outcome.requests_commit) {
      complete_statement(outcome.command_tag, std::nullopt);
      return;
    }
    RequestProgress& progress = session_.progress.edit();
    progress.phase = Phase::kPrepareCommit;
    progress.commit = {.is_chained = outcome.is_chained};
    postgres::append_command_complete(progress.commit.pending_output, outcome.command_tag);
    ++environment_.statistics.statement_count;
  }
}

void RequestRunner::deliver_rows(const std::string& portal_name, const sql::Statement& statement) {
  const auto* fetch = find_command<sql::FetchCommand>(statement);
  const bool uses_cursor_format = fetch != nullptr && session_.progress->statement_index;
  ReplyWriter writer(
      session_, binder_.get_portal(uses_cursor_format ? fetch->name : portal_name).result_formats);
  // An earlier statement of the implicit transaction would have fixed its mode.
  const bool is_sole_query = session_.transaction->block_state == BlockState::kImplicit &&
                             !session_.transaction->concurrency_mode &&
                             statement.get_kind() == sql::StatementKind::kReadOnlyQuery &&
                             is_before_sync();
  PortalRunner runner(environment_, session_);
  const std::optional<std::uint64_t> reported_row_count =
      runner.run_portal(portal_name, writer, is_sole_query ? Purpose::kSoleQuery : Purpose::kQuery);
  if (std::optional<RepeatableRead> read = runner.take_repeatable_read()) {
    note_regenerable_rows(std::move(*read), writer);
  }

  std::string& output = session_.reply.get_output();
  const PortalPosition& position = *session_.portal_positions.find(portal_name);
  if (writer.is_at_row_limit()) {
    postgres::append_message(output, BackendType::kPortalSuspended);
    session_.progress.edit().phase = Phase::kNextMessage;
    statement_timer_.cancel();
  } else if (!position.is_finished()) {
    Execution& execution = session_.progress.edit().execution;
    execution.delivered_row_count = writer.get_row_count();
    execution.has_started = true;
  } else {
    if (writer.is_copy()) postgres::append_message(output, BackendType::kCopyDone);
    std::optional<std::uint64_t> row_count;
    if (position.has_row_count) row_count = reported_row_count.value_or(writer.get_row_count());
    complete_statement(position.command_tag, row_count);
  }
}

void RequestRunner::note_regenerable_rows(RepeatableRead read, const ReplyWriter& writer) {
  constexpr std::size_t kMinRowsSize = 128;  // About twice the size of a recipe.
  const std::uint64_t row_count =
      writer.get_row_count() - session_.progress->execution.delivered_row_count;
  const std::size_t end_offset = session_.reply.get_output().size();
  const std::size_t size = end_offset - writer.get_rows_offset();
  // A step that fills the reply is not the last one of its request.
  if (row_count == 0 || size < kMinRowsSize || end_offset >= kChunkSize ||
      session_.reply.has_unaccepted_notices() ||
      session_.transaction->block_state != BlockState::kExplicit || !is_before_final_sync()) {
    return;
  }
  regenerable_rows_ = {writer.get_rows_offset(), size,
                       encode_value(RowRecipe{std::move(read), row_count, writer.get_formats()})};
}

void RequestRunner::complete_statement(std::string_view tag,
                                       std::optional<std::uint64_t> row_count) {
  ++environment_.statistics.statement_count;
  statement_timer_.cancel();
  RequestProgress& progress = session_.progress.edit();
  // Like PostgreSQL, report the last statement of a Query only once its transaction has committed.
  const bool is_deferred = progress.statement_index == progress.statement_count &&
                           session_.transaction->block_state == BlockState::kImplicit;
  postgres::append_command_complete(
      is_deferred ? progress.commit.pending_output : session_.reply.get_output(), tag, row_count);
  progress.phase = progress.statement_index ? Phase::kNextStatement : Phase::kNextMessage;
  progress.execution = {};
}

void RequestRunner::start_copy_in(const StatementPointer& source) {
  const sql::CopyFormat format = *binder_.describe_source(*source)->copy_format;
  postgres::append_copy_in_response(
      session_.reply.get_output(),
      format.is_binary ? postgres::Format::kBinary : postgres::Format::kText, format.column_count);
  session_.copy_in.edit() = CopyInState{source};
  session_.progress.edit().phase = Phase::kNextMessage;
}

// Loads all consecutive CopyData messages as one step.
void RequestRunner::handle_copy_message(std::string_view input) {
  std::string data;
  bool is_last = false;
  const std::size_t input_size = input.size();
  while (!input.empty() && !is_last) {
    const postgres::FrontendMessage message = postgres::take_frontend_message(input);
    message_size_ = input_size - input.size();
    is_last = message.type == FrontendType::kCopyDone;
    if (message.type == FrontendType::kCopyData) {
      data += message.body;
    } else if (message.type == FrontendType::kCopyFail) {
      const std::string_view reason = postgres::decode_copy_fail(message.body);
      sql::validate_utf8(reason);
      throw_sql_error(sqlstate::kQueryCanceled, fmt::format("COPY from stdin failed: {}", reason));
    } else if (!is_last && message.type != FrontendType::kFlush &&
               message.type != FrontendType::kSync) {
      throw_sql_error(sqlstate::kProtocolViolation,
                      fmt::format("unexpected message type 0x{:02X} during COPY from stdin",
                                  static_cast<std::uint8_t>(message.type)));
    }
  }
  if (data.empty() && !is_last) return;
  throw_if_work_is_refused();

  if (session_.progress->statement_index) get_script();
  CopyInState copy = **session_.copy_in;
  const sql::Statement& statement = *binder_.get_statement(*copy.source);
  StatementScope scope(environment_, session_, Purpose::kQuery);
  const std::uint64_t row_count = environment_.sql.load_copy_data(
      statement, copy.loader_state, data, is_last, scope.get_context());
  scope.finish_step();
  if (is_last) {
    session_.copy_in.reset();
    complete_statement("COPY", row_count);
  } else {
    session_.copy_in.edit() = std::move(copy);
  }
}

void RequestRunner::send_ready_for_query() {
  std::string& output = session_.reply.get_output();
  if (session_.settings->has_unreported_changes) {
    session_.settings.edit().append_changed_statuses(output);
  }
  const BlockState state = session_.transaction->block_state;
  postgres::append_ready_for_query(
      output, state == BlockState::kIdle     ? postgres::TransactionStatus::kIdle
              : state == BlockState::kFailed ? postgres::TransactionStatus::kFailed
                                             : postgres::TransactionStatus::kInTransaction);

  // A finished unnamed portal is of no use, and would be mirrored with its statement.
  const PortalPosition* position = session_.portal_positions.find("");
  if (session_.progress->statement_index || (position != nullptr && position->is_finished())) {
    session_.close_portal("");
  }
  session_.script.clear();
  session_.query_text.reset();
  RequestProgress& progress = session_.progress.edit();
  progress.phase = Phase::kNextMessage;
  progress.statement_index.reset();
  progress.is_skipping_to_sync = false;
}

}  // namespace holdfast
