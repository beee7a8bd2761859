#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <string>
#include <utility>

#include "storage/leaf_ring.h"
#include "storage/page_store.h"
#include "storage/structure_latch.h"
#include "storage/tree_node.h"
#include "storage/tree_position.h"

namespace holdfast {

// Reads pages from one other thread than the store's, that of `scheduler`. The store's thread
// constructs and destroys it. Only fetch_leaf() suspends.
class TreeReader {
 public:
  enum class Result : std::uint8_t { kFound, kAbsent, kNotResident };

  // Without a scheduler, it reads only resident pages.
  explicit TreeReader(PageStore& store, Scheduler* scheduler = nullptr);
  TreeReader(const TreeReader&) = delete;
  TreeReader& operator=(const TreeReader&) = delete;
  ~TreeReader();

  // If `request` finds an entry, calls `visit` with it, while its leaf cannot change.
  Result visit_leaf(TreeId tree_id, const storage::SeekRequest& request, LeafVisitor visit);
  // Like visit_leaf(), but reads a leaf that a full pool lacks, and for a sequential request the
  // following ones. kNotResident means that the store's thread should load it.
  Result fetch_leaf(TreeId tree_id, const storage::SeekRequest& request, LeafVisitor visit);
  [[nodiscard]] bool can_read_leaves() { return open_ring() != nullptr; }
  // Must precede the destruction, and follow the end of the tasks that use the reader.
  void finish_reads() { ring_.reset(); }
  // For a LeafVisitor. Returns a copy of the entry's overflow value, which is valid until the next
  // call, or nothing if the value is not resident or too large to copy under the latch.
  std::optional<std::string_view> read_overflow_value(TreeId tree_id,
                                                      const storage::NodeEntry& entry);
  // For the LeafVisitor of a kAtOrAfter request, if the scan will continue in the following leaf.
  void prefetch_next_leaf(std::size_t entry_count) const;
  // See PageStore::prefetch_entries(). Also starts the reads for fetch_leaf().
  bool prefetch_entries(std::span<const TreeKey> keys);
  // Within 2% of PageStore::get_entry_count().
  [[nodiscard]] std::uint64_t estimate_entry_count(TreeId tree_id) const;
  // See PageStore::inspect_tree().
  void inspect_tree(TreeId tree_id, TreeInspector inspect) const;
  // Returns the argument for PageStore::record_accesses().
  [[nodiscard]] LeafAccesses take_accesses() {
    if (ring_ != nullptr) accesses_.read_count = ring_->take_read_count();
    return std::exchange(accesses_, {});
  }

 private:
  // The leaf in which a recent seek or prefetch for a similar key ended.
  struct LeafHint {
    std::uint64_t structure_version = 0;
    std::uint64_t key_hash = 0;
    TreeId tree_id{};
    storage::FrameIndex frame = storage::kNoFrame;
  };

  // The result is kNoFrame or a leaf of the key's tree. Precondition: `latch_` is held.
  storage::FrameIndex& get_leaf_hint(const TreeKey& key);
  // Returns null if absent leaves should enter the pool.
  storage::LeafRing* open_ring();
  const storage::TreeNode* find_absent_leaf(storage::TreeNode& parent, std::uint32_t child_index,
                                            const storage::SeekRequest& request);

  storage::StoreComponents& store_;
  Scheduler* scheduler_;
  storage::StructureLatch::ReaderLatch& latch_;
  std::array<LeafHint, 64> leaf_hints_;
  storage::FrameIndex next_frame_ = storage::kNoFrame;
  LeafAccesses accesses_;
  std::string overflow_value_;
  std::unique_ptr<storage::LeafRing> ring_;
  storage::PageId awaited_page_id_ = storage::kNoPage;  // The last visit_leaf() has requested it.
};

}  // namespace holdfast
