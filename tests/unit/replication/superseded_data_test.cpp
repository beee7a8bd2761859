#include "replication/superseded_data.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/simulated_disk.h"
#include "support/virtual_event_loop.h"

namespace holdfast::testing {
namespace {

using ::testing::AnyOf;
using ::testing::ElementsAre;

// Runs `body` in a new process, which crashes after `timeout`.
void run_process(DiskContent& content, Duration timeout, const std::function<void(Disk&)>& body) {
  VirtualEventLoop loop(1);
  Scheduler scheduler(loop,
                      [](const std::exception_ptr& failure) { std::rethrow_exception(failure); });
  SimulatedDisk disk(scheduler, content);
  const Task task = scheduler.start_task([&] { body(disk); });
  loop.run_for(timeout);
}

TEST(SupersededDataTest, PowerLossLeavesAllFilesUnderOneKindOfName) {
  constexpr Duration kNoCrash = std::chrono::seconds(1);
  SeededRandom random(1);
  for (Duration crash_time{}; crash_time < Duration(2000); crash_time += Duration(10)) {
    DiskContent content;
    run_process(content, kNoCrash, [](Disk& disk) {
      for (const char* name : {"data", "wal-1", "wal-2"}) disk.open_file(name);
      disk.sync_directory();
    });
    run_process(content, crash_time, [](Disk& disk) { set_aside_data(disk, Epoch{7}); });
    content.lose_power(random);
    run_process(content, kNoCrash, finish_setting_aside);
    const auto is_set_aside =
        ElementsAre("superseded-7.data", "superseded-7.wal-1", "superseded-7.wal-2");
    ASSERT_THAT(content.list_files(), AnyOf(ElementsAre("data", "wal-1", "wal-2"), is_set_aside));
    run_process(content, kNoCrash, [](Disk& disk) { set_aside_data(disk, Epoch{7}); });
    ASSERT_THAT(content.list_files(), is_set_aside);
  }
}

}  // namespace
}  // namespace holdfast::testing
