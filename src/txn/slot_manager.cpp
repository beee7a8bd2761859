#include "txn/slot_manager.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "common/check_comparison.h"
#include "txn/table_lock_key.h"

namespace holdfast {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(5);
constexpr Duration kMaintenanceInterval = std::chrono::seconds(1);
constexpr Duration kDroppedSlotLifetime = std::chrono::minutes(1);

constexpr std::uint64_t kMaxCallIndex = 0xffff;  // In the low bits of a step's hash.

// Returns whether an earlier run of the step has changed `slot`, in this call or a later one.
bool is_repeated_call(const ReplicationSlot& slot, std::uint64_t step_hash) {
  return (slot.step_hash ^ step_hash) <= kMaxCallIndex && slot.step_hash >= step_hash;
}

bool has_other_owner(const ReplicationSlot& slot, SessionId session_id) {
  return slot.owner_id != SessionId{} && slot.owner_id != session_id;
}

// Returns whether one of `session_ids` waits for a lock of `holder_id`, perhaps indirectly.
bool waits_for_session(const LockTable& locks, std::set<SessionId> session_ids,
                       SessionId holder_id) {
  for (std::vector unvisited_ids(session_ids.begin(), session_ids.end()); !unvisited_ids.empty();) {
    const SessionId waiter_id = unvisited_ids.back();
    unvisited_ids.pop_back();
    for (const SessionId id : locks.find_blockers(waiter_id)) {
      if (id == holder_id) return true;
      if (session_ids.insert(id).second) unvisited_ids.push_back(id);
    }
  }
  return false;
}

[[noreturn]] void throw_active_slot(std::string_view name, SessionId owner_id) {
  throw_sql_error(
      sqlstate::kObjectInUse,
      fmt::format("replication slot \"{}\" is active for PID {}", name, to_integer(owner_id)));
}

}  // namespace

std::uint64_t add_call_index(std::uint64_t step_hash, std::uint64_t call_index) {
  return (step_hash & ~kMaxCallIndex) | std::min(call_index, kMaxCallIndex);
}

void check_slot_name(const std::string& name) {
  constexpr std::size_t kMaxNameSize = 63;
  if (name.size() > kMaxNameSize) {
    throw_sql_error(sqlstate::kNameTooLong,
                    fmt::format("replication slot name \"{}\" is too long", name));
  }
  if (name.empty() ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string::npos) {
    throw SqlException({.sqlstate = sqlstate::kInvalidName,
                        .message = fmt::format("replication slot name \"{}\" is invalid", name),
                        .hint = "Use lower case letters, digits and underscores."});
  }
}

SlotManager::SlotManager(Resources resources) : resources_(std::move(resources)) {
  resources_.transactions.slots = this;
  if (!versions_.get_slot_table().get_slots().empty()) maintenance_timer_.start_soon();
}

SlotManager& SlotManager::get_instance(const StatementTask& task) {
  if (task.get_manager().slots == nullptr) throw_unsupported("a replication slot without a WAL");
  return *task.get_manager().slots;
}

void SlotManager::check_new_slot(const std::string& name, std::uint64_t step_hash) const {
  check_slot_name(name);
  if (const ReplicationSlot* slot = find_slot(name);
      slot != nullptr && slot->state != SlotState::kDropped) {
    if (is_repeated_call(*slot, step_hash)) return;
    throw_sql_error(sqlstate::kDuplicateObject,
                    fmt::format("replication slot \"{}\" already exists", name));
  }
  const auto slot_count = std::ranges::count_if(
      versions_.get_slot_table().get_slots(),
      [](const auto& entry) { return entry.second.state != SlotState::kDropped; });
  if (std::cmp_less(slot_count, kMaxSlotCount)) return;
  throw_sql_error(sqlstate::kConfigurationLimitExceeded,
                  fmt::format("all {} replication slots are in use", kMaxSlotCount));
}

