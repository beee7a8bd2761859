#pragma once

#include <memory>
#include <optional>
#include <set>

#include "request/snapshot_phase.h"
#include "session/session.h"
#include "sql/executor/snapshot_reads.h"
#include "sql/routine_runner.h"
#include "txn/data_access.h"

namespace holdfast {

// The execution context of one step. It holds back the changes that SQL functions make to the
// session until finish_step(), so that the step can be repeated.
class StatementScope final : public sql::SessionServices, public sql::SlotDropScheduler {
 public:
  enum class Purpose : std::uint8_t {
    kDescription,  // Resolves names only, and does not fix the transaction's snapshot.
    kQuery,
    kSoleQuery,  // A read-only query that is the whole of its transaction.
    kSoleDdl,    // A DDL statement that is.
  };

  StatementScope(SessionEnvironment& environment, Session& session, Purpose purpose);
  // Continues the query of a portal.
  StatementScope(SessionEnvironment& environment, Session& session, const ReadView& view);
  // Like PostgreSQL, keeps sequence values even after an error.
  ~StatementScope() override;

  [[nodiscard]] sql::ExecutionContext& get_context() { return context_; }
  [[nodiscard]] ReadView get_view() const;

  // Reads literals with the settings that `source` was analyzed with, if it has any.
  void use_literal_analysis(const StatementSource& source);
  // Returns the session's present settings, unless `dependency_hash` is absent.
  [[nodiscard]] std::optional<LiteralAnalysis> make_literal_analysis(
      std::optional<std::uint64_t> dependency_hash) const;
  // For a query that neither writes nor locks rows: lets it start the snapshot phase.
  void declare_read_only();
  // For kDescription: makes a read-only query lock its tables if its execution will.
  void expect_locking_execution();
  // For kDescription: gives the rest of the transaction this step's snapshot.
  void fix_transaction_snapshot();

  // Fixes the transaction's snapshot and mode, if this is its first query, and stores what the
  // step has read in the snapshot phase.
  void fix_transaction_view();
  [[nodiscard]] std::vector<TreeId> list_cursor_objects() const override;
  // Returns a portal for each cursor that a routine has left open. Suspends.
  std::map<std::string, Portal> make_cursor_portals();

  // Throws 0A000 if a change of the settings would outlast the transaction. For the triggers that
  // fire at its commit.
  void check_only_local_changes() const;

  // These two are called after the step's last suspension. The second does both of the others.
  void apply_settings();  // Throws 40001 if a restart has not repeated the release of a lock.
  void finish_step();

 private:
  StatementScope(SessionEnvironment& environment, Session& session, sql::ConcurrencyMode mode,
                 std::string search_path, const AccessOptions& options);

  std::optional<std::string> get_setting(std::string_view name) const override;
  std::vector<std::string_view> list_setting_names() const override;
  void set_setting(const sql::ExecutionContext& caller, std::string_view name,
                   std::optional<std::string> value, bool is_local) override;
  sql::CheckedSetting check_setting(std::string_view name,
                                    const std::optional<std::string>& value) const override;
  std::vector<sql::CursorInfo> list_cursors() const override;
  std::vector<sql::PreparedStatementInfo> list_prepared_statements() const override;
  std::optional<std::int64_t> get_sequence_value(TreeId sequence_id) const override;
  TreeId get_last_sequence_id() const override;
  void set_sequence_value(TreeId sequence_id, std::int64_t value, bool is_nextval) override;
  void save_sequence_values(bool is_nested) override;
  void restore_sequence_values() override;
  std::optional<SavepointNumber> start_lock_group() override;
  sql::SequencePosition record_sequence_read(
      TreeId counter_id, bool is_nextval, absl::FunctionRef<sql::SequencePosition()> read) override;
  void record_setval(TreeId counter_id, sql::SequencePosition position,
                     absl::FunctionRef<sql::SequencePosition()> read,
                     sql::SequenceSetter set) override;
  void restore_snapshot(absl::FunctionRef<bool()> is_usable) override;
  void mirror_snapshot() override;
  bool acquire_advisory_lock(std::string_view key, LockMode mode, WaitPolicy policy) override;
  bool release_advisory_lock(std::string_view key, LockMode mode) override;
  void release_all_advisory_locks() override;
  bool signal_session(const sql::ExecutionContext& caller, SessionId session_id,
                      sql::SessionSignal signal) override;
  Lsn create_restore_point(std::string_view name) override;
  [[nodiscard]] const NodeServices& get_node_services() const override {
    return environment_.node_services;
  }
  void visit_sessions(const std::function<void(const sql::SessionActivity&)>& visit) override;
  void add_unlocked_reads(std::string_view batch) override;
  void send_notice(std::string_view severity, const SqlError& notice) override;

