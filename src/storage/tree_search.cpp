#include <algorithm>
#include <optional>

#include "common/check.h"
#include "storage/tree_set.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kReadAheadLeafCount = 32;
// The header and the slots of a leaf with 136 entries.
constexpr std::size_t kSearchedRegionSize = 1152;

bool is_forward_mode(SeekMode mode) { return mode != SeekMode::kBefore && mode != SeekMode::kLast; }

// Turns the dependent cache misses of a binary search into parallel ones.
void prefetch_searched_region(const char* page) {
#pragma GCC unroll 18
  for (std::size_t offset = 0; offset < kSearchedRegionSize; offset += kCacheLineSize) {
    __builtin_prefetch(page + offset);
  }
  // Starts the address translation for the cells. A hypervisor may map each half separately.
  __builtin_prefetch(page + kPageSize - kCacheLineSize);
}

std::uint32_t choose_child(const TreeNode& node, const SeekRequest& request) {
  if (request.mode == SeekMode::kLast) return node.get_entry_count();
  const SearchResult result = node.search_key(request.key);
  return result.index + (result.is_exact && request.mode != SeekMode::kBefore ? 1 : 0);
}

}  // namespace

void TreeSet::find_entry(TreeId tree_id, const SeekRequest& request, FoundEntry& result) {
  result.position = find_position(tree_id, request);
  if (!result.position.has_entry) return;
  const NodeEntry entry = get_node(result.position.frame).get_entry(result.position.index);
  result.value = entry.value;
  if (entry.is_overflow) [[unlikely]]
    read_overflow_entry(tree_id, request, result);
}

// Reading the value may suspend, so the seek is repeated until it finds the value that was read.
void TreeSet::read_overflow_entry(TreeId tree_id, const SeekRequest& request, FoundEntry& result) {
  std::optional<OverflowStore::Reader> reader;
  PageId buffered_page_id = kNoPage;
  for (; result.position.has_entry; result.position = find_position(tree_id, request)) {
    const NodeEntry entry = get_node(result.position.frame).get_entry(result.position.index);
    if (!entry.is_overflow) {
      result.value = entry.value;
      return;
    }
    const auto reference = load_unaligned<OverflowReference>(entry.value.data());
    if (reference.first_page_id == buffered_page_id) {
      result.value = {result.overflow_buffer.get(), reference.value_size};
      return;
    }
    result.overflow_buffer = reader.emplace(overflow_store_, reference).read_value();
    buffered_page_id = reference.first_page_id;
  }
}

LeafPosition TreeSet::find_position(TreeId tree_id, const SeekRequest& request) {
  LeafPosition position;
  const bool is_hit =
      pool_.retry_until_resident([&] { return try_find_position(tree_id, request, position); });
  if (position.frame == kNoFrame) return position;
  ++(is_hit ? hit_count_ : miss_count_);
  // A page enters the pool with one use, which stands for the access that loaded it.
  if (is_hit && !request.is_sequential) pool_.record_leaf_access(position.frame);
  return position;
}

FrameIndex TreeSet::load_leaf(TreeId tree_id, std::string_view key) {
  LeafPosition position;
  pool_.retry_until_resident(
      [&] { return try_find_position(tree_id, {key, SeekMode::kExact}, position); });
  return position.frame;
}

FrameIndex TreeSet::find_resident_leaf(TreeId tree_id, std::string_view key) {
  LeafPosition position;
  const MissingPage missing = try_find_position(tree_id, {key, SeekMode::kExact}, position);
  return missing.page_id == kNoPage ? position.frame : kNoFrame;
}

void TreeSet::prefetch_entries(std::span<const TreeKey> keys) const {
  absl::InlinedVector<std::pair<FrameIndex, std::string_view>, 16> descents;
  for (const auto& [tree_id, key] : keys) {
    const auto tree = trees_.find(tree_id);
    if (tree == trees_.end()) continue;
    descents.emplace_back(pool_.find_frame(tree->second.descriptor.root_page_id), key);
  }
  for (bool has_progress = true; std::exchange(has_progress, false);) {
    for (auto& [frame, key] : descents) {
      if (frame == kNoFrame) continue;
      const TreeNode& node = get_node(std::exchange(frame, kNoFrame));
      if (node.is_leaf()) {
        node.prefetch_cell(node.search_key(key).index);
        continue;
      }
      frame = pool_.find_frame(node.get_child(choose_child(node, {key, SeekMode::kExact})));
      prefetch_searched_region(pool_.get_page(frame));
      has_progress = true;
    }
  }
}

MissingPage TreeSet::try_find_position(TreeId tree_id, const SeekRequest& request,
                                       LeafPosition& position) {
  const auto tree_iterator = trees_.find(tree_id);
  if (tree_iterator == trees_.end()) {
    position = {};
    return {};
  }
  Tree& tree = tree_iterator->second;
  if (try_cached_leaf(tree, request, position)) return {};

  const bool is_forward = is_forward_mode(request.mode);
  Path path;
  // The second iteration, if any, finds the nearest entry of the adjacent leaf.
  for (PageId page_id = tree.descriptor.root_page_id; page_id != kNoPage;
       page_id = step_to_adjacent_subtree(path, is_forward)) {
    if (const PageId missing = extend_path(path, page_id, request); missing != kNoPage) {
      if (request.is_sequential) read_ahead(path, is_forward);
      return {missing};
    }
    position = search_leaf(path.steps[path.length - 1].frame, request);
    if (!position.has_entry && request.mode != SeekMode::kExact) continue;
    if (request.mode == SeekMode::kAfter) position.next_frame = find_next_sibling(path);

    tree.cached_leaf = position.frame;
    tree.cached_layout_version = pool_.get_layout_version();
    tree.is_cached_leaf_last = std::all_of(
        path.steps.begin(), path.steps.begin() + path.length - 1,
        [&](Path::Step step) { return step.index == get_node(step.frame).get_entry_count(); });
    break;
  }
  return {};
}

