#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <string>
#include <utility>

#include "storage/page_store.h"
#include "storage/structure_latch.h"
#include "storage/tree_node.h"
#include "storage/tree_position.h"

namespace holdfast {

// Reads resident pages from one other thread than the store's. The store's thread constructs and
// destroys it. No function suspends.
class TreeReader {
 public:
  enum class Result : std::uint8_t { kFound, kAbsent, kNotResident };

  explicit TreeReader(PageStore& store);
  TreeReader(const TreeReader&) = delete;
  TreeReader& operator=(const TreeReader&) = delete;
  ~TreeReader();

  // If `request` finds an entry, calls `visit` with it, while its leaf cannot change.
  Result visit_leaf(TreeId tree_id, const storage::SeekRequest& request, LeafVisitor visit);
  // For a LeafVisitor. Returns a copy of the entry's overflow value, which is valid until the next
  // call, or nothing if the value is not resident or too large to copy under the latch.
  std::optional<std::string_view> read_overflow_value(const storage::NodeEntry& entry);
  // For the LeafVisitor of a kAtOrAfter request, if the scan will continue in the following leaf.
  void prefetch_next_leaf(std::size_t entry_count) const;
  // See PageStore::prefetch_entries().
  void prefetch_entries(std::span<const TreeKey> keys);
  // Within 2% of PageStore::get_entry_count().
  [[nodiscard]] std::uint64_t estimate_entry_count(TreeId tree_id) const;
  // See PageStore::inspect_tree().
  void inspect_tree(TreeId tree_id, TreeInspector inspect) const;
  // Returns the argument for PageStore::record_accesses().
  [[nodiscard]] LeafAccesses take_accesses() { return std::exchange(accesses_, {}); }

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

  storage::StoreComponents& store_;
  storage::StructureLatch::ReaderLatch& latch_;
  std::array<LeafHint, 64> leaf_hints_;
  storage::FrameIndex next_frame_ = storage::kNoFrame;
  LeafAccesses accesses_;
  std::string overflow_value_;
};

}  // namespace holdfast
