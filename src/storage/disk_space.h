#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>

#include "common/disk.h"
#include "common/scheduler.h"

namespace holdfast {

namespace storage {
class BufferPool;
class PageFile;
class PageMap;
}  // namespace storage

// The available space relative to the reserve, in descending order.
enum class SpaceLevel : std::uint8_t {
  kAmple,
  kLow,        // Below twice the reserve: the node frees what it can.
  kFull,       // Below the reserve: only deletes are accepted.
  kExhausted,  // Below half of it: the rest is for rollbacks, commits and checkpoints.
};

// The next ids that transactions would have got at `time`.
struct TransactionHorizon {
  std::uint64_t write_id = 0;
  std::uint64_t transaction_id = 0;
  WallTime time{};
};

// Keeps a reserve in the file system of a PageStore; see journal/disk-reserve.md.
class DiskSpace {
 public:
  DiskSpace(Scheduler& scheduler, Disk& disk, storage::PageFile& file, const storage::PageMap& map,
            const storage::BufferPool& pool, std::uint64_t max_reserve_size)
      : disk_(disk),
        file_(file),
        map_(map),
        pool_(pool),
        max_reserve_size_(max_reserve_size),
        measured_(scheduler) {}

  // Asks the file system. Must be called periodically; until the first call, space is ample.
  // `unwritten_log_size` is the part of the counted bytes that is still in memory. Suspends.
  void measure_free_size(std::uint64_t unwritten_log_size);
  // For a task that can write pages faster than the periodic measurements notice that another
  // program has taken space. Measures again after each quarter of the reserve. May suspend.
  void measure_after_writes();
  void wait_for_measurement() { measured_.wait_for_notification(); }
  // Counts bytes that are appended to the WAL.
  void count_log_bytes(std::uint64_t size) { log_size_ += size; }
  // `get_undo_size`, unless it is null, returns the size of the undo that a checkpoint would store.
  void set_undo_size_source(std::function<std::uint64_t()> get_undo_size) {
    get_undo_size_ = std::move(get_undo_size);
  }
  // `get_horizon`, unless it is null, returns the current horizon.
  void set_horizon_source(std::function<TransactionHorizon()> get_horizon) {
    get_horizon_ = std::move(get_horizon);
  }
  // The standby must store every write too.
  void set_standby_level(SpaceLevel level);
  // Returns the horizon of the last moment at which no disk was known to be exhausted.
  [[nodiscard]] TransactionHorizon get_exhaustion_horizon() const { return exhaustion_horizon_; }

  // Returns whether space would be low without the free blocks of the data file.
  [[nodiscard]] bool should_release_blocks() const;
  // Returns some free blocks of the data file to the file system, or returns false if it has
  // returned all. Suspends.
  bool release_free_blocks();
  // Releases free blocks, such as those of an unfinished checkpoint, until the file system has
  // space for new WAL files. Suspends.
  void release_blocks_for_startup();

  // Throws SQLSTATE 53100 if this node, with `added_undo_size` more bytes of undo, or its standby
  // has reached `refused_level`.
  void check_level(SpaceLevel refused_level, std::uint64_t added_undo_size = 0) const;
  // For changes that cannot be refused, such as a rollback's. Returns false if they must wait until
  // a checkpoint has freed the old versions of the changed pages.
  [[nodiscard]] bool can_change_pages() const;

  // Returns the free bytes that remain once all changes so far are written, and two consecutive
  // checkpoints hold the current undo. It errs low.
  [[nodiscard]] std::uint64_t get_available_size() const;
  [[nodiscard]] std::uint64_t get_reserve_size() const { return reserve_size_; }
  [[nodiscard]] SpaceLevel get_level(std::uint64_t added_undo_size = 0) const;
  // Returns the bytes that the file system still reports as free, but that are not available.
  [[nodiscard]] std::uint64_t get_pending_size() const;
  // Returns whether space would stay low after the open transactions and a checkpoint have ended.
  [[nodiscard]] bool is_low_without_undo() const;
  // Returns whether a checkpoint would free more than it takes.
  [[nodiscard]] bool has_reclaimable_pages() const;
  // Returns whether space is low, and a pinned checkpoint would keep much of it from being freed.
  [[nodiscard]] bool needs_replaced_blocks() const;
  // Returns whether a checkpoint that began now would fit into the file system.
  [[nodiscard]] bool has_checkpoint_space() const;

  // The following serve the Checkpointer.

  void record_opened_checkpoint(std::uint64_t metadata_size) {
    committed_undo_size_ = static_cast<std::int64_t>(metadata_size);
  }
  void begin_checkpoint() { checkpoint_ = {get_undo_size(), 0}; }
  void count_metadata_page();
  // Suspends while free blocks must be released for the checkpoint's next page. Returns false if
  // that page would take the last space of the WAL.
  [[nodiscard]] bool wait_for_checkpoint_space();
  void abandon_checkpoint() { checkpoint_.reset(); }
  void commit_checkpoint();
  // Returns whether there is space for a second copy of an unchanged page.
  [[nodiscard]] bool can_relocate_pages() const;

 private:
  struct CheckpointProgress {
    std::int64_t undo_size;
    std::int64_t staged_metadata_size;
  };

  // Must precede each change of the measured space or of the standby's level.
  void advance_exhaustion_horizon();
  [[nodiscard]] std::int64_t get_undo_size() const;
  [[nodiscard]] std::int64_t get_punchable_size() const;
  [[nodiscard]] std::int64_t compute_free_size() const;
  [[nodiscard]] std::int64_t compute_undo_reservation(std::int64_t undo_size) const;
  [[nodiscard]] std::int64_t compute_available_size(std::int64_t undo_size) const;
  [[nodiscard]] std::int64_t compute_log_margin(std::int64_t undo_size) const;

  Disk& disk_;
  storage::PageFile& file_;
  const storage::PageMap& map_;
  const storage::BufferPool& pool_;
  std::uint64_t max_reserve_size_;
  std::int64_t reserve_size_ = 0;
  std::uint64_t log_size_ = 0;
  // The total size of staged pages and log bytes at which the file system would be full.
  std::optional<std::uint64_t> max_written_size_;
  std::uint64_t measured_staged_count_ = 0;  // The staged pages at the last measurement.
  std::function<std::uint64_t()> get_undo_size_;
  std::function<TransactionHorizon()> get_horizon_;
  TransactionHorizon exhaustion_horizon_;
  std::int64_t committed_undo_size_ = 0;
  std::optional<CheckpointProgress> checkpoint_;  // Begun and not committed.
  SpaceLevel standby_level_ = SpaceLevel::kAmple;
  Signal measured_;
};

}  // namespace holdfast
