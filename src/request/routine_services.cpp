// The parts of StatementScope for routines and notifications.

#include <fmt/format.h>

#include "request/audit_log.h"
#include "request/statement_scope.h"
#include "request/string_staging.h"
#include "request/transaction_block.h"
#include "sql/parser/sql_text.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_info.h"

namespace holdfast {
namespace {

// Returns a query whose rows are the records of its parameter, which have the fields of `null_row`.
std::string make_cursor_query(const sql::Value& null_row) {
  std::string outputs;
  std::string columns;
  for (std::size_t index = 0; index < null_row.get_elements().size(); ++index) {
    const std::string_view separator = index > 0 ? ", " : "";
    outputs += fmt::format(
        "{}c{} AS {}", separator, index,
        sql::format_identifier(null_row.get_field_names().get_elements()[index].get_string()));
    columns += fmt::format("{}c{} {}", separator, index,
                           sql::format_type_name(null_row.get_field_types()[index]));
  }
  return fmt::format("SELECT {} FROM pg_catalog.unnest($1) AS routine_cursor({})", outputs,
                     columns);
}

}  // namespace

class StatementScope::StepSavepoint final : public sql::Subtransaction {
 public:
  explicit StepSavepoint(StatementScope& scope)
      : scope_(scope),
        first_write_id_(scope.access_.get_next_write_id()),
        settings_(scope.changed_settings_ ? std::make_unique<Settings>(*scope.changed_settings_)
                                          : nullptr) {
    for (const auto& [name, cursor] : scope.routine_cursors_) cursor_names_.push_back(name);
    const Session& session = scope.session_;
    if (session.distribution) {
      ++session.distribution->subtransaction_depth;
      operation_mark_ = session.distribution->mark_operations();
    }
    first_released_number_ = scope.start_block_lock_group().value_or(first_released_number_);
  }

  ~StepSavepoint() override {
    scope_.context_.is_read_only = is_read_only_;  // READ ONLY ends with its subtransaction.
    if (scope_.session_.distribution) --scope_.session_.distribution->subtransaction_depth;
  }

  void roll_back() override {
    DataAccess& access = scope_.access_;
    Session& session = scope_.session_;
    session.handle->forget_locks();
    if (claims_ != nullptr) claims_->roll_back_to(claim_count_);
    // A restart tells the later locks from those of this block by their numbers.
    const std::optional<SavepointNumber> next_number = scope_.start_block_lock_group();
    if (session.distribution) session.distribution->roll_back_operations(operation_mark_);
    access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
      TransactionManager& manager = access.get_manager();
      SnapshotLog& snapshots = session.handle->get_snapshot_log();
      snapshots.roll_back_subtransaction(log_position_);
      if (is_behind_earlier_attempt()) {
        manager.versions.reserve_writes(session.id, first_write_id_);
        if (next_number) release_own_locks(manager, *next_number);
      } else if (session.transaction->keeps_every_lock()) {
        manager.versions.reserve_writes(session.id, first_write_id_);
        manager.locks.cancel_wait(session.id);
      } else {
        snapshots.end_replay();  // The later locks of an earlier attempt may be released too.
        snapshots.mirror_entries(manager.attempts, session.id);
        manager.roll_back_to_savepoint(session.id, first_write_id_, first_released_number_);
      }
      if (scope_.has_changed_sequence_ || session.transaction->has_changed_sequence)
        require_commit_record(manager, session.id);
    });
    scope_.changed_settings_ = std::move(settings_);
    scope_.copy_present_settings();
    if (!scope_.role_names_.empty()) scope_.apply_role_settings();
    std::erase_if(scope_.routine_cursors_, [&](const auto& entry) {
      return !std::ranges::binary_search(cursor_names_, entry.first);
    });
  }

 private:
  // Until a restart meets another transaction, it may only repeat what an earlier attempt has done.
  // The locks, the keys and the queue entry that this one got later must then stay.
  [[nodiscard]] bool is_behind_earlier_attempt() const {
    const LockClient& locks = scope_.access_.get_locks();
    return scope_.session_.attempt.is_resumed() &&
           (!locks.has_met_conflict() ||
            (locks.get_lock_wait_count() == 0 &&
             locks.get_lock_state().find_waiter(scope_.session_.id) != nullptr));
  }

  // Leaves the locks that an earlier attempt has taken after this block. If it also has some with
  // this block's numbers, it has taken another path, and may need those too.
  void release_own_locks(TransactionManager& manager, SavepointNumber end_number) const {
    Session& session = scope_.session_;
    SnapshotLog& snapshots = session.handle->get_snapshot_log();
    if (session.attempt.has_inherited_locks(first_released_number_, end_number)) {
      if (session.attempt.has_inherited_locks(end_number, SavepointNumber{UINT64_MAX})) return;
      snapshots.end_replay();
    }
    snapshots.mirror_entries(manager.attempts, session.id);
    manager.locks.release_transaction_locks(session.id, first_released_number_, end_number);
  }

  StatementScope& scope_;
  bool is_read_only_ = scope_.context_.is_read_only;
  WriteId first_write_id_;
  SnapshotLog::Position log_position_ = scope_.session_.handle->get_snapshot_log().get_position();
  LockClaims* claims_ = scope_.session_.handle->find_lock_claims();
  std::size_t claim_count_ = claims_ != nullptr ? claims_->get_count() : 0;
  std::size_t operation_mark_ = 0;
  SavepointNumber first_released_number_{UINT64_MAX};
  std::unique_ptr<Settings> settings_;
  std::vector<std::string> cursor_names_;
};

