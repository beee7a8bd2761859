#pragma once

#include <cstdint>

#include "common/disk.h"
#include "common/scheduler.h"

namespace holdfast {

namespace storage {
class BufferPool;
class PageFile;
}  // namespace storage

// The available space relative to the reserve, in descending order.
enum class SpaceLevel : std::uint8_t {
  kAmple,
  kLow,        // Below twice the reserve: the node frees what it can.
  kFull,       // Below the reserve: only deletes are accepted.
  kExhausted,  // Below half of it: the rest is for rollbacks, commits and checkpoints.
};

// Keeps a reserve in the file system of a PageStore; see journal/disk-reserve.md.
class DiskSpace {
 public:
  DiskSpace(Scheduler& scheduler, Disk& disk, storage::PageFile& file,
            const storage::BufferPool& pool, std::uint64_t max_reserve_size)
      : disk_(disk),
        file_(file),
        pool_(pool),
        max_reserve_size_(max_reserve_size),
        measured_(scheduler) {}

  // Asks the file system. Must be called periodically; until the first call, space is ample.
  // `unwritten_log_size` is the part of the counted bytes that is still in memory. Suspends.
  void measure_free_size(std::uint64_t unwritten_log_size);
  // Counts bytes that are appended to the WAL.
  void count_log_bytes(std::uint64_t size) { log_size_ += size; }
  // Returns some free blocks of the data file to the file system, or returns false if it has
  // returned all. Suspends.
  bool release_free_blocks();
  // The standby must store every write too.
  void set_standby_level(SpaceLevel level) { standby_level_ = level; }

  // Throws SQLSTATE 53100 if this node or its standby has reached `refused_level`.
  void check_level(SpaceLevel refused_level) const;
  // For changes that cannot be refused, such as a rollback's. While space is exhausted, suspends
  // until a checkpoint has freed the old versions of the changed pages.
  void wait_for_checkpoint_if_exhausted();

  // Returns the free bytes that remain once all changes so far are written. It errs low.
  [[nodiscard]] std::uint64_t get_available_size() const;
  [[nodiscard]] std::uint64_t get_reserve_size() const { return reserve_size_; }
  [[nodiscard]] SpaceLevel get_level() const;
  // Returns whether a checkpoint would free more than it takes.
  [[nodiscard]] bool has_reclaimable_pages() const;

 private:
  Disk& disk_;
  storage::PageFile& file_;
  const storage::BufferPool& pool_;
  std::uint64_t max_reserve_size_;
  std::uint64_t reserve_size_ = 0;
  std::uint64_t log_size_ = 0;
  // The total size of staged pages and log bytes at which the file system would be full.
  std::uint64_t max_written_size_ = 0;
  SpaceLevel standby_level_ = SpaceLevel::kAmple;
  Signal measured_;
};

}  // namespace holdfast
