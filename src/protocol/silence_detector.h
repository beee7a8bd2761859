#pragma once

#include <utility>

#include "common/network.h"

namespace holdfast {

// Measures a peer's silence in heartbeat intervals rather than in elapsed time, so that a pause of
// this process does not make a live peer look dead.
class SilenceDetector {
 public:
  // Call once per `interval`. Returns for how long nothing has arrived on `connection`.
  Duration measure_silence(const Connection& connection, Duration interval) {
    const TimePoint receive_time = connection.get_last_receive_time();
    const bool is_silent = std::exchange(last_receive_time_, receive_time) == receive_time;
    silence_ = is_silent ? silence_ + interval : Duration::zero();
    return silence_;
  }

 private:
  TimePoint last_receive_time_;
  Duration silence_{};
};

}  // namespace holdfast
