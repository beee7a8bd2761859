#include "request/transaction_block.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "request/branch_coordinator.h"
#include "request/portable_state.h"
#include "request/reply_writer.h"
#include "session/setting_definitions.h"

namespace holdfast {
namespace {

SqlError make_missing_block_error(std::string_view command_name) {
  return {sqlstate::kNoActiveSqlTransaction,
          fmt::format("{} can only be used in transaction blocks", command_name)};
}

// Returns the size of the latest savepoints, which their map counts only once they are mirrored.
std::size_t get_unmirrored_savepoint_size(const Session& session) {
  const auto& slots = session.savepoints.get_slots();
  std::size_t size = 0;
  for (auto slot = slots.rbegin(); slot != slots.rend() && slot->second.memory_size == 0; ++slot)
    size += slot->second.value.settings.get_memory_size();
  return size;
}

}  // namespace

void TransactionBlock::start_if_idle() {
  if (session_.transaction->block_state != BlockState::kIdle) return;
  const ParsedSettings& settings = session_.get_settings();
  session_.transaction.edit() = {.block_state = BlockState::kImplicit,
                                 .isolation_level = settings.default_isolation_level,
                                 .is_read_only = settings.is_read_only_by_default,
                                 .is_deferrable = settings.is_deferrable_by_default,
                                 .is_distributed = session_.distribution != nullptr,
                                 .start_time = session_.progress->arrival_time,
                                 .first_savepoint_serial = session_.counters->savepoint_count};
  // The step may wait for a lock, and the standby needs the transaction that owns the request.
  environment_.mark_changed(session_);
}

void TransactionBlock::begin_block(const sql::TransactionModes& modes) {
  set_modes(modes);
  session_.transaction.edit().block_state = BlockState::kExplicit;
}

void TransactionBlock::set_modes(const sql::TransactionModes& modes) {
  if (session_.transaction->concurrency_mode || !session_.savepoints.get_slots().empty()) {
    check_late_modes(modes, session_.transaction->is_read_only);
  }
  TransactionState& transaction = session_.transaction.edit();
  transaction.isolation_level = modes.isolation_level.value_or(transaction.isolation_level);
  transaction.is_read_only = modes.is_read_only.value_or(transaction.is_read_only);
  transaction.is_deferrable = modes.is_deferrable.value_or(transaction.is_deferrable);
}

void TransactionBlock::check_late_modes(const sql::TransactionModes& modes,
                                        bool is_read_only) const {
  if (modes.isolation_level && modes.isolation_level != session_.transaction->isolation_level) {
    throw_sql_error(sqlstate::kActiveSqlTransaction,
                    "SET TRANSACTION ISOLATION LEVEL must be called before any query");
  }
  if (modes.is_deferrable) {
    throw_sql_error(sqlstate::kActiveSqlTransaction,
                    "SET TRANSACTION [NOT] DEFERRABLE must be called before any query");
  }
  if (is_read_only && !modes.is_read_only.value_or(true)) {
    throw_sql_error(sqlstate::kActiveSqlTransaction,
                    "transaction read-write mode must be set before any query");
  }
}

void TransactionBlock::create_savepoint(const std::string& name) {
  require_block("SAVEPOINT", false);
  session_.check_new_object(session_.savepoints.get_slots().size(), "savepoints");
  check_portable_growth(
      session_, session_.settings->get_memory_size() + get_unmirrored_savepoint_size(session_));
  session_.savepoints.edit(++session_.counters.edit().savepoint_count) = {
      name, session_.handle->get_next_write_id(), session_.settings->assigned,
      session_.transaction->is_read_only};
}

std::uint64_t TransactionBlock::find_savepoint(const std::string& name) const {
  const auto& savepoints = session_.savepoints.get_slots();
  const auto slot = std::find_if(savepoints.rbegin(), savepoints.rend(), [&](const auto& entry) {
    return entry.second.value.name == name;
  });
  if (slot != savepoints.rend()) return slot->first;
  throw_sql_error(sqlstate::kInvalidSavepointSpecification,
                  fmt::format("savepoint \"{}\" does not exist", name));
}

void TransactionBlock::release_savepoint(const std::string& name) {
  require_block("RELEASE SAVEPOINT", false);
  const std::uint64_t serial = find_savepoint(name);
  // READ ONLY ends with the savepoint in which it was set.
  session_.transaction.edit().is_read_only = session_.savepoints.find(serial)->is_read_only;
  session_.savepoints.erase_from(serial);
}

void TransactionBlock::roll_back_to_savepoint(const std::string& name) {
  require_block("ROLLBACK TO SAVEPOINT", false);
  const std::uint64_t serial = find_savepoint(name);
  const Savepoint& savepoint = *session_.savepoints.find(serial);
  undo_since_savepoint(serial);
  if (session_.transaction->initial_settings) {
    session_.settings.edit().restore_values(savepoint.settings);
  }
  TransactionState& transaction = session_.transaction.edit();
  transaction.block_state = BlockState::kExplicit;
  transaction.is_read_only = savepoint.is_read_only;
  session_.savepoints.erase_from(serial + 1);
  session_.close_transaction_portals_if(
      [&](const Portal& portal) { return portal.savepoint_serial >= serial; });
}

void TransactionBlock::undo_since_savepoint(std::uint64_t serial) {
  if (session_.distribution)
    BranchCoordinator(environment_, session_).roll_back_to_savepoint(serial);
  const WriteId first_write_id = session_.savepoints.find(serial)->first_write_id;
  if (session_.transaction->keeps_every_lock()) {
    session_.handle->reserve_writes(first_write_id);
  } else {
    session_.handle->roll_back_to_savepoint(first_write_id,
                                            session_.transaction->get_savepoint_number(serial));
  }
  keep_sequence_changes();
}

void TransactionBlock::keep_sequence_changes() {
  if (session_.transaction->has_changed_sequence && session_.handle->get_summary().has_writes)
    session_.handle->post_effect(&require_commit_record);
}

void require_commit_record(TransactionManager& manager, SessionId session_id) {
  if (!manager.versions.needs_commit_record(session_id))
    manager.versions.open_write_set(session_id, {});
}

void TransactionBlock::finish_branches(Decision decision) {
  if (session_.distribution) BranchCoordinator(environment_, session_).finish_branches(decision);
}

void TransactionBlock::finish_commit(bool is_chained) {
  finish_branches(Decision::kCommit);
  if (session_.transaction->needs_read_locks) session_.has_failed_snapshot_phase.reset();
  // Only locks and reserved write sets are left.
  session_.handle->roll_back_transaction();
  if (!session_.settings->assigned.local_values.empty()) {
    AssignedSettings values = session_.settings->assigned;
    values.local_values.clear();
    session_.settings.edit().restore_values(std::move(values));
  }
  session_.close_transaction_portals_if([](const Portal& portal) { return !portal.is_held; });
  end_transaction(is_chained);
}

void TransactionBlock::roll_back(bool is_chained) {
  finish_branches(Decision::kRollback);
  session_.handle->roll_back_transaction();
  const TransactionState& transaction = *session_.transaction;
  if (transaction.initial_settings) {
    session_.settings.edit().restore_values(*transaction.initial_settings);
  }
  session_.close_transaction_portals_if([](const Portal&) { return true; });
  // A chained transaction does not inherit a READ ONLY that was set after a savepoint.
  if (const auto& savepoints = session_.savepoints.get_slots(); is_chained && !savepoints.empty()) {
    session_.transaction.edit().is_read_only = savepoints.begin()->second.value.is_read_only;
  }
  end_transaction(is_chained);
}

void TransactionBlock::end_transaction(bool is_chained) {
  const sql::TransactionModes modes{session_.transaction->isolation_level,
                                    session_.transaction->is_read_only,
                                    session_.transaction->is_deferrable};
  session_.forget_transaction();
  if (!is_chained) return;
  start_if_idle();
  begin_block(modes);
}

void TransactionBlock::fail_transaction() {
  const BlockState state = session_.transaction->block_state;
  if (state == BlockState::kImplicit) roll_back(false);
  if (state != BlockState::kExplicit) return;
  session_.transaction.edit().block_state = BlockState::kFailed;
  // Nothing after the last savepoint can be kept, so waiters need not wait for the client's
  // ROLLBACK.
  const auto& savepoints = session_.savepoints.get_slots();
  if (savepoints.empty()) {
    finish_branches(Decision::kRollback);
    session_.handle->roll_back_transaction();
  } else {
    undo_since_savepoint(savepoints.rbegin()->first);
  }
}

bool TransactionBlock::is_in_block() const {
  return session_.transaction->block_state != BlockState::kImplicit ||
         session_.transaction->is_pipelined || session_.is_in_script();
}

void TransactionBlock::require_block(std::string_view command_name,
                                     bool allows_implicit_block) const {
  if (allows_implicit_block ? is_in_block()
                            : session_.transaction->block_state != BlockState::kImplicit)
    return;
  throw SqlException(make_missing_block_error(command_name));
}

void TransactionBlock::warn_outside_block(std::string_view command_name) const {
  if (!is_in_block())
    append_notice(session_, postgres::Severity::kWarning, make_missing_block_error(command_name));
}

void TransactionBlock::reject_if_failed() const {
  if (session_.transaction->block_state != BlockState::kFailed) return;
  throw_sql_error(
      sqlstate::kInFailedSqlTransaction,
      "current transaction is aborted, commands ignored until end of transaction block");
}

std::optional<std::string> TransactionBlock::find_setting(std::string_view name) const {
  const std::string key = absl::AsciiStrToLower(std::string(name));
  if (key == kIsolationSetting) {
    return std::string(format_isolation_level(session_.transaction->isolation_level));
  }
  if (key == kReadOnlySetting) {
    return std::string(format_boolean_setting(session_.transaction->is_read_only));
  }
  if (key == kDeferrableSetting) {
    return std::string(format_boolean_setting(session_.transaction->is_deferrable));
  }
  if (key == sql::kSessionUserSetting && session_.settings->find_value(key)->empty())
    return session_.identity->user_name;
  return session_.settings->find_value(key);
}

std::optional<sql::TransactionModes> TransactionBlock::parse_mode_setting(
    std::string_view name, const std::optional<std::string>& value) const {
  const std::string key = absl::AsciiStrToLower(std::string(name));
  const ParsedSettings& defaults = session_.get_settings();
  sql::TransactionModes modes;
  if (key == kIsolationSetting) {
    modes.isolation_level =
        value ? parse_isolation_level(*value) : defaults.default_isolation_level;
  } else if (key == kReadOnlySetting) {
    modes.is_read_only = value ? parse_boolean_setting(*value) : defaults.is_read_only_by_default;
  } else if (key == kDeferrableSetting) {
    modes.is_deferrable = value ? parse_boolean_setting(*value) : defaults.is_deferrable_by_default;
  } else {
    return std::nullopt;
  }
  if (!modes.isolation_level && !modes.is_read_only && !modes.is_deferrable)
    throw_invalid_setting(key, *value);
  return modes;
}

void TransactionBlock::set_setting(std::string_view name, const std::optional<std::string>& value,
                                   bool is_local) {
  if (const auto modes = parse_mode_setting(name, value)) return set_modes(*modes);
  if (value) {
    session_.settings->check_growth(environment_.memory_budget);
    check_portable_growth(session_, 2 * value->size());
  }
  edit_settings().set_value(name, value, is_local);
}

Settings& TransactionBlock::edit_settings() {
  if (!session_.transaction->initial_settings) {
    session_.transaction.edit().initial_settings = session_.settings->assigned;
  }
  return session_.settings.edit();
}

}  // namespace holdfast
