#include "storage/wal_retention.h"

#include <gtest/gtest.h>

#include "support/simulated_disk.h"
#include "support/virtual_event_loop.h"

namespace holdfast::testing {
namespace {

TEST(WalRetentionTest, KeepsWhatEachSlotNeedsWithinItsLimit) {
  constexpr std::uint64_t kEntrySize = 4096;
  constexpr std::uint64_t kNoLimit = ~std::uint64_t{0};
  constexpr Lsn kCheckpointLsn{90};
  TaskRunner runner(1);
  DiskContent content;
  SimulatedDisk disk(runner.scheduler, content);
  runner.run_task([&] {
    // Each segment holds one entry.
    WriteAheadLog wal(runner.scheduler, disk, {.segment_size = 2 * kEntrySize});
    const std::string payload(kEntrySize - sizeof(storage::RecordHeader), 'x');
    for (std::uint64_t number = 1; number <= 100; ++number) {
      wal.append_entry({{Epoch{1}, Lsn{number}}, payload});
    }
    WalRetention retention;
    WalRetentionSlot archive_slot(retention, Lsn{50}, kNoLimit);
    {
      const WalRetentionSlot backup_slot(retention, Lsn{10}, 70 * kEntrySize);
      EXPECT_EQ(retention.find_trim_lsn(wal, kCheckpointLsn, kNoLimit), Lsn{30});
    }
    EXPECT_EQ(retention.find_trim_lsn(wal, kCheckpointLsn, kNoLimit), Lsn{50});
    EXPECT_EQ(retention.find_trim_lsn(wal, kCheckpointLsn, 20 * kEntrySize), Lsn{80});
    EXPECT_EQ(retention.find_trim_lsn(wal, kCheckpointLsn, 0), kCheckpointLsn);
    archive_slot.advance_to(Lsn{95});
    EXPECT_EQ(retention.find_trim_lsn(wal, kCheckpointLsn, kNoLimit), kCheckpointLsn);
  });
}

}  // namespace
}  // namespace holdfast::testing
