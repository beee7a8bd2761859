// The child shares the thread-local storage of its parent. So it makes only raw system calls, and
// this file is compiled without sanitizers.

#include "io/address_space_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstddef>
#include <cstdint>
#include <system_error>

// glibc's other name for clone(), which ThreadSanitizer would intercept and take for a fork.
// NOLINTNEXTLINE(clang-diagnostic-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace holdfast {
namespace {

struct HolderMemory {
  alignas(64) std::array<std::byte, std::size_t{64} << 10> stack;
  // Nothing is written to the pipe. Its write end stays open until the parent exits.
  std::array<int, 2> pipe_descriptors;
};

int wait_for_parent_exit(void* argument) {
  syscall(SYS_prctl, PR_SET_NAME, "holdfast-memory");
  syscall(SYS_dup3, static_cast<HolderMemory*>(argument)->pipe_descriptors[0], STDIN_FILENO, 0);
  if (syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) != 0) return 1;
  char byte = 0;
  syscall(SYS_read, STDIN_FILENO, &byte, 1);
  return 0;
}

std::uint64_t exchange_signal_mask(std::uint64_t mask) {
  std::uint64_t previous_mask = 0;
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &mask, &previous_mask, sizeof(mask));
  return previous_mask;
}

}  // namespace

void start_address_space_holder() {
  static HolderMemory memory;
  if (pipe2(memory.pipe_descriptors.data(), O_CLOEXEC) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create a pipe");
  }
  // The child inherits the mask, and so never runs a signal handler.
  const std::uint64_t mask = exchange_signal_mask(~std::uint64_t{0});
  const int pid = __clone(wait_for_parent_exit, memory.stack.data() + memory.stack.size(),
                          CLONE_VM | SIGCHLD, &memory);
  exchange_signal_mask(mask);
  if (pid < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start a child process");
  }
}

}  // namespace holdfast
