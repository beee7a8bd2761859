#pragma once

#include <boost/context/fiber.hpp>
#include <cstddef>
#include <functional>

namespace holdfast {

// A function with its own stack, which can suspend at any call depth.
class Fiber {
 public:
  // `body` must not throw. It starts at the first resume().
  // With `extra_stack_size`, the stack is that much larger than usual and is not reused.
  explicit Fiber(std::function<void()> body, std::size_t extra_stack_size = 0);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  // Precondition: the fiber has finished or has never been resumed.
  ~Fiber();

  // Runs the fiber until it suspends or finishes.
  void resume();
  // Returns control to the caller of resume(). Called on the fiber.
  void suspend();

  [[nodiscard]] bool has_started() const { return stack_ != nullptr; }
  [[nodiscard]] bool has_finished() const { return has_started() && !fiber_context_; }

 private:
  void create_context();
  void announce_entry();
  void announce_exit(void** fake_stack);

  std::function<void()> body_;
  std::size_t stack_size_;
  std::byte* stack_ = nullptr;  // Lowest address.
  bool has_permanent_guard_ = true;
  boost::context::fiber fiber_context_;
  boost::context::fiber caller_context_;

  // Used only in sanitizer builds.
  [[maybe_unused]] void* sanitizer_fiber_ = nullptr;
  [[maybe_unused]] void* fake_stack_ = nullptr;
  [[maybe_unused]] const void* caller_stack_ = nullptr;
  [[maybe_unused]] std::size_t caller_stack_size_ = 0;
};

// Maps stacks until the calling thread has `min_count` idle ones, as far as the process's limits
// allow. Returns the number of idle stacks: that many fibers can start without std::bad_alloc.
std::size_t prepare_idle_stacks(std::size_t min_count);

// Calls `function`, which must not suspend, on a stack of its own. For a library that recurses
// without checking its depth. Only the touched pages take memory. Throws 53200 if mapping fails.
void call_with_extra_stack(std::size_t extra_stack_size, const std::function<void()>& function);

// Throws SQLSTATE 54001 if the calling fiber's stack is nearly full. Every recursion whose depth
// depends on client input calls this at each level. Has no effect outside a fiber.
void check_stack_depth();

}  // namespace holdfast
