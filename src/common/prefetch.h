#pragma once

#include <cstddef>

namespace holdfast {

// Starts to load the `size` bytes at `address` into the CPU cache, so that their misses overlap.
inline void prefetch_memory(const void* address, std::size_t size) {
  constexpr std::size_t kCacheLineSize = 64;
  const auto* bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset);
  }
  if (size > 0) __builtin_prefetch(bytes + size - 1);
  // GCC deletes calls to a function that only prefetches, because it has no side effect.
  asm volatile("");
}

}  // namespace holdfast
