#pragma once

#include <optional>
#include <string_view>

#include "engine/commit_coordinator.h"
#include "session/session.h"
#include "session/statement_binding.h"
#include "session/transaction_block.h"

namespace holdfast {

class ReplyWriter;
struct RepeatableRead;

// Runs one request of a session as a sequence of steps; Phase names the next one. Everything that
// outlasts a step is in SessionState, so a new runner, on this node or another, can continue.
class RequestRunner {
 public:
  RequestRunner(SessionEnvironment& environment, CommitCoordinator& commits, Session& session);

  // Makes `request` the request in progress. After a partial reply it continues the previous one.
  void start_request(Request request);
  // Undoes the unfinished step of a request that an earlier primary was running.
  void inherit_request();
  // For a request that crashed an earlier primary: each step that would parse, plan or execute
  // fails with XX000. A commit that was already waiting for publication still gets its outcome.
  void refuse_remaining_work() { is_work_refused_ = true; }
  // Runs the request until its reply is finished or the session is closing. Suspends.
  void run_request();

  // Returns whether the whole reply follows from a published commit. The standby would produce the
  // same bytes, so the reply needs no further round trip.
  [[nodiscard]] bool is_reply_implied_by_commit() const { return is_reply_implied_by_commit_; }

 private:
  // Rows in the reply that a new primary can regenerate, if the request ends with their step.
  struct RegenerableRows {
    std::size_t offset;
    std::size_t size;
    std::string recipe;
  };

  void run_step();
  void finish_step();
  void finish_reply(ReplyStatus status);
  void handle_error(SqlError error);
  void convert_error_position(SqlError& error) const;
  void restart_timeout();
  void throw_if_work_is_refused() const;

  // The steps. Those of a commit are in request_runner_commit.cpp.
  void handle_next_message();
  void handle_copy_message(std::string_view input);
  void start_next_statement();
  void run_portal();
  void prepare_commit();
  void await_commit();
  void send_ready_for_query();

  void dispatch_message(const postgres::FrontendMessage& message);
  void start_query(std::string_view text);
  void start_execution(std::string_view portal_name, std::uint32_t max_row_count);
  void deliver_rows(const std::string& portal_name, const sql::Statement& statement);
  void note_regenerable_rows(RepeatableRead read, const ReplyWriter& writer);
  void start_copy_in(const StatementPointer& source);
  void complete_statement(std::string_view tag, std::optional<std::uint64_t> row_count);
  void end_implicit_transaction();

  const std::vector<sql::Statement>& get_script();
  [[nodiscard]] std::string_view get_unread_input() const;
  // Returns whether the next step would be Sync or the end of the simple Query.
  [[nodiscard]] bool is_before_sync() const;
  // Returns whether the request ends after that step.
  [[nodiscard]] bool is_before_final_sync() const;
  [[nodiscard]] bool is_commit_last_in_request() const;

  SessionEnvironment& environment_;
  CommitCoordinator& commits_;
  Session& session_;
  EventLoop& loop_;
  TransactionBlock block_;
  StatementBinder binder_;
  Timer statement_timer_;
  postgres::Bind bind_;
  // The message that the running step handles: its size, and its text if it is Query or Parse.
  std::size_t message_size_ = 0;
  std::optional<postgres::FrontendType> message_type_;
  std::string_view message_text_;
  std::optional<RegenerableRows> regenerable_rows_;
  bool is_reply_implied_by_commit_ = false;
  bool is_work_refused_ = false;
};

SqlError make_cancel_error();

}  // namespace holdfast
