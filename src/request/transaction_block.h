#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "session/session.h"

namespace holdfast {

inline constexpr std::string_view kIsolationSetting = "transaction_isolation";
inline constexpr std::string_view kReadOnlySetting = "transaction_read_only";
inline constexpr std::string_view kDeferrableSetting = "transaction_deferrable";

// The transitions of a session's transaction state. None suspends, and one that throws has changed
// nothing.
class TransactionBlock {
 public:
  TransactionBlock(SessionEnvironment& environment, Session& session)
      : environment_(environment), session_(session) {}

  // Starts an implicit transaction unless there is a transaction.
  void start_if_idle();
  void begin_block(const sql::TransactionModes& modes);
  void set_modes(const sql::TransactionModes& modes);
  // Throws 25001 unless `modes` may be set after the transaction's first query has started.
  void check_late_modes(const sql::TransactionModes& modes, bool is_read_only) const;

  void create_savepoint(const std::string& name);
  void release_savepoint(const std::string& name);
  void roll_back_to_savepoint(const std::string& name);
  // Follows a rollback to a savepoint, which may have removed the transaction's last write set.
  void keep_sequence_changes();

  // Precondition: the transaction's writes, if any, are published.
  void finish_commit(bool is_chained);
  // Precondition of both: no commit record is pending.
  void roll_back(bool is_chained);
  // Handles the error of a statement: a block waits for ROLLBACK; anything else rolls back.
  void fail_transaction();

  // Also true in an *implicit block*: a Query with several statements, or a pipeline after its
  // first.
  [[nodiscard]] bool is_in_block() const;
  // Throws 25P01 outside a block.
  void require_block(std::string_view command_name, bool allows_implicit_block) const;
  void warn_outside_block(std::string_view command_name) const;
  // Throws 25P02 in a failed block.
  void reject_if_failed() const;

  // Returns nothing unless `name` is one of the three settings above.
  [[nodiscard]] std::optional<sql::TransactionModes> parse_mode_setting(
      std::string_view name, const std::optional<std::string>& value) const;
  // These also cover those settings.
  [[nodiscard]] std::optional<std::string> find_setting(std::string_view name) const;
  void set_setting(std::string_view name, const std::optional<std::string>& value, bool is_local);
  // Returns the settings for a change that a rollback undoes.
  Settings& edit_settings();

 private:
  [[nodiscard]] std::uint64_t find_savepoint(const std::string& name) const;
  void undo_since_savepoint(std::uint64_t serial);
  void end_transaction(bool is_chained);
  void finish_branches(Decision decision);

  SessionEnvironment& environment_;

  Session& session_;
};

// Makes the session's commit write a record, and so sync the counters. For the write thread.
void require_commit_record(TransactionManager& manager, SessionId session_id);

}  // namespace holdfast
