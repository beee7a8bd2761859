#include "common/fiber.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sanitizer/asan_interface.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <fstream>
#include <string>

namespace holdfast {
namespace {

// Makes madvise() fail, as MADV_GUARD_INSTALL does before Linux 6.13.
bool disable_madvise() {
  std::array<sock_filter, 4> instructions = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

// Returns whether an inaccessible mapping lies within a stack's size below the caller's frame.
bool has_guard_below_frame() {
  constexpr std::uintptr_t kMaxDistance = std::uintptr_t{8} << 20;
  const auto frame = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    const std::uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    if (end < frame && frame - end <= kMaxDistance && line.find(" ---p ") != std::string::npos)
      return true;
  }
  return false;
}

TEST(FiberTest, StackBeyondTheLimitOfMappingsHasAGuardWhileItRuns) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__) || \
    __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "a sanitizer changes the stacks and the address space";
#endif
  const auto run_fiber = [] {
    constexpr std::size_t kStackCount = 17'000;
    if (!disable_madvise() || prepare_idle_stacks(kStackCount) < kStackCount) _exit(2);
    bool has_guard = false;
    Fiber([&] { has_guard = has_guard_below_frame(); }).resume();
    _exit(has_guard ? 0 : 1);
  };
  EXPECT_EXIT(run_fiber(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace holdfast
