#pragma once

#include <spdlog/fwd.h>

#include <boost/intrusive/list_hook.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <set>
#include "common/random.h"
#include "session/request_statistics.h"
#include "session/session_state.h"
#include "session/statement_attempt.h"
#include "sql/distribution/distribution_context.h"
#include "sql/node_services.h"
#include "txn/transaction_handle.h"

namespace holdfast {

namespace logical {
class Sender;
}

// What pg_cancel_backend() or pg_terminate_backend() sends to a session.
struct SignalMessage {
  SessionId session_id;
  SequenceNumber sequence_number;  // Of the request to cancel.
  sql::SessionSignal signal;
};

// Reaches the sessions of all workers from a call on the write thread. Each function may suspend.
class SessionDirectory {
 public:
  virtual ~SessionDirectory() = default;
  // Follows the publication of a commit that has notified `channels`.
  virtual void announce_notifications(const std::set<std::string>& channels) = 0;

  // Runs `function`, which neither suspends nor throws, on the worker of the session.
  virtual void run_on_owner(SessionId session_id, absl::FunctionRef<void()> function) = 0;
  // Returns nothing if there is no such session. Never suspends.
  [[nodiscard]] virtual std::optional<sql::RoleId> find_session_role(
      SessionId session_id) const = 0;
  // Returns null if there is no such session. Never suspends.
  [[nodiscard]] virtual const SessionIdentity* find_identity(const SessionToken& token) const = 0;
  // Returns the number of the session's request, or 0 if it has none.
  virtual SequenceNumber fetch_active_number(SessionId session_id) = 0;
  // Returns whether the session has pinned `sequence` for its transaction, or exported it.
  virtual bool has_snapshot(SessionId session_id, CommitSequence sequence) = 0;
  // Delivering a message twice has one effect.
  virtual void deliver_signal(const SignalMessage& message) = 0;
  virtual void visit_activities(const std::function<void(const sql::SessionActivity&)>& visit) = 0;
};

struct LogRateLimit {
  TimePoint next_time;  // Of the next line, if all earlier ones had been evenly spaced.
  std::uint64_t omitted_count = 0;
};

// What all sessions of a worker share.
struct SessionEnvironment {
  Scheduler& scheduler;
  MemoryBudget& memory_budget;
  sql::SqlProcessor& sql;
  sql::RoutineRunner& routines;
  StatementPool& statement_pool;
  Random& random;
  std::string database_name;
  std::size_t statement_memory_limit;
  // Schedules the session's changes for the batch that is being built.
  std::function<void(Session&)> mark_changed;
  SessionDirectory& directory;
  const NodeServices& node_services;
  spdlog::logger* logger = nullptr;  // May be null.
  LogRateLimit deadlock_log_limit;
  RequestStatistics statistics;
  sql::StatementStatisticsShard& statement_statistics =
      node_services.statement_statistics->assign_shard();
  // For the output of steps. Unlike a buffer of the session, these are in the CPU cache.
  std::vector<std::string> spare_buffers;
};

// The statements of Session::get_query_text(), or none until they are needed.
struct ParsedScript {
  std::vector<sql::Statement> statements;
  std::size_t counted_size = 0;  // That many bytes of the text are `character_count` characters.
  std::size_t character_count = 0;
};

// The mirrored state of a session, and what this node derives from it.
struct Session : SessionState {
  Session(MemoryBudget& memory_budget, SessionId session_id)
      : id(session_id), memory_charge(memory_budget) {}

  // Creates the handle, the snapshot pins and `transaction_portals`.
  void restore_primary_state(WorkerLink& link);
  // Replaces the statement of a portal that has not started.
  void store_portal(const std::string& name, Portal portal);
  // Precondition: the snapshot of the position, if any, has been pinned until this step.
  void set_portal_position(const std::string& name, const PortalPosition& position);
  // Has no effect if there is no such portal.
  void close_portal(std::string_view name);
  // Frees its rows, and makes each further FETCH fail with 55000. Has no effect on a portal that
  // has not started.
  void fail_portal(const std::string& name);
  void erase_portal_position(std::string_view name);
  void close_transaction_portals_if(const std::function<bool(const Portal&)>& should_close);
  // Returns the first WITH HOLD cursor from `first_name` on that still reads tables, or null.
  [[nodiscard]] const std::string* find_unmaterialized_cursor(std::string_view first_name) const;
  // Resets the state of the transaction, whose remaining portals become those of the session.
  void forget_transaction();
  // Throws 54000 if `count` of `description`, such as "savepoints", leaves no room for another.
  static void check_object_count(std::size_t count, std::string_view description);
  // Also throws 53200 if the node's memory budget has no room.
  void check_new_object(std::size_t count, std::string_view description) const;
  // Sets `memory_charge` and `transaction_start_time`, whenever the state is mirrored.
  void update_measurements();
  // Cancels the task and resets everything below that a follower's session does not have.
  void drop_primary_state();
  void discard_unfinished_chunks() {
    row_chunks.erase_from(counters->row_chunk_count);
    row_segments.erase_from({counters->query_count + 1, {}});
  }