// Succeeds if the cached leaf's own keys prove that it holds the result.
bool TreeSet::try_cached_leaf(const Tree& tree, const SeekRequest& request,
                              LeafPosition& position) const {
  if (tree.cached_layout_version != pool_.get_layout_version() || !is_forward_mode(request.mode)) {
    return false;
  }
  const TreeNode& leaf = get_node(tree.cached_leaf);
  const SearchResult result = leaf.search_key(request.key);
  if (result.index == 0 && !result.is_exact) return false;
  const std::uint32_t index =
      result.index + (result.is_exact && request.mode == SeekMode::kAfter ? 1 : 0);
  const bool is_at_end = index == leaf.get_entry_count();
  if (is_at_end && !tree.is_cached_leaf_last) return false;
  position = {tree.cached_leaf, index,
              request.mode == SeekMode::kExact ? result.is_exact : !is_at_end};
  return true;
}

LeafPosition TreeSet::search_leaf(FrameIndex frame, const SeekRequest& request) const {
  const TreeNode& leaf = get_node(frame);
  if (request.mode == SeekMode::kLast) return {frame, leaf.get_entry_count() - 1, true};
  auto [index, is_exact] = leaf.search_key(request.key);
  if (request.mode == SeekMode::kExact) return {frame, index, is_exact};
  if (request.mode == SeekMode::kBefore) return {frame, index - 1, index > 0};
  if (request.mode == SeekMode::kAfter && is_exact) ++index;
  return {frame, index, index < leaf.get_entry_count()};
}

// Descends from `page_id` to a leaf. Returns the first page that is not resident, or kNoPage.
PageId TreeSet::extend_path(Path& path, PageId page_id, const SeekRequest& request) const {
  while (true) {
    const FrameIndex frame = pool_.find_frame(page_id);
    if (frame == kNoFrame) return page_id;
    prefetch_searched_region(pool_.get_page(frame));
    const TreeNode& node = get_node(frame);
    if (node.is_leaf()) {
      path.steps[path.length++] = {frame, 0};
      return kNoPage;
    }
    pool_.record_access(frame);
    const std::uint32_t child_index = choose_child(node, request);
    path.steps[path.length++] = {frame, child_index};
    page_id = node.get_child(child_index);
  }
}

// Shortens a complete path to the deepest ancestor that has a further child in the given direction.
// Returns that child, or kNoPage at the end of the tree.
PageId TreeSet::step_to_adjacent_subtree(Path& path, bool is_forward) const {
  while (--path.length > 0) {
    Path::Step& step = path.steps[path.length - 1];
    const TreeNode& node = get_node(step.frame);
    if (is_forward ? step.index < node.get_entry_count() : step.index > 0) {
      step.index = is_forward ? step.index + 1 : step.index - 1;
      return node.get_child(step.index);
    }
  }
  return kNoPage;
}

// Returns kNoFrame unless the leaf of `path` has a resident right sibling under the same parent.
FrameIndex TreeSet::find_next_sibling(const Path& path) const {
  if (path.length < 2) return kNoFrame;
  const Path::Step step = path.steps[path.length - 2];
  const TreeNode& parent = get_node(step.frame);
  if (step.index == parent.get_entry_count()) return kNoFrame;
  return pool_.find_frame(parent.get_child(step.index + 1));
}

// `path` ends at the parent of a missing page.
void TreeSet::read_ahead(const Path& path, bool is_forward) {
  if (path.length == 0) return;
  const Path::Step step = path.steps[path.length - 1];
  const TreeNode& parent = get_node(step.frame);
  if (parent.get_level() != 1) return;
  BufferPool::PinSet pins(pool_);
  pins.pin_frame(step.frame);
  const std::size_t further_count = is_forward ? parent.get_entry_count() - step.index : step.index;
  for (std::size_t distance = 0; distance <= std::min(further_count, kReadAheadLeafCount);
       ++distance) {
    const std::size_t index = is_forward ? step.index + distance : step.index - distance;
    pool_.prefetch_page(parent.get_child(index), PageKind::kTreeNode);
  }
}

TreeSet::Path TreeSet::get_resident_path(const Tree& tree, std::string_view key) const {
  Path path;
  const PageId missing = extend_path(path, tree.descriptor.root_page_id, {key, SeekMode::kExact});
  HOLDFAST_CHECK(missing == kNoPage);
  return path;
}

std::vector<TreeDescriptor> TreeSet::list_trees() const {
  std::vector<TreeDescriptor> descriptors;
  descriptors.reserve(trees_.size());
  for (const auto& [tree_id, tree] : trees_) descriptors.push_back(tree.descriptor);
  return descriptors;
}

std::uint64_t TreeSet::get_entry_count(TreeId tree_id) const {
  const auto tree = trees_.find(tree_id);
  return tree == trees_.end() ? 0 : tree->second.descriptor.entry_count;
}

}  // namespace holdfast::storage
