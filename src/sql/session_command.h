#pragma once

// Statements that change session state. The parser produces them and the session layer runs them.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace holdfast::sql {

// The first two differ only in their names.
enum class IsolationLevel : std::uint8_t {
  kReadUncommitted,
  kReadCommitted,
  kRepeatableRead,
  kSerializable
};

struct TransactionModes {
  std::optional<IsolationLevel> isolation_level;
  std::optional<bool> is_read_only;
  // It is only reported, because a read-only transaction never fails serialization.
  std::optional<bool> is_deferrable;
};

struct BeginCommand {
  TransactionModes modes;
  bool is_start_transaction = false;  // Selects the command tag.
};
struct CommitCommand {
  bool is_chained = false;
};
struct RollbackCommand {
  bool is_chained = false;
};
struct PrepareTransactionCommand {
  std::string global_id;
};
// COMMIT PREPARED or ROLLBACK PREPARED.
struct FinishPreparedCommand {
  std::string global_id;
  bool is_commit = false;
};
struct SavepointCommand {
  enum class Action : std::uint8_t { kCreate, kRelease, kRollback };
  Action action;
  std::string name;
};
struct SetTransactionCommand {
  TransactionModes modes;
  bool is_session_default = false;           // SET SESSION CHARACTERISTICS.
  std::optional<std::string> snapshot_name;  // SET TRANSACTION SNAPSHOT.
};
// Also SET TIME ZONE, SET NAMES, SET SCHEMA and RESET.
struct SetCommand {
  std::string name;                  // Empty for RESET ALL.
  std::optional<std::string> value;  // A list is joined with ", ". Absent for DEFAULT and RESET.
  bool is_local = false;
  bool is_reset = false;  // Selects the command tag.
};
struct ShowCommand {
  std::string name;  // "all" for SHOW ALL.
};
// Statement::get_inner_statement() returns the query. SCROLL is rejected with 0A000.
struct DeclareCursorCommand {
  std::string name;
  bool is_binary = false;
  bool is_held = false;
};
// Forward only; the parser rejects other directions with 55000, and jumps with 0A000.
struct FetchCommand {
  std::string name;
  std::optional<std::uint64_t> row_count;  // Absent for ALL.
  bool is_move = false;
};
struct CloseCursorCommand {
  std::string name;  // Empty for ALL.
};
// Statement::get_inner_statement() returns the prepared statement.
struct PrepareCommand {
  std::string name;
};
// SqlProcessor::evaluate_arguments() computes the arguments.
struct ExecuteCommand {
  std::string name;
};
struct DeallocateCommand {
  std::string name;  // Empty for ALL.
};
struct DiscardCommand {
  enum class Target : std::uint8_t { kAll, kPlans, kSequences, kTemporary };
  Target target;
};
struct ListenCommand {
  std::string channel;
};

struct UnlistenCommand {
  std::string channel;  // Empty for *.
};

struct NotifyCommand {
  std::string channel;
  std::string payload;
};

using SessionCommand =
    std::variant<BeginCommand, CommitCommand, RollbackCommand, SavepointCommand,
                 SetTransactionCommand, SetCommand, ShowCommand, DeclareCursorCommand, FetchCommand,
                 CloseCursorCommand, PrepareCommand, ExecuteCommand, DeallocateCommand,
                 DiscardCommand, ListenCommand, UnlistenCommand, NotifyCommand,
                 PrepareTransactionCommand, FinishPreparedCommand>;

}  // namespace holdfast::sql
