#include "storage/page_reclaimer.h"

namespace holdfast::storage {

PageReclaimer::PageReclaimer(Scheduler& scheduler, PageFile& file, BufferPool& pool,
                             OverflowStore& overflow_store)
    : scheduler_(scheduler),
      file_(file),
      pool_(pool),
      overflow_store_(overflow_store),
      worker_(scheduler, 1, [this] { reclaim_roots(); }) {}

void PageReclaimer::add_root(const GarbageRoot& root) {
  roots_.push_back(root);
  worker_.start_worker();
}

void PageReclaimer::add_overflow_value(const NodeEntry& entry) {
  if (!entry.is_overflow) return;
  const auto reference = load_unaligned<OverflowReference>(entry.value.data());
  add_root({GarbageRoot::Kind::kOverflowValue, reference.first_page_id, reference.value_size});
}

bool PageReclaimer::is_last_root_being_read() const {
  return !roots_.empty() && overflow_store_.has_reader(roots_.back().page_id);
}

void PageReclaimer::reclaim_roots() {
  while (!roots_.empty()) {
    pool_.retry_until_resident([this] { return try_reclaim_last_root(); });
    if (is_last_root_being_read()) overflow_store_.wait_for_closed_reader();
    file_.wait_for_capacity();
    scheduler_.yield_if_due();
  }
}

// Replaces the root by the roots that it refers to, in one step, so that every checkpoint sees a
// consistent list.
MissingPage PageReclaimer::try_reclaim_last_root() {
  if (is_last_root_being_read()) return {};
  const GarbageRoot root = roots_.back();
  if (root.kind == GarbageRoot::Kind::kOverflowValue) {
    std::vector<PageId> page_ids;
    const MissingPage missing =
        overflow_store_.try_list_pages({root.page_id, root.value_size}, page_ids);
    if (missing.page_id != kNoPage) return missing;
    roots_.pop_back();
    for (const PageId page_id : page_ids) add_root({GarbageRoot::Kind::kSinglePage, page_id});
    return {};
  }

  const FrameIndex frame = pool_.find_frame(root.page_id);
  const bool has_references = root.kind != GarbageRoot::Kind::kSinglePage;
  if (has_references && frame == kNoFrame) return {root.page_id};
  roots_.pop_back();
  if (has_references) {
    add_references(*reinterpret_cast<TreeNode*>(pool_.get_page(frame)), root.kind);
  }
  pool_.free_page(root.page_id);
  return {};
}

void PageReclaimer::add_references(TreeNode& node, GarbageRoot::Kind kind) {
  if (node.is_leaf()) {
    for (std::size_t index = 0; index < node.get_entry_count(); ++index) {
      add_overflow_value(node.get_entry(index));
    }
    return;
  }
  // Leaves without overflow values are freed without being read.
  if (node.get_level() == 1 && kind == GarbageRoot::Kind::kTree) {
    kind = GarbageRoot::Kind::kSinglePage;
  }
  for (std::size_t index = 0; index <= node.get_entry_count(); ++index) {
    add_root({kind, node.get_child(index).page_id});
  }
}

}  // namespace holdfast::storage
