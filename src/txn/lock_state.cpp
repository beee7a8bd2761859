#include "txn/lock_state.h"

#include <algorithm>
#include <boost/range/iterator_range_core.hpp>
#include <tuple>
#include <utility>

#include "common/background_job.h"
#include "common/overloaded.h"
#include "txn/system_trees.h"
#include "txn/table_lock_key.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxImmediateReleaseCount = 64;
constexpr std::size_t kMinLargeGroupLockCount = 4096;
// Every search visits each private index, so further groups use the shared one.
constexpr std::size_t kMaxLargeGroupCount = 8;
// About 100 us of search.
constexpr std::size_t kMaxSkippedLockCount = 2048;
constexpr std::size_t kMinSkippedRangeCount = 16;
constexpr Duration kCleanupPollInterval = std::chrono::milliseconds(1);
constexpr std::size_t kMaxRequestOverhead = 24;
constexpr std::size_t kIndexBytesPerLock = 36;
constexpr std::size_t kMaxExposedKeyCount = 4096;  // Of one group, whose release visits them.

constexpr std::array<unsigned, kLockModeCount> kCoveringModeMasks = [] {
  std::array<unsigned, kLockModeCount> masks{};
  for (std::uint8_t requested = 0; requested < kLockModeCount; ++requested) {
    for (std::uint8_t held = 0; held < kLockModeCount; ++held) {
      if (is_at_least(LockMode{held}, LockMode{requested})) masks[requested] |= 1U << held;
    }
  }
  return masks;
}();

// Precondition: the space is kTableLockSpace.
TreeId get_table_id(const LockRequest& request) {
  return parse_table_lock_key(request.target.begin);
}

bool is_row_lock(const LockRequest& request) {
  return request.space >= kFirstUserTree && request.scope == LockScope::kTransaction &&
         request.target.kind == LockTarget::Kind::kKey;
}

// Returns the bit of SessionLocks::key_filter for the first key of `request`.
std::uint64_t get_key_bit(const LockRequest& request) {
  return std::uint64_t{1} << (std::hash<std::string_view>()(request.target.begin) +
                              to_integer(request.space)) %
                                 64;
}

std::size_t get_memory_size(const LockGroup& group) {
  return group.requests.get_memory_size() + group.requests.get_record_count() * kIndexBytesPerLock;
}

