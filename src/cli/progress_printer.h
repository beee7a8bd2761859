#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "common/event_loop.h"

namespace holdfast::cli {

// Returns a time such as "2027-01-07 13:20:51 UTC".
std::string format_wall_time(WallTime time);

// Prints the progress of a transfer to standard error, one line per second.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(std::string activity) : activity_(std::move(activity)) {}

  // `total_size` is 0 if it is unknown.
  void report_progress(std::uint64_t size, std::uint64_t total_size);
  void report_completion(std::uint64_t size) { print_line(size, size); }

 private:
  using Clock = std::chrono::steady_clock;

  void print_line(std::uint64_t size, std::uint64_t total_size);

  std::string activity_;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point print_time_ = start_time_;
};

}  // namespace holdfast::cli
