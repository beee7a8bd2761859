#pragma once

#include <optional>

#include "sql/catalog/definitions.h"
#include "txn/change_feed.h"

namespace holdfast::sql {

// Slows the writers of a table once they are faster than a concurrent index build, so that each
// round of the build has about half the changes of the previous one. It holds the provisional SHARE
// lock briefly, and admits the waiting transactions in between. For the write thread.
class WriterThrottle {
 public:
  WriterThrottle(DataAccess& access, ObjectId table_id);

  void start_round(ChangeFeed& changes);
  // Suspends. Precondition: the caller does not hold the provisional lock.
  void count_applied_steps(ChangeFeed& changes, std::size_t step_count);
  // The throttle may hold the lock after a round. This makes the caller responsible for its
  // release.
  void transfer_lock() { release_timer_.cancel(); }
  [[nodiscard]] Duration get_hold_timeout() const { return hold_timeout_; }

 private:
  // All counts are in steps of ChangeFeed::advance_snapshot().
  struct RoundState {
    std::int64_t applied_count = 0;
    std::int64_t committed_count = 0;
    std::int64_t max_backlog_growth = 0;
    int growth_sample_count = 0;
    std::optional<std::int64_t> deficit_at_timeout;
    TimePoint next_sample_time;

    // Returns the number of steps to apply before the writers may continue.
    [[nodiscard]] std::int64_t get_deficit() const { return 2 * committed_count - applied_count; }
  };

  void count_committed_rows(ChangeFeed& changes);
  void activate_if_backlog_grows(ChangeFeed& changes);
  void pause_writers(ChangeFeed& changes);
  void release_expired_lock();
  void release_lock();

  DataAccess& access_;
  EventLoop& loop_;
  ObjectId table_id_;
  bool is_active_ = false;
  Duration hold_timeout_;
  LockBackoff backoff_;
  // Pending while the throttle holds the lock. A sort or a slow key calls no other function.
  Timer release_timer_{loop_, [this] { release_expired_lock(); }};
  RoundState round_;
};

}  // namespace holdfast::sql
