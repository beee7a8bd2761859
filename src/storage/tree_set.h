#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <string_view>
#include <vector>

#include "storage/buffer_pool.h"
#include "storage/overflow_store.h"
#include "storage/page_reclaimer.h"
#include "storage/tree_node.h"
#include "storage/tree_position.h"

namespace holdfast::storage {

// Describes a tree that has entries. Part of the checkpoint format.
struct TreeDescriptor {
  TreeId tree_id{};
  PageId root_page_id = kNoPage;
  std::uint64_t entry_count = 0;
  bool may_have_overflow = false;
};

struct MissingNode {
  PageId page_id = kNoPage;
  bool is_leaf = false;  // False for a root.
};

// Returns a current copy of the leaf at `child_index` of `parent`, which is not resident, or null.
using AbsentLeafFinder =
    absl::FunctionRef<const TreeNode*(TreeNode& parent, std::uint32_t child_index)>;

// The B+trees of a store. tree_search.cpp reads them and tree_update.cpp changes them.
//
// Invariant: no leaf is empty. Nodes have no sibling or parent links, so a split or a merge dirties
// only the nodes that it changes.
class TreeSet {
 public:
  TreeSet(BufferPool& pool, OverflowStore& overflow_store, PageReclaimer& reclaimer)
      : pool_(pool), overflow_store_(overflow_store), reclaimer_(reclaimer) {}

  // The result is correct as of the moment of return. After a kExact seek, the path from the root
  // to the leaf is resident too. Suspends.
  void find_entry(TreeId tree_id, const SeekRequest& request, FoundEntry& result);
  // Like find_entry(), but returns false at a page miss or an overflow value. Never suspends.
  bool find_resident_entry(TreeId tree_id, const SeekRequest& request, FoundEntry& result);
  // See PageStore::visit_resident_entries().
  bool visit_resident_entries(
      TreeId tree_id, std::string_view first_key,
      absl::FunctionRef<bool(std::string_view key, std::string_view value)> visit);
  // Makes the leaf that covers `key` resident, without counting an access. Returns kNoFrame for an
  // empty tree. Suspends.
  FrameIndex load_leaf(TreeId tree_id, std::string_view key);
  // Makes the overflow pages of the entry that `hint` names resident. Suspends.
  void load_value(const ResidencyHint& hint);
  // `observer` is told of each overflow value that is about to be read from disk, or has become
  // hot.
  void set_value_observer(std::function<void(const ResidencyHint&)> observer) {
    value_observer_ = std::move(observer);
  }
  // Returns the key and the hint of each overflow value of `leaf` whose first page is resident.
  [[nodiscard]] std::vector<std::pair<std::string, ResidencyHint::Kind>> list_resident_values(
      const TreeNode& leaf) const;
  // Returns the frame of the leaf that covers `key`, or kNoFrame if its path is not resident.
  FrameIndex find_resident_leaf(TreeId tree_id, std::string_view key);
  // Returns the first node on the path to `key` that is not resident, or kNoPage.
  MissingNode find_missing_node(TreeId tree_id, std::string_view key);
  // See PageStore for these two.
  bool prefetch_entries(std::span<const TreeKey> keys);
  [[nodiscard]] bool is_leaf_prefetched(const TreeKey& key) const;

  // These four serve a TreeReader, which holds its structure latch.

  // Calls `visit` under the latch of the leaf at which `request` ends, unless the tree has no
  // further entry. Returns false if a page is not resident. `likely_leaf` is kNoFrame, or a leaf of
  // the tree to try before a descent. The position in a copy has kNoFrame.
  bool visit_latched_leaf(TreeId tree_id, const SeekRequest& request, FrameIndex likely_leaf,
                          AbsentLeafFinder find_absent_leaf,
                          absl::FunctionRef<void(const TreeNode&, const LeafPosition&)> visit);
  // Like prefetch_entries(). Calls `visit` with each key whose leaf is resident, and that leaf.
  // Calls `visit_absent_leaf` for each other leaf whose parent is.
  void prefetch_latched_entries(std::span<const TreeKey> keys,
                                absl::FunctionRef<void(const TreeKey&, FrameIndex)> visit,
                                absl::FunctionRef<void(PageId)> visit_absent_leaf);
  [[nodiscard]] std::uint64_t estimate_entry_count(TreeId tree_id) const;
  void inspect_tree(TreeId tree_id, TreeInspector inspect) const;

  void record_accesses(const LeafAccesses& accesses);
  // `position` is the result of a kExact seek for `key`, with no change or eviction since.
  void put_entry(TreeId tree_id, std::string_view key, LeafPosition position,
                 std::string_view value);
  void erase_entry(TreeId tree_id, std::string_view key, LeafPosition position);
  // See TreeSlot::append_entries().
  std::size_t append_entries(TreeId tree_id, FrameIndex frame, EntrySource read_entry);
  void drop_tree(TreeId tree_id);