void SlotManager::start_creation(StatementTask& task, const std::string& name,
                                 const CreationOptions& options) try {
  update_slots();
  check_new_slot(name, options.step_hash);
  if (versions_.get_table().find_transaction(task.get_session_id()) != nullptr) {
    throw_sql_error(
        sqlstate::kActiveSqlTransaction,
        "cannot create logical replication slot in transaction that has performed writes");
  }
  store_slot(name, ReplicationSlot{.restart_lsn = versions_.get_sealed_lsn(),
                                   .owner_id = task.get_session_id(),
                                   .is_temporary = options.is_temporary,
                                   .step_hash = options.step_hash});
  resources_.transactions.change_logger.forget_descriptions();
  wait_for_earlier_writers(task, options);
  wait_until_published(task, [] { return false; });
} catch (const SqlException&) {
  release_slots(task.get_session_id());
  throw;
}

LogPosition SlotManager::finish_creation(StatementTask& task, const std::string& name,
                                         CommitSequence snapshot_sequence) {
  ReplicationSlot slot = get_slot(name);
  HOLDFAST_CHECK_GT(get_frame_lsn(snapshot_sequence), slot.restart_lsn);
  slot.state = SlotState::kReady;
  slot.confirmed_position = get_snapshot_position(snapshot_sequence);
  store_slot(name, slot);
  try {
    wait_until_published(task, [&] { return slot.is_temporary; });
  } catch (const SqlException&) {
    store_slot(name, std::nullopt);
    throw;
  }
  release_slots(task.get_session_id());
  return slot.confirmed_position;
}

void SlotManager::wait_for_earlier_writers(StatementTask& task,
                                           const CreationOptions& options) const {
  const TransactionTable& table = versions_.get_table();
  const LockState& locks = resources_.transactions.locks.get_state();
  const auto list_holders = [&](TreeId space, std::string_view key, LockMode mode) {
    std::set<SessionId> session_ids;
    locks.find_conflicting_holders(
        task.get_session_id(), {space, mode, LockScope::kTransaction, LockTarget::make_key(key)},
        [&](SessionId id) {
          session_ids.insert(id);
          return false;
        });
    return session_ids;
  };
  const auto list_earlier_writers = [&](WriteId end_id) {
    std::set<SessionId> session_ids = table.list_writing_sessions();
    // A session with only reserved write sets has no transaction, and no change to stream.
    std::erase_if(session_ids, [&](SessionId id) {
      const Transaction* transaction = table.find_transaction(id);
      return transaction == nullptr || transaction->id >= end_id;
    });
    return session_ids;
  };
  // Writers log nothing for a publication until it commits. A later change of a publication sees
  // this slot, and keeps them out itself.
  wait_for_sessions(task, options.lock_timeout, [&] {
    return list_holders(kCatalogTree, options.publications_key, LockMode::kForShare);
  });

  std::map<SessionId, std::uint64_t> transaction_numbers;
  for (const TreeId table_id : options.list_published_table_ids()) {
    for (const SessionId id :
         list_holders(kTableLockSpace, make_table_lock_key(table_id), LockMode::kShare))
      transaction_numbers[id] = locks.find_session(id)->transaction_number;
  }
  wait_for_sessions(task, options.lock_timeout, [&, end_id = versions_.get_next_write_id()] {
    std::set<SessionId> session_ids = list_earlier_writers(end_id);
    for (const auto& [id, number] : transaction_numbers) {
      if (locks.find_session(id) != nullptr && !locks.find_session(id)->transaction_locks.empty() &&
          locks.find_session(id)->transaction_number == number)
        session_ids.insert(id);
    }
    return session_ids;
  });
  // Some of those transactions may have been prepared meanwhile.
  wait_for_sessions(task, options.lock_timeout, [&, end_id = versions_.get_next_write_id()] {
    std::set<SessionId> holder_ids = list_earlier_writers(end_id);
    std::erase_if(holder_ids, [](SessionId id) { return !is_prepared_holder(id); });
    return holder_ids;
  });
}

