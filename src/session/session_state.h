#pragma once

// Everything that a session remembers between two steps. See README.md for the rule that keeps it
// consistent. Field order is part of the stream format.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "logical/sender_state.h"
#include "protocol/postgres_messages.h"
#include "protocol/session_messages.h"
#include "session/mirrored.h"
#include "session/portal.h"
#include "session/reply_buffer.h"
#include "session/routing_state.h"
#include "session/settings.h"
#include "session/statement_pool.h"
#include "sql/catalog/slot_drop_scheduler.h"
#include "sql/distribution/membership.h"
#include "sql/privilege.h"
#include "sql/sql_processor.h"
#include "txn/write_set.h"

namespace holdfast {

struct SessionIdentity {
  SessionToken token;
  SessionToken token_hash;  // Stands for the token on disk.
  std::uint32_t secret_key;
  sql::RoleId role_id;
  std::string user_name;
  // Identifies the OpenRequest, which may be repeated.
  std::pair<ClientId, CallId> open_call;
  WallTime start_time;
  // As in protocol/client_address.h. Empty and absent if the client sent none.
  std::string client_host;
  std::optional<std::int32_t> client_port;
  std::optional<sql::DatabaseMember> database;  // Present if the pair is part of a distributed one.
  bool is_routed = false;                       // The client is a RoutedSession.
  bool is_replication = false;                  // The client has asked for replication=database.
  bool is_subscription_worker = false;
  bool has_ticket = false;  // It was opened without a password, for an established connection.
};

// The latest statement of a session that has stayed idle; see engine/idle_statement_mirror.h.
struct IdleStatement {
  SequenceNumber sequence_number{};  // The text is outdated once a later request starts.
  std::string text;
};

struct Attachment {
  ClientId client_id;          // Sent the latest request, and gets the replies.
  bool is_closing = false;     // The session ends as soon as no commit record is pending.
  bool is_terminated = false;  // By pg_terminate_backend(). It only selects the final error.
  // Identifies the latest CancelRequests, which may be repeated. Oldest first.
  std::vector<std::pair<ClientId, CallId>> cancel_calls;
  SequenceNumber cancelled_number{};         // A request that was cancelled before it started.
  std::optional<CancelTarget> early_cancel;  // Has a deadline for a request that has not arrived.
  // While requests continue a partial reply or a COPY: the request that started it.
  std::optional<SequenceNumber> continued_number;
  // Of the connection that uses a pooled session, once that differs from the login's.
  std::optional<std::string> client_host;
};

enum class BlockState : std::uint8_t { kIdle, kImplicit, kExplicit, kFailed };

struct TransactionState {
  BlockState block_state = BlockState::kIdle;
  sql::IsolationLevel isolation_level{};
  bool is_read_only = false;
  bool is_deferrable = false;
  // In a distributed database, which runs every isolation level as SERIALIZABLE.
  bool is_distributed = false;
  bool has_global_snapshot = false;  // Each pair has its own `snapshot_sequence`.
  bool is_pipelined = false;  // It is implicit, and no Sync has followed one of its Executes.
  WallTime start_time;
  // Under two-phase locking: it has written or locked rows, and so cannot be serialized at a
  // snapshot.
  bool needs_read_locks = false;
  // It has called nextval or setval, which no rollback undoes and its commit makes durable.
  bool has_changed_sequence = false;
  // Both are fixed by the first query, except that two-phase locking has a snapshot only in its
  // snapshot phase.
  std::optional<sql::ConcurrencyMode> concurrency_mode;
  std::optional<CommitSequence> snapshot_sequence;
  // The settings before the first SET.
  std::optional<AssignedSettings> initial_settings;
  // The value of SessionCounters::savepoint_count at the start. Portals that are not held, or that
  // have a higher serial, belong to this transaction.
  std::uint64_t first_savepoint_serial = 0;
  // RequestProgress::restarted_write_size of the finished steps, if their reservations are kept.
  std::uint64_t restarted_write_size = 0;

