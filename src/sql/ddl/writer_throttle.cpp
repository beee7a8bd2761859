#include "sql/ddl/writer_throttle.h"

#include <algorithm>

#include "txn/provisional_lock.h"
#include "txn/table_lock_key.h"

namespace holdfast::sql {
namespace {

constexpr Duration kFirstHoldTimeout = std::chrono::milliseconds(20);
// A statement can wait for one attempt, one hold, and then a final round of the build.
constexpr Duration kMaxAttemptTimeout = std::chrono::milliseconds(500);
constexpr Duration kMaxHoldTimeout = std::chrono::milliseconds(750);
constexpr Duration kAttemptInterval = std::chrono::milliseconds(100);
constexpr Duration kInactiveSampleInterval = std::chrono::milliseconds(30);
constexpr Duration kActiveSampleInterval = std::chrono::milliseconds(1);
// One large commit raises the backlog once, and needs no throttle.
constexpr int kMinGrowthSampleCount = 3;

}  // namespace

WriterThrottle::WriterThrottle(DataAccess& access, ObjectId table_id)
    : access_(access),
      loop_(access.get_scheduler().get_loop()),
      table_id_(table_id),
      hold_timeout_(kFirstHoldTimeout) {}

void WriterThrottle::start_round(ChangeFeed& changes) {
  round_ = {};
  changes.reset_new_step_count();
}

void WriterThrottle::count_applied_steps(ChangeFeed& changes, std::size_t step_count) {
  round_.applied_count += static_cast<std::int64_t>(step_count);
  if (release_timer_.is_pending()) {
    if (round_.get_deficit() > 0) return;
    round_.deficit_at_timeout.reset();
    return release_lock();
  }
  if (loop_.get_time() < round_.next_sample_time) return;
  count_committed_rows(changes);
  if (!is_active_) return activate_if_backlog_grows(changes);
  if (round_.get_deficit() > 0) pause_writers(changes);
}

void WriterThrottle::count_committed_rows(ChangeFeed& changes) {
  round_.committed_count += static_cast<std::int64_t>(changes.count_new_steps());
  round_.next_sample_time =
      loop_.get_time() + (is_active_ ? kActiveSampleInterval : kInactiveSampleInterval);
}

void WriterThrottle::activate_if_backlog_grows(ChangeFeed& changes) {
  const std::int64_t backlog_growth = round_.committed_count - round_.applied_count;
  if (backlog_growth <= round_.max_backlog_growth) return;
  round_.max_backlog_growth = backlog_growth;
  if (++round_.growth_sample_count < kMinGrowthSampleCount) return;
  is_active_ = true;
  start_round(changes);
}

void WriterThrottle::pause_writers(ChangeFeed& changes) {
  backoff_.timeout = std::min(backoff_.timeout, kMaxAttemptTimeout);
  if (!access_.get_locks().try_lock_key_with_backoff(
          kTableLockSpace, make_table_lock_key(table_id_), LockMode::kShare, backoff_)) {
    round_.next_sample_time = loop_.get_time() + kAttemptInterval;
    return;
  }
  release_timer_.start_after(hold_timeout_);
  count_committed_rows(changes);
}

// The timeout grows until a pause applies more than the transactions between two pauses add.
void WriterThrottle::release_expired_lock() {
  if (round_.deficit_at_timeout && round_.get_deficit() >= *round_.deficit_at_timeout)
    hold_timeout_ = std::min(hold_timeout_ + hold_timeout_ / 2, kMaxHoldTimeout);
  round_.deficit_at_timeout = round_.get_deficit();
  release_lock();
}

// A routine of the index may be waiting for another lock, so its queue entry must stay.
void WriterThrottle::release_lock() {
  access_.assert_write_thread();
  access_.get_manager().locks.release_transaction_locks(access_.get_session_id(),
                                                        kProvisionalNumber);
  release_timer_.cancel();
}

}  // namespace holdfast::sql
