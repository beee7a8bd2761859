#include "failover/latency_window.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace holdfast {
namespace {

constexpr std::size_t kIntervalCount = 16;
constexpr std::size_t kLowIntervalCount = 10;   // This many reach LatencyRange::low.
constexpr std::size_t kHighIntervalCount = 12;  // This many stay within LatencyRange::high.

}  // namespace

void LatencyWindow::add_sample(Duration latency) {
  current_maximum_ = std::max(current_maximum_.value_or(Duration{}), latency);
}

void LatencyWindow::advance_time(TimePoint now, Duration interval) {
  if (now < interval_end_time_) return;
  interval_end_time_ = std::max(interval_end_time_, now - interval / 2) + interval;
  // A latency of several intervals leaves them without samples of their own.
  Duration remaining_time = current_maximum_.value_or(Duration{});
  for (auto earlier = maxima_.rbegin();
       earlier != maxima_.rend() && !*earlier && remaining_time > interval / 2; ++earlier) {
    *earlier = current_maximum_;
    remaining_time -= interval;
  }
  maxima_.push_back(std::exchange(current_maximum_, std::nullopt));
  if (maxima_.size() > kIntervalCount) maxima_.pop_front();

  std::vector<Duration> sorted;
  for (const std::optional<Duration>& maximum : maxima_) {
    if (maximum) sorted.push_back(*maximum);
  }
  std::ranges::sort(sorted);
  range_ = {};
  if (sorted.size() >= kLowIntervalCount) range_.low = sorted[sorted.size() - kLowIntervalCount];
  if (sorted.size() >= kHighIntervalCount) range_.high = sorted[kHighIntervalCount - 1];
}

}  // namespace holdfast
