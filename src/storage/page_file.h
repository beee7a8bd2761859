#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "common/disk.h"
#include "common/scheduler.h"
#include "storage/aligned_memory.h"
#include "storage/block_allocator.h"
#include "storage/page.h"
#include "storage/worker_group.h"

namespace holdfast::storage {

inline constexpr const char* kDataFileName = "data";

// Returns whether `page` is the version that `location` refers to.
bool is_page_intact(PageLocation location, const char* page);
// Throws CorruptionError unless is_page_intact.
void verify_page(PageLocation location, const char* page);

// Counts of pages since the file was opened.
struct PageFileStatistics {
  std::uint64_t staged_count = 0;
  std::uint64_t written_count = 0;
  std::uint64_t loaded_count = 0;  // By read_blocks.
};

// Stores page versions in the blocks of the data file. A version is never overwritten: staging
// copies it to the write queue and assigns a free block, without suspending. The queue is written
// in the background, in batches, adjacent blocks in one operation. A batch waits until it is full
// or sync_pages needs it.
class PageFile {
 public:
  // `max_backlog` is the number of staged pages at which wait_for_capacity suspends.
  PageFile(Scheduler& scheduler, std::unique_ptr<File> file, std::size_t max_backlog);

  [[nodiscard]] File& get_file() const { return *file_; }
  [[nodiscard]] const PageFileStatistics& get_statistics() const { return statistics_; }

  PageLocation stage_page(const char* page);
  // Reads adjacent staged or written blocks into the aligned buffers `pages`, unverified. Suspends.
  void read_blocks(BlockNumber first_block, std::span<char* const> pages);
  // Combines read_blocks and verify_page.
  void read_page(PageLocation location, char* page);

  [[nodiscard]] bool has_capacity() const { return staged_pages_.size() < max_backlog_; }
  void wait_for_capacity() {
    if (!has_capacity()) wait_for_backlog_below(max_backlog_);
  }
  // Like wait_for_capacity with a low limit, so that background work does not fill the queue.
  void wait_for_background_capacity();
  // Makes all pages that are staged now durable. Suspends.
  void sync_pages();

  // Records a block of the opened checkpoint. Throws CorruptionError if the block is already
  // recorded or ends after `file_size`.
  void mark_used(BlockNumber block, std::uint64_t file_size);
  // Records the size of the opened file, which may end with the blocks of an unfinished checkpoint.
  void record_file_size(std::uint64_t file_size) {
    allocator_.extend_to_block(static_cast<BlockNumber>((file_size - 1) / kPageSize));
  }
  // Frees a block that no checkpoint refers to.
  void release_block(BlockNumber block);
  // Frees a block once no checkpoint before `generation` is needed.
  void retire_block(BlockNumber block, Generation generation);
  [[nodiscard]] bool is_in_sparse_extent(BlockNumber block) const {
    return allocator_.is_in_sparse_extent(block);
  }
  // Frees the retired blocks of checkpoints before `committed_generation`. Yields.
  void release_retired_blocks(Generation committed_generation);
  // Returns the number of retired blocks.
  [[nodiscard]] std::size_t count_replaced_blocks() const;
  // Returns a range of free blocks to the file system, or returns false if none is left. Suspends.
  bool punch_free_blocks();
  [[nodiscard]] std::size_t get_punchable_count() const { return allocator_.get_punchable_count(); }
  // Keeps the blocks of a committed checkpoint allocated until unpin_checkpoint.
  void pin_checkpoint(Generation generation) { pinned_generations_.insert(generation); }
  void unpin_checkpoint(Generation generation) {
    pinned_generations_.erase(pinned_generations_.find(generation));
  }
  [[nodiscard]] bool is_pinned(Generation generation) const {
    return pinned_generations_.contains(generation);
  }

 private:
  struct Batch {
    std::uint64_t sequence_number;
    AlignedBuffer buffer;
    std::vector<BlockNumber> blocks;
  };
  struct StagedPage {
    const char* data;
    bool is_released = false;
  };

  void read_block(BlockNumber block, char* page);
  void open_batch();
  void queue_open_batch();
  void write_batches();
  void write_batch(const Batch& batch);
  void wait_for_backlog_below(std::size_t page_count);

  Scheduler& scheduler_;
  std::unique_ptr<File> file_;
  std::size_t max_backlog_;
  std::size_t batch_page_count_;
  BlockAllocator allocator_;
  PageFileStatistics statistics_;
  std::map<Generation, std::vector<BlockNumber>> retired_blocks_;
  std::multiset<Generation> pinned_generations_;
  std::list<Batch> open_batches_;  // At most one, which is not full.
  std::list<Batch> queued_batches_;
  // A batch whose write failed stays here, so that it is readable and sync_pages never returns.
  std::list<Batch> started_batches_;
  std::uint64_t batch_count_ = 0;
  std::vector<AlignedBuffer> idle_buffers_;
  absl::btree_map<BlockNumber, StagedPage> staged_pages_;
  Signal batch_written_;
  WorkerGroup writers_;
};

}  // namespace holdfast::storage
