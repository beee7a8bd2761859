#include "io/send_thread.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/socket.h>

#include "io/file_descriptor.h"

namespace holdfast {
namespace {

using Clock = std::chrono::steady_clock;

// Confines this thread, and the threads that it starts, to its current core.
void pin_to_current_core() {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(sched_getcpu(), &cores);
  ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
}

// On a shared core, the send thread's polling period ends while the caller runs. A busy event loop
// does not take a call back, so the thread must make each call that it has accepted.
TEST(SendThreadTest, MakesACallThatStartsAtTheEndOfItsPollingPeriod) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  const FileDescriptor sender(descriptors[0]);
  const FileDescriptor receiver(descriptors[1]);
  const SendCall call{sender.get_value(), "x"};

  std::jthread([&] {
    pin_to_current_core();
    SendThread thread;
    for (int call_count = 0; call_count < 40; ++call_count) {
      const Clock::time_point busy_end_time = Clock::now() + std::chrono::milliseconds(3);
      while (Clock::now() < busy_end_time) {
      }
      SendThread::Slot* slot = nullptr;
      while (slot == nullptr) slot = thread.start_call(call);
      const Clock::time_point deadline = Clock::now() + std::chrono::seconds(10);
      while (!slot->is_finished() && Clock::now() < deadline) sched_yield();
      ASSERT_TRUE(slot->is_finished());
      EXPECT_EQ(slot->finish_call(), 1);
    }
  }).join();
}

}  // namespace
}  // namespace holdfast
