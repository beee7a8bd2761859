#include "common/fiber.h"

#include <sanitizer/asan_interface.h>
#include <sanitizer/tsan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <exception>
#include <new>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <utility>
#include <vector>

#include "common/check.h"
#include "common/sql_error.h"

#if defined(__SANITIZE_ADDRESS__) || __has_feature(address_sanitizer)
#define HOLDFAST_HAS_ADDRESS_SANITIZER
#endif
#if defined(__SANITIZE_THREAD__) || __has_feature(thread_sanitizer)
#define HOLDFAST_HAS_THREAD_SANITIZER
#endif

namespace holdfast {
namespace {

constexpr std::size_t kGuardSize = std::size_t{64} << 10;
// Planning takes about 6 KB for each of the 1,024 query levels that a statement may have. Only the
// touched pages take memory. The size is no multiple of 2 MiB, so that a guard shares its page
// table with the top of the stack below it.
#ifdef HOLDFAST_HAS_ADDRESS_SANITIZER
constexpr std::size_t kStackSize = std::size_t{64} << 20;
#else
constexpr std::size_t kStackSize = (std::size_t{8} << 20) + kGuardSize;
#endif
// Room for library calls and exception unwinding below the last check_stack_depth().
constexpr std::size_t kStackReserve = kStackSize / 16;
// MADV_GUARD_INSTALL, from Linux 6.13. Unlike mprotect, it neither splits a mapping nor stops the
// other threads' calls.
constexpr int kInstallGuardAdvice = 102;
// With mprotect, a stack takes two of the process's 65,530 memory mappings; unguarded ones merge.
// Further stacks have their guard only while they run.
constexpr std::size_t kMaxGuardedStackCount = 16384;
// Idle stacks beyond this count are unmapped, but only one in each interval: munmap interrupts the
// other threads' cores, and a backlog soon needs the stack again (journal/separate-machines.md).
constexpr std::size_t kRetainedStackCount = 1024;
constexpr std::chrono::milliseconds kUnmapInterval{5};
// An idle stack keeps its touched pages down to this depth. A thread keeps the second size of the
// deeper ones of all its stacks, for statements that reach them regularly.
constexpr std::size_t kShallowSize = std::size_t{64} << 10;
constexpr std::size_t kMaxRetainedDeepSize = std::size_t{16} << 20;
// Under RLIMIT_AS or strict overcommit, stacks leave this much address space to the heap.
constexpr std::size_t kHeapHeadroomSize = std::size_t{256} << 20;
// Each mmap locks the address space against all threads (journal/lock-queues.md).
constexpr std::size_t kMaxStackCountPerMapping = 64;

std::atomic<std::size_t> process_stack_count = 0;
// Counts the failures to map a stack. Each makes the other threads unmap their surplus.
std::atomic<std::uint64_t> shortage_count = 0;

void* map_memory(std::size_t size) {
  return mmap(nullptr, size, PROT_READ | PROT_WRITE,
              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
}

bool has_heap_headroom(std::size_t new_stack_count) {
  const std::size_t size = kHeapHeadroomSize + new_stack_count * kStackSize;
  void* const address = map_memory(size);
  return address != MAP_FAILED && munmap(address, size) == 0;
}

// Reuses stacks in LIFO order, so that a short request runs on memory that is in the CPU cache.
class StackPool {
 public:
  ~StackPool() { trim_idle_stacks(0); }

  std::byte* allocate_stack(std::size_t size) {
    if (size == kStackSize && !idle_stacks_.empty()) {
      std::byte* stack = idle_stacks_.back();
      idle_stacks_.pop_back();
      return stack;
    }
    std::byte* const stack = map_stacks(size, 1);
    if (stack == nullptr) throw std::bad_alloc();
    return stack;
  }

  std::size_t prepare_idle_stacks(std::size_t min_count) {
    const std::uint64_t count = shortage_count.load(std::memory_order_relaxed);
    if (std::exchange(observed_shortage_count_, count) != count) trim_idle_stacks(min_count);
    while (idle_stacks_.size() < min_count) {
      const auto batch_count =
          std::clamp<std::size_t>(stack_count_ / 4, 1, kMaxStackCountPerMapping);
      if (has_heap_headroom(batch_count) && add_idle_stacks(batch_count)) continue;
      if ((stack_count_ >= min_count && !has_heap_headroom(0)) || !add_idle_stacks(1)) break;
    }
    if (idle_stacks_.size() < min_count) ++shortage_count;
    return idle_stacks_.size();
  }

  void release_stack(std::byte* stack, std::size_t size) {
    ASAN_UNPOISON_MEMORY_REGION(stack + size - kGuardSize, kGuardSize);
    if (size != kStackSize) return unmap_stack(stack, size);
    if (deep_size_ > kMaxRetainedDeepSize && forget_depth(stack))
      madvise(stack + kGuardSize, kStackSize - kGuardSize - kShallowSize, MADV_DONTNEED);
    idle_stacks_.push_back(stack);
    if (idle_stacks_.size() <= kRetainedStackCount) return;
    const auto now = std::chrono::steady_clock::now();
    if (now < next_unmap_time_) return;
    next_unmap_time_ = now + kUnmapInterval;
    trim_idle_stacks(idle_stacks_.size() - 1);
  }

  // `deep_size` is how far `stack` is in use beyond kShallowSize.
  void record_depth(const std::byte* stack, std::size_t deep_size) {
    std::size_t& max_size = deep_sizes_[stack];
    if (deep_size > max_size) deep_size_ += deep_size - std::exchange(max_size, deep_size);
  }

  [[nodiscard]] bool has_guard(const std::byte* stack) const {
    return unguarded_stacks_.empty() || !unguarded_stacks_.contains(stack);
  }

 private:
  // Returns whether `stack` had been used beyond kShallowSize.
  bool forget_depth(const std::byte* stack) {
    const auto entry = deep_sizes_.extract(stack);
    if (entry) deep_size_ -= entry.mapped();
    return !entry.empty();
  }

  bool add_idle_stacks(std::size_t count) {
    std::byte* const stacks = map_stacks(kStackSize, count);
    for (std::size_t index = 0; stacks != nullptr && index < count; ++index)
      idle_stacks_.push_back(stacks + index * kStackSize);
    return stacks != nullptr;
  }

  std::byte* map_stacks(std::size_t size, std::size_t count) {
    void* const mapping = map_memory(size * count);
    if (mapping == MAP_FAILED) return nullptr;
    madvise(mapping, size * count, MADV_NOHUGEPAGE);
    auto* const stacks = static_cast<std::byte*>(mapping);
    for (std::byte* stack = stacks; stack != stacks + size * count; stack += size) {
      ++stack_count_;
      const bool can_split_mapping = ++process_stack_count <= kMaxGuardedStackCount;
      if (madvise(stack, kGuardSize, kInstallGuardAdvice) != 0 &&
          (!can_split_mapping || mprotect(stack, kGuardSize, PROT_NONE) != 0)) {
        unguarded_stacks_.insert(stack);
      }
    }
    return stacks;
  }

  void unmap_stack(std::byte* stack, std::size_t size) {
    munmap(stack, size);
    forget_depth(stack);
    unguarded_stacks_.erase(stack);
    --stack_count_;
    --process_stack_count;
  }

  void trim_idle_stacks(std::size_t max_count) {
    for (; idle_stacks_.size() > max_count; idle_stacks_.pop_back())
      unmap_stack(idle_stacks_.back(), kStackSize);
  }

  std::vector<std::byte*> idle_stacks_;
  std::unordered_set<const std::byte*> unguarded_stacks_;
  std::unordered_map<const std::byte*, std::size_t> deep_sizes_;
  std::size_t deep_size_ = 0;  // The sum of those.
  std::size_t stack_count_ = 0;
  std::uint64_t observed_shortage_count_ = shortage_count;
  std::chrono::steady_clock::time_point next_unmap_time_;
};

// Fiber owns the stack, so Boost.Context must not free it.
struct BorrowedStack {
  void deallocate(boost::context::stack_context&) {}
};

thread_local StackPool stack_pool;
thread_local const std::byte* current_stack_limit = nullptr;

}  // namespace

Fiber::Fiber(std::function<void()> body, std::size_t extra_stack_size)
    : body_(std::move(body)),
      stack_size_(kStackSize + (extra_stack_size + kGuardSize - 1) / kGuardSize * kGuardSize) {}

Fiber::~Fiber() {
  HOLDFAST_CHECK(!fiber_context_);
#ifdef HOLDFAST_HAS_THREAD_SANITIZER
  if (sanitizer_fiber_ != nullptr) __tsan_destroy_fiber(sanitizer_fiber_);
#endif
}

void Fiber::create_context() {
  stack_ = stack_pool.allocate_stack(stack_size_);
  has_permanent_guard_ = stack_pool.has_guard(stack_);
  boost::context::stack_context stack{.size = stack_size_, .sp = stack_ + stack_size_};
  fiber_context_ = boost::context::fiber(std::allocator_arg,
                                         boost::context::preallocated(stack.sp, stack.size, stack),
                                         BorrowedStack{}, [this](boost::context::fiber&& caller) {
                                           caller_context_ = std::move(caller);
                                           announce_entry();
                                           body_();
                                           announce_exit(nullptr);
                                           return std::move(caller_context_);
                                         });
}

void Fiber::resume() {
#ifdef HOLDFAST_HAS_THREAD_SANITIZER
  // The switch precedes create_context(), which enters functions on the new stack that never
  // return and would otherwise stay on the caller's shadow call stack.
  void* const caller_fiber = __tsan_get_current_fiber();
  if (sanitizer_fiber_ == nullptr) sanitizer_fiber_ = __tsan_create_fiber(0);
  __tsan_switch_to_fiber(sanitizer_fiber_, 0);
#endif
  if (!has_started()) create_context();
  if (!has_permanent_guard_) [[unlikely]]
    mprotect(stack_, kGuardSize, PROT_NONE);
  const std::byte* caller_limit = std::exchange(current_stack_limit, stack_ + kStackReserve);
#ifdef HOLDFAST_HAS_ADDRESS_SANITIZER
  void* caller_fake_stack = nullptr;
  __sanitizer_start_switch_fiber(&caller_fake_stack, stack_, stack_size_);
#endif
  fiber_context_ = std::move(fiber_context_).resume();
#ifdef HOLDFAST_HAS_ADDRESS_SANITIZER
  __sanitizer_finish_switch_fiber(caller_fake_stack, nullptr, nullptr);
#endif
#ifdef HOLDFAST_HAS_THREAD_SANITIZER
  __tsan_switch_to_fiber(caller_fiber, 0);
#endif
  current_stack_limit = caller_limit;
  if (!has_permanent_guard_) [[unlikely]]
    mprotect(stack_, kGuardSize, PROT_READ | PROT_WRITE);
  // The owner may keep a finished fiber for long, as an idle session does.
  if (has_finished()) stack_pool.release_stack(stack_, stack_size_);
}

void Fiber::suspend() {
  announce_exit(&fake_stack_);
  caller_context_ = std::move(caller_context_).resume();
  announce_entry();
}

void Fiber::announce_entry() {
#ifdef HOLDFAST_HAS_ADDRESS_SANITIZER
  __sanitizer_finish_switch_fiber(fake_stack_, &caller_stack_, &caller_stack_size_);
#endif
}

void Fiber::announce_exit([[maybe_unused]] void** fake_stack) {
#ifdef HOLDFAST_HAS_ADDRESS_SANITIZER
  __sanitizer_start_switch_fiber(fake_stack, caller_stack_, caller_stack_size_);
#endif
}

std::size_t prepare_idle_stacks(std::size_t min_count) {
  return stack_pool.prepare_idle_stacks(min_count);
}

void call_with_extra_stack(std::size_t extra_stack_size, const std::function<void()>& function) {
  std::exception_ptr exception;
  Fiber fiber(
      [&] {
        try {
          function();
        } catch (...) {
          exception = std::current_exception();
        }
      },
      extra_stack_size);
  try {
    fiber.resume();
  } catch (const std::bad_alloc&) {
    throw_sql_error(
        sqlstate::kOutOfMemory,
        "could not map a stack of " + std::to_string(kStackSize + extra_stack_size) + " bytes");
  }
  if (exception) std::rethrow_exception(exception);
}

void check_stack_depth() {
  constexpr std::size_t kDeepRegionSize = kStackSize - kStackReserve - kShallowSize;
  const auto frame = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
  const auto limit = reinterpret_cast<std::uintptr_t>(current_stack_limit);
  if (frame >= limit + kDeepRegionSize || current_stack_limit == nullptr) [[likely]]
    return;
  stack_pool.record_depth(current_stack_limit - kStackReserve, limit + kDeepRegionSize - frame);
  if (frame < limit) {
    throw SqlException({.sqlstate = sqlstate::kStatementTooComplex,
                        .message = "stack depth limit exceeded",
                        .hint = "Reduce the nesting of the statement or value."});
  }
}

}  // namespace holdfast
