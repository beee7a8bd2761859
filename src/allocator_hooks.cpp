// Connects common/heap_limit.h and common/allocator_threads.h to jemalloc, in the holdfast program.

#include <jemalloc/jemalloc.h>

#include <cstdint>

#include "common/allocator_threads.h"
#include "common/check.h"
#include "common/heap_limit.h"

namespace holdfast {
namespace {

const std::uint64_t* find_thread_counter(const char* name) {
  std::uint64_t* counter = nullptr;
  std::size_t size = sizeof(void*);
  HOLDFAST_CHECK(mallctl(name, static_cast<void*>(&counter), &size, nullptr, 0) == 0);
  return counter;
}

std::int64_t get_thread_balance() {
  thread_local const std::uint64_t* allocated_size = find_thread_counter("thread.allocatedp");
  thread_local const std::uint64_t* freed_size = find_thread_counter("thread.deallocatedp");
  return static_cast<std::int64_t>(*allocated_size - *freed_size);
}

void release_free_memory() { mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0); }

// Without its thread, jemalloc returns free memory in the threads that allocate.
void set_background_thread_enabled(bool is_enabled) {
  mallctl("background_thread", nullptr, nullptr, &is_enabled, sizeof(is_enabled));
}

[[gnu::constructor]] void install_allocator_hooks() {
  set_allocator_hooks({get_thread_balance, release_free_memory});
  set_allocator_threads_enabled = set_background_thread_enabled;
}

}  // namespace
}  // namespace holdfast
