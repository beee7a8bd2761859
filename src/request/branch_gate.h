#pragma once

#include <atomic>
#include <map>
#include <string>

#include "common/event_loop.h"
#include "txn/prepared_transaction_table.h"

namespace holdfast {

// A commit across pairs is acknowledged without a participant that has had no primary for
// kVoteTimeout. When that pair returns, a statement that does not wait for locks would take its
// prepared branch for an open transaction. So new statements wait while the pair has an old branch
// that the BranchResolver has had no time to finish.
//
// That time is counted in ticks, because a paused process has none. Nothing here is mirrored.
class BranchGate {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(100);
  static constexpr int kMaxTickCount = 25;

  // Thread-safe. Returns false unless the last tick proves that is_open().
  [[nodiscard]] bool is_known_open(TimePoint time) const { return time < open_end_time_.load(); }

  // The remaining functions are for the write thread.
  [[nodiscard]] bool is_open(const PreparedTransactionTable& table, WallTime wall_time) const;
  void count_tick(const PreparedTransactionTable& table, EventLoop& loop);
  // Ends the wait for the branch `name` if it is old. Its coordinator has just answered that the
  // commit is in progress, so it has not been acknowledged.
  void exempt_branch(const PreparedTransactionTable& table, const std::string& name,
                     WallTime wall_time);
  // For the start of a term as primary.
  void reset_ticks();

 private:
  std::map<std::string, int> tick_counts_;  // By the name of a prepared branch.
  std::atomic<TimePoint> open_end_time_{};
};

}  // namespace holdfast