  // Defined in replication_steps.cpp.
  sql::ReplicationRole get_replication_role() const override;
  bool is_step_repeated() const override { return session_.attempt.is_resumed(); }
  std::uint64_t get_step_hash() const override;
  LogPosition advance_slot(const std::string& name, LogPosition position) override;
  std::string export_snapshot() const override;

  // Defined in remote_slot_step.cpp.
  void schedule_slot_drop(const sql::SubscriptionDefinition& subscription,
                          std::optional<sql::SlotDropCondition> condition) override;
  bool is_slot_drop_scheduled() const override {
    return session_.replication->remote_slot.has_value();
  }

  // Defined in routine_services.cpp.
  class StepSavepoint;
  void audit_nested_statement(const sql::StatementData& statement) override;
  bool is_transaction_read_only() const override { return context_.is_read_only; }
  std::string_view get_search_path() const override;
  std::optional<std::string> exchange_local_setting(
      const std::string& name, const std::optional<std::string>& value) override;
  std::unique_ptr<sql::Subtransaction> begin_subtransaction() override;
  sql::RoutineCursors& get_routine_cursors() override;
  std::uint64_t take_cursor_number() override {
    return session_.counters->cursor_count + ++cursor_count_;
  }
  bool has_portal(std::string_view name) const override;
  void add_channel(std::string_view channel, std::int64_t batch_number) override;
  void remove_channel(std::string_view channel) override;
  std::vector<std::string> list_channels() const override;
  std::string get_query_text() const override;
  const sql::TemporarySchema& get_temporary_schema() const override {
    return get_present_settings().assigned.temporary_schema;
  }
  void add_temporary_name(std::string_view name) override;

  // session_roles.cpp.
  void copy_roles(sql::ExecutionContext& context) const override;
  // Gives the context the roles that the settings name. If the session may not use them, the
  // context gets no privilege, and the result is the reason. May suspend.
  std::optional<SqlError> apply_role_settings();
  void set_role_setting(std::string_view name, const std::optional<std::string>& value,
                        bool is_local);

  Settings& edit_settings();
  void expect_writes() override;
  [[nodiscard]] const Settings& get_present_settings() const {
    return changed_settings_ ? *changed_settings_ : *session_.settings;
  }
  // Follows a change of the settings, of which the context and the DataAccess have copies.
  void copy_present_settings();

  // Returns `function(effects)`, which runs on the write thread.
  template <typename Function>
  auto use_effects(const Function& function);
  void check_snapshot_restored() const;
  // Like start_lock_group(), with a number that does not depend on the groups of write lists, which
  // a restart lacks.
  std::optional<SavepointNumber> start_block_lock_group();
  void store_snapshot();
  void store_snapshot_reads();

  SessionEnvironment& environment_;
  Session& session_;
  DataAccess access_;
  sql::FormatSettings format_settings_;
  sql::FormatSettings literal_settings_;
  std::string search_path_;
  sql::ExecutionContext context_;
  sql::SnapshotReadSet snapshot_reads_{get_snapshot_phase(session_, /*is_read_only=*/false)};
  bool is_description_ = false;
  bool is_read_only_query_ = false;
  std::unique_ptr<Settings> changed_settings_;
  std::optional<SequenceValues> changed_sequences_;
  bool has_changed_sequence_ = false;  // See TransactionState.
  // These two describe the start of the last write list, if that belongs to a routine.
  std::optional<SequenceValues> saved_sequences_;
  std::optional<std::size_t> saved_read_count_;
  // The sequence calls of such lists. They enter the effect log before the next other effect.
  std::vector<std::pair<SequenceReadCall, sql::SequencePosition>> unlogged_reads_;
  std::uint64_t subtransaction_count_ = 0;
  mutable std::uint64_t slot_call_count_ = 0;
  std::uint64_t cursor_count_ = 0;
  sql::RoutineCursors routine_cursors_;
  std::set<std::string> role_names_;  // Owns each one that a context has referred to.
};

}  // namespace holdfast