  void add_tree(const TreeDescriptor& descriptor);
  // The order is unspecified.
  [[nodiscard]] std::vector<TreeDescriptor> list_trees() const;
  [[nodiscard]] std::uint64_t get_entry_count(TreeId tree_id) const;
  [[nodiscard]] std::uint64_t get_hit_count() const { return hit_count_; }
  [[nodiscard]] std::uint64_t get_miss_count() const { return miss_count_; }
  // Dropping a tree invalidates its cursors' positions without changing a frame's version.
  [[nodiscard]] const std::uint64_t& get_drop_count() const { return drop_count_; }
  [[nodiscard]] TreeNode& get_node(FrameIndex frame) const {
    return *reinterpret_cast<TreeNode*>(pool_.get_page(frame));
  }

 private:
  // Each level takes twice the inserts of the one below. Data files of earlier releases may hold
  // small trees of up to 40 levels, which must be able to grow.
  static constexpr std::size_t kMaxHeight = kMaxOperationPageCount / 2;
  static constexpr std::size_t kMaxPrefetchBatchSize = 16;

  enum class Caller : std::uint8_t { kStoreThread, kReader };

  struct Tree {
    TreeId id{};
    PageReference root{};
    std::uint64_t estimated_entry_count = 0;
    // Readers use only the fields above, which seldom change.
    alignas(kCacheLineSize) std::uint64_t entry_count = 0;
    bool may_have_overflow = false;
    // A slowly decaying maximum over the leaves of recent descents. Sizes their prefetches.
    std::uint32_t leaf_entry_count = 0;
    // The leaf of the last descent. Its path is resident while the pool's layout version is equal.
    FrameIndex cached_leaf = kNoFrame;
    bool is_cached_leaf_last = false;
    std::uint64_t cached_layout_version = 0;
    // The leaves of the last prefetch, likewise. The next seeks try them in order.
    std::uint64_t prefetched_layout_version = 0;
    std::uint8_t prefetched_leaf_count = 0;
    std::uint8_t next_prefetched_index = 0;
    std::array<FrameIndex, kMaxPrefetchBatchSize> prefetched_leaves{};
  };
  // The nodes from the root down. In an inner node, `index` is the index of the child.
  struct Path {
    struct Step {
      FrameIndex frame;
      std::uint32_t index;
    };
    std::array<Step, kMaxHeight> steps;
    std::size_t length = 0;
  };

  LeafPosition find_position(TreeId tree_id, const SeekRequest& request);
  MissingPage try_find_position(TreeId tree_id, const SeekRequest& request, LeafPosition& position);
  bool try_remembered_leaves(Tree& tree, const SeekRequest& request, LeafPosition& position) const;
  bool try_leaf(FrameIndex frame, bool is_last, const SeekRequest& request,
                LeafPosition& position) const;
  template <Caller kCaller = Caller::kStoreThread>
  PageId extend_path(const Tree& tree, Path& path, PageReference& start,
                     const SeekRequest& request) const;
  template <Caller kCaller, typename Visitor>
  void descend_in_batches(std::span<const TreeKey> keys, const Visitor& visit_leaf,
                          absl::FunctionRef<void(PageId)> visit_absent_leaf);
  void prefetch_child(const TreeNode& parent, const PageReference& child,
                      std::size_t leaf_entry_count) const;
  PageReference* step_to_adjacent_subtree(Path& path, bool is_forward) const;
  [[nodiscard]] FrameIndex guess_next_sibling(const Path& path) const;
  void read_ahead(const Path& path, bool is_forward);
  void read_overflow_entry(TreeId tree_id, const SeekRequest& request, FoundEntry& result);

  Path get_resident_path(Tree& tree, std::string_view key) const;
  void pin_path(const Path& path, BufferPool::PinSet& pins) const;
  TreeNode& modify_node(FrameIndex frame);
  FrameIndex create_root(Tree& tree, std::size_t level);
  static void set_entry_count(Tree& tree, std::uint64_t entry_count);
  void store_entry(Tree& tree, LeafPosition position, const NodeEntry& entry);
  void split_path(Tree& tree, std::size_t index, NodeEntry entry);
  void rebalance_path(Tree& tree, const Path& path);
  bool try_merge_children(FrameIndex parent_frame, std::size_t left_index);

  BufferPool& pool_;
  OverflowStore& overflow_store_;
  PageReclaimer& reclaimer_;
  absl::flat_hash_map<TreeId, Tree> trees_;
  alignas(kFalseSharingSize) std::uint64_t drop_count_ = 0;
  std::function<void(const ResidencyHint&)> value_observer_ = [](const ResidencyHint&) {};
  std::uint64_t hit_count_ = 0;
  std::uint64_t miss_count_ = 0;
};

}  // namespace holdfast::storage
