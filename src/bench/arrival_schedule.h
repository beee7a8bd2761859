#pragma once

#include <cstdint>
#include <random>

#include "common/event_loop.h"

namespace holdfast::bench {

// The times of a Poisson process. They depend only on the arguments, never on the server's speed.
class ArrivalSchedule {
 public:
  ArrivalSchedule(TimePoint start_time, double arrivals_per_second, std::uint64_t seed)
      : start_time_(start_time), intervals_(arrivals_per_second), random_(seed) {
    advance_to_next_arrival();
  }

  [[nodiscard]] TimePoint get_next_time() const {
    return start_time_ + std::chrono::duration_cast<Duration>(offset_);
  }
  void advance_to_next_arrival() { offset_ += std::chrono::duration<double>(intervals_(random_)); }

  // Consumes the arrivals that it counts.
  std::uint64_t count_arrivals_before(TimePoint end_time) {
    std::uint64_t arrival_count = 0;
    for (; get_next_time() < end_time; advance_to_next_arrival()) ++arrival_count;
    return arrival_count;
  }

 private:
  TimePoint start_time_;
  std::chrono::duration<double> offset_{};
  std::exponential_distribution<double> intervals_;
  std::mt19937_64 random_;
};

}  // namespace holdfast::bench
