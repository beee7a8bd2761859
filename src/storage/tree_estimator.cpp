#include "storage/tree_estimator.h"

#include <algorithm>
#include <cmath>
#include <shared_mutex>

namespace holdfast::storage {
namespace {

// Assumed for nodes that are not resident.
constexpr double kTypicalFanout = 200;
constexpr double kTypicalLeafEntryCount = 100;

// The children of an inner node that overlap an interval.
struct ChildSpan {
  ChildSpan(TreeNode& inner_node, KeyInterval interval, std::string_view first_separator = {})
      : node(&inner_node), lower_bound(first_separator) {
    if (!interval.begin.empty()) {
      const SearchResult result = node->search_key(interval.begin);
      first_index = result.index + (result.is_exact ? 1 : 0);
    }
    last_index = interval.end ? std::max(first_index, node->search_key(*interval.end).index)
                              : node->get_entry_count();
  }

  [[nodiscard]] std::size_t get_child_count() const { return last_index - first_index + 1; }
  [[nodiscard]] std::string_view get_lower_bound(std::size_t child_index) const {
    return child_index == first_index ? lower_bound : node->get_separator(child_index - 1);
  }

  TreeNode* node;
  std::string_view lower_bound;  // Of the first child. Empty in the first span of a level.
  std::uint32_t first_index = 0;
  std::uint32_t last_index = 0;
};

std::size_t count_children(const std::vector<ChildSpan>& spans) {
  std::size_t count = 0;
  for (const ChildSpan& span : spans) count += span.get_child_count();
  return count;
}

std::vector<std::string> choose_split_keys(const std::vector<ChildSpan>& spans,
                                           std::size_t max_count) {
  const std::size_t child_count = count_children(spans);
  const std::size_t part_count = std::min(child_count, max_count + 1);
  std::vector<std::string> keys;
  auto span = spans.begin();
  std::size_t passed_count = 0;
  for (std::size_t part_index = 1; part_index < part_count; ++part_index) {
    const std::size_t position = part_index * child_count / part_count;
    for (; position >= passed_count + span->get_child_count(); ++span)
      passed_count += span->get_child_count();
    keys.emplace_back(span->get_lower_bound(span->first_index + position - passed_count));
  }
  return keys;
}

}  // namespace

TreeNode* TreeEstimator::find_node(const PageReference& reference) const {
  const FrameIndex frame = pool_.follow_reference(reference);
  return frame == kNoFrame ? nullptr : reinterpret_cast<TreeNode*>(pool_.get_page(frame));
}

// The last child is counted by itself, because ascending inserts leave only that one partly filled.
double TreeEstimator::count_leaves(const PageReference& reference, int level) const {
  if (level == 0) return 1;
  TreeNode* node = find_node(reference);
  if (node == nullptr) {
    const double total_count = std::ceil(entry_count_ / kTypicalLeafEntryCount);
    return level == kUnknownLevel ? total_count
                                  : std::min(total_count, std::pow(kTypicalFanout, level));
  }
  if (node->is_leaf()) return 1;
  const int child_level = static_cast<int>(node->get_level()) - 1;
  const std::uint32_t last_index = node->get_entry_count();
  const double last_count = count_leaves(node->get_child(last_index), child_level);
  // Visiting an only child twice would take time exponential in the length of a chain of them.
  if (last_index == 0) return last_count;
  return last_index * count_leaves(node->get_child(last_index / 2), child_level) + last_count;
}

void TreeEstimator::add_interval(const PageReference& reference, int level, KeyInterval interval,
                                 IntervalSize& size) const {
  // The misses of the frame's state, the leaf's header and its slots then overlap.
  if (const FrameIndex hint = load_relaxed(reference.frame_hint);
      level == 0 && hint <= pool_.get_frame_count()) {
    reinterpret_cast<const TreeNode*>(pool_.get_page(hint))
        ->prefetch_leaf(static_cast<std::size_t>(kTypicalLeafEntryCount));
  }
  const FrameIndex frame = pool_.follow_reference(reference);
  if (frame == kNoFrame) {
    // An interval with both ends in the subtree is presumably narrow.
    constexpr double kNarrowLeafFraction = 0.1;
    const int bound_count = (interval.begin.empty() ? 0 : 1) + (interval.end ? 1 : 0);
    size.leaf_count +=
        bound_count == 2 ? kNarrowLeafFraction : count_leaves(reference, level) / (1 + bound_count);
    return;
  }
  TreeNode& node = *reinterpret_cast<TreeNode*>(pool_.get_page(frame));
  if (node.is_leaf()) {
    const std::shared_lock lock(pool_.get_frame(frame).leaf_latch);
    const std::uint32_t begin_index = node.search_key(interval.begin).index;
    const std::uint32_t end_index =
        interval.end ? node.search_key(*interval.end).index : node.get_entry_count();
    size.entry_count += std::max(begin_index, end_index) - begin_index;
    return;
  }
  const int child_level = static_cast<int>(node.get_level()) - 1;
  const ChildSpan span(node, interval);
  if (span.get_child_count() == 1)
    return add_interval(node.get_child(span.first_index), child_level, interval, size);
  add_interval(node.get_child(span.first_index), child_level, {.begin = interval.begin}, size);
  add_interval(node.get_child(span.last_index), child_level, {.end = interval.end}, size);
  if (span.get_child_count() == 2) return;
  size.leaf_count +=
      static_cast<double>(span.get_child_count() - 2) *
      count_leaves(node.get_child((span.first_index + span.last_index) / 2), child_level);
}

double TreeEstimator::estimate_entry_count(KeyInterval interval) const {
  IntervalSize size;
  add_interval(root_, kUnknownLevel, interval, size);
  if (size.leaf_count == 0) return size.entry_count;
  const double fraction = size.leaf_count / std::max(estimate_leaf_count(), 1.0);
  return std::min(entry_count_, size.entry_count + fraction * entry_count_);
}

std::vector<std::string> TreeEstimator::list_split_keys(KeyInterval interval,
                                                        std::size_t max_count) const {
  TreeNode* root = find_node(root_);
  if (root == nullptr || root->is_leaf()) return {};
  std::vector<ChildSpan> spans = {ChildSpan(*root, interval)};
  while (spans.front().node->get_level() > 1 && count_children(spans) <= 2 * max_count) {
    std::vector<ChildSpan> lower_spans;
    for (const ChildSpan& span : spans) {
      for (std::size_t index = span.first_index; index <= span.last_index; ++index) {
        TreeNode* child = find_node(span.node->get_child(index));
        if (child == nullptr) return choose_split_keys(spans, max_count);
        lower_spans.emplace_back(*child, interval, span.get_lower_bound(index));
      }
    }
    spans = std::move(lower_spans);
  }
  return choose_split_keys(spans, max_count);
}

}  // namespace holdfast::storage
