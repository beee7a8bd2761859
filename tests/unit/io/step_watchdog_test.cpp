#include "io/step_watchdog.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

#include "io/crash_handler.h"
#include "io/notice_thread.h"
#include "io/system_worker_thread.h"
#include "io/tcp_network.h"
#include "support/system_loop_test.h"

namespace holdfast {
namespace {

using namespace std::chrono_literals;

class StepWatchdogTest : public SystemLoopTest {
 protected:
  StepWatchdogTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    sender = FileDescriptor(descriptors[0]);
    receiver = FileDescriptor(descriptors[1]);
  }

  void enable_notices() {
    notices.emplace(loop, std::make_unique<TcpSocket>(loop, std::move(sender)), SocketHandlers{});
  }

  std::string read_notices() const {
    std::string bytes(std::size_t{64} << 10, '\0');
    bytes.resize(std::max<ssize_t>(recv(receiver.get_value(), bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }

  FileDescriptor sender;
  FileDescriptor receiver;
  std::optional<NoticeSocket> notices;
};

TEST_F(StepWatchdogTest, ReportsAStepThatUsesCpuTime) {
  enable_notices();
  const StepWatchdog watchdog(loop, loop, 1ms, 1h);
  std::string bytes;
  run_task([&] {
    while (bytes.empty()) bytes = read_notices();
  });
  EXPECT_TRUE(bytes.starts_with(encode_notice(BusyNotice{})));
}

TEST_F(StepWatchdogTest, ReportsAWorkersStepWhileTheWriteThreadWaitsForIt) {
  enable_notices();
  SystemWorkerThread worker(loop, "worker", 1ms, 1h);
  std::string bytes;
  worker.run_blocking([&] {
    while (bytes.empty()) bytes = read_notices();
  });
  EXPECT_TRUE(bytes.starts_with(encode_notice(BusyNotice{})));
}

TEST_F(StepWatchdogTest, KeepsTheNoticeThreadAfterTheLastSocketCloses) {
  enable_notices();
  const std::weak_ptr<NoticeThread> notice_thread = NoticeThread::get_instance();
  {
    const StepWatchdog watchdog(loop, loop, 1ms, 1h);
    notices.reset();
    EXPECT_FALSE(notice_thread.expired());
  }
  EXPECT_TRUE(notice_thread.expired());
}

TEST_F(StepWatchdogTest, AbortsAndNamesATaskThatNeverYields) {
  constexpr TaskLabel kLabel = {'s', 't', 'u', 'c', 'k'};
  const auto run_endless_task = [&] {
    enable_notices();
    install_crash_handler();
    const StepWatchdog watchdog(loop, loop, 1ms, 20ms);
    run_task([&] {
      scheduler.set_task_label(kLabel);
      while (loop.get_time() < TimePoint::max()) continue;
    });
  };
  EXPECT_EXIT(run_endless_task(), ::testing::KilledBySignal(SIGABRT), "blocked the event loop");
  EXPECT_TRUE(read_notices().ends_with(encode_notice(CrashNotice{kLabel})));
}

TEST_F(StepWatchdogTest, UncaughtExceptionNamesItsTask) {
  constexpr TaskLabel kLabel = {'t', 'h', 'r', 'o', 'w'};
  const auto run_throwing_task = [&] {
    enable_notices();
    install_crash_handler();
    Scheduler worker_scheduler(loop, abort_with_exception);
    const Task task = worker_scheduler.start_task([&] {
      worker_scheduler.set_task_label(kLabel);
      throw std::logic_error("no handler expects this");
    });
    loop.run_until_stopped();
  };
  EXPECT_EXIT(run_throwing_task(), ::testing::KilledBySignal(SIGABRT), "no handler expects this");
  EXPECT_TRUE(read_notices().ends_with(encode_notice(CrashNotice{kLabel})));
}

}  // namespace
}  // namespace holdfast
