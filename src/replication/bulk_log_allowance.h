#pragma once

#include <cstdint>
#include <deque>

#include "common/event_loop.h"

namespace holdfast {

// The WAL that even a current consumer needs because of large transactions. A consumer gets a
// transaction only after its end, so the allowance outlasts that by the time to read it.
class BulkLogAllowance {
 public:
  // `written_size` is TransactionTable::get_written_size(). `now` never decreases.
  void add_sample(std::uint64_t written_size, TimePoint now);
  [[nodiscard]] std::uint64_t get_size() const {
    return samples_.empty() ? 0 : samples_.front().log_size;
  }

 private:
  struct Sample {
    std::uint64_t log_size;
    TimePoint expiry_time;
  };

  std::deque<Sample> samples_;  // The sizes descend, and the times ascend.
};

}  // namespace holdfast
