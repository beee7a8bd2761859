#include "io/job_pool.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

namespace holdfast {
namespace {

TEST(JobPoolTest, LongJobsDoNotBlockALaterOne) {
  std::latch release(1);
  std::promise<void> completion;
  JobPool pool;
  for (int count = 0; count < 10; ++count) pool.start_job([&] { release.wait(); });
  pool.start_job([&] { completion.set_value(); });
  EXPECT_EQ(completion.get_future().wait_for(std::chrono::seconds(30)), std::future_status::ready);
  release.count_down();
}

}  // namespace
}  // namespace holdfast
