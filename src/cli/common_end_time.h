#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <stdexcept>
#include <utility>

#include "common/event_loop.h"
#include "common/pair_id.h"

namespace holdfast::cli {

// Makes the concurrent backups of a database's pairs end at one time. Thread-safe.
class CommonEndTime {
 public:
  CommonEndTime(std::size_t pair_count, std::function<WallTime()> choose_time)
      : pair_count_(pair_count), choose_time_(std::move(choose_time)) {}

  // Call it once the pair's checkpoint has been read. Returns nothing after a short wait if another
  // pair's has not, so that the caller can keep its backup alive.
  std::optional<WallTime> poll_time(PairId pair_id) {
    std::unique_lock lock(mutex_);
    if (waiting_pair_ids_.insert(pair_id).second && waiting_pair_ids_.size() == pair_count_) {
      time_ = choose_time_();
      time_chosen_.notify_all();
    }
    time_chosen_.wait_for(lock, std::chrono::seconds(1), [this] { return time_.has_value(); });
    if (is_abandoned_) throw std::runtime_error("the backup of another pair has failed");
    return time_;
  }

  // Precedes each attempt of a pair, because its checkpoint must be older than the time.
  void start_backup(PairId pair_id) {
    const std::scoped_lock lock(mutex_);
    if (time_)
      throw std::runtime_error("a node has stopped sending its backup; repeat the command");
    waiting_pair_ids_.erase(pair_id);
  }

  // Returns whether this is the first call.
  bool abandon_backups() {
    const std::scoped_lock lock(mutex_);
    return !std::exchange(is_abandoned_, true);
  }

 private:
  std::size_t pair_count_;
  std::function<WallTime()> choose_time_;
  std::mutex mutex_;
  std::condition_variable time_chosen_;
  std::set<PairId> waiting_pair_ids_;
  std::optional<WallTime> time_;
  bool is_abandoned_ = false;
};

}  // namespace holdfast::cli
