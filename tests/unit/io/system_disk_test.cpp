#include "io/system_disk.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <atomic>
#include <latch>

#include "support/system_loop_test.h"

namespace holdfast {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct alignas(kDiskBlockSize) Block : std::array<std::byte, kDiskBlockSize> {};

class SystemDiskTest : public SystemLoopTest {
 protected:
  SystemDisk disk{loop, scheduler, directory / "nested" / "data"};
  std::unique_ptr<Block> block = std::make_unique<Block>();
};

TEST_F(SystemDiskTest, ReadsWrittenBlocksAndZerosElsewhere) {
  run_task([&] {
    const auto file = disk.open_file("pages");
    block->fill(std::byte{7});
    file->write_and_sync_at(kDiskBlockSize, *block);
    EXPECT_EQ(file->get_size(), 2 * kDiskBlockSize);
    for (const std::size_t block_index : {0, 1, 2}) {
      block->fill(std::byte{9});
      file->read_at(block_index * kDiskBlockSize, *block);
      EXPECT_THAT(std::span(*block), Each(block_index == 1 ? std::byte{7} : std::byte{0}));
    }
    file->set_size(0);
    file->write_at(0, *block);
    file->sync_data();
    EXPECT_EQ(file->get_size(), kDiskBlockSize);
  });
}

TEST_F(SystemDiskTest, DropsThePagesThatAnEarlierProcessLeftInThePageCache) {
  const FileDescriptor file(open((directory / "nested/data/pages").c_str(),
                                 O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct statfs file_system{};
  ASSERT_EQ(fstatfs(file.get_value(), &file_system), 0);
  if (file_system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "tmpfs stores files in the page cache";
  ASSERT_EQ(write(file.get_value(), block->data(), kDiskBlockSize), std::ssize(*block));
  ASSERT_EQ(fdatasync(file.get_value()), 0);

  run_task([&] { disk.open_file("pages"); });

  void* mapping = mmap(nullptr, kDiskBlockSize, PROT_READ, MAP_SHARED, file.get_value(), 0);
  unsigned char residency = 0;
  ASSERT_EQ(mincore(mapping, kDiskBlockSize, &residency), 0);
  munmap(mapping, kDiskBlockSize);
  EXPECT_EQ(residency & 1, 0);
}

TEST_F(SystemDiskTest, WritesEachRangeAtItsOffset) {
  run_task([&] {
    const auto file = disk.open_file("pages");
    block->fill(std::byte{7});
    file->write_ranges(std::array{FileRange{2 * kDiskBlockSize, *block}, FileRange{0, *block}});
    for (const std::size_t block_index : {0, 1, 2}) {
      file->read_at(block_index * kDiskBlockSize, *block);
      EXPECT_THAT(std::span(*block), Each(block_index == 1 ? std::byte{0} : std::byte{7}));
    }
  });
}

TEST_F(SystemDiskTest, RenamesRemovesAndListsFiles) {
  run_task([&] {
    for (const char* name : {"d", "c", "b", "a"}) disk.open_file(name);
    disk.rename_file("a", "d");
    disk.remove_file("c");
    disk.sync_directory();
    EXPECT_THAT(disk.list_files(), ElementsAre("b", "d"));
    EXPECT_THAT([&] { disk.rename_file("missing", "b"); },
                ThrowsMessage<DiskError>(HasSubstr("missing: No such file or directory")));
  });
}

TEST_F(SystemDiskTest, RefusesADirectoryThatIsInUse) {
  EXPECT_THAT([&] { SystemDisk(loop, scheduler, directory / "nested" / "data"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("is locked")));
}

TEST_F(SystemDiskTest, CancelledTaskDoesNotWaitForAnAbandonableCall) {
  std::atomic<bool> has_started = false;
  std::latch release(1);
  BlockingCallPool pool(loop, scheduler, "test", 1);
  Task task = scheduler.start_task([&] {
    pool.run_abandonable_call([&] {
      has_started = true;
      release.wait();
    });
  });
  run_task([] {});
  run_until([&] { return has_started.load(); });
  task = {};
  release.count_down();
  run_task([&] { pool.run_call([] {}); });
}

TEST_F(SystemDiskTest, CancelledTaskUnwindsAfterItsCallAndSkipsAQueuedOne) {
  BlockingCallPool pool(loop, scheduler, "test", 1);
  std::atomic<bool> has_started = false;
  std::atomic<int> finished_count = 0;
  std::latch release(1);
  const auto run_slow_call = [&] {
    pool.run_call([&] {
      has_started = true;
      release.wait();
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      ++finished_count;
    });
  };
  Task running_task = scheduler.start_task(run_slow_call);
  Task queued_task = scheduler.start_task(run_slow_call);
  run_task([] {});
  run_until([&] { return has_started.load(); });
  queued_task = {};
  release.count_down();
  running_task = {};
  EXPECT_EQ(finished_count, 1);
  run_task([&] { pool.run_call([] {}); });
  EXPECT_EQ(finished_count, 1);
}

}  // namespace
}  // namespace holdfast