  [[nodiscard]] bool is_in_snapshot_phase() const {
    return concurrency_mode == sql::ConcurrencyMode::kTwoPhaseLocking && snapshot_sequence;
  }
  // The client has seen what each lock protects, even that a key was absent before an insert.
  [[nodiscard]] bool keeps_every_lock() const {
    return isolation_level == sql::IsolationLevel::kSerializable || is_distributed;
  }
  [[nodiscard]] SavepointNumber get_savepoint_number(std::uint64_t serial) const {
    return SavepointNumber{serial - first_savepoint_serial};
  }
};

struct Savepoint {
  std::string name;
  WriteId first_write_id;
  AssignedSettings settings;
  bool is_read_only;
};

struct SessionCounters {
  std::uint64_t savepoint_count = 0;
  std::uint64_t row_chunk_count = 0;
  QueryNumber query_count = 0;
  std::uint64_t cursor_count = 0;  // Of those whose names routines have generated.
};

struct SequenceValues {
  std::map<TreeId, std::int64_t> current_values;
  TreeId last_sequence_id{};

  friend bool operator==(const SequenceValues&, const SequenceValues&) = default;
};

// The step that runs next.
enum class Phase : std::uint8_t {
  kNextCommand,  // Or the next statement of a simple Query, or the next data of a COPY.
  kContinuePortal,
  kCommit,
  kContinueCall,          // After a COMMIT or ROLLBACK in a procedure or a DO block.
  kDeliverNotifications,  // Precedes the ReadyForQuery of a listening session.
  kDropRemoteSlot,
};

// What precedes the rows of a statement.
enum class DescriptionKind : std::uint8_t {
  kNone,
  kColumns,          // As in a simple Query.
  kColumnsOrNoData,  // The answer to a Describe.
};

// An Execute message or a statement of a simple Query, which may span several replies.
struct Execution {
  std::string portal_name;
  std::uint64_t max_row_count = 0;  // 0: no limit.
  DescriptionKind description = DescriptionKind::kNone;
  std::uint64_t delivered_row_count = 0;
  bool has_started = false;
  std::optional<std::string> cursor_name;  // Of a FETCH that has started.

  friend bool operator==(const Execution&, const Execution&) = default;
};

struct QueryProgress {
  std::uint64_t message_offset = 0;   // Of the Query in the request.
  std::uint64_t statement_index = 0;  // Of the first unfinished statement.
  std::uint64_t statement_count = 0;
  std::optional<ScriptWindow> window;

  [[nodiscard]] std::uint64_t get_index_in_text() const {
    return statement_index - (window ? window->first_index : 0);
  }

  friend bool operator==(const QueryProgress&, const QueryProgress&) = default;
};

struct CommitState {
  bool is_implicit = false;  // At Sync or the end of a Query, not by a COMMIT statement.
  bool is_chained = false;
  std::string pending_output;  // The CommandComplete that is sent only if the commit succeeds.

  friend bool operator==(const CommitState&, const CommitState&) = default;
};

struct RequestProgress {
  Phase phase = Phase::kNextCommand;
  std::uint64_t message_offset = 0;  // Of the first unfinished command in the request.
  std::optional<QueryProgress> query;
  Execution execution;  // In kContinuePortal.
  CommitState commit;
  bool is_skipping_to_sync = false;
  bool is_ready_for_query_due = false;  // A message has followed the last ReadyForQuery.
  bool is_cancel_requested = false;
  // Write sets from this id on belong to the unfinished step.
  WriteId first_write_id{};
  // The number of primaries that were replaced for silence while they ran the unfinished step.
  std::uint8_t stall_count = 0;
  WallTime arrival_time;  // Of the unfinished command, for now() and statement_timestamp().
  // The start of the current statement or commit wait, from Session::request_start_time.
  Duration timeout_start_offset{};
  // A commit that starts before this offset counts the difference as waiting for a standby. That is
  // the time for which a resend or a takeover has delayed the request, less its execution since
  // then.
  Duration delay_end_offset{};
  std::uint64_t restarted_write_size = 0;  // Of the earlier attempts of the unfinished step.
};

struct CopyInState {
  StatementPointer source;
  // The row chunks from this id on hold input that the loader has not seen.
  std::uint64_t first_chunk_id = 0;
  std::uint64_t deferred_size = 0;  // Of those chunks.
};

// A CALL or a DO between two of its transactions.
struct SuspendedStatement {
  StatementPointer source;
  std::vector<postgres::Format> result_formats;
  Duration timeout_start_offset{};  // That of the statement. See RequestProgress.
};

// A slot on a publisher that the end of the transaction may drop; see request/remote_slot_step.h.
struct RemoteSlot {
  std::string name;
  std::string subscription_name;
  std::string encrypted_connection;
  sql::SlotDropCondition drop_condition{};
  bool needs_ready_for_query = false;  // After the drop that follows an error.
};

// See request/replication_steps.h.
struct ReplicationState {
  std::optional<logical::SenderState> sender;
  std::optional<CommitSequence> exported_sequence;  // Of CREATE_REPLICATION_SLOT.
  std::optional<RemoteSlot> remote_slot;
};

struct SessionState {
  // Calls `visit` for each part. The most often changed come first, for a short change mask.
  template <typename Self, typename Visitor>
  [[gnu::always_inline]] static void visit_parts(Self& state, Visitor visit) {
    visit(state.reply), visit(state.transaction), visit(state.progress), visit(state.request);
    visit(state.portal_positions), visit(state.portals), visit(state.sequences);
    visit(state.statements), visit(state.query_text), visit(state.counters);
    visit(state.row_chunks), visit(state.savepoints), visit(state.settings), visit(state.copy_in);
    visit(state.advisory_lock_counts), visit(state.attachment), visit(state.identity);
    visit(state.idle_statement), visit(state.copy_loader_state);
    visit(state.suspended_statement), visit(state.suspended_call),
        visit(state.notification_position);
    visit(state.routing), visit(state.call_results);
    visit(state.row_segments), visit(state.unlocked_reads), visit(state.snapshot_reads);
    visit(state.has_failed_snapshot_phase), visit(state.replication), visit(state.loop_rows);
    visit(state.staged_strings);
  }

