#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/disk.h"
#include "common/ids.h"
#include "common/scheduler.h"
#include "storage/page.h"

namespace holdfast {

class DiskSpace;

namespace storage {
struct StoreComponents;
}

inline constexpr std::size_t kMaxKeySize = 2700;
inline constexpr std::size_t kMaxValueSize = std::size_t{65} << 20;

struct PageStoreOptions {
  // The queue of pages that are being written may use another eighth of this size.
  std::size_t buffer_pool_size = std::size_t{1} << 30;
  // Optional. Called from a task of the store with pool memory that will be used soon, to make it
  // resident on another thread without changing its content. The first access to a huge page
  // otherwise stalls the event loop, for milliseconds in a virtual machine. May suspend.
  std::function<void(std::span<std::byte>)> prefault_memory;
  std::uint64_t disk_reserve_size = 0;  // DiskSpace limits it to a quarter of the file system.
};

struct PageStoreStatistics {
  [[nodiscard]] bool is_pool_full() const { return resident_page_count >= capacity_page_count; }

  std::uint64_t hit_count = 0;  // Leaf accesses.
  std::uint64_t miss_count = 0;
  std::uint64_t resident_page_count = 0;
  std::uint64_t dirty_page_count = 0;
  std::uint64_t capacity_page_count = 0;
  std::uint64_t transferred_page_count = 0;  // Read into the pool or written.
  std::uint64_t available_disk_size = 0;
  std::uint64_t disk_reserve_size = 0;
};

// Names the leaf that covers `key`, so that it applies to a node with a different page layout.
struct ResidencyHint {
  enum class Kind : std::uint8_t {
    kLoaded,
    kEvicted,
    kHot,          // The leaf is resident and has reached the highest usage count.
    kValueLoaded,  // The overflow pages of the entry with exactly `key`.
    kValueHot,     // The same, and they have reached the highest usage count.
  };
  Kind kind;
  TreeId tree_id;
  std::string_view key;
};

// What a TreeReader has read.
struct LeafAccesses {
  std::uint64_t hit_count = 0;
  std::uint64_t read_count = 0;            // Of leaves that it has read from the data file.
  std::vector<std::uint32_t> cold_frames;  // Their usage count is below the maximum.
  std::vector<std::pair<TreeId, std::string>>
      hot_value_keys;  // See ResidencyHint::Kind::kValueHot.
};

// Keys that differ only in their last byte are mostly in one leaf.
inline bool are_keys_close(std::string_view left, std::string_view right) {
  return !left.empty() && left.size() == right.size() &&
         right.starts_with(left.substr(0, left.size() - 1));
}

struct TreeKey {
  TreeId tree_id;
  std::string_view key;
};

namespace storage {
class TreeEstimator;
class TreeNode;
}  // namespace storage

// These two must not suspend or call the store.
using TreeInspector = absl::FunctionRef<void(const storage::TreeEstimator&)>;
using LeafVisitor = absl::FunctionRef<void(const storage::TreeNode& leaf, std::uint32_t index)>;

// Passes a byte string to `prepend_bytes` in parts, from its end to its start. Both may suspend.
using MetadataSerializer =
    std::function<void(const std::function<void(std::string_view)>& prepend_bytes)>;

// Ordered trees of byte strings in a bounded buffer pool, with copy-on-write checkpoints. After a
// crash the store reopens exactly as of its last committed checkpoint.
//
// Keys compare as unsigned bytes. A tree exists implicitly and is empty until first written.
// Functions marked "Suspends" must be called from a task; they suspend only for disk I/O or for
// space in the write queue, unless stated. Other functions never suspend. A task may be cancelled
// at any suspension, and must be cancelled before the store is destroyed.
//
// DiskError and CorruptionError are thrown to the caller or, from the store's own tasks that read
// and write pages, to the scheduler's failure handler. Tasks that need such a page stay suspended.
class PageStore {
 public:
  // Opens the data file, or creates an empty store. Suspends.
  PageStore(Scheduler& scheduler, Disk& disk, const PageStoreOptions& options);
  ~PageStore();

  // Defined in storage/tree_access.h:
  //   TreeSlot(PageStore&, TreeId, key, max_value_size)   read and then change one entry
  //   TreeLookup                                          point reads
  //   TreeCursor(PageStore&, TreeId)                      scans

