#include "common/large_strings.h"

#include <absl/cleanup/cleanup.h>

#include <memory>
#include <mutex>
#include <vector>

#include "common/scheduler.h"

namespace holdfast {
namespace {

thread_local int prefaulting_task_count = 0;

}  // namespace

bool is_prefaulting_heap() { return prefaulting_task_count > 0; }

void prefault_heap(Scheduler& scheduler, std::size_t size, std::size_t copy_count) {
  constexpr std::size_t kMinSize = std::size_t{2} << 20;
  constexpr std::size_t kPageSize = 4096;
  if (size < kMinSize) return;
  ++prefaulting_task_count;
  const absl::Cleanup decrement_count = [] { --prefaulting_task_count; };
  // The allocator keeps the freed blocks for all threads; see allocator_options.cpp.
  scheduler.run_job(
      [block_size = size + kFragmentSize, copy_count](const auto& /*is_abandoned*/) {
        // The blocks are outside the memory budget, so only one job has any.
        static std::mutex mutex;
        const std::lock_guard lock(mutex);
        std::vector<std::unique_ptr<char[]>> blocks(copy_count);
        for (std::unique_ptr<char[]>& block : blocks) {
          block = std::make_unique_for_overwrite<char[]>(block_size);
          volatile char* const bytes = block.get();
          for (std::size_t offset = 0; offset < block_size; offset += kPageSize) bytes[offset] = 0;
        }
      },
      {});
}

}  // namespace holdfast
