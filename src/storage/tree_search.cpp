#include <algorithm>
#include <optional>
#include <shared_mutex>
#include <utility>

#include "common/check.h"
#include "common/load_memory.h"
#include "storage/tree_estimator.h"
#include "storage/tree_set.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kReadAheadLeafCount = 32;
// Sizes the prefetches of a TreeReader.
constexpr std::size_t kTypicalLeafEntryCount = 160;

bool is_forward_mode(SeekMode mode) { return mode != SeekMode::kBefore && mode != SeekMode::kLast; }

std::uint32_t choose_child(const TreeNode& node, const SeekRequest& request) {
  if (request.mode == SeekMode::kLast) return node.get_entry_count();
  const SearchResult result = node.search_key(request.key);
  return result.index + (result.is_exact && request.mode != SeekMode::kBefore ? 1 : 0);
}

LeafPosition search_leaf(const TreeNode& leaf, FrameIndex frame, const SeekRequest& request) {
  if (request.mode == SeekMode::kLast) return {frame, leaf.get_entry_count() - 1, true};
  auto [index, is_exact] = leaf.search_key(request.key);
  if (request.mode == SeekMode::kExact) return {frame, index, is_exact};
  if (request.mode == SeekMode::kBefore) return {frame, index - 1, index > 0};
  if (request.mode == SeekMode::kAfter && is_exact) ++index;
  return {frame, index, index < leaf.get_entry_count()};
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

bool TreeSet::find_resident_entry(TreeId tree_id, const SeekRequest& request, FoundEntry& result) {
  if (try_find_position(tree_id, request, result.position).page_id != kNoPage) return false;
  if (result.position.frame == kNoFrame) return true;
  ++hit_count_;
  pool_.record_leaf_access(result.position.frame);
  if (!result.position.has_entry) return true;
  const NodeEntry entry = get_node(result.position.frame).get_entry(result.position.index);
  result.value = entry.value;
  return !entry.is_overflow;
}

bool TreeSet::visit_resident_entries(
    TreeId tree_id, std::string_view first_key,
    absl::FunctionRef<bool(std::string_view key, std::string_view value)> visit) {
  FoundEntry found;
  for (SeekRequest request{first_key, SeekMode::kAtOrAfter};;) {
    if (!find_resident_entry(tree_id, request, found)) return false;
    if (!found.position.has_entry) return true;
    const TreeNode& leaf = get_node(found.position.frame);
    for (std::uint32_t index = found.position.index; index < leaf.get_entry_count(); ++index) {
      const NodeEntry entry = leaf.get_entry(index);
      if (entry.is_overflow) return false;
      if (!visit(entry.key, entry.value)) return true;
      request = {entry.key, SeekMode::kAfter};
    }
  }
}

// Reading the value may suspend, so the seek is repeated until it finds the value that was read.
void TreeSet::read_overflow_entry(TreeId tree_id, const SeekRequest& request, FoundEntry& result) {
  std::optional<OverflowStore::Reader> reader;
  PageId buffered_page_id = kNoPage;
  bool was_hot = false;
  for (; result.position.has_entry; result.position = find_position(tree_id, request)) {
    const NodeEntry entry = get_node(result.position.frame).get_entry(result.position.index);
    if (!entry.is_overflow) {
      result.value = entry.value;
      return;
    }
    const auto reference = load_unaligned<OverflowReference>(entry.value.data());
    if (reference.first_page_id == buffered_page_id) {
      if (!was_hot && overflow_store_.is_hot(reference))
        value_observer_({ResidencyHint::Kind::kValueHot, tree_id, entry.key});
      result.value = {result.overflow_buffer.get(), reference.value_size};
      return;
    }
    if (pool_.find_frame(reference.first_page_id) == kNoFrame) {
      ++miss_count_;
      value_observer_({ResidencyHint::Kind::kValueLoaded, tree_id, entry.key});
    }
    was_hot = overflow_store_.is_hot(reference);
    result.overflow_buffer = reader.emplace(overflow_store_, reference).read_value();
    buffered_page_id = reference.first_page_id;
  }
}

void TreeSet::load_value(const ResidencyHint& hint) {
  const LeafPosition position = find_position(hint.tree_id, {hint.key, SeekMode::kExact});
  if (!position.has_entry) return;
  const NodeEntry entry = get_node(position.frame).get_entry(position.index);
  if (!entry.is_overflow) return;
  const auto reference = load_unaligned<OverflowReference>(entry.value.data());
  // It would only displace every other page.
  if (reference.value_size / kPageSize >= pool_.get_capacity()) return;
  if (pool_.find_frame(reference.first_page_id) == kNoFrame) ++miss_count_;
  OverflowStore::Reader(overflow_store_, reference).load_pages(hint.kind);
}

std::vector<std::pair<std::string, ResidencyHint::Kind>> TreeSet::list_resident_values(
    const TreeNode& leaf) const {
  const auto tree = trees_.find(leaf.get_tree_id());
  if (tree == trees_.end() || !tree->second.may_have_overflow) return {};
  std::vector<std::pair<std::string, ResidencyHint::Kind>> values;
  for (std::uint32_t index = 0; index < leaf.get_entry_count(); ++index) {
    const NodeEntry entry = leaf.get_entry(index);
    if (!entry.is_overflow) continue;
    const auto reference = load_unaligned<OverflowReference>(entry.value.data());
    if (pool_.find_frame(reference.first_page_id) == kNoFrame) continue;
    values.emplace_back(entry.key, overflow_store_.is_hot(reference)
                                       ? ResidencyHint::Kind::kValueHot
                                       : ResidencyHint::Kind::kValueLoaded);
  }
  return values;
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

MissingNode TreeSet::find_missing_node(TreeId tree_id, std::string_view key) {
  const auto tree = trees_.find(tree_id);
  if (tree == trees_.end()) return {};
  Path path;
  const PageId page_id =
      extend_path(tree->second, path, tree->second.root, {key, SeekMode::kExact});
  return {page_id, path.length > 0 && get_node(path.steps[path.length - 1].frame).get_level() == 1};
}

FrameIndex TreeSet::find_resident_leaf(TreeId tree_id, std::string_view key) {
  LeafPosition position;
  const MissingPage missing = try_find_position(tree_id, {key, SeekMode::kExact}, position);
  return missing.page_id == kNoPage ? position.frame : kNoFrame;
}

// Each pass over the descents reads what the previous pass prefetched.
template <TreeSet::Caller kCaller, typename Visitor>
void TreeSet::descend_in_batches(std::span<const TreeKey> keys, const Visitor& visit_leaf,
                                 absl::FunctionRef<void(PageId)> visit_absent_leaf) {
  constexpr bool kIsReader = kCaller == Caller::kReader;
  struct Descent {
    Tree* tree;
    const TreeKey* key;
    PageReference* reference;
    TreeNode* node;
  };
  std::array<Descent, kMaxPrefetchBatchSize> storage;
  while (!keys.empty()) {
    std::size_t count = 0;
    for (; !keys.empty() && count < storage.size(); keys = keys.subspan(1)) {
      const auto tree = trees_.find(keys.front().tree_id);
      if (tree == trees_.end()) continue;
      if constexpr (!kIsReader) {
        tree->second.prefetched_layout_version = pool_.get_layout_version();
        tree->second.prefetched_leaf_count = tree->second.next_prefetched_index = 0;
      }
      storage[count++] = {&tree->second, keys.data(), &tree->second.root};
    }
    for (bool is_root = true; count > 0; is_root = false) {
      for (Descent descent : std::span(storage).first(std::exchange(count, 0))) {
        const FrameIndex frame = kIsReader ? pool_.follow_reference(*descent.reference)
                                           : pool_.resolve_reference(*descent.reference);
        if (frame == kNoFrame) {
          if (!is_root && descent.node->get_level() == 1)
            visit_absent_leaf(descent.reference->page_id);
          continue;
        }
        descent.node = &get_node(frame);
        if (descent.node->is_leaf()) {
          visit_leaf(*descent.tree, *descent.key, frame);
          continue;
        }
        pool_.record_access(frame);
        if (!is_root) descent.node->prefetch_slot_group(descent.key->key);
        storage[count++] = descent;
      }
      for (Descent& descent : std::span(storage).first(count)) {
        TreeNode& node = *descent.node;
        descent.reference =
            &node.get_child(choose_child(node, {descent.key->key, SeekMode::kExact}));
        prefetch_child(node, *descent.reference, /*leaf_entry_count=*/0);
      }
      // The slots of several leaves are too many for prefetches.
      for (const Descent& descent : std::span(storage).first(count)) {
        const FrameIndex hint = load_relaxed(descent.reference->frame_hint);
        if (descent.node->get_level() != 1 || hint > pool_.get_frame_count()) continue;
        load_memory(&get_node(hint),
                    TreeNode::get_searched_size(kIsReader ? kTypicalLeafEntryCount
                                                          : descent.tree->leaf_entry_count));
      }
    }
  }
}

bool TreeSet::prefetch_entries(std::span<const TreeKey> keys) {
  bool has_absent_leaf = false;
  descend_in_batches<Caller::kStoreThread>(
      keys,
      [&](Tree& tree, const TreeKey& key, FrameIndex frame) {
        get_node(frame).prefetch_cell_of_key(key.key);
        tree.prefetched_leaves[tree.prefetched_leaf_count++] = frame;
      },
      [&](PageId) { has_absent_leaf = true; });
  return has_absent_leaf;
}

bool TreeSet::is_leaf_prefetched(const TreeKey& key) const {
  const auto entry = trees_.find(key.tree_id);
  if (entry == trees_.end()) return false;
  const Tree& tree = entry->second;
  if (tree.prefetched_leaf_count == 0 ||
      tree.prefetched_layout_version != pool_.get_layout_version())
    return false;
  const TreeNode& leaf = get_node(tree.prefetched_leaves[tree.prefetched_leaf_count - 1]);
  return key.key <= leaf.get_key(leaf.get_entry_count() - 1) && key.key >= leaf.get_key(0);
}

MissingPage TreeSet::try_find_position(TreeId tree_id, const SeekRequest& request,
                                       LeafPosition& position) {
  const auto tree_iterator = trees_.find(tree_id);
  if (tree_iterator == trees_.end()) {
    position = {};
    return {};
  }
  Tree& tree = tree_iterator->second;
  if (try_remembered_leaves(tree, request, position)) return {};

  const bool is_forward = is_forward_mode(request.mode);
  Path path;
  // The second iteration, if any, finds the nearest entry of the adjacent leaf.
  for (PageReference* subtree = &tree.root; subtree != nullptr;
       subtree = step_to_adjacent_subtree(path, is_forward)) {
    if (const PageId missing = extend_path(tree, path, *subtree, request); missing != kNoPage) {
      if (request.is_sequential) read_ahead(path, is_forward);
      return {missing};
    }
    const FrameIndex frame = path.steps[path.length - 1].frame;
    position = search_leaf(get_node(frame), frame, request);
    if (!position.has_entry && request.mode != SeekMode::kExact) continue;
    if (request.mode == SeekMode::kAfter) position.next_frame = guess_next_sibling(path);

    tree.leaf_entry_count =
        std::max(get_node(position.frame).get_entry_count() + 1, tree.leaf_entry_count) - 1;
    tree.cached_leaf = position.frame;
    tree.cached_layout_version = pool_.get_layout_version();
    tree.is_cached_leaf_last = std::all_of(
        path.steps.begin(), path.steps.begin() + path.length - 1,
        [&](Path::Step step) { return step.index == get_node(step.frame).get_entry_count(); });
    break;
  }
  return {};
}

bool TreeSet::visit_latched_leaf(
    TreeId tree_id, const SeekRequest& request, FrameIndex likely_leaf,
    AbsentLeafFinder find_absent_leaf,
    absl::FunctionRef<void(const TreeNode&, const LeafPosition&)> visit) {
  if (likely_leaf != kNoFrame && is_forward_mode(request.mode)) {
    const std::shared_lock lock(pool_.get_frame(likely_leaf).leaf_latch);
    if (LeafPosition position; try_leaf(likely_leaf, false, request, position)) {
      visit(get_node(likely_leaf), position);
      return true;
    }
  }
  const auto tree = trees_.find(tree_id);
  if (tree == trees_.end()) return true;
  Path path;
  for (PageReference* subtree = &tree->second.root; subtree != nullptr;
       subtree = step_to_adjacent_subtree(path, is_forward_mode(request.mode))) {
    const TreeNode* copy = nullptr;
    if (extend_path<Caller::kReader>(tree->second, path, *subtree, request) != kNoPage) {
      if (path.length == 0) return false;
      const Path::Step step = path.steps[path.length - 1];
      if (get_node(step.frame).get_level() == 1)
        copy = find_absent_leaf(get_node(step.frame), step.index);
      if (copy == nullptr) return false;
      path.steps[path.length++] = {kNoFrame, 0};
    }
    const FrameIndex frame = path.steps[path.length - 1].frame;
    const TreeNode& leaf = copy != nullptr ? *copy : get_node(frame);
    const std::shared_lock lock(pool_.get_frame(frame).leaf_latch);
    LeafPosition position = search_leaf(leaf, frame, request);
    if (!position.has_entry && request.mode != SeekMode::kExact) continue;
    if (request.mode == SeekMode::kAtOrAfter) position.next_frame = guess_next_sibling(path);
    visit(leaf, position);
    break;
  }
  return true;
}

void TreeSet::prefetch_latched_entries(std::span<const TreeKey> keys,
                                       absl::FunctionRef<void(const TreeKey&, FrameIndex)> visit,
                                       absl::FunctionRef<void(PageId)> visit_absent_leaf) {
  descend_in_batches<Caller::kReader>(
      keys,
      [&](Tree&, const TreeKey& key, FrameIndex leaf) {
        visit(key, leaf);
        const std::shared_lock lock(pool_.get_frame(leaf).leaf_latch);
        get_node(leaf).prefetch_cell_of_key(key.key);
      },
      visit_absent_leaf);
}

std::uint64_t TreeSet::estimate_entry_count(TreeId tree_id) const {
  const auto tree = trees_.find(tree_id);
  return tree == trees_.end() ? 0 : load_relaxed(tree->second.estimated_entry_count);
}

void TreeSet::inspect_tree(TreeId tree_id, TreeInspector inspect) const {
  if (const auto tree = trees_.find(tree_id); tree != trees_.end())
    inspect({pool_, tree->second.root, load_relaxed(tree->second.estimated_entry_count)});
}

void TreeSet::record_accesses(const LeafAccesses& accesses) {
  hit_count_ += accesses.hit_count;
  miss_count_ += accesses.read_count;
  for (const FrameIndex index : accesses.cold_frames) {
    // The frame may hold another page by now.
    const FrameState& frame = pool_.get_frame(index);
    if (frame.page_id != kNoPage && !frame.is_loading && frame.kind == PageKind::kTreeNode)
      pool_.record_leaf_access(index);
  }
  for (const auto& [tree_id, key] : accesses.hot_value_keys)
    value_observer_({ResidencyHint::Kind::kValueHot, tree_id, key});
}

inline bool TreeSet::try_remembered_leaves(Tree& tree, const SeekRequest& request,
                                           LeafPosition& position) const {
  if (!is_forward_mode(request.mode)) return false;
  const std::uint64_t layout_version = pool_.get_layout_version();
  // A scan that continues was not prefetched.
  const bool has_prefetched_leaf = tree.next_prefetched_index < tree.prefetched_leaf_count &&
                                   tree.prefetched_layout_version == layout_version &&
                                   request.mode != SeekMode::kAfter;
  if (has_prefetched_leaf &&
      try_leaf(tree.prefetched_leaves[tree.next_prefetched_index], false, request, position)) {
    ++tree.next_prefetched_index;
    tree.cached_leaf = position.frame;
    tree.cached_layout_version = layout_version;
    tree.is_cached_leaf_last = false;
    return true;
  }
  if (tree.cached_layout_version == layout_version &&
      try_leaf(tree.cached_leaf, tree.is_cached_leaf_last, request, position)) {
    return true;
  }
  // The prefetch was probably for this key, which lies before or after all keys of its leaf.
  if (has_prefetched_leaf) ++tree.next_prefetched_index;
  return false;
}

// Succeeds if the leaf's own keys prove that it holds the result. `is_last` may be false if
// unknown.
inline bool TreeSet::try_leaf(FrameIndex frame, bool is_last, const SeekRequest& request,
                              LeafPosition& position) const {
  const TreeNode& leaf = get_node(frame);
  const SearchResult result = leaf.search_key(request.key);
  if (result.index == 0 && !result.is_exact) return false;
  const std::uint32_t index =
      result.index + (result.is_exact && request.mode == SeekMode::kAfter ? 1 : 0);
  const bool is_at_end = index == leaf.get_entry_count();
  if (is_at_end && !is_last) return false;
  position = {frame, index, request.mode == SeekMode::kExact ? result.is_exact : !is_at_end};
  return true;
}

// Descends from `start` to a leaf. Returns the first page that is not resident, or kNoPage.
template <TreeSet::Caller kCaller>
PageId TreeSet::extend_path(const Tree& tree, Path& path, PageReference& start,
                            const SeekRequest& request) const {
  constexpr bool kIsReader = kCaller == Caller::kReader;
  for (PageReference* reference = &start;;) {
    const FrameIndex frame =
        kIsReader ? pool_.follow_reference(*reference) : pool_.resolve_reference(*reference);
    if (frame == kNoFrame) return reference->page_id;
    TreeNode& node = get_node(frame);
    if (node.is_leaf()) {
      path.steps[path.length++] = {frame, 0};
      return kNoPage;
    }
    pool_.record_access(frame);
    const std::uint32_t child_index = choose_child(node, request);
    path.steps[path.length++] = {frame, child_index};
    reference = &node.get_child(child_index);
    prefetch_child(node, *reference, kIsReader ? kTypicalLeafEntryCount : tree.leaf_entry_count);
  }
}

// Turns the dependent cache misses of validating the hint and searching the child into parallel
// ones.
inline void TreeSet::prefetch_child(const TreeNode& parent, const PageReference& child,
                                    std::size_t leaf_entry_count) const {
  const FrameIndex hint = load_relaxed(child.frame_hint);
  if (hint > pool_.get_frame_count()) return;
  __builtin_prefetch(&pool_.get_frame(hint).page_id);
  if (parent.get_level() == 1) {
    get_node(hint).prefetch_leaf(leaf_entry_count);
  } else {
    get_node(hint).prefetch_samples();
  }
}

// Shortens a complete path to the deepest ancestor that has a further child in the given direction.
// Returns that child, or null at the end of the tree.
PageReference* TreeSet::step_to_adjacent_subtree(Path& path, bool is_forward) const {
  while (--path.length > 0) {
    Path::Step& step = path.steps[path.length - 1];
    TreeNode& node = get_node(step.frame);
    if (is_forward ? step.index < node.get_entry_count() : step.index > 0) {
      step.index = is_forward ? step.index + 1 : step.index - 1;
      return &node.get_child(step.index);
    }
  }
  return nullptr;
}

// Returns the last known frame of the leaf after that of `path` under the same parent, or kNoFrame.
FrameIndex TreeSet::guess_next_sibling(const Path& path) const {
  if (path.length < 2) return kNoFrame;
  const Path::Step step = path.steps[path.length - 2];
  TreeNode& parent = get_node(step.frame);
  if (step.index == parent.get_entry_count()) return kNoFrame;
  const FrameIndex hint = load_relaxed(parent.get_child(step.index + 1).frame_hint);
  return hint > pool_.get_frame_count() ? kNoFrame : hint;
}

// `path` ends at the parent of a missing page.
void TreeSet::read_ahead(const Path& path, bool is_forward) {
  if (path.length == 0) return;
  const Path::Step step = path.steps[path.length - 1];
  TreeNode& parent = get_node(step.frame);
  if (parent.get_level() != 1) return;
  BufferPool::PinSet pins(pool_);
  pins.pin_frame(step.frame);
  const std::size_t further_count = is_forward ? parent.get_entry_count() - step.index : step.index;
  for (std::size_t distance = 0; distance <= std::min(further_count, kReadAheadLeafCount);
       ++distance) {
    const std::size_t index = is_forward ? step.index + distance : step.index - distance;
    pool_.prefetch_page(parent.get_child(index).page_id, PageKind::kTreeNode);
  }
}

TreeSet::Path TreeSet::get_resident_path(Tree& tree, std::string_view key) const {
  Path path;
  const PageId missing = extend_path(tree, path, tree.root, {key, SeekMode::kExact});
  HOLDFAST_CHECK(missing == kNoPage);
  return path;
}

void TreeSet::add_tree(const TreeDescriptor& descriptor) {
  trees_[descriptor.tree_id] = {descriptor.tree_id,
                                {descriptor.root_page_id, kNoFrame},
                                descriptor.entry_count,
                                descriptor.entry_count,
                                descriptor.may_have_overflow};
}

std::vector<TreeDescriptor> TreeSet::list_trees() const {
  std::vector<TreeDescriptor> descriptors;
  descriptors.reserve(trees_.size());
  for (const auto& [tree_id, tree] : trees_) {
    descriptors.push_back({tree_id, tree.root.page_id, tree.entry_count, tree.may_have_overflow});
  }
  return descriptors;
}

std::uint64_t TreeSet::get_entry_count(TreeId tree_id) const {
  const auto tree = trees_.find(tree_id);
  return tree == trees_.end() ? 0 : tree->second.entry_count;
}

}  // namespace holdfast::storage
