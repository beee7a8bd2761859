#include "archive/remaining_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <unistd.h>

#include <filesystem>
#include <sstream>

#include "replication/local_data.h"
#include "support/seeded_random.h"
#include "support/simulated_disk.h"
#include "support/simulated_network.h"
#include "support/virtual_event_loop.h"

namespace holdfast::testing {
namespace {

constexpr DataId kDataId{1};

// The WAL ends at 2/4, and the node has seen the publication of LSN 9.
class RemainingLogTest : public ::testing::Test {
 protected:
  RemainingLogTest() { std::filesystem::create_directory(directory); }
  ~RemainingLogTest() override { std::filesystem::remove_all(directory); }

  // Returns what the node logs as it exits.
  std::string archive_log_after(Position archive_end) {
    archive::ArchiverInput input{.published_position = {Epoch{2}, Lsn{9}}};
    input.record.data_id = kDataId;
    input.record.archive.emplace().location.url = "file://" + directory;
    const archive::Timeline timeline(archive::Archive(input.record.archive->location), {kDataId});
    EXPECT_TRUE(timeline.write_log_object(
        {{.timeline_id = timeline.get_id(), .end_position = archive_end}}));
    const Task task = scheduler.start_task([&] {
      LocalData::initialize_directory(context, kDataId);
      write_entries();
      archive::archive_remaining_log(context, input, Duration{});
    });
    loop.run_for(std::chrono::seconds(10));
    EXPECT_FALSE(task.is_active());
    return log_stream.str();
  }

  void write_entries() {
    WriteAheadLog wal(scheduler, disk, {options.wal_segment_size});
    for (const Lsn lsn : {Lsn{1}, Lsn{4}}) wal.append_entry({{Epoch{2}, lsn}, {}});
    wal.sync_entries();
  }

  std::string directory = ::testing::TempDir() + "holdfast-remaining-" + std::to_string(getpid());
  std::ostringstream log_stream;
  SeededRandom random{1};
  VirtualEventLoop loop{1};
  Scheduler scheduler{loop, std::rethrow_exception};
  SimulatedNetwork fabric{loop, 1};
  std::unique_ptr<Network> network = fabric.attach_process("a", loop);
  DiskContent content;
  SimulatedDisk disk{scheduler, content, 1};
  ReplicaOptions options = [this] {
    ReplicaOptions result{.logger = std::make_shared<spdlog::logger>(
                              "a", std::make_shared<spdlog::sinks::ostream_sink_st>(log_stream))};
    result.buffer_pool_size = std::size_t{16} << 20;
    result.wal_segment_size = std::size_t{1} << 20;
    return result;
  }();
  NodeContext context = make_node_context(scheduler, *network, disk, random, options);
};

TEST_F(RemainingLogTest, AcceptsAnArchiveThatIsAheadOfTheDisk) {
  EXPECT_EQ(archive_log_after({Epoch{2}, Lsn{6}}), "");
}

TEST_F(RemainingLogTest, ReportsAnArchiveOfAnotherHistory) {
  EXPECT_THAT(archive_log_after({Epoch{1}, Lsn{3}}), ::testing::HasSubstr("not in the node's log"));
}

}  // namespace
}  // namespace holdfast::testing
