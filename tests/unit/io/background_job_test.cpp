#include "common/background_job.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/sql_error.h"
#include "support/system_loop_test.h"

namespace holdfast {
namespace {

class BackgroundJobTest : public SystemLoopTest {};

TEST_F(BackgroundJobTest, ReturnsAResultOrAnExceptionUnderTheLabelOfItsTask) {
  run_task([&] {
    constexpr TaskLabel kLabel = {'a'};
    scheduler.set_task_label(kLabel);
    EXPECT_EQ(
        compute_in_background(scheduler, [](const auto&) { return *get_running_task_label(); }),
        kLabel);
    const auto throw_error = [](const auto&) -> int { throw_unsupported("this job"); };
    EXPECT_THROW(compute_in_background(scheduler, throw_error), SqlException);
  });
  EXPECT_EQ(get_running_task_label(), nullptr);
}

TEST_F(BackgroundJobTest, LetsTheLoopRunAndOutlivesItsTask) {
  std::atomic<bool> has_started = false;
  std::atomic<bool> has_finished = false;
  Task task = scheduler.start_task([&] {
    compute_in_background(scheduler, [&](const std::atomic<bool>& is_abandoned) {
      has_started = true;
      while (!is_abandoned) std::this_thread::yield();
      return has_finished = true;
    });
  });
  run_until([&] { return has_started.load(); });
  EXPECT_FALSE(has_finished);
  task = {};
  run_until([&] { return has_finished.load(); });
}

}  // namespace
}  // namespace holdfast
