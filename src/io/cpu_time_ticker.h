#pragma once

#include <ctime>

namespace holdfast {

// While it exists, a signal calls request_clock_check() on the constructing thread at each kernel
// tick (1 to 10 ms) in which that thread runs. A sleeping thread gets no signal.
class CpuTimeTicker {
 public:
  CpuTimeTicker();
  CpuTimeTicker(const CpuTimeTicker&) = delete;
  CpuTimeTicker& operator=(const CpuTimeTicker&) = delete;
  ~CpuTimeTicker();

 private:
  timer_t timer_{};
};

}  // namespace holdfast
