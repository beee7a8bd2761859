#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <memory>
#include "common/event_loop.h"
#include "common/random.h"
#include "common/sql_error.h"
#include "sql/privilege.h"
#include "sql/session_command.h"
#include "sql/temporary_schema.h"
#include "sql/trigger_kinds.h"
#include "sql/types/ascii.h"
#include "txn/data_access.h"
#include "txn/log_position.h"

namespace holdfast {
struct NodeServices;
}

namespace holdfast::sql {

// How a statement reads, derived by the session from its transaction's isolation level.
enum class ConcurrencyMode : std::uint8_t {
  // READ COMMITTED: snapshot reads. A row that is locked or written is reread and rechecked.
  kStatementSnapshot,
  // REPEATABLE READ, read-only SERIALIZABLE and autocommit SELECT: snapshot reads. Locking or
  // writing a row that changed after the snapshot fails with 40001.
  kTransactionSnapshot,
  // SERIALIZABLE: every read locks its key or range and returns the latest version.
  kTwoPhaseLocking,
};

enum class SessionSignal : std::uint8_t { kCancel, kTerminate };

struct ExecutionContext;
struct SessionActivity;
struct StatementData;

inline constexpr std::string_view kRoleSetting = "role";
inline constexpr std::string_view kSessionUserSetting = "session_authorization";

inline bool is_role_setting(std::string_view name) {
  return ascii::equals_ignoring_case(name, kRoleSetting) ||
         ascii::equals_ignoring_case(name, kSessionUserSetting);
}

// A setting in canonical form, as a default for new sessions.
struct CheckedSetting {
  std::string name;
  std::optional<std::string> value;
  bool needs_administrator = false;
};

// A cursor or a named portal of the session.
struct CursorInfo {
  std::string name;
  std::string statement_text;
  bool is_held;
  bool is_binary;
};

struct PreparedStatementInfo {
  std::string name;
  std::string statement_text;
  bool is_from_sql;
};

struct SequencePosition {
  std::int64_t value;
  bool is_called;  // Whether nextval has already returned `value`.

  friend bool operator==(const SequencePosition&, const SequencePosition&) = default;
};

// Performs a setval call. Never suspends.
using SequenceSetter = absl::FunctionRef<void(bool may_move_back)>;

// A savepoint within one step. Destroying it keeps its changes.
class Subtransaction {
 public:
  virtual ~Subtransaction() = default;
  virtual void roll_back() = 0;  // May suspend.
};

struct RoutineCursor;  // Defined in routine_runner.h.
using RoutineCursors = std::map<std::string, RoutineCursor, std::less<>>;

// Session state that SQL functions read and change. Changes take effect in the session, and are
// mirrored, only if the statement completes.
class SessionServices {
 public:
  virtual ~SessionServices() = default;

  // Returns nothing for an unknown `name`.
  [[nodiscard]] virtual std::optional<std::string> get_setting(std::string_view name) const = 0;
  // Returns the names of the built-in settings.
  [[nodiscard]] virtual std::vector<std::string_view> list_setting_names() const { return {}; }
  // `caller` has the role, which is not the statement's within a SECURITY DEFINER routine.
  virtual void set_setting(const ExecutionContext& caller, std::string_view name,
                           std::optional<std::string> value, bool is_local) = 0;
  // Throws SqlException unless the setting `name` can have a default, and `value` is valid.
  [[nodiscard]] virtual CheckedSetting check_setting(
      std::string_view name, const std::optional<std::string>& value) const {
    return {std::string(name), value};
  }

  [[nodiscard]] virtual std::vector<CursorInfo> list_cursors() const { return {}; }
  [[nodiscard]] virtual std::vector<PreparedStatementInfo> list_prepared_statements() const {
    return {};
  }

  [[nodiscard]] virtual const TemporarySchema& get_temporary_schema() const {
    static const TemporarySchema kNoSchema;
    return kNoSchema;
  }
  // Precedes the creation of a temporary object.
  virtual void add_temporary_name(std::string_view /*name*/) {
    throw_unsupported("a temporary object outside a session");
  }

  // For current_query().
  [[nodiscard]] virtual std::string get_query_text() const { return {}; }

  // For currval and lastval.
  [[nodiscard]] virtual std::optional<std::int64_t> get_sequence_value(
      TreeId sequence_id) const = 0;
  // Of the latest nextval, or 0.
  [[nodiscard]] virtual TreeId get_last_sequence_id() const = 0;
  virtual void set_sequence_value(TreeId sequence_id, std::int64_t value, bool is_nextval) = 0;
  // The first precedes a write list, and the second follows it unless it was applied. `is_nested`:
  // the list is that of a routine's statement, so other effects may follow it.
  virtual void save_sequence_values(bool /*is_nested*/) {}
  virtual void restore_sequence_values() {}
  // Gives later locks a new savepoint number. Returns it if a rollback may release them.
  virtual std::optional<SavepointNumber> start_lock_group() { return std::nullopt; }
  // Returns `read()`, which advances the counter if `is_nextval`, unless an earlier attempt of the
  // statement has recorded the result of this call.
  virtual SequencePosition record_sequence_read(TreeId /*counter_id*/, bool /*is_nextval*/,
                                                absl::FunctionRef<SequencePosition()> read) {
    return read();
  }
  // Runs `set`, which takes the counter from `read()` to `position`, unless an earlier attempt has
  // had that effect.
  virtual void record_setval(TreeId /*counter_id*/, SequencePosition /*position*/,
                             absl::FunctionRef<SequencePosition()> /*read*/, SequenceSetter set) {
    set(/*may_move_back=*/true);
  }