  // Brings what seeks for `keys` will read into the CPU's caches. The descents overlap, so a batch
  // waits for memory about as long as one seek. Seeks are fastest in the order of `keys`, and
  // for at most 16 keys. Invalidates nothing, and returns whether a leaf is absent.
  bool prefetch_entries(std::span<const TreeKey> keys) const;
  // Returns true only if `key` belongs to the last leaf of its tree that prefetch_entries() has
  // reached, and that is still resident.
  [[nodiscard]] bool is_leaf_prefetched(const TreeKey& key) const;
  // Visits the entries from `first_key` on, until `visit` returns false. Returns false if it has
  // stopped earlier, at a page miss or a value that is not stored in its leaf. Never suspends.
  [[nodiscard]] bool visit_resident_entries(
      TreeId tree_id, std::string_view first_key,
      absl::FunctionRef<bool(std::string_view key, std::string_view value)> visit);

  void record_accesses(const LeafAccesses& accesses);

  // Empties the tree at once; its pages are freed in the background. Idempotent.
  void drop_tree(TreeId tree_id);
  // Returns the exact number of entries.
  [[nodiscard]] std::uint64_t get_entry_count(TreeId tree_id) const;
  // Calls `inspect`, unless the tree is empty.
  void inspect_tree(TreeId tree_id, TreeInspector inspect) const;
  // Calls `visit` with the first entry from `key` on, if there is one, without counting a use of
  // its leaf. Returns false if a page is not resident.
  [[nodiscard]] bool visit_resident_leaf(TreeId tree_id, std::string_view key,
                                         LeafVisitor visit) const;

  // Returns the next `min_size` or more bytes of the metadata of the checkpoint that was opened, or
  // all that remain. A new store has none. Suspends. Precondition: no checkpoint has begun.
  [[nodiscard]] std::string take_opened_metadata(std::size_t min_size = std::string::npos);
  // Fixes the content of the next checkpoint as the trees stand now, in bounded time.
  // Abandons an earlier checkpoint that was not committed. Precondition: no call of the next two
  // functions is in progress.
  void begin_checkpoint();
  // Writes and syncs the changed pages and `metadata`, beside traffic. Suspends and yields.
  // The stored metadata is `metadata` followed by the output of `serialize_tail`, if that is set.
  // While `should_pace` returns true, pages are written at about 64 MB/s, which leaves the disk to
  // the WAL. Returns false, and abandons the checkpoint, if DiskSpace has no space for it.
  bool write_checkpoint(
      std::string_view metadata, const MetadataSerializer& serialize_tail = {},
      const std::function<bool()>& should_pace = [] { return false; });
  // Atomically makes the written checkpoint the one that a restart opens. Suspends.
  void commit_checkpoint();

  // Reads the committed checkpoint's structure and the stored version of every page, beside traffic
  // and without using the pool. Throws CorruptionError. Suspends for at least 1 ms per page.
  void verify_data_file();
  // Reads the same pages as fast as the disk allows, and returns those that are damaged. Suspends.
  std::vector<storage::PageLocation> list_damaged_pages();
  // Replaces the damaged pages at `locations` from memory, and suspends until a checkpoint without
  // them is committed. Returns false if one of them is current and not resident, and so remains.
  bool repair_pages(std::span<const storage::PageLocation> locations);
  // Returns whether repair_pages() waits for a checkpoint to begin.
  [[nodiscard]] bool is_repair_pending() const;

  // `observer` is told of leaves that enter the pool, become hot and leave it. It must not call the
  // store.
  void set_residency_observer(std::function<void(const ResidencyHint&)> observer);
  // Loads, promotes or demotes the leaf in the background. Returns false if it drops the hint,
  // because too many leaves are waiting to be loaded.
  bool apply_residency_hint(const ResidencyHint& hint);
  // Suspends until as many leaves have been loaded as are waiting now.
  void wait_for_hinted_leaves();
  // Starts loading the leaf of `key`, ahead of the hinted leaves.
  void preload_leaf(TreeId tree_id, std::string_view key);
  // Passes every resident leaf as kLoaded or kHot to `visit_leaf`, which must not suspend, and
  // calls `pause_task` after each. Otherwise suspends only to yield.
  void visit_resident_leaves(const std::function<void(const ResidencyHint&)>& visit_leaf,
                             const std::function<void()>& pause_task);
  // Like visit_resident_leaves, for the observer.
  void report_resident_leaves(const std::function<void()>& pause_task);

  [[nodiscard]] DiskSpace& get_disk_space() const;
  [[nodiscard]] PageStoreStatistics get_statistics() const;

 private:
  friend class CheckpointExporter;
  friend class LeafPreloader;
  friend class TreeCursor;
  friend class TreeLookup;
  friend class TreeReader;
  friend class TreeSlot;

  std::unique_ptr<storage::StoreComponents> components_;
};

}  // namespace holdfast
