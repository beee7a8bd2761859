#include "common/heap_limit.h"

#include <fmt/core.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <thread>

#include "common/detached_thread.h"
#include "common/sql_error.h"

namespace holdfast {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;
// Above the limited size: freed memory is released and consumers are limited from the first size,
// and all but small ones are refused from the second. The rest is for steps that cannot fail.
constexpr std::size_t kSoftOverheadSize = 1024 * kMebibyte;
constexpr std::size_t kHardOverheadSize = 1536 * kMebibyte;
constexpr std::size_t kCriticalOverheadSize = 1728 * kMebibyte;
// A process that stays above the soft size releases memory after this growth, or this interval.
constexpr std::size_t kReleaseStepSize = 64 * kMebibyte;
constexpr std::chrono::seconds kReleaseInterval{1};
// The fastest growth that the sampling must follow: 8 GiB/s.
constexpr std::size_t kMaxGrowthPerMillisecond = 8 * kMebibyte;
constexpr std::size_t kMinSampleMilliseconds = 5;
constexpr std::size_t kMaxSampleMilliseconds = 200;

std::size_t measure_resident_size() {
  std::size_t mapped_page_count = 0;
  std::size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * static_cast<std::size_t>(getpagesize());
}

[[noreturn]] void monitor_heap(std::size_t limited_size) {
  pthread_setname_np(pthread_self(), "heap-monitor");
  const std::size_t soft_size = limited_size + kSoftOverheadSize;
  const std::size_t hard_size = limited_size + kHardOverheadSize;
  std::size_t released_size = 0;  // The resident size after the last release.
  std::chrono::steady_clock::time_point release_time;
  while (true) {
    std::size_t size = measure_resident_size();
    const auto now = std::chrono::steady_clock::now();
    if (size > soft_size &&
        (size > released_size + kReleaseStepSize || now > release_time + kReleaseInterval)) {
      heap_detail::hooks.release_free_memory();
      size = released_size = measure_resident_size();
      release_time = now;
    }
    heap_detail::max_consumer_size =
        size <= soft_size ? heap_detail::kUnlimitedSize : hard_size - std::min(size, hard_size);
    heap_detail::pressure = size >= limited_size + kCriticalOverheadSize ? HeapPressure::kCritical
                            : size >= hard_size                          ? HeapPressure::kHigh
                                                                         : HeapPressure::kNone;
    const std::size_t distance = soft_size - std::min(size, soft_size);
    std::this_thread::sleep_for(std::chrono::milliseconds(std::clamp(
        distance / kMaxGrowthPerMillisecond, kMinSampleMilliseconds, kMaxSampleMilliseconds)));
  }
}

}  // namespace

void start_heap_monitor(std::size_t limited_size) {
  if (heap_detail::hooks.release_free_memory == nullptr) return;
  start_detached_thread([limited_size] { monitor_heap(limited_size); });
}

void check_heap_bound(std::string_view consumer_name, std::size_t consumer_size) {
  if (consumer_size <= heap_detail::max_consumer_size.load(std::memory_order_relaxed)) return;
  throw SqlException(
      {.sqlstate = sqlstate::kOutOfMemory,
       .message = "out of memory: the node is near the bound of its resident memory",
       .detail = fmt::format("This {} needs {} bytes, and the process uses over 1 GiB more than "
                             "buffer_pool and total_memory_limit.",
                             consumer_name, consumer_size),
       .hint = "Retry later, or send fewer or smaller statements at a time."});
}

}  // namespace holdfast
