#pragma once

#include <vector>

#include "storage/buffer_pool.h"
#include "storage/overflow_store.h"
#include "storage/tree_node.h"
#include "storage/worker_group.h"

namespace holdfast::storage {

// The root of a structure that nothing refers to any longer. Part of the checkpoint format.
struct GarbageRoot {
  enum class Kind : std::uint8_t { kSinglePage, kTree, kTreeWithOverflow, kOverflowValue };
  Kind kind;
  PageId page_id;
  std::uint32_t value_size = 0;  // For kOverflowValue.
};

// Frees dropped trees and replaced overflow values in the background, which may require reading
// their pages. Checkpoints store the pending roots, so a crash leaks nothing.
class PageReclaimer {
 public:
  PageReclaimer(Scheduler& scheduler, PageFile& file, BufferPool& pool,
                OverflowStore& overflow_store);

  void add_root(const GarbageRoot& root);
  // Adds the value of the leaf entry if it is stored in overflow pages.
  void add_overflow_value(const NodeEntry& entry);
  [[nodiscard]] const std::vector<GarbageRoot>& get_roots() const { return roots_; }

 private:
  [[nodiscard]] bool is_last_root_being_read() const;
  void reclaim_roots();
  MissingPage try_reclaim_last_root();
  void add_references(TreeNode& node, GarbageRoot::Kind kind);

  Scheduler& scheduler_;
  PageFile& file_;
  BufferPool& pool_;
  OverflowStore& overflow_store_;
  std::vector<GarbageRoot> roots_;
  WorkerGroup worker_;
};

}  // namespace holdfast::storage
