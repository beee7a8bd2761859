#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>
#include <span>
#include <string>

#include "distributed/shard_map.h"
#include "sql/execution_context.h"

namespace holdfast::sql {

// What a request does about a lock for which it does not wait.
enum class LockConflictAction : std::uint8_t { kFail, kSkip };

// A commit across pairs is acknowledged without a participant that has had no primary for
// kVoteTimeout. So a prepared branch is *overdue* unless its commit is known to have been in
// progress more recently than that. A request that does not wait for locks would take such a branch
// for an open transaction, and therefore waits for it here first.
//
// Nothing here is mirrored.
class BranchGate {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(100);

  // Thread-safe. Returns false unless the last tick proves that no branch is overdue.
  [[nodiscard]] bool is_known_open(TimePoint time) const { return time < open_end_time_.load(); }

  // The remaining functions are for the write thread.

  // kFail, whose error is true of a branch in doubt, waits only until the BranchResolver has had
  // kMaxTickCount ticks to learn the outcome. A paused process has no ticks.
  [[nodiscard]] bool must_wait(const PreparedTransaction& branch, LockConflictAction action,
                               EventLoop& loop) const;
  // Returns whether `branch` is overdue, and the BranchResolver has not learned its outcome.
  [[nodiscard]] bool needs_decision(const PreparedTransaction& branch, EventLoop& loop) const;
  void count_tick(const PreparedTransactionTable& table, EventLoop& loop);
  // `status` answers a query about the branch `name` that was sent at `query_time`.
  void record_status(const std::string& name, TransactionStatus status, TimePoint query_time);
  // For the start and the end of a BranchResolver, without which no request waits.
  void reset_state(bool has_resolver);

 private:
  static constexpr int kMaxTickCount = 25;

  struct BranchState {
    TimePoint exemption_end_time = TimePoint::min();
    int overdue_tick_count = 0;
    bool is_committed = false;
  };

  [[nodiscard]] bool is_overdue_after(const PreparedTransaction& branch, Duration delay,
                                      EventLoop& loop) const;

  bool has_resolver_ = false;
  std::map<std::string, BranchState> states_by_name_;
  std::atomic<TimePoint> open_end_time_{};
};

// Returns whether the holder of a prepared branch may conflict with the request.
using HolderFilter = absl::FunctionRef<bool(const LockState&, SessionId holder_id)>;

// Waits for the overdue branches that `may_conflict`, if the database is distributed. Throws 55P03
// after lock_timeout.
void wait_for_overdue_branches(LockConflictAction action, HolderFilter may_conflict,
                               const ExecutionContext& context);

// Returns whether the holder may have used rows of `table_id` in one of `shards`, or in any shard
// if there are none.
[[nodiscard]] bool may_have_used_rows(const LockState& locks, SessionId holder_id, TreeId table_id,
                                      std::span<const ShardNumber> shards);

// Returns whether the holder has a transaction-scope lock of any mode on `key`.
[[nodiscard]] bool holds_key(const LockState& locks, SessionId holder_id, TreeId space,
                             std::string_view key);

}  // namespace holdfast::sql
