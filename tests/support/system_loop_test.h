#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <functional>

#include "common/scheduler.h"
#include "io/system_event_loop.h"

namespace holdfast {

// A fixture with a real event loop, a scheduler and a temporary directory.
class SystemLoopTest : public testing::Test {
 protected:
  SystemLoopTest() {
    std::string path = testing::TempDir() + "holdfast-test-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) throw_system_error("cannot create " + path);
    directory = path;
  }
  ~SystemLoopTest() override { std::filesystem::remove_all(directory); }

  // Runs the loop until `is_satisfied` returns true. Throws if that takes a minute.
  void run_until(const std::function<bool()>& is_satisfied) {
    const TimePoint deadline = loop.get_time() + std::chrono::minutes(1);
    Timer poll_timer(loop, [this] { loop.request_stop(); });
    while (!is_satisfied()) {
      if (loop.get_time() > deadline) throw std::runtime_error("run_until timed out");
      poll_timer.start_after(std::chrono::milliseconds(1));
      loop.run_until_stopped();
    }
  }

  void run_task(std::function<void()> body) {
    const Task task = scheduler.start_task(std::move(body));
    run_until([&] { return !task.is_active(); });
  }

  std::filesystem::path directory;
  SystemEventLoop loop;
  Scheduler scheduler{loop,
                      [](const std::exception_ptr& failure) { std::rethrow_exception(failure); }};
};

}  // namespace holdfast
