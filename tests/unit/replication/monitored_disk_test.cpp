#include "replication/monitored_disk.h"

#include <gtest/gtest.h>

#include "storage/aligned_memory.h"
#include "support/simulated_disk.h"
#include "support/virtual_event_loop.h"

namespace holdfast {
namespace {

using namespace std::chrono_literals;

class MonitoredDiskTest : public ::testing::Test, public testing::TaskRunner {
 protected:
  static constexpr Duration kTickInterval = 25ms;

  MonitoredDiskTest() {
    run_task([this] {
      data_file = disk.open_file("data");
      wal_file = disk.open_file("wal");
    });
  }

  void start_operation(Duration latency, std::function<void()> operation) {
    tasks.push_back(scheduler.start_task([this, latency, operation = std::move(operation)] {
      device.faults.min_latency = device.faults.max_latency = latency;
      operation();
    }));
  }
  void start_read(Duration latency) {
    start_operation(latency, [this] { data_file->read_at(0, buffer.get_bytes()); });
  }
  void start_commit(Duration latency) {
    start_operation(latency, [this] { wal_file->write_and_sync_at(0, buffer.get_bytes()); });
  }
  void start_data_sync(Duration latency) {
    start_operation(latency, [this] { data_file->sync_data(); });
  }

  Duration measure_max_wait_time(Duration duration, const std::function<void()>& on_tick) {
    Duration max_wait_time{};
    for (Duration elapsed{}; elapsed < duration; elapsed += kTickInterval) {
      on_tick();
      loop.run_for(kTickInterval);
      clock.record_tick();
      max_wait_time = std::max(max_wait_time, disk.get_wait_time(clock));
    }
    return max_wait_time;
  }

  testing::DiskContent content;
  testing::SimulatedDisk device{scheduler, content};
  MonitoredDisk disk{device, loop};
  RunningClock clock{loop, kTickInterval};
  storage::AlignedBuffer buffer{kDiskBlockSize};
  std::unique_ptr<File> data_file;
  std::unique_ptr<File> wal_file;
  std::vector<Task> tasks;
};

TEST_F(MonitoredDiskTest, DoesNotTakeAQueueOfReadsForAStall) {
  for (int position = 1; position <= 100; ++position) start_read(position * 30ms);
  EXPECT_LE(measure_max_wait_time(4s, [] {}), 1s);
}

TEST_F(MonitoredDiskTest, DoesNotTakeALongSyncBesideCommitsForAStall) {
  start_data_sync(3s);
  EXPECT_LE(measure_max_wait_time(4s, [this] { start_commit(1ms); }), 1s);
}

TEST_F(MonitoredDiskTest, ReportsStalledReadsBesideCommits) {
  start_read(1h);
  EXPECT_EQ(measure_max_wait_time(2s, [this] { start_commit(1ms); }), 2s);
}

TEST_F(MonitoredDiskTest, ReportsAStalledCommitBesideOtherSyncs) {
  start_commit(1h);
  EXPECT_EQ(measure_max_wait_time(2s, [this] { start_data_sync(1ms); }), 2s);
}

TEST_F(MonitoredDiskTest, ReportsOneStalledReadAmongOthersLater) {
  start_read(1h);
  EXPECT_EQ(measure_max_wait_time(6s, [this] { start_read(1ms); }), 2s);
}

}  // namespace
}  // namespace holdfast
