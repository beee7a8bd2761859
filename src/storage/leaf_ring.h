#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "common/disk.h"
#include "common/scheduler.h"
#include "storage/aligned_memory.h"
#include "storage/tree_node.h"
#include "storage/tree_position.h"

namespace holdfast::storage {

struct StoreComponents;

// One reader thread's own copies of leaves that a full buffer pool lacks. The thread reads them
// from the data file itself, many at a time, and overwrites the oldest copy first.
//
// A leaf changes only in the pool, and cannot enter that while the reader holds its structure
// latch. So under that latch, a copy is current if the leaf is absent and its location is
// unchanged. A read that fails, is slow or precedes the page's write leaves the leaf to the store's
// thread.
class LeafRing {
 public:
  LeafRing(StoreComponents& store, Scheduler& scheduler);

  // These two need the structure latch.

  // Returns null unless there is a current copy. A leaf that is used again belongs in the pool,
  // whose content the standby mirrors, so its copy becomes invalid.
  [[nodiscard]] const TreeNode* find_leaf(PageId page_id, const SeekRequest& request);
  // Returns whether the ring has the leaf or is now reading it.
  bool request_leaf(PageId page_id);

  // Starts the requested reads, at the latest when the thread's ready tasks have run.
  void queue_reads();
  void submit_reads();
  // Suspends while the leaf is being read. Returns false if that takes too long.
  [[nodiscard]] bool wait_for_leaf(PageId page_id);
  [[nodiscard]] std::uint64_t take_read_count() { return std::exchange(read_count_, 0); }

 private:
  enum class CopyState : std::uint8_t { kInvalid, kReading, kUnverified, kValid };
  struct Copy {
    PageId page_id = kNoPage;
    PageLocation location;
    CopyState state = CopyState::kInvalid;
    std::uint8_t use_count = 0;  // Consecutive uses count as one.
  };

  [[nodiscard]] char* get_page(std::size_t index) const {
    return memory_.get_data() + index * kPageSize;
  }
  [[nodiscard]] std::optional<std::size_t> find_current_copy(PageId page_id) const;
  void finish_read(std::uint64_t tag);

  StoreComponents& store_;
  Scheduler& scheduler_;
  MappedMemory memory_;
  std::vector<Copy> copies_;
  absl::flat_hash_map<PageId, std::size_t> indexes_by_page_;
  std::size_t next_index_ = 0;
  PageId last_sought_page_id_ = kNoPage;
  PageId last_scanned_page_id_ = kNoPage;
  std::size_t unqueued_count_ = 0;  // Adjacent blocks, in the copies before `next_index_`.
  std::size_t pending_read_count_ = 0;
  std::uint64_t read_count_ = 0;
  Signal read_finished_;
  std::unique_ptr<ReadQueue> queue_;  // May be null. Its destructor waits for the reads.
};

}  // namespace holdfast::storage
