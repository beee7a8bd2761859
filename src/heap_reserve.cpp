// Takes the page faults of a growing heap on another thread, in the holdfast program. The fault of
// a fresh huge page stops a thread for up to 8 ms in a virtual machine; see
// journal/heap-reserve.md.
//
// jemalloc requests chunks of increasing size, up to kChunkSize. From the first request of that
// size, which follows about 32 MiB of smaller ones, a thread keeps a few prefaulted chunks ready.

#include <jemalloc/jemalloc.h>
#include <pthread.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "common/check.h"
#include "common/detached_thread.h"

namespace holdfast {
namespace {

constexpr std::size_t kChunkSize = std::size_t{8} << 20;
constexpr std::size_t kHugePageSize = std::size_t{2} << 20;
constexpr std::size_t kPageSize = 4096;

// Global, because jemalloc calls its hooks until the process ends.
extent_hooks_t* default_hooks = nullptr;
extent_hooks_t reserve_hooks;
std::array<std::atomic<void*>, 2> ready_chunks;
std::atomic<std::uint32_t> request_count;

// Must not allocate. jemalloc documents the parameters under arena.<i>.extent_hooks.
void* allocate_extent(extent_hooks_t* /*hooks*/, void* address, std::size_t size,
                      std::size_t alignment, bool* is_zeroed, bool* is_committed, unsigned arena) {
  void* chunk = nullptr;
  if (address == nullptr && size == kChunkSize && alignment <= kHugePageSize) {
    for (std::atomic<void*>& slot : ready_chunks) {
      if (chunk == nullptr) chunk = slot.exchange(nullptr);
    }
    ++request_count;
    request_count.notify_one();
  }
  if (chunk == nullptr) {
    return default_hooks->alloc(default_hooks, address, size, alignment, is_zeroed, is_committed,
                                arena);
  }
  *is_zeroed = *is_committed = true;
  return chunk;
}

// Returns null if the system has no memory.
void* make_prefaulted_chunk() {
  bool is_zeroed = true;
  bool is_committed = true;
  void* chunk = default_hooks->alloc(default_hooks, nullptr, kChunkSize, kHugePageSize, &is_zeroed,
                                     &is_committed, 0);
  // MADV_POPULATE_WRITE would hold the lock of the address space throughout, and so block mmap in
  // the other threads.
  for (std::size_t offset = 0; chunk != nullptr && offset < kChunkSize; offset += kPageSize) {
    static_cast<volatile char*>(chunk)[offset] = 0;
  }
  return chunk;
}

[[noreturn]] void refill_chunks() {
  pthread_setname_np(pthread_self(), "heap-reserve");
  for (std::uint32_t handled_count = 0;;) {
    request_count.wait(handled_count);
    handled_count = request_count;
    for (std::atomic<void*>& slot : ready_chunks) {
      if (slot == nullptr) slot = make_prefaulted_chunk();
    }
  }
}

[[gnu::constructor]] void start_heap_reserve() {
  std::size_t pointer_size = sizeof(void*);
  HOLDFAST_CHECK(mallctl("arena.0.extent_hooks", static_cast<void*>(&default_hooks), &pointer_size,
                         nullptr, 0) == 0);
  reserve_hooks = *default_hooks;
  reserve_hooks.alloc = allocate_extent;
  extent_hooks_t* new_hooks = &reserve_hooks;
  HOLDFAST_CHECK(mallctl("arena.0.extent_hooks", nullptr, nullptr, static_cast<void*>(&new_hooks),
                         pointer_size) == 0);
  std::size_t chunk_size = kChunkSize;
  HOLDFAST_CHECK(
      mallctl("arena.0.retain_grow_limit", nullptr, nullptr, &chunk_size, sizeof(chunk_size)) == 0);
  start_detached_thread(refill_chunks);
}

}  // namespace
}  // namespace holdfast
