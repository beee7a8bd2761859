#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace holdfast {

// Data that different threads write is this far apart. CPUs fetch cache lines in pairs.
inline constexpr std::size_t kFalseSharingSize = 128;

// A reader-writer lock for critical sections of a few microseconds that never suspend. A waiting
// writer stops new readers. All zero bytes are an unlocked latch.
class Latch {
 public:
  void lock() {
    std::uint16_t expected = 0;
    if (!state_.compare_exchange_strong(expected, kWriterBit, std::memory_order_acquire))
      wait_as_writer();
  }
  void unlock() { state_.store(0, std::memory_order_release); }

  void lock_shared() {
    std::uint16_t expected = 0;
    if (!state_.compare_exchange_strong(expected, 1, std::memory_order_acquire)) wait_as_reader();
  }
  void unlock_shared() { state_.fetch_sub(1, std::memory_order_release); }

 private:
  static constexpr std::uint16_t kWriterBit = 0x8000;  // The other bits count the readers.

  void wait_as_writer();
  void wait_as_reader();

  std::atomic<std::uint16_t> state_ = 0;
};

// For a field whose value orders nothing else, and that one thread writes while others read it.
template <typename T>
T load_relaxed(const T& field) {
  return std::atomic_ref(const_cast<T&>(field)).load(std::memory_order_relaxed);
}
template <typename T>
void store_relaxed(T& field, std::type_identity_t<T> value) {
  std::atomic_ref(field).store(value, std::memory_order_relaxed);
}

}  // namespace holdfast