  // READ ONLY ends with the savepoint in which it was set.
  [[nodiscard]] bool is_permanently_read_only() const {
    const auto& slots = savepoints.get_slots();
    return slots.empty() ? transaction->is_read_only : slots.begin()->second.value.is_read_only;
  }
  [[nodiscard]] bool is_request_in_progress() const { return !reply.get_status(); }
  // Returns whether a simple Query with several statements is running.
  [[nodiscard]] bool is_in_script() const {
    return progress->query && progress->query->statement_count > 1;
  }
  // Precondition: a simple Query is running.
  [[nodiscard]] std::string_view get_query_text() const;
  void forget_query_text() {
    query_text.reset();
    parsed_script = {};
  }
  [[nodiscard]] const ParsedSettings& get_settings() const { return settings->get_parsed_values(); }

  const SessionId id;
  std::optional<TransactionHandle> handle;  // Present once a worker has adopted the session.
  std::unique_ptr<sql::DistributionContext>
      distribution;                              // Likewise, if its database is distributed.
  std::optional<Snapshot> snapshot_pin;          // Of the transaction.
  std::shared_ptr<Snapshot> reply_snapshot_pin;  // See ReplyBuffer::find_snapshot_sequence().
  // These two belong to the members of ReplicationState.
  std::shared_ptr<logical::Sender> sender;
  std::optional<Snapshot> exported_snapshot_pin;
  std::optional<Snapshot> copy_snapshot_pin;  // See sql::find_copy_snapshot().
  std::optional<Snapshot> index_build_pin;    // See RoutingState::index_build.
  // The portals that the transaction has opened, each with the pin of its snapshot.
  std::map<std::string, std::optional<Snapshot>, std::less<>> transaction_portals;

  StatementPointer latest_statement;  // For pg_stat_activity.
  // Replaces `latest_statement` if that would retain much memory, or the text did not parse.
  std::string latest_text;

  MemoryCharge memory_charge;  // For the state as it was last mirrored.
  // Likewise. The maximum outside a transaction. The write thread reads it with load_relaxed().
  WallTime transaction_start_time = WallTime::max();
  GlobalTransactionId global_transaction_id{};  // Likewise these three copies from `routing`.
  GlobalTransactionId lock_owner_id{};
  bool has_distributed_ddl = false;

  // On this node's clock: the start of the request in progress, or else the end of the last one.
  TimePoint request_start_time;
  TimePoint last_record_time;    // When this node, as a follower, last applied a record of it.
  TimePoint statement_end_time;  // Of the latest one.
  std::size_t unpaced_record_size =
      0;  // Mirrored since the request began or waited for the stream.
  bool is_marked_changed = false;

  // Primary only.
  StatementAttempt attempt{*this};
  std::optional<Request> queued_request;
  bool is_queued_request_throttled = false;
  bool is_queued_request_refused = false;
  bool has_direct_request = false;     // The latest one is answered on a worker connection.
  bool may_have_notifications = true;  // See engine/listener_set.h.
  ParsedScript parsed_script;
  std::set<std::string> prepared_channels;  // That its last prepared branch has notified.
  bool is_known_listener = false;
  bool has_ended = false;                // The write thread will remove the session.
  Duration request_age{};                // Of the latest request, when it arrived at this node.
  bool is_regenerating_reply = false;    // The task will answer a repeated request.
  bool has_unsent_notification = false;  // The unfinished reply has one for another pair.
  std::uint64_t known_context_hash = 0;  // Of the context that the gateway has, or 0.
  Duration queue_entry_time{};           // Of `task`, on the worker's QueueClock.
  std::unique_ptr<Timer> idle_timer;
  // Linked while `task` has not started.
  boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>
      start_hook;
  // Linked while the IdleStatementMirror watches the session.
  boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>
      idle_hook;
  Task task;
};

}  // namespace holdfast
