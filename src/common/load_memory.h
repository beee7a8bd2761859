#pragma once

#include <cstddef>

#include "common/prefetch.h"

namespace holdfast {

// Like prefetch_memory(), for more cache lines than the processor's queue of misses holds. That
// drops further prefetches, but no loads. The memory must be mapped; other threads may change it.
inline void load_memory(const void* address, std::size_t size) {
#ifdef __x86_64__
  constexpr std::size_t kCacheLineSize = 64;
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize)
    asm volatile("cmpb $0, (%0)" : : "r"(static_cast<const char*>(address) + offset) : "cc");
#else
  prefetch_memory(address, size);
#endif
}

}  // namespace holdfast
