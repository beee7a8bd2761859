#pragma once

#include <optional>
#include <string_view>

#include "request/command.h"
#include "request/commit_coordinator.h"
#include "request/statement_binding.h"
#include "request/statement_scope.h"
#include "request/transaction_block.h"
#include "session/session.h"

namespace holdfast {

class ReplyWriter;
struct RepeatableRead;

// Runs one request of a session as a sequence of steps; see README.md. Everything that outlasts a
// step is in SessionState, so a new runner, on this node or another, can continue.
class RequestRunner {
 public:
  RequestRunner(SessionEnvironment& environment, CommitCoordinator& commits, Session& session);
  ~RequestRunner();

  // Makes `request` the request in progress. After a partial reply it continues the previous one.
  // Suspends if it is large.
  void start_request(Request request);
  // Prepares to continue the request that an earlier primary was running.
  void inherit_request();
  enum class Refusal : std::uint8_t {
    kNone,
    kCrash,     // XX000: the request crashed an earlier primary.
    kOverload,  // 53000: it has waited for queue_timeout.
    kDraining,  // 57P03: the pair is becoming a replica.
  };
  // Each step that would parse, plan or execute fails. A commit that was prepared still gets its
  // outcome.
  void refuse_remaining_work(Refusal refusal) { refusal_ = refusal; }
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
    std::shared_ptr<Snapshot> snapshot_pin;  // Of a SoleQuery.
  };

  void stage_request(Request& request);
  void run_step();
  void wait_for_stream_capacity();
  void finish_step();
  void finish_reply(ReplyStatus status);
  void handle_error(SqlError error);
  void fail_running_portal();
  void convert_error_position(SqlError& error) const;
  void restart_timeout();
  void record_failure(const SqlError& error);
  // `row_count` is absent after an error.
  void note_statement_end(std::optional<std::uint64_t> row_count) {
    timed_statement_ = session_.latest_statement;
    timed_row_count_ = row_count;
  }
  // Counts `timed_statement_`, and logs it if it was slow, but not before its commit has ended.
  void finish_timing();
  // Throws if the step must not run, and otherwise starts its timer.
  void admit_work();
  [[nodiscard]] std::optional<SqlError> find_refusal() const;

  // The steps and their parts, in request_steps.cpp.
  void run_command();
  void dispatch_command(const Command& command);
  void run_bind(const Command& command);
  void start_query(std::string_view body);
  void run_query_statement();
  void execute_stored_portal(Execution execution);
  // `portal` is stored only if it is needed after this step.
  void execute_new_portal(Portal portal, Execution execution);
  // Runs `portal` and returns true, unless its statement is one for PortalRunner.
  bool run_without_rows(const Portal& portal, const Execution& execution);
  [[nodiscard]] StatementScope::Purpose choose_purpose(const Portal& portal);
  [[nodiscard]] ReplyWriter make_writer(const Portal& portal, const Execution& execution);
  void finish_rows(const PortalPosition& position, std::optional<std::uint64_t> row_count,
                   ReplyWriter& writer, Execution execution);
  void note_regenerable_rows(std::optional<RepeatableRead> read, const ReplyWriter& writer,
                             const Execution& execution);
  void start_copy_in(const StatementPointer& source);
  void load_copy_data();
  // Returns false if `data` was stored for a later step. Otherwise prepends the stored data to it.
  bool collect_copy_data(std::string& data, bool is_last);
  void end_copy_in();
  void continue_stream();
  void complete_statement(std::string_view tag, std::optional<std::uint64_t> row_count);
  void advance_to_next_command();
  void end_implicit_transaction();
  void start_commit(CommitState commit);
  void commit_transaction();
  // Defined in routine_steps.cpp.
  void end_inner_transaction(const sql::TransactionEnd& end, const Execution& execution);
  void continue_call();
  void forget_suspended_statement();
  // Lets the transaction's LISTEN commands take effect at its commit.
  void start_new_channels();
  void deliver_notifications();
  void finish_ready_for_query();
  // Returns whether the step repeats that of an earlier primary, and the transaction needs no
  // further write. Its commit record may then exist, so only CommitCoordinator may fail it.
  bool is_commit_inherited();
  // Runs the deferred checks and triggers, and ON COMMIT. Returns false if there are none.
  bool run_deferred_checks();
  void validate_unlocked_reads();
  // Returns false if there are none.
  bool commit_writes();
  [[nodiscard]] bool is_commit_last_in_request() const;
  void send_ready_for_query();

  // For a distributed database, in request_routing.cpp.
  void run_routed_step();
  void run_routing_input(std::string_view body);
  // Returns whether other pairs have work to do first.
  bool defer_completion(std::string_view tag, std::optional<std::uint64_t> row_count);
  // Returns whether the COPY TO, whose rows on this pair have ended, continues on another.
  bool defer_copy_end(std::uint64_t row_count);
  void finish_calls();
  void continue_snapshot();
  // Returns whether the commit must wait for other pairs.
  bool request_missing_votes();
  void handle_routed_error(SqlError error);
  // Returns whether other pairs have setval calls to run first. The next step then fails with it.
  bool defer_error(const SqlError& error);
  SqlError take_deferred_error();
  // Lets the unfinished step start again, on this pair or another.
  void undo_step();
  // Returns the answers of the awaited calls, or throws their first error. Suspends only then.
  std::vector<std::string_view> read_call_answers();
  // For the first step. Derives what the runner of an earlier primary knew from the reply so far,
  // and returns whether that reply must end before another step runs.
  bool restore_reply_state();
  void forget_step_route();
  // Returns whether the request can continue only after the gateway has had the reply so far.
  [[nodiscard]] bool needs_gateway() const;
  void finish_routed_reply(ReplyStatus status);

  const std::vector<sql::Statement>& get_script();
  // Returns the messages after the running command.
  [[nodiscard]] std::string_view get_unread_input() const;
  // Returns whether Sync or the end of the simple Query follows the running statement.
  [[nodiscard]] bool is_before_sync() const;
  // Returns whether the request ends after that.
  [[nodiscard]] bool is_before_final_sync() const;

  SessionEnvironment& environment_;
  CommitCoordinator& commits_;
  Session& session_;
  EventLoop& loop_;
  TransactionBlock block_;
  StatementBinder binder_;
  Timer statement_timer_;
  // The running command: its size, its first type, and its text if it is Query or Parse.
  std::size_t command_size_ = 0;
  std::optional<postgres::FrontendType> command_type_;
  std::string_view command_text_;
  std::optional<std::string> running_portal_name_;  // An error closes this portal.
  std::optional<std::string> running_cursor_name_;  // And fails this one, which a FETCH advances.
  std::string materialized_cursor_name_;            // The latest one of this commit.
  bool has_run_deferred_checks_ = false;            // Of this commit.
  std::optional<RegenerableRows> regenerable_rows_;
  StatementPointer timed_statement_;
  std::optional<std::uint64_t> timed_row_count_;
  // An earlier primary may have sent the whole reply of such a request, so it is never partial.
  bool has_run_final_commit_ = false;
  bool is_reply_implied_by_commit_ = false;
  bool has_reported_writes_ = false;  // The reply has a CommittedWrites.
  Refusal refusal_ = Refusal::kNone;
  bool was_locking_ = false;  // The transaction used two-phase locking before the unfinished step.
  bool had_uncommitted_work_ = false;  // The result of has_uncommitted_work() at that time.
  bool is_first_routed_step_ = true;
  bool is_active_session_ = true;  // See RoutedSession.
};

SqlError make_cancel_error();

}  // namespace holdfast