void SlotManager::wait_for_sessions(StatementTask& task, Duration lock_timeout,
                                    absl::FunctionRef<std::set<SessionId>()> list_sessions) const {
  for (const TimePoint start_time = loop_.get_time();; task.sleep_for(kPollInterval)) {
    std::set<SessionId> session_ids = list_sessions();
    if (session_ids.empty()) return;
    if (waits_for_session(resources_.transactions.locks, std::move(session_ids),
                          task.get_session_id())) {
      throw SqlException({.sqlstate = sqlstate::kDeadlockDetected,
                          .message = "deadlock detected",
                          .detail = "The creation of a replication slot waits for a transaction "
                                    "that waits for this one."});
    }
    if (lock_timeout != Duration::zero() && loop_.get_time() - start_time >= lock_timeout)
      throw_sql_error(sqlstate::kLockNotAvailable, "canceling statement due to lock timeout");
  }
}

void SlotManager::wait_until_published(StatementTask& task,
                                       absl::FunctionRef<bool()> should_stop) const {
  const Lsn sealed_lsn = versions_.get_sealed_lsn();
  while (versions_.get_published_lsn() <= sealed_lsn && !should_stop()) {
    if (resources_.are_commits_enabled() && !versions_.find_pending_timestamp_lsn())
      versions_.append_timestamp();
    task.sleep_for(kPollInterval);
  }
}

void SlotManager::drop_slot(StatementTask& task, const std::string& name, std::uint64_t step_hash,
                            WaitPolicy policy) {
  const ReplicationSlot dropped_slot{
      .state = SlotState::kDropped, .owner_id = task.get_session_id(), .step_hash = step_hash};
  if (const ReplicationSlot* slot = find_slot(name);
      slot != nullptr && slot->state == SlotState::kDropped && is_repeated_call(*slot, step_hash))
    return;
  for (update_slots(); has_other_owner(get_slot(name), task.get_session_id()); update_slots()) {
    if (policy != WaitPolicy::kWait) throw_active_slot(name, get_slot(name).owner_id);
    task.sleep_for(kPollInterval);
  }
  store_slot(name, dropped_slot);
  wait_until_published(task, [this] { return !resources_.are_commits_enabled(); });
}

ReplicationSlot SlotManager::acquire_slot(SessionId session_id, const std::string& name) {
  update_slots();
  ReplicationSlot slot = get_slot(name);
  if (has_other_owner(slot, session_id) || slot.state == SlotState::kCreating)
    throw_active_slot(name, slot.owner_id);
  if (slot.state == SlotState::kLost) throw_lost_slot(name);
  slot.owner_id = session_id;
  store_slot(name, slot);
  edit_activity(name).is_caught_up = false;
  return slot;
}

void SlotManager::release_slots(SessionId session_id) {
  for (auto [name, slot] : SlotTable::SlotsByName(versions_.get_slot_table().get_slots())) {
    if (slot.owner_id != session_id || slot.state == SlotState::kDropped) continue;
    edit_activity(name).reader.reset();
    if (!slot.is_temporary) slot.owner_id = {};
    store_slot(name, slot.state == SlotState::kCreating ? std::nullopt : std::optional(slot));
  }
}

void SlotManager::advance_slot(const std::string& name, LogPosition confirmed_position,
                               Lsn restart_lsn) {
  ReplicationSlot slot = get_slot(name);
  slot.confirmed_position =
      std::max(slot.confirmed_position,
               std::min(confirmed_position, get_frame_end_position(versions_.get_published_lsn())));
  slot.restart_lsn = std::max(slot.restart_lsn, restart_lsn);
  store_slot(name, slot);
}

const ReplicationSlot* SlotManager::find_slot(std::string_view name) const {
  const SlotTable::SlotsByName& slots = versions_.get_slot_table().get_slots();
  const auto entry = slots.find(name);
  return entry == slots.end() ? nullptr : &entry->second;
}

