#pragma once

// A bound on the resident memory of a node, for the consumers that MemoryBudget does not count or
// underestimates. As the process nears it, the size from which a consumer is refused falls, so the
// largest one fails first. Many small ones are held back by the levels of HeapPressure.

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <string_view>

namespace holdfast {

// What the bound needs of the allocator. A program without these hooks has no bound.
struct AllocatorHooks {
  // Returns the bytes that the calling thread has allocated, minus those that it has freed.
  std::int64_t (*get_thread_balance)() = nullptr;
  // Returns freed memory to the system.
  void (*release_free_memory)() = nullptr;
};

// Each level includes the measures of the earlier ones.
enum class HeapPressure : std::uint8_t {
  kNone,
  kHigh,      // All but small consumers are refused. New transactions start at a limited rate.
  kCritical,  // No statement may wait for a lock or sleep, and the smallest alone may run.
};

namespace heap_detail {
inline std::atomic<HeapPressure> pressure = HeapPressure::kNone;
inline constexpr std::size_t kUnlimitedSize = std::numeric_limits<std::size_t>::max();
inline std::atomic<std::size_t> max_consumer_size = kUnlimitedSize;
inline AllocatorHooks hooks;
}  // namespace heap_detail

// Must be called before any thread runs a task.
inline void set_allocator_hooks(const AllocatorHooks& hooks) { heap_detail::hooks = hooks; }

inline std::int64_t get_thread_heap_balance() {
  const auto get_balance = heap_detail::hooks.get_thread_balance;
  return get_balance == nullptr ? 0 : get_balance();
}

// Starts a thread that watches the process until it ends. `limited_size` is the memory that options
// limit; the bound is 2 GiB above it.
void start_heap_monitor(std::size_t limited_size);

inline bool is_near_heap_bound() {
  return heap_detail::max_consumer_size.load(std::memory_order_relaxed) !=
         heap_detail::kUnlimitedSize;
}

inline HeapPressure get_heap_pressure() {
  return heap_detail::pressure.load(std::memory_order_relaxed);
}

// Throws 53200 if a consumer of `consumer_size` bytes is too large for the memory that remains.
// `consumer_name`, such as "statement", appears in the error.
void check_heap_bound(std::string_view consumer_name, std::size_t consumer_size);

}  // namespace holdfast