  // See StatementAttempt for these two.
  virtual void restore_snapshot(absl::FunctionRef<bool()> /*is_usable*/) {}
  virtual void mirror_snapshot() {}

  // Session-level advisory locks, which count repeated acquisitions.
  virtual bool acquire_advisory_lock(std::string_view key, LockMode mode, WaitPolicy policy) = 0;
  virtual bool release_advisory_lock(std::string_view key, LockMode mode) = 0;
  virtual void release_all_advisory_locks() = 0;

  // Takes effect at once. Returns false if there is no such session, and throws 42501 if it belongs
  // to another role than that of `caller`, unless that is an administrator.
  virtual bool signal_session(const ExecutionContext& caller, SessionId session_id,
                              SessionSignal signal) = 0;
  // Calls `visit`, which may suspend, for every session of the pair.
  virtual void visit_sessions(const std::function<void(const SessionActivity&)>& /*visit*/) {}

  // Precedes a statement of a routine. May suspend.
  virtual void audit_nested_statement(const StatementData& /*statement*/) {}

  // Names the end of the log at once, and returns it.
  virtual Lsn create_restore_point(std::string_view /*name*/) {
    throw_unsupported("a restore point outside a session");
  }
  [[nodiscard]] virtual ReplicationRole get_replication_role() const {
    return ReplicationRole::kOrigin;
  }
  // Returns whether an earlier primary may have run a part of the step.
  [[nodiscard]] virtual bool is_step_repeated() const { return false; }
  // Identifies the running step, also when it runs again after a takeover.
  [[nodiscard]] virtual std::uint64_t get_step_hash() const {
    throw_unsupported("a replication slot outside a session");
  }
  // pg_replication_slot_advance() and pg_export_snapshot().
  virtual LogPosition advance_slot(const std::string& /*name*/, LogPosition /*position*/) {
    throw_unsupported("a replication slot outside a session");
  }
  [[nodiscard]] virtual std::string export_snapshot() const {
    throw_unsupported("exporting a snapshot outside a session");
  }
  [[nodiscard]] virtual const NodeServices& get_node_services() const {
    throw_unsupported("access to the node outside a session");
  }

  // Keeps `batch` until the transaction ends, also if the statement fails. May suspend, and throws
  // 53200. See executor/unlocked_reads.h.
  virtual void add_unlocked_reads(std::string_view /*batch*/) {
    throw_unsupported("a serializable read of a view outside a session");
  }

  // LISTEN and UNLISTEN. A channel receives the batches after `batch_number` (notifications.h). An
  // empty `channel` stands for all.
  virtual void add_channel(std::string_view /*channel*/, std::int64_t /*batch_number*/) {
    HOLDFAST_UNREACHABLE();
  }
  virtual void remove_channel(std::string_view /*channel*/) {}
  [[nodiscard]] virtual std::vector<std::string> list_channels() const { return {}; }

  // The following functions are for routines, which run only in a session.

  // Gives `context` the roles that SET ROLE and SET SESSION AUTHORIZATION have selected by now.
  virtual void copy_roles(ExecutionContext& /*context*/) const {}
  // Unlike the copy in a routine's context, this follows set_config in any routine.
  [[nodiscard]] virtual bool is_transaction_read_only() const { return true; }
  // The present value of the setting. It is valid until a setting changes.
  [[nodiscard]] virtual std::string_view get_search_path() const { HOLDFAST_UNREACHABLE(); }
  // Replaces or removes the canonical value that SET LOCAL assigns, and returns the previous one.
  virtual std::optional<std::string> exchange_local_setting(
      const std::string& /*name*/, const std::optional<std::string>& /*value*/) {
    HOLDFAST_UNREACHABLE();
  }
  // Precondition: the command has no open write set.
  virtual std::unique_ptr<Subtransaction> begin_subtransaction() { HOLDFAST_UNREACHABLE(); }
  // Those that are open at the end of the step become portals.
  virtual RoutineCursors& get_routine_cursors() { HOLDFAST_UNREACHABLE(); }
  // For the name of a cursor. The session returns no number twice.
  virtual std::uint64_t take_cursor_number() { throw_unsupported("a cursor outside a session"); }
  [[nodiscard]] virtual bool has_portal(std::string_view /*name*/) const { return false; }
  // See ExecutionContext::cursor_object_ids.
  [[nodiscard]] virtual std::vector<TreeId> list_cursor_objects() const { return {}; }
  // A query that seemed to only read calls a volatile routine. Updates the ExecutionContext.
  virtual void expect_writes() {}