std::optional<SavepointNumber> StatementScope::start_lock_group() {
  if (session_.transaction->keeps_every_lock()) return std::nullopt;
  const std::uint64_t serial = session_.counters->savepoint_count + ++subtransaction_count_;
  session_.attempt.record_lock_group(serial);
  const SavepointNumber number = session_.transaction->get_savepoint_number(serial);
  access_.get_locks().set_savepoint_number(number);
  return number;
}

std::optional<SavepointNumber> StatementScope::start_block_lock_group() {
  constexpr std::uint64_t kNumberCountPerBlock = 256;
  if (!session_.transaction->keeps_every_lock()) subtransaction_count_ |= kNumberCountPerBlock - 1;
  return start_lock_group();
}

std::unique_ptr<sql::Subtransaction> StatementScope::begin_subtransaction() {
  access_.abandon_write_list();
  return std::make_unique<StepSavepoint>(*this);
}

void StatementScope::audit_nested_statement(const sql::StatementData& statement) {
  audit_statement(environment_.logger, access_.get_scheduler(), access_.get_interrupts(), session_,
                  statement);
}

std::string_view StatementScope::get_search_path() const {
  return get_present_settings().get_parsed_values().search_path;
}

std::optional<std::string> StatementScope::exchange_local_setting(
    const std::string& name, const std::optional<std::string>& value) {
  std::optional<std::string> previous = edit_settings().exchange_local_value(name, value);
  copy_present_settings();
  return previous;
}

Settings& StatementScope::edit_settings() {
  if (session_.distribution) {
    session_.distribution->keep_operation_settings([&] {
      const AssignedSettings& assigned = get_present_settings().assigned;
      SettingMap values = assigned.local_values;
      values.insert(assigned.session_values.begin(), assigned.session_values.end());
      return values;
    });
  }
  if (!changed_settings_) changed_settings_ = std::make_unique<Settings>(*session_.settings);
  return *changed_settings_;
}

void StatementScope::add_channel(std::string_view channel, std::int64_t batch_number) {
  constexpr std::size_t kMaxChannelCount = 1000;
  auto& channels = edit_settings().assigned.channels;
  if (channels.size() == kMaxChannelCount && !channels.contains(channel)) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("a session can listen on at most {} channels", kMaxChannelCount));
  }
  // An UNLISTEN of this transaction has not taken effect yet.
  const auto& initial_settings = session_.transaction->initial_settings;
  const auto& old_channels =
      (initial_settings ? *initial_settings : session_.settings->assigned).channels;
  const auto old_channel = old_channels.find(channel);
  channels.emplace(channel, old_channel != old_channels.end() ? old_channel->second : batch_number);
}

void StatementScope::remove_channel(std::string_view channel) {
  access_.abandon_write_list();
  std::erase_if(edit_settings().assigned.channels,
                [&](const auto& entry) { return channel.empty() || entry.first == channel; });
}

std::vector<std::string> StatementScope::list_channels() const {
  std::vector<std::string> names;
  for (const auto& [name, batch_number] : session_.settings->assigned.channels)
    names.push_back(name);
  return names;
}

void StatementScope::copy_present_settings() {
  format_settings_ =
      get_present_settings().get_parsed_values().format.copy_with_time(context_.transaction_time);
  access_.get_locks().set_lock_timeout(get_present_settings().get_parsed_values().lock_timeout);
}

sql::RoutineCursors& StatementScope::get_routine_cursors() {
  access_.abandon_write_list();
  return routine_cursors_;
}

bool StatementScope::has_portal(std::string_view name) const {
  return session_.portals.find(std::string(name)) != nullptr;
}

// A held cursor of an earlier transaction reads no table.
std::vector<TreeId> StatementScope::list_cursor_objects() const {
  std::vector<TreeId> ids;
  for (const auto& [name, snapshot] : session_.transaction_portals) {
    const std::vector<TreeId>& portal_ids = session_.portals.find(name)->read_object_ids;
    ids.insert(ids.end(), portal_ids.begin(), portal_ids.end());
  }
  return ids;
}

std::map<std::string, Portal> StatementScope::make_cursor_portals() {
  std::map<std::string, Portal> portals;
  for (const auto& [name, cursor] : routine_cursors_) {
    session_.check_new_object(session_.portals.get_slots().size() + portals.size(), "portals");
    std::span<const sql::Value> rows = cursor.rows.get_elements();
    rows = rows.subspan(std::min(static_cast<std::size_t>(cursor.position), rows.size()));
    Portal& portal = portals[name];
    portal.source =
        environment_.statement_pool.intern_source({.text = make_cursor_query(cursor.null_row),
                                                   .parameter_types = {sql::TypeId::kRecordArray}});
    sql::append_stored_value(portal.parameters, sql::Value::from_array({rows.begin(), rows.end()}));
    stage_portal(environment_, session_, portal);
  }
  return portals;
}

}  // namespace holdfast
