#include "sql/distribution/branch_gate.h"

#include <algorithm>

#include "distributed/routing_messages.h"
#include "sql/distribution/distribution_context.h"
#include "txn/shard_lock.h"
#include "txn/table_lock_key.h"

namespace holdfast::sql {
namespace {

// The difference allows for the clock of an earlier primary.
constexpr Duration kMinOverdueAge = kVoteTimeout - std::chrono::seconds(1);
constexpr Duration kTickValidity = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

}  // namespace

bool BranchGate::is_overdue_after(const PreparedTransaction& branch, Duration delay,
                                  EventLoop& loop) const {
  if (branch.description.coordinator.empty() ||
      loop.get_wall_time() + delay < branch.description.prepare_time + kMinOverdueAge)
    return false;
  const auto entry = states_by_name_.find(branch.description.global_id);
  return entry == states_by_name_.end() ||
         loop.get_time() + delay >= entry->second.exemption_end_time;
}

bool BranchGate::must_wait(const PreparedTransaction& branch, LockConflictAction action,
                           EventLoop& loop) const {
  if (!has_resolver_ || !is_overdue_after(branch, {}, loop)) return false;
  const auto entry = states_by_name_.find(branch.description.global_id);
  return action == LockConflictAction::kSkip || entry == states_by_name_.end() ||
         entry->second.is_committed || entry->second.overdue_tick_count < kMaxTickCount;
}

bool BranchGate::needs_decision(const PreparedTransaction& branch, EventLoop& loop) const {
  const auto entry = states_by_name_.find(branch.description.global_id);
  return has_resolver_ && is_overdue_after(branch, {}, loop) &&
         (entry == states_by_name_.end() || !entry->second.is_committed);
}

void BranchGate::count_tick(const PreparedTransactionTable& table, EventLoop& loop) {
  std::map<std::string, BranchState> states;
  bool is_open = true;
  table.visit_prepared([&](const PreparedTransaction& branch) {
    const std::string& name = branch.description.global_id;
    BranchState& state = states[name] = states_by_name_[name];
    state.overdue_tick_count = is_overdue_after(branch, {}, loop)
                                   ? std::min(state.overdue_tick_count + 1, kMaxTickCount)
                                   : 0;
    is_open &= !is_overdue_after(branch, kTickValidity, loop);
  });
  states_by_name_ = std::move(states);
  open_end_time_ = is_open ? loop.get_time() + kTickValidity : TimePoint{};
}

void BranchGate::record_status(const std::string& name, TransactionStatus status,
                               TimePoint query_time) {
  BranchState& state = states_by_name_[name];
  state.is_committed |= status == TransactionStatus::kCommitted;
  if (status == TransactionStatus::kAborted) state.exemption_end_time = TimePoint::max();
  if (status == TransactionStatus::kInProgress)
    state.exemption_end_time = query_time + kMinOverdueAge;
}

void BranchGate::reset_state(bool has_resolver) {
  has_resolver_ = has_resolver;
  states_by_name_.clear();
  open_end_time_ = TimePoint{};
}

// No deadlock can include this wait: a coordinator that waits for a lock exempts its branches.
void wait_for_overdue_branches(LockConflictAction action, HolderFilter may_conflict,
                               const ExecutionContext& context) {
  DataAccess& access = context.access;
  const BranchGate* gate = context.distribution != nullptr ? context.distribution->gate : nullptr;
  if (gate == nullptr || gate->is_known_open(access.get_scheduler().get_loop().get_time())) return;
  access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    const TransactionManager& manager = access.get_manager();
    EventLoop& loop = manager.scheduler.get_loop();
    const auto is_blocked = [&] {
      bool has_blocker = false;
      manager.versions.get_prepared_transactions().visit_prepared(
          [&](const PreparedTransaction& branch) {
            has_blocker =
                has_blocker || (gate->must_wait(branch, action, loop) &&
                                may_conflict(manager.locks.get_state(), branch.holder_id));
          });
      return has_blocker;
    };
    const Duration timeout = access.get_locks().get_lock_timeout();
    for (const TimePoint start_time = loop.get_time(); is_blocked();) {
      if (timeout != Duration::zero() && loop.get_time() >= start_time + timeout) {
        throw SqlException(
            {.sqlstate = sqlstate::kLockNotAvailable,
             .message = "canceling statement due to lock timeout",
             .detail = "It waited for a commit across pairs that this pair has not finished."});
      }
      access.sleep_for(kPollInterval);
    }
  });
}

bool holds_key(const LockState& locks, SessionId holder_id, TreeId space, std::string_view key) {
  const LockRequest request{space, LockMode::kAccessExclusive, LockScope::kTransaction,
                            LockTarget::make_key(key)};
  return locks.find_conflicting_holders(SessionId{}, request,
                                        [&](SessionId id) { return id == holder_id; });
}

bool may_have_used_rows(const LockState& locks, SessionId holder_id, TreeId table_id,
                        std::span<const ShardNumber> shards) {
  const auto holds_shard_key = [&](std::string_view key) {
    return holds_key(locks, holder_id, kShardLockSpace, key);
  };
  return holds_key(locks, holder_id, kTableLockSpace, make_table_lock_key(table_id)) &&
         (shards.empty() || holds_shard_key(kPairListLockKey) ||
          holds_shard_key(kAnyShardLockKey) || std::ranges::any_of(shards, [&](ShardNumber shard) {
            return holds_shard_key(make_shard_lock_key(shard));
          }));
}

}  // namespace holdfast::sql
