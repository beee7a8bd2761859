#include "common/latch.h"

#include <boost/smart_ptr/detail/sp_thread_pause.hpp>
#include <chrono>
#include <thread>

namespace holdfast {
namespace {

// About 20 microseconds. A holder that takes longer has lost its core, and may need this one.
constexpr int kMaxSpinCount = 1000;

template <typename Predicate>
void spin_until(Predicate is_satisfied) {
  for (int spin_count = 0; !is_satisfied();) {
    if (spin_count < kMaxSpinCount) {
      ++spin_count;
      boost::detail::sp_thread_pause();
    } else {
      std::this_thread::sleep_for(std::chrono::microseconds(1));
    }
  }
}

}  // namespace

void Latch::wait_as_writer() {
  spin_until([this] {
    return (state_.fetch_or(kWriterBit, std::memory_order_acquire) & kWriterBit) == 0;
  });
  spin_until([this] { return state_.load(std::memory_order_acquire) == kWriterBit; });
}

void Latch::wait_as_reader() {
  spin_until([this] {
    std::uint16_t state = state_.load(std::memory_order_relaxed);
    return (state & kWriterBit) == 0 &&
           state_.compare_exchange_weak(state, state + 1, std::memory_order_acquire);
  });
}

}  // namespace holdfast
