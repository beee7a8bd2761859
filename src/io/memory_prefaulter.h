#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <span>

#include "io/blocking_call_pool.h"

namespace holdfast {

// Takes the page faults of fresh memory on other threads. Must outlive its callers.
class MemoryPrefaulter {
 public:
  MemoryPrefaulter(SystemEventLoop& loop, Scheduler& scheduler)
      : pool_(loop, scheduler, "prefault", 2) {}

  // Does not change the content of the page-aligned `memory`. If it fails, the first access takes
  // the fault instead. Suspends.
  void prefault_memory(std::span<std::byte> memory) {
    pool_.run_call([memory] { madvise(memory.data(), memory.size(), MADV_POPULATE_WRITE); });
  }

 private:
  BlockingCallPool pool_;
};

}  // namespace holdfast
