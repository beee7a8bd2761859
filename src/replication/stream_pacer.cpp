#include "replication/stream_pacer.h"

#include <algorithm>
#include <ranges>

namespace holdfast {
namespace {

// Without a mirror. These leave a follower within the lag at which it can be admitted.
constexpr std::uint64_t kMaxBulkLagSize = std::uint64_t{1} << 20;
constexpr std::uint64_t kMaxRequestLagSize = std::uint64_t{3} << 20;
// A follower that cannot catch up must not stop the sessions, so one wait for it lasts at most this
// many times failure_timeout.
constexpr int kMaxWaitFactor = 4;

// Once a spare has been further behind the mirror for two cycles, bulk writers pause for a part of
// each. So it catches up unless it is several times slower, and even then it cannot stop them.
constexpr std::uint64_t kMaxSpareLagSize = std::uint64_t{8} << 20;
constexpr std::uint64_t kCycleTickCount = 18;
constexpr std::uint64_t kPauseTickCount = 12;

// An image round has at most two batches in transit.
constexpr std::size_t kImageBatchSize = std::size_t{512} << 10;

}  // namespace

void StreamPacer::pace_bulk_writer() {
  const Lsn start_lsn = log_.get_end_lsn();
  const TimePoint deadline = make_deadline();
  bulk_capacity_changed_.wait_until([&] {
    return !must_pace_bulk_writer(start_lsn) || (!mirror_ && context_.loop.get_time() >= deadline);
  });
}

void StreamPacer::pace_request() {
  const TimePoint deadline = make_deadline();
  request_capacity_changed_.wait_until(
      [&] { return !must_pace_requests() || context_.loop.get_time() >= deadline; });
}

// The round waits only for its own records, so other traffic cannot starve it.
void StreamPacer::pace_image_round(std::size_t size) {
  image_batch_size_ += size;
  if (image_batch_size_ < kImageBatchSize) return;
  image_batch_size_ = 0;
  const Lsn lsn = std::exchange(image_batch_lsn_,
                                writer_.is_pending() ? writer_.get_lsn() : log_.get_end_lsn());
  follower_progressed_.wait_until([&] {
    auto feeds = source_.get_feeds() | std::views::values |
                 std::views::filter([](const auto& feed) { return feed->needs_images(); });
    const auto has_batch = [&](const auto& feed) {
      return feed->get_progress().received_lsn >= lsn;
    };
    return !is_permit_expired() && (feeds.empty() || std::ranges::any_of(feeds, has_batch));
  });
}

// Volatile records do not delay a follower that reads the WAL.
bool StreamPacer::must_pace_requests() const {
  return !mirror_ && are_all_followers_behind([&](const FollowerFeed& feed) {
    return !feed.is_live() || get_lag_size(feed.get_progress().received_lsn) <= kMaxRequestLagSize;
  });
}

bool StreamPacer::must_pace_bulk_writer(Lsn start_lsn) const {
  if (!mirror_) {
    return are_all_followers_behind([&](const FollowerFeed& feed) {
      const Acknowledgement& progress = feed.get_progress();
      return feed.is_live() && progress.has_volatile_state && !progress.is_congested &&
             context_.loop.get_time() - progress.echoed_send_time <
                 context_.options.failure_timeout / 2 &&
             get_lag_size(progress.received_lsn) <= kMaxBulkLagSize;
    });
  }
  const bool is_pause_due = spare_lag_tick_count_ >= 2 * kCycleTickCount &&
                            spare_lag_tick_count_ % kCycleTickCount < kPauseTickCount;
  if (is_permit_expired() || (is_pause_due && is_spare_behind())) return true;
  // Other sessions' replies wait for the backlog, so it is limited to what the link soon delivers.
  const Lsn received_lsn = mirror_->progress.received_lsn;
  return received_lsn < start_lsn &&
         std::ranges::any_of(
             source_.get_feeds() | std::views::values,
             [&](const auto& feed) {
               return feed->is_mirror() && get_lag_size(received_lsn) > 2 * feed->get_window_size();
             });
}

// Replies then wait for a batch that is not delayed by others.
bool StreamPacer::is_permit_expired() const {
  return mirror_ && context_.loop.get_time() - mirror_->progress.echoed_send_time >=
                        context_.options.failure_timeout;
}

bool StreamPacer::is_spare_behind() const {
  const std::uint64_t max_lag_size =
      get_lag_size(mirror_->progress.received_lsn) + kMaxSpareLagSize;
  return are_all_followers_behind([&](const FollowerFeed& feed) {
    return feed.is_live() && get_lag_size(feed.get_progress().received_lsn) <= max_lag_size;
  });
}

bool StreamPacer::are_all_followers_behind(
    absl::FunctionRef<bool(const FollowerFeed&)> is_ready) const {
  bool has_follower = false;
  for (const auto& [node_name, feed] : source_.get_feeds()) {
    if (feed->is_mirror() || !feed->is_progressing()) continue;
    if (is_ready(*feed)) return false;
    has_follower = true;
  }
  return has_follower;
}

std::uint64_t StreamPacer::get_lag_size(Lsn received_lsn) const {
  return log_.get_frames().get_size_after(received_lsn) + writer_.get_records().size();
}

TimePoint StreamPacer::make_deadline() const {
  return context_.loop.get_time() + kMaxWaitFactor * context_.options.failure_timeout;
}

void StreamPacer::handle_progress() {
  if (!must_pace_bulk_writer(writer_.get_lsn())) bulk_capacity_changed_.notify_all();
  if (!must_pace_requests()) request_capacity_changed_.notify_all();
  follower_progressed_.notify_all();
}

void StreamPacer::handle_tick() {
  spare_lag_tick_count_ = mirror_ && is_spare_behind() ? spare_lag_tick_count_ + 1 : 0;
  bulk_capacity_changed_.notify_all();
  request_capacity_changed_.notify_all();
  follower_progressed_.notify_all();
}

}  // namespace holdfast