ReplicationSlot SlotManager::get_slot(std::string_view name) const {
  const ReplicationSlot* slot = find_slot(name);
  if (slot != nullptr && slot->state != SlotState::kDropped) return *slot;
  throw_sql_error(sqlstate::kUndefinedObject,
                  fmt::format("replication slot \"{}\" does not exist", name));
}

std::vector<SlotManager::SlotStatus> SlotManager::list_slots() {
  update_slots();
  std::vector<SlotStatus> statuses;
  for (const auto& [name, slot] : versions_.get_slot_table().get_slots()) {
    if (slot.state == SlotState::kDropped) continue;
    SlotActivity activity = edit_activity(name);
    const bool is_streaming = std::exchange(activity.reader, nullptr) != nullptr;
    statuses.push_back({name, slot, is_streaming, activity,
                        static_cast<std::int64_t>(resources_.max_wal_size -
                                                  get_wal().get_size_after(slot.restart_lsn))});
  }
  return statuses;
}

SlotStatistics SlotManager::get_statistics() const {
  const SlotTable& table = versions_.get_slot_table();
  const std::optional<Lsn> retained_lsn = table.find_retained_lsn();
  SlotStatistics statistics{
      .retained_wal_size = retained_lsn ? get_wal().get_size_after(*retained_lsn) : 0,
      .max_wal_size = resources_.max_wal_size};
  for (const auto& [name, slot] : table.get_slots()) {
    if (slot.state == SlotState::kLost) ++statistics.lost_count;
  }
  return statistics;
}

void SlotManager::throw_lost_slot(std::string_view name) {
  throw SqlException(
      {.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
       .message = fmt::format("can no longer get changes from replication slot \"{}\"", name),
       .detail = "Its WAL exceeded max_slot_wal_keep_size or the free disk space, or the pair was "
                 "restored or promoted by force.",
       .hint = "Drop the slot, and copy the tables again."});
}

void SlotManager::store_slot(const std::string& name, const std::optional<ReplicationSlot>& slot) {
  if (slot && !maintenance_timer_.is_pending())
    maintenance_timer_.start_after(kMaintenanceInterval);
  if (const ReplicationSlot* old_slot = find_slot(name); old_slot != nullptr && *old_slot == slot)
    return;
  drop_times_.erase(name);
  if (!slot || slot->state == SlotState::kDropped) activities_.erase(name);
  const std::optional<std::string> bytes = slot ? std::optional(encode_slot(*slot)) : std::nullopt;
  versions_.store_slot({name, bytes});
}

void SlotManager::update_slots() {
  const TimePoint now = loop_.get_time();
  for (auto [name, slot] : SlotTable::SlotsByName(versions_.get_slot_table().get_slots())) {
    if (slot.owner_id != SessionId{} && !resources_.has_session(slot.owner_id)) {
      slot.owner_id = {};
      edit_activity(name).reader.reset();
    }
    if (slot.state == SlotState::kReady && slot.restart_lsn < get_wal().get_base_position().lsn &&
        !get_peer_log().may_have_entries_after(slot.restart_lsn)) {
      spdlog::warn("replication slot \"{}\" is lost: it needs the WAL after LSN {}", name,
                   to_integer(slot.restart_lsn));
      slot.state = SlotState::kLost;
    }
    const bool is_dropped = slot.state == SlotState::kDropped;
    const bool needs_owner = slot.is_temporary || is_dropped || slot.state == SlotState::kCreating;
    const bool has_ended = (needs_owner && slot.owner_id == SessionId{}) ||
                           (is_dropped && now - drop_times_.try_emplace(name, now).first->second >
                                              kDroppedSlotLifetime);
    store_slot(name, has_ended ? std::nullopt : std::optional(slot));
  }
}

}  // namespace holdfast