// Like LockIndex::find_covering_locks(), for the transaction's locks and without an index.
bool scan_covering_locks(const SessionLocks& locks, const LockRequest& request, unsigned mode_mask,
                         LockIndex::HolderVisitor visit) {
  for (const auto& [savepoint_number, entry] : locks.transaction_locks) {
    RecordLog<LockRequest>::Cursor cursor;
    while (const std::optional<LockRequest> lock = entry.group->requests.read_record(cursor)) {
      if (lock->space == request.space && ((mode_mask >> to_integer(lock->mode)) & 1) != 0 &&
          lock->target.contains(request.target) && visit(entry.group->owner)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

LockState::LockState(Scheduler& scheduler)
    : scheduler_(scheduler),
      released_(scheduler),
      cleanup_task_(scheduler.start_task([this] { free_released_locks(); })) {}

void LockState::apply_record(const LockRecord& record) {
  const SessionId session_id = record.session_id;
  SessionLocks& locks = sessions_.get_or_create_value(session_id);
  std::visit(Overloaded{
                 [&](const GrantRecord& grant) { apply_grant(session_id, locks, grant.request); },
                 [&](const EnqueueRecord& enqueue) { apply_enqueue(session_id, locks, enqueue); },
                 [&](const DequeueRecord&) { apply_dequeue(locks); },
                 [&](const ReleaseTransactionLocksRecord& release) {
                   apply_transaction_release(locks, release);
                 },
                 [&](const ReleaseSessionLockRecord& release) {
                   apply_session_release(session_id, locks, release.request);
                 },
             },
             record.change);
  if (!locks.holds_locks() && !locks.waiter) sessions_.erase_value(session_id);
}

void LockState::add_table_request(LockMode mode) {
  if (mode == LockMode::kAccessExclusive) ++exclusive_table_request_count_;
  if (mode >= LockMode::kShare) ++strong_table_request_count_;
}

void LockState::remove_table_request(LockMode mode) {
  if (mode == LockMode::kAccessExclusive) --exclusive_table_request_count_;
  if (mode < LockMode::kShare) return;
  --strong_table_request_count_;
  ++strong_table_release_count_;
}

void LockState::apply_grant(SessionId session_id, SessionLocks& locks, const LockRequest& request) {
  if (request.scope == LockScope::kSession) {
    const auto [bytes, is_new] = locks.session_requests.insert(encode_value(request));
    if (!is_new) return;
    if (request.space != kAdvisoryLockSpace) locks.turn_request = *bytes;
    index_.insert_lock({session_id, 0}, decode_value<LockRequest>(*bytes), 0);
  } else {
    if (locks.transaction_locks.empty()) {
      ++transaction_count_;
      locks.transaction_number = ++last_transaction_number_;
    }
    LockGroupEntry& entry = locks.transaction_locks[request.savepoint_number];
    if (!entry.group) entry.group = std::make_unique<LockGroup>();
    LockGroup& group = *entry.group;
    if (group.owner.generation == 0) {
      do {
        last_generation_ = std::max(1U, last_generation_ + 1);
      } while (!group_keys_
                    .try_emplace(last_generation_,
                                 GroupKey{locks.transaction_number, request.savepoint_number})
                    .second);
      group.owner = {session_id, last_generation_};
    } else if (is_in_group(locks, group, request)) {
      return;
    }
    insert_group_lock(session_id, locks, group, request);
    const std::size_t added_size = get_memory_size(group) - entry.memory_size;
    entry.memory_size += added_size;
    ++entry.lock_count;
    locks.transaction_memory_size += added_size;
    total_memory_size_ += added_size;
  }
  ++lock_count_;
}

bool LockState::is_in_group(const SessionLocks& locks, const LockGroup& group,
                            const LockRequest& request) const {
  if (request.space == kTableLockSpace) {
    return std::ranges::any_of(locks.table_locks, [&](const HeldTableLock& lock) {
      return lock.table_id == get_table_id(request) && lock.mode == request.mode &&
             lock.savepoint_number == request.savepoint_number;
    });
  }
  return find_covering_locks(group.owner.session_id, locks, request, 1U << to_integer(request.mode),
                             [&](LockOwner owner) { return owner == group.owner; });
}

void LockState::insert_group_lock(SessionId session_id, SessionLocks& locks, LockGroup& group,
                                  const LockRequest& request) {
  const auto ordinal = static_cast<std::uint32_t>(group.requests.get_record_count());
  if (ordinal >= kMinLargeGroupLockCount && !group.private_index &&
      large_groups_.size() < kMaxLargeGroupCount) {
    group.private_index = std::make_unique<LockIndex>();
    large_groups_.push_back(&group);
  }
  if (!group.private_index) ++group.shared_lock_count;
  const std::string_view bytes = group.requests.append_record(
      request, request.target.begin.size() + request.target.end.size() + kMaxRequestOverhead);
  if (request.space == kTableLockSpace) {
    const TreeId table_id = get_table_id(request);
    add_table_request(request.mode);
    locks.table_locks.push_back({table_id, request.mode, request.savepoint_number,
                                 table_index_.insert_holder(table_id, request.mode, session_id)});
    return;
  }
  if (request.space == kIndexBuildLockSpace) [[unlikely]] {
    const auto build_id = decode_value<IndexBuildId>(request.target.begin);
    locks.index_build_locks.push_back({build_id, request.mode, request.savepoint_number});
    if (request.mode == kIndexGateMode) index_gates_.push_back(build_id);
    if (request.mode == kIndexMarkMode) ++index_mark_count_;
  }
  locks.space_filter |= get_tree_bit(request.space);
  if (request.target.kind == LockTarget::Kind::kKey) {
    locks.key_filter |= get_key_bit(request);
  } else {
    locks.range_space_filter |= get_tree_bit(request.space);
  }
  LockIndex& index = group.private_index ? *group.private_index : index_;
  index.insert_lock(group.owner, decode_value<LockRequest>(bytes), ordinal);
}

void LockState::apply_enqueue(SessionId session_id, SessionLocks& locks,
                              const EnqueueRecord& record) {
  if (!locks.waiter || locks.waiter->ticket != record.ticket ||
      locks.waiter->request != record.request) {
    apply_dequeue(locks);
    locks.waiter = std::make_unique<Waiter>();
    Waiter& waiter = *locks.waiter;
    waiter.session_id = session_id;
    waiter.request_bytes = encode_value(record.request);
    waiter.request = decode_value<LockRequest>(waiter.request_bytes);
    waiter.ticket = record.ticket;
    waiter.enqueue_time = scheduler_.get_loop().get_time() - record.waited_time;
    waiter_index_.insert_waiter(waiter);
    next_ticket_ = std::max(next_ticket_, get_successor(record.ticket));
    ++waiter_count_;
    if (waiter.request.space == kTableLockSpace) add_table_request(waiter.request.mode);
  }
  locks.waiter->may_pass_queue = record.may_pass_queue;
  locks.waiter->is_cycle_free = record.is_cycle_free;
}

void LockState::apply_dequeue(SessionLocks& locks) {
  if (!locks.waiter) return;
  waiter_index_.erase_waiter(*locks.waiter);
  if (locks.waiter->request.space == kTableLockSpace)
    remove_table_request(locks.waiter->request.mode);
  locks.waiter.reset();
  --waiter_count_;
}

void LockState::apply_transaction_release(SessionLocks& locks,
                                          const ReleaseTransactionLocksRecord& record) {
  const SavepointNumber end_number =
      record.end_savepoint_number.value_or(SavepointNumber{UINT64_MAX});
  const auto is_released = [&](SavepointNumber number) {
    return number >= record.first_savepoint_number &&
           (!record.end_savepoint_number || number < end_number);
  };
  auto& groups = locks.transaction_locks;
  std::size_t released_count = 0;
  const auto first_entry = groups.lower_bound(record.first_savepoint_number);
  const auto end_entry =
      record.end_savepoint_number ? groups.lower_bound(end_number) : groups.end();
  for (auto& [savepoint_number, entry] : boost::make_iterator_range(first_entry, end_entry)) {
    locks.transaction_memory_size -= entry.memory_size;
    total_memory_size_ -= entry.memory_size;
    released_count += entry.lock_count;
    if (entry.has_exposed_keys) {
      for (const auto slot : entry.group->exposed_slots) held_keys_.erase_key(slot);
    }
    if (released_count <= kMaxImmediateReleaseCount) {
      group_keys_.erase(entry.group->owner.generation);
      erase_from_index(*entry.group, [] {});
    } else {
      released_locks_.push_back(std::move(entry.group));
    }
  }
  groups.erase(first_entry, end_entry);
  if (released_count > kMaxImmediateReleaseCount) {
    std::erase_if(large_groups_,
                  [this](const LockGroup* group) { return !find_holding(group->owner); });
    released_.notify_all();
  }
  const auto released_tables =
      std::ranges::remove_if(locks.table_locks, [&](const HeldTableLock& lock) {
        if (!is_released(lock.savepoint_number)) return false;
        remove_table_request(lock.mode);
        table_index_.erase_holder(lock.table_id, lock.mode, lock.holder_index);
        return true;
      });
  locks.table_locks.erase(released_tables.begin(), released_tables.end());
  std::erase_if(locks.index_build_locks, [&](const HeldIndexBuildLock& lock) {
    if (!is_released(lock.savepoint_number)) return false;
    if (lock.mode == kIndexGateMode) std::erase(index_gates_, lock.build_id);
    return true;
  });
  lock_count_ -= released_count;
  if (released_count > 0 && groups.empty()) {
    --transaction_count_;
    holders_by_transaction_number_.erase(locks.transaction_number);
  }
}

void LockState::transfer_transaction_locks(SessionId session_id, SessionId holder_id) {
  SessionLocks& source = *find_session(session_id);
  if (source.transaction_locks.empty()) return;
  SessionLocks& target = sessions_.get_or_create_value(holder_id);
  HOLDFAST_CHECK(!target.holds_locks());
  target.transaction_locks = std::exchange(source.transaction_locks, {});
  target.table_locks = std::exchange(source.table_locks, {});
  target.transaction_memory_size = std::exchange(source.transaction_memory_size, 0);
  target.index_build_locks = std::exchange(source.index_build_locks, {});
  target.key_filter = source.key_filter;
  target.range_space_filter = source.range_space_filter;
  target.wake_ticket = source.wake_ticket;
  target.transaction_number = source.transaction_number;
  holders_by_transaction_number_[target.transaction_number] = holder_id;
  for (HeldTableLock& lock : target.table_locks) {
    table_index_.erase_holder(lock.table_id, lock.mode, lock.holder_index);
    lock.holder_index = table_index_.insert_holder(lock.table_id, lock.mode, holder_id);
  }
  if (!source.holds_locks() && !source.waiter) sessions_.erase_value(session_id);
}

void LockState::apply_session_release(SessionId session_id, SessionLocks& locks,
                                      const LockRequest& request) {
  const auto bytes = locks.session_requests.find(encode_value(request));
  if (bytes == locks.session_requests.end()) return;
  index_.erase_lock({session_id, 0}, request, 0);
  if (locks.turn_request == *bytes) locks.turn_request.reset();
  locks.session_requests.erase(bytes);
  --lock_count_;
}

void LockState::erase_from_index(const LockGroup& group, absl::FunctionRef<void()> after_each) {
  RecordLog<LockRequest>::Cursor cursor;
  for (std::uint32_t ordinal = 0; ordinal < group.shared_lock_count; ++ordinal) {
    const LockRequest request = *group.requests.read_record(cursor);
    if (request.space != kTableLockSpace) index_.erase_lock(group.owner, request, ordinal);
    after_each();
  }
}

void LockState::free_released_locks() {
  while (true) {
    released_.wait_until([this] { return !released_locks_.empty(); });
    LockGroup& group = *released_locks_.front();
    group_keys_.erase(group.owner.generation);
    erase_from_index(group, [this] { scheduler_.yield_if_due(); });
    if (group.requests.get_record_count() >= kMinLargeGroupLockCount) {
      destroy_in_background(scheduler_.get_loop(), std::move(group));
    }
    released_locks_.pop_front();
    ++freed_group_count_;
  }
}

bool LockState::is_search_slow(SessionId session_id, const LockRequest& request) const {
  if (released_locks_.empty() || request.target.kind == LockTarget::Kind::kKey) return false;
  std::size_t skipped_count = 0;
  index_.find_conflicting_holders(request, [&](LockOwner owner) {
    const std::optional<Holding> holding = find_holding(owner);
    return holding ? holding->session_id != session_id : ++skipped_count > kMaxSkippedLockCount;
  });
  return skipped_count > kMaxSkippedLockCount;
}

void LockState::wait_for_cleanup(absl::FunctionRef<void(Duration)> pause) const {
  const std::uint64_t expected_count = freed_group_count_ + released_locks_.size();
  while (freed_group_count_ < expected_count) pause(kCleanupPollInterval);
}

void LockState::clear_locks() {
  if (sessions_.get_size() == 0 && released_locks_.empty()) return;
  cleanup_task_ = scheduler_.start_task([this] { free_released_locks(); });
  // Another thread must not unlink a waiter from a list of the LockTable.
  if (waiter_count_ > 0) drop_primary_state();
  table_index_ = {};
  held_keys_.clear_keys();
  index_gates_.clear();
  large_groups_.clear();
  group_keys_.clear();
  holders_by_transaction_number_.clear();
  freed_group_count_ += released_locks_.size();
  // Freeing millions of locks would be one long step.
  destroy_in_background(
      scheduler_.get_loop(),
      std::tuple(std::exchange(index_, {}), std::exchange(waiter_index_, {}),
                 std::exchange(sessions_, {}), std::exchange(released_locks_, {})));
  transaction_count_ = 0;
  lock_count_ = 0;
  total_memory_size_ = 0;
  waiter_count_ = 0;
  exclusive_table_request_count_ = strong_table_request_count_ = 0;
}

void LockState::drop_primary_state() {
  for (const SessionId session_id : sessions_.list_ids()) {
    SessionLocks* locks = find_session(session_id);
    locks->wake_ticket = {};
    if (!locks->waiter) continue;
    locks->waiter->unlink();
    locks->waiter->grant_signal = nullptr;
    locks->waiter->search_state = SearchState::kNone;
    locks->waiter->deadlock.clear();
  }
}

std::vector<SessionId> LockState::list_waiting_sessions() const {
  std::vector<SessionId> session_ids;
  for (std::uint32_t slot_number = 0; session_ids.size() < waiter_count_;) {
    const SessionId session_id = sessions_.find_next_id(slot_number).value();
    if (find_waiter(session_id) != nullptr) session_ids.push_back(session_id);
    slot_number = get_slot_number(session_id) + 1;
  }
  return session_ids;
}

std::vector<IndexBuildId> LockState::list_index_marks(SessionId session_id) const {
  std::vector<IndexBuildId> build_ids;
  if (const SessionLocks* locks = find_session(session_id)) {
    for (const HeldIndexBuildLock& lock : locks->index_build_locks) {
      if (lock.mode == kIndexMarkMode) build_ids.push_back(lock.build_id);
    }
  }
  return build_ids;
}

Waiter* LockState::find_waiter(SessionId session_id) const {
  const SessionLocks* locks = find_session(session_id);
  return locks == nullptr ? nullptr : locks->waiter.get();
}

bool LockState::is_held(SessionId session_id, const LockRequest& request) const {
  const SessionLocks* locks = find_session(session_id);
  if (locks == nullptr) return false;
  // Session-scope locks are released one mode at a time, so a stronger mode does not stand in.
  if (request.scope == LockScope::kSession) {
    return locks->session_requests.contains(encode_value(request));
  }
  if (request.space == kTableLockSpace) {
    const TreeId table_id = get_table_id(request);
    return std::ranges::any_of(locks->table_locks, [&](const HeldTableLock& lock) {
      return lock.table_id == table_id && is_at_least(lock.mode, request.mode) &&
             lock.savepoint_number <= request.savepoint_number;
    });
  }
  return find_covering_locks(session_id, *locks, request,
                             kCoveringModeMasks[to_integer(request.mode)], [&](LockOwner owner) {
                               const std::optional<Holding> holding = find_holding(owner);
                               return owner.generation != 0 && holding &&
                                      holding->session_id == session_id &&
                                      holding->savepoint_number <= request.savepoint_number;
                             });
}

bool LockState::find_covering_locks(SessionId session_id, const SessionLocks& locks,
                                    const LockRequest& request, unsigned mode_mask,
                                    LockIndex::HolderVisitor visit) const {
  if ((locks.range_space_filter & get_tree_bit(request.space)) == 0 &&
      (locks.key_filter & get_key_bit(request)) == 0) {
    return false;
  }
  // If many sessions share the range, it is faster to read this session's own locks.
  const std::size_t max_skipped_count =
      kMinSkippedRangeCount + locks.transaction_memory_size / kIndexBytesPerLock;
  std::size_t skip_budget = max_skipped_count;
  const bool is_found =
      index_.find_covering_locks(session_id, request, mode_mask, visit, skip_budget);
  visit_count_ += max_skipped_count - skip_budget;
  if (skip_budget == 0) return scan_covering_locks(locks, request, mode_mask, visit);
  return is_found || std::ranges::any_of(large_groups_, [&](const LockGroup* group) {
           return group->owner.session_id == session_id &&
                  group->private_index->find_covering_locks(session_id, request, mode_mask, visit,
                                                            skip_budget);
         });
}

bool LockState::find_conflicting_holders(SessionId session_id, const LockRequest& request,
                                         absl::FunctionRef<bool(SessionId)> visit) const {
  if (request.space == kTableLockSpace) {
    return table_index_.find_conflicting_holders(
        get_table_id(request), request.mode, [&](SessionId holder_id) {
          ++visit_count_;
          return holder_id != session_id && visit(holder_id);
        });
  }
  for (const LockGroup* group : large_groups_) {
    const SessionId holder_id = find_holding(group->owner)->session_id;
    if (holder_id != session_id &&
        group->private_index->find_conflicting_holders(request, [](LockOwner) { return true; }) &&
        visit(holder_id)) {
      return true;
    }
  }
  return index_.find_conflicting_holders(request, [&](LockOwner owner) {
    ++visit_count_;
    const std::optional<Holding> holding = find_holding(owner);
    return holding && holding->session_id != session_id && visit(holding->session_id);
  });
}

void LockState::expose_lock(SessionId holder_id, const LockRequest& request) {
  if (!is_row_lock(request) || request.mode < LockMode::kForNoKeyUpdate) return;
  // If an earlier group has the lock, this one is released no later than that.
  LockGroups& groups = find_session(holder_id)->transaction_locks;
  const auto entry = groups.find(request.savepoint_number);
  if (entry == groups.end()) return;
  std::vector<KeyOwnerTable::SlotIndex>& slots = entry->second.group->exposed_slots;
  const KeyOwnerTable::KeyHash key(request.space, request.target.begin);
  if (slots.size() == kMaxExposedKeyCount || held_keys_.find_owner(key)) return;
  if (const auto slot = held_keys_.insert_key(key, holder_id)) slots.push_back(*slot);
  entry->second.has_exposed_keys = true;
}

void LockState::expose_holder(const LockRequest& request) {
  if (!is_row_lock(request)) return;
  const LockRequest share{request.space, LockMode::kForShare, request.scope, request.target};
  index_.find_conflicting_holders(share, [&](LockOwner owner) {
    const std::optional<Holding> holding = find_holding(owner);
    if (!holding || owner.generation == 0) return false;
    expose_lock(holding->session_id, {request.space, LockMode::kForNoKeyUpdate, request.scope,
                                      request.target, holding->savepoint_number});
    return true;
  });
}

std::optional<LockState::Holding> LockState::find_holding(LockOwner owner) const {
  if (owner.generation == 0) return Holding{owner.session_id, {}};
  const auto key = group_keys_.find(owner.generation);
  if (key == group_keys_.end()) return std::nullopt;
  const auto holder = holders_by_transaction_number_.find(key->second.transaction_number);
  const Holding holding{
      holder == holders_by_transaction_number_.end() ? owner.session_id : holder->second,
      key->second.savepoint_number};
  if (released_locks_.empty()) return holding;
  const SessionLocks* locks = find_session(holding.session_id);
  if (locks == nullptr) return std::nullopt;
  const auto entry = locks->transaction_locks.find(holding.savepoint_number);
  const bool is_held =
      entry != locks->transaction_locks.end() && entry->second.group->owner == owner;
  return is_held ? std::optional(holding) : std::nullopt;
}

bool LockState::find_conflicting_waiters(SessionId session_id, const LockRequest& request,
                                         const WaiterFilter& filter,
                                         WaiterIndex::Visitor visit) const {
  return waiter_index_.find_conflicting_waiters(request, filter, [&](SessionId waiter_id) {
    return waiter_id != session_id && visit(waiter_id);
  });
}

std::optional<LockRequest> LockState::read_next_lock(SessionId session_id,
                                                     HeldLockCursor& cursor) const {
  const SessionLocks* locks = find_session(session_id);
  if (locks == nullptr) return std::nullopt;
  ++visit_count_;
  const auto& groups = locks->transaction_locks;
  auto group = groups.lower_bound(cursor.savepoint_number);
  if (cursor.generation == 0) {
    const auto bytes = locks->session_requests.upper_bound(cursor.session_request);
    if (bytes != locks->session_requests.end()) {
      cursor.session_request = *bytes;
      return decode_value<LockRequest>(cursor.session_request);
    }
  } else if (group != groups.end() && (group->second.group->owner.generation != cursor.generation ||
                                       cursor.remaining_count == 0)) {
    group = groups.upper_bound(cursor.savepoint_number);
  }
  if (group == groups.end()) return std::nullopt;
  const RecordLog<LockRequest>& requests = group->second.group->requests;
  if (group->second.group->owner.generation != cursor.generation) {
    cursor = {.generation = group->second.group->owner.generation,
              .savepoint_number = group->first,
              .remaining_count = requests.get_record_count()};
  }
  --cursor.remaining_count;
  return requests.read_record(cursor.position);
}

void LockState::produce_image(SessionId session_id,
                              absl::FunctionRef<void(const LockRecord&)> consume) const {
  if (const Waiter* waiter = find_waiter(session_id)) {
    consume({session_id, EnqueueRecord{waiter->request, waiter->ticket, waiter->may_pass_queue,
                                       waiter->is_cycle_free,
                                       scheduler_.get_loop().get_time() - waiter->enqueue_time}});
  }
  HeldLockCursor cursor;
  while (const std::optional<LockRequest> lock = read_next_lock(session_id, cursor)) {
    consume({session_id, GrantRecord{*lock}});
  }
}

const std::string& get_awaited_request(const SessionLocks& locks) {
  return locks.waiter->request.space == kTransactionLockSpace && locks.turn_request
             ? *locks.turn_request
             : locks.waiter->request_bytes;
}

}  // namespace holdfast
