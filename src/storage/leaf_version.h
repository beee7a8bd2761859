#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

namespace holdfast::storage {

// A sequence lock for one writer. A reader writes nothing, may see a partly changed leaf, and must
// discard what it has read unless is_unchanged() holds afterwards. All zero bytes are unlocked.
class LeafVersion {
 public:
  void lock() {
    number_.store(number_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_release);
  }
  void unlock() {
    number_.store(number_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }

  // Waits for the writer, and returns the argument for is_unchanged().
  [[nodiscard]] std::uint32_t begin_read() const {
    constexpr int kMaxSpinCount = 10'000;
    for (std::int64_t spin_count = 0;; ++spin_count) {
      if (const std::uint32_t number = number_.load(std::memory_order_acquire); number % 2 == 0)
        return number;
      if (spin_count > kMaxSpinCount) std::this_thread::yield();
    }
  }
  [[nodiscard]] bool is_unchanged(std::uint32_t number) const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return number_.load(std::memory_order_relaxed) == number;
  }

 private:
  std::atomic<std::uint32_t> number_ = 0;  // Odd during a change.
};

}  // namespace holdfast::storage
