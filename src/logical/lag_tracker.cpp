#include "logical/lag_tracker.h"

#include <algorithm>

namespace holdfast::logical {
namespace {

// The size of the unread WAL is accurate to a segment.
constexpr std::uint64_t kUnreadSizeTolerance = std::uint64_t{32} << 20;
// Exceeds the longest wait of a writer for a stream, so that a waiting writer counts as active.
constexpr Duration kWindowLength = std::chrono::seconds(2);
constexpr Duration kSampleInterval = std::chrono::milliseconds(100);
// Less WAL in a window is that of an idle pair.
constexpr std::uint64_t kMinWrittenSize = std::uint64_t{1} << 20;

}  // namespace

void LagTracker::add_sample(const Sample& sample) {
  last_sample_ = sample;
  min_unread_size_ = std::min(min_unread_size_, sample.unread_size);
  if (window_.empty() || sample.time >= window_.back().time + kSampleInterval)
    window_.push_back(sample);
  while (window_.size() > 1 && window_[1].time + kWindowLength <= sample.time) window_.pop_front();
}

bool LagTracker::is_falling_behind(std::uint64_t max_wal_size) const {
  if (window_.empty() || last_sample_.unread_size <=
                             std::max(max_wal_size / 4, min_unread_size_ + kUnreadSizeTolerance))
    return false;
  const std::uint64_t written_size = last_sample_.written_size - window_.front().written_size;
  const std::uint64_t scanned_size = last_sample_.scanned_size - window_.front().scanned_size;
  // Writers run unchecked until the stream's next step. Without a margin, these bursts would add
  // up.
  return written_size >= std::max(kMinWrittenSize, scanned_size / 2);
}

}  // namespace holdfast::logical