  // `severity` is "WARNING", "NOTICE", "INFO", "LOG" or "DEBUG".
  virtual void send_notice(std::string_view severity, const SqlError& notice) = 0;
};

class Authorizer;
class DistributionContext;
class SnapshotReadSet;
class RoutineRunner;
class RunningRoutine;
class VariableSource;
struct StatementPlan;
struct TriggerCall;
struct EventTriggerCall;
struct FormatSettings;  // Defined in sql/types: the time zone and other output settings.

// Values of kCatalogTree by key. Nothing stands for a key that was absent.
using CatalogEntries = std::map<std::string, std::optional<std::string>, std::less<>>;

// Everything that one execution of a statement may use.
struct ExecutionContext {
  DataAccess& access;
  SessionServices& session;
  Authorizer& authorizer;
  Random& random;
  EventLoop& loop;  // For clock_timestamp() only.
  FormatSettings& format_settings;
  ConcurrencyMode concurrency_mode;
  bool is_read_only;  // A statement that writes or locks rows fails with 25006.
  // Whether a plain query takes table locks. Without them it reads the definitions of its snapshot.
  bool locks_read_tables = concurrency_mode == ConcurrencyMode::kTwoPhaseLocking;
  // The query is its whole transaction, so it needs table locks only to wait behind DDL.
  bool is_sole_query = false;
  bool is_sole_ddl = false;  // The DDL statement is its whole transaction.
  // The next plan is the first and only one of its step, so it may record a write list.
  bool allows_write_list = false;
  bool allows_nested_lists = false;  // So may COPY and the statements of routines.
  WallTime transaction_time;
  WallTime statement_time;
  RoleId role_id;
  std::string_view user_name;
  std::string_view session_user_name =
      user_name;                     // It follows neither SET ROLE nor SECURITY DEFINER.
  bool is_security_definer = false;  // This routine or one of its callers is.
  bool ignores_policies = false;     // Of the tables that the statement names. Its routines do not.
  std::string_view database_name;
  std::string_view search_path = "public";  // The setting, as of the start of the statement.
  // Set while a plan runs. Its functions then resolve names with get_search_path_text().
  const StatementPlan* running_plan = nullptr;
  // Bytes that sorts, hash tables and other buffers of the statement may use; beyond it, 53200.
  std::size_t memory_limit;
  // For DDL: StatementDescription::read_object_ids of the session's open cursors.
  std::span<const TreeId> cursor_object_ids;
  // For the input of string literals. Null: `format_settings`.
  const FormatSettings* literal_settings = nullptr;
  DistributionContext* distribution = nullptr;  // Null unless the database is distributed.
  // The statement writes rows whose defaults and triggers have run on another pair.
  bool is_applying_rows = false;
  SnapshotReadSet* snapshot_reads = nullptr;  // Only for a session under two-phase locking.

  RoutineRunner* routines = nullptr;  // Null outside a session.
  // These two are set within a routine.
  const ExecutionContext* caller = nullptr;
  const RunningRoutine* call = nullptr;
  const TriggerCall* trigger = nullptr;  // Set if that routine is a trigger function.
  const EventTriggerCall* event_trigger =
      nullptr;                          // Also set in the routines that its function calls.
  VariableSource* variables = nullptr;  // Set while a statement of a routine is resolved.
  bool can_end_transaction = false;  // The statement is a CALL or a DO outside a transaction block.

  [[nodiscard]] RoutineRunner& get_routines() const {
    if (routines == nullptr) throw_unsupported("a call of a routine outside a session");
    return *routines;
  }

  // Returns the context of a routine that this statement calls.
  [[nodiscard]] ExecutionContext make_nested_context() const {
    ExecutionContext context = *this;
    context.caller = this;
    context.is_sole_ddl = context.allows_write_list = context.can_end_transaction = false;
    context.ignores_policies = false;
    context.running_plan = nullptr;
    context.literal_settings = nullptr;
    context.variables = nullptr;
    context.trigger = nullptr;
    return context;
  }

  void set_setting(std::string_view name, std::optional<std::string> value, bool is_local) const {
    if (is_security_definer && is_role_setting(name))
      throw_sql_error(sqlstate::kInsufficientPrivilege,
                      "cannot change the role within a security-definer function");
    session.set_setting(*this, name, std::move(value), is_local);
  }

  [[nodiscard]] std::optional<std::string> get_time_zone_text() const {
    return session.get_setting("timezone");
  }
  // Unlike `search_path`, this follows set_config.
  [[nodiscard]] std::optional<std::string> get_search_path_text() const {
    return session.get_setting("search_path");
  }
  [[nodiscard]] const FormatSettings& get_literal_settings() const {
    return *(literal_settings != nullptr ? literal_settings : &format_settings);
  }
};

}  // namespace holdfast::sql
