#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>

#include "common/event_loop.h"

namespace holdfast {

// Bucket i counts the durations above the limit of bucket i - 1 and up to 2^i microseconds. The
// last bucket has no limit.
struct LatencyHistogram {
  static constexpr std::size_t kBucketCount = 26;

  void record_duration(Duration duration) {
    const auto tick_count = static_cast<std::uint64_t>(std::max(duration, Duration(1)).count());
    ++bucket_counts[std::min<std::size_t>(std::bit_width(tick_count - 1), kBucketCount - 1)];
    total_duration += duration;
  }

  std::array<std::uint64_t, kBucketCount> bucket_counts{};
  Duration total_duration{};
};

// What an engine has done as primary since it was built.
struct RequestStatistics {
  void operator+=(const RequestStatistics& other) {
    statement_count += other.statement_count;
    error_count += other.error_count;
    commit_count += other.commit_count;
    refused_commit_count += other.refused_commit_count;
    std::ranges::transform(request_latency.bucket_counts, other.request_latency.bucket_counts,
                           request_latency.bucket_counts.begin(), std::plus{});
    request_latency.total_duration += other.request_latency.total_duration;
  }

  std::uint64_t statement_count = 0;  // Completed without an error.
  std::uint64_t error_count = 0;
  std::uint64_t commit_count = 0;          // Of transactions that wrote.
  std::uint64_t refused_commit_count = 0;  // For lack of a standby.
  // From the start of a request to its complete reply.
  LatencyHistogram request_latency;
};

}  // namespace holdfast
