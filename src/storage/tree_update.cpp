#include <mutex>
#include <string>

#include "common/check.h"
#include "storage/tree_set.h"

namespace holdfast::storage {
namespace {

// The gap between these limits keeps alternating inserts and erases from splitting and merging
// the same nodes.
constexpr std::size_t kUnderfullSize = TreeNode::kCapacity / 4;
constexpr std::size_t kMaxMergedSize = TreeNode::kCapacity * 3 / 4;

static_assert(kMaxKeySize + sizeof(OverflowReference) <= TreeNode::kMaxEntrySize);

}  // namespace

void TreeSet::put_entry(TreeId tree_id, std::string_view key, LeafPosition position,
                        std::string_view value) {
  HOLDFAST_CHECK(key.size() <= kMaxKeySize && value.size() <= kMaxValueSize);
  if (pool_.contains_address(key.data()) || pool_.contains_address(value.data())) [[unlikely]] {
    put_entry(tree_id, std::string(key), position, std::string(value));
    return;
  }
  std::unique_lock structure_lock(pool_.get_structure_latch(), std::defer_lock);
  if (position.frame == kNoFrame) structure_lock.lock();
  Tree& tree = trees_[tree_id];
  if (position.frame == kNoFrame) {
    tree.id = tree_id;
    position.frame = create_root(tree, 0);
  }
  if (key.size() + value.size() <= TreeNode::kMaxEntrySize) [[likely]] {
    store_entry(tree, position, {key, value});
    return;
  }
  BufferPool::PinSet pins(pool_);
  pin_path(get_resident_path(tree, key), pins);
  const OverflowReference reference = overflow_store_.write_value(value);
  tree.may_have_overflow = true;
  store_entry(tree, position, {key, get_object_bytes(reference), true});
}

void TreeSet::store_entry(Tree& tree, LeafPosition position, const NodeEntry& entry) {
  pool_.mark_dirty(position.frame);
  TreeNode& leaf = get_node(position.frame);
  std::unique_lock leaf_lock(pool_.get_frame(position.frame).leaf_latch);
  if (position.has_entry) {
    // Replacement keeps the entry indexes, and thereby the positions of cursors.
    reclaimer_.add_overflow_value(leaf.get_entry(position.index));
    if (leaf.try_replace_entry(position.index, entry)) return;
  } else {
    set_entry_count(tree, tree.entry_count + 1);
    if (modify_node(position.frame).try_insert_entry(position.index, entry)) return;
  }
  // A reader holds its structure latch while it waits for the leaf.
  leaf_lock.unlock();
  const std::lock_guard structure_lock(pool_.get_structure_latch());
  if (position.has_entry) modify_node(position.frame).erase_entry(position.index);
  if (!leaf.try_insert_entry(position.index, entry)) split_path(tree, position.index, entry);
}

std::size_t TreeSet::append_entries(TreeId tree_id, FrameIndex frame, EntrySource read_entry) {
  if (frame == kNoFrame) return 0;
  Tree& tree = trees_.at(tree_id);
  if (frame != tree.cached_leaf || !tree.is_cached_leaf_last) return 0;
  TreeNode& leaf = modify_node(frame);
  const std::lock_guard leaf_lock(pool_.get_frame(frame).leaf_latch);
  std::size_t count = 0;
  for (; const std::optional<NodeEntry> entry = read_entry(count); ++count) {
    const std::size_t index = leaf.get_entry_count();
    if (entry->key.size() > kMaxKeySize ||
        entry->key.size() + entry->value.size() > TreeNode::kMaxEntrySize ||
        entry->key <= leaf.get_key(index - 1) || !leaf.try_insert_entry(index, *entry)) {
      break;
    }
  }
  set_entry_count(tree, tree.entry_count + count);
  return count;
}

void TreeSet::set_entry_count(Tree& tree, std::uint64_t entry_count) {
  tree.entry_count = entry_count;
  const auto [low_count, high_count] = std::minmax(entry_count, tree.estimated_entry_count);
  if (high_count - low_count > entry_count / 64)
    store_relaxed(tree.estimated_entry_count, entry_count);
}

// Inserts `entry` at `index` of its full leaf, and splits the leaf and its full ancestors.
void TreeSet::split_path(Tree& tree, std::size_t index, NodeEntry entry) {
  const Path path = get_resident_path(tree, entry.key);
  BufferPool::PinSet pins(pool_);
  pin_path(path, pins);
  std::string separator;
  PageReference right_child{};
  for (std::size_t depth = path.length; depth-- > 0;) {
    TreeNode& node = get_node(path.steps[depth].frame);
    const FrameIndex right_frame = pool_.allocate_page(PageKind::kTreeNode);
    separator = node.split_node(index, entry, get_node(right_frame));
    right_child = pool_.get_reference(right_frame);
    entry = {separator, get_object_bytes(right_child)};
    const Path::Step parent =
        depth > 0 ? path.steps[depth - 1] : Path::Step{create_root(tree, node.get_level() + 1), 0};
    index = parent.index;
    if (modify_node(parent.frame).try_insert_entry(index, entry)) return;
  }
}

// The previous root, if any, becomes the first child.
FrameIndex TreeSet::create_root(Tree& tree, std::size_t level) {
  HOLDFAST_CHECK(level < kMaxHeight);
  const FrameIndex frame = pool_.allocate_page(PageKind::kTreeNode);
  get_node(frame).initialize_node(tree.id, level, tree.root);
  tree.root = pool_.get_reference(frame);
  return frame;
}

void TreeSet::erase_entry(TreeId tree_id, std::string_view key, LeafPosition position) {
  if (!position.has_entry) return;
  Tree& tree = trees_.at(tree_id);
  TreeNode& leaf = modify_node(position.frame);
  reclaimer_.add_overflow_value(leaf.get_entry(position.index));
  set_entry_count(tree, tree.entry_count - 1);
  // No reader may see an empty leaf.
  const bool is_last_entry = leaf.get_entry_count() == 1;
  if (!is_last_entry) {
    const std::lock_guard leaf_lock(pool_.get_frame(position.frame).leaf_latch);
    leaf.erase_entry(position.index);
    if (leaf.get_used_size() >= kUnderfullSize) return;
  }
  const std::lock_guard structure_lock(pool_.get_structure_latch());
  if (is_last_entry) leaf.erase_entry(position.index);
  rebalance_path(tree, get_resident_path(tree, key));
}

// Frees empty nodes, and merges underfull ones with a sibling that is resident.
void TreeSet::rebalance_path(Tree& tree, const Path& path) {
  bool is_empty = get_node(path.steps[path.length - 1].frame).get_entry_count() == 0;
  for (std::size_t depth = path.length - 1; depth > 0; --depth) {
    const FrameIndex frame = path.steps[depth].frame;
    const Path::Step parent = path.steps[depth - 1];
    if (is_empty) {
      pool_.free_page(pool_.get_frame(frame).page_id);
      is_empty = get_node(parent.frame).get_entry_count() == 0;
      if (!is_empty) modify_node(parent.frame).erase_child(parent.index);
      continue;
    }
    if (get_node(frame).get_used_size() >= kUnderfullSize) return;
    if (parent.index > 0 && try_merge_children(parent.frame, parent.index - 1)) continue;
    if (!try_merge_children(parent.frame, parent.index)) break;
  }

  const PageId root_page_id = tree.root.page_id;
  TreeNode& root = get_node(path.steps[0].frame);
  if (is_empty) {
    trees_.erase(TreeId{tree.id});
  } else if (!root.is_leaf() && root.get_entry_count() == 0) {
    tree.root = root.get_child(0);
  } else {
    return;
  }
  pool_.free_page(root_page_id);
}

bool TreeSet::try_merge_children(FrameIndex parent_frame, std::size_t left_index) {
  TreeNode& parent = get_node(parent_frame);
  if (left_index >= parent.get_entry_count()) return false;
  const PageId right_page_id = parent.get_child(left_index + 1).page_id;
  const FrameIndex left_frame = pool_.find_frame(parent.get_child(left_index).page_id);
  const FrameIndex right_frame = pool_.find_frame(right_page_id);
  if (left_frame == kNoFrame || right_frame == kNoFrame) return false;
  const std::string_view separator = parent.get_separator(left_index);
  const TreeNode& right = get_node(right_frame);
  if (get_node(left_frame).get_merged_size(separator, right) > kMaxMergedSize) return false;

  modify_node(left_frame).merge_node(separator, right);
  modify_node(parent_frame).erase_child(left_index + 1);
  pool_.free_page(right_page_id);
  return true;
}

void TreeSet::drop_tree(TreeId tree_id) {
  const auto tree = trees_.find(tree_id);
  if (tree == trees_.end()) return;
  reclaimer_.add_root({tree->second.may_have_overflow ? GarbageRoot::Kind::kTreeWithOverflow
                                                      : GarbageRoot::Kind::kTree,
                       tree->second.root.page_id});
  const std::lock_guard structure_lock(pool_.get_structure_latch());
  trees_.erase(tree);
  ++drop_count_;
}

void TreeSet::pin_path(const Path& path, BufferPool::PinSet& pins) const {
  for (std::size_t depth = 0; depth < path.length; ++depth) pins.pin_frame(path.steps[depth].frame);
}

// Prepares a change of the node's entry indexes.
TreeNode& TreeSet::modify_node(FrameIndex frame) {
  pool_.mark_dirty(frame);
  ++pool_.get_frame(frame).version;
  return get_node(frame);
}

}  // namespace holdfast::storage
