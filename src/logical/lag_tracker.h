#pragma once

#include <cstdint>
#include <deque>
#include <limits>

#include "common/event_loop.h"

namespace holdfast::logical {

// Decides whether writers must wait for a change stream. See txn/sender_priority.h.
class LagTracker {
 public:
  // Sizes are bytes of WAL. `written_size` and `scanned_size` are totals, and never decrease.
  struct Sample {
    TimePoint time;
    std::uint64_t unread_size = 0;
    std::uint64_t written_size = 0;
    std::uint64_t scanned_size = 0;
  };

  void add_sample(const Sample& sample);
  // Returns whether the unread WAL exceeds a quarter of `max_wal_size` and its own minimum, and the
  // stream has not recently scanned over twice as much as was written.
  [[nodiscard]] bool is_falling_behind(std::uint64_t max_wal_size) const;

 private:
  Sample last_sample_;
  std::deque<Sample> window_;  // The first sample precedes the window, if any does.
  std::uint64_t min_unread_size_ = std::numeric_limits<std::uint64_t>::max();
};

}  // namespace holdfast::logical