  [[nodiscard]] const std::string& get_client_host() const {
    return attachment->client_host ? *attachment->client_host : identity->client_host;
  }
  // An estimate for the parts that can be large. The maps count as they were last mirrored.
  [[nodiscard]] std::size_t get_memory_size() const;
  [[nodiscard]] bool is_changed() const;
  // Without `dictionary`, these two refer to no earlier record of another session.
  void append_changes(std::string& output, StreamDictionary* dictionary);
  void append_image(std::string& output, StreamDictionary* dictionary = nullptr) const;
  // The first piece of a SessionImage.
  void append_image_without_maps(std::string& output) const;
  // Omits `idle_statement`, which a timer sets while the nodes of an idle pair are compared.
  void append_digest_input(std::string& output) const;
  void apply_changes(std::string_view changes, StatementPool& statement_pool,
                     const StreamDictionary& dictionary);

  Mirrored<SessionIdentity> identity;
  Mirrored<Attachment> attachment;
  Mirrored<Settings> settings;
  MirroredHashMap<std::string, StatementPointer> statements;
  MirroredMap<std::string, Portal> portals;
  MirroredMap<std::string, PortalPosition> portal_positions;
  // Chunks from SessionCounters::row_chunk_count on belong to the unfinished step. They and the
  // segments are the parts that a step changes early, so that rows are mirrored as they are
  // produced.
  MirroredMap<std::uint64_t, std::string> row_chunks;
  RowSegments row_segments;  // Those that no position names belong to the unfinished step.
  Mirrored<SessionCounters> counters;
  Mirrored<TransactionState> transaction;
  MirroredMap<std::uint64_t, Savepoint> savepoints;  // By serial, from 1.
  // In order, from 0. See sql/executor/unlocked_reads.h.
  MirroredMap<std::uint64_t, std::string> unlocked_reads;
  // Likewise. See sql/executor/snapshot_reads.h.
  MirroredMap<std::uint64_t, std::string> snapshot_reads;
  // Since its last commit of a transaction that needed locks.
  Mirrored<bool> has_failed_snapshot_phase;
  Mirrored<SequenceValues> sequences;
  MirroredMap<std::pair<std::string, LockMode>, std::uint64_t> advisory_lock_counts;
  Mirrored<IdleStatement> idle_statement;
  Mirrored<RoutingState> routing;
  Mirrored<std::string> call_results;  // The ResultsInput for RoutingState::awaited_calls.

  Mirrored<std::string> request;     // The payload of the request in progress.
  Mirrored<std::string> query_text;  // Of a simple Query that outlasts its request.
  Mirrored<RequestProgress> progress;
  Mirrored<std::optional<CopyInState>> copy_in;
  Mirrored<std::string> copy_loader_state;
  Mirrored<std::optional<SuspendedStatement>> suspended_statement;
  Mirrored<std::string> suspended_call;               // See sql::TransactionEnd.
  MirroredMap<std::uint64_t, std::string> loop_rows;  // Likewise.
  Mirrored<std::int64_t> notification_position;       // The last batch that was delivered.
  Mirrored<ReplicationState> replication;
  ReplyBuffer reply;
  StagedStrings staged_strings;
};

}  // namespace holdfast
