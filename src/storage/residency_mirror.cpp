#include "storage/residency_mirror.h"

namespace holdfast::storage {
namespace {

// Leaves most of the pool's concurrent loads to the replay of changes.
constexpr std::size_t kMaxLoaderCount = 16;
// The queue holds a hint for every frame if keys are short, in about 1% of the pool's memory.
constexpr std::size_t kQueueSizePerFrame = 96;
constexpr std::size_t kQueuedLeafOverhead = 40;

bool is_value_hint(ResidencyHint::Kind kind) {
  return kind == ResidencyHint::Kind::kValueLoaded || kind == ResidencyHint::Kind::kValueHot;
}

}  // namespace

ResidencyMirror::ResidencyMirror(Scheduler& scheduler, BufferPool& pool, TreeSet& trees)
    : scheduler_(scheduler),
      pool_(pool),
      trees_(trees),
      loaders_(scheduler, kMaxLoaderCount, [this] { load_queued_leaves(); }) {
  trees_.set_value_observer([this](const ResidencyHint& hint) {
    if (observer_) observer_(hint);
  });
}

void ResidencyMirror::report_node(ResidencyHint::Kind kind, FrameIndex frame) const {
  visit_node(observer_, kind, frame);
}

void ResidencyMirror::visit_node(const Observer& visit_leaf, ResidencyHint::Kind kind,
                                 FrameIndex frame) const {
  if (!visit_leaf) return;
  const TreeNode& node = trees_.get_node(frame);
  if (!node.is_leaf()) return;
  // If the other node splits its leaves differently, the middle key finds the largest overlap.
  visit_leaf({kind, node.get_tree_id(), node.get_key(node.get_entry_count() / 2)});
}

void ResidencyMirror::report_resident_leaves(const std::function<void()>& pause_task) {
  visit_resident_leaves(observer_, pause_task);
}

void ResidencyMirror::visit_resident_leaves(const Observer& visit_leaf,
                                            const std::function<void()>& pause_task) {
  for (FrameIndex index = 1; index <= pool_.get_frame_count(); ++index) {
    const FrameState& frame = pool_.get_frame(index);
    if (frame.page_id != kNoPage && !frame.is_loading && frame.kind == PageKind::kTreeNode) {
      visit_node(visit_leaf,
                 pool_.is_hot(index) ? ResidencyHint::Kind::kHot : ResidencyHint::Kind::kLoaded,
                 index);
      const TreeNode& node = trees_.get_node(index);
      const TreeId tree_id = node.get_tree_id();
      std::vector<std::pair<std::string, ResidencyHint::Kind>> values;
      if (visit_leaf && node.is_leaf()) values = trees_.list_resident_values(node);
      pause_task();
      for (const auto& [key, kind] : values) {
        if (visit_leaf) visit_leaf({kind, tree_id, key});
        pause_task();
      }
    }
    scheduler_.yield_if_due();
  }
}

bool ResidencyMirror::apply_hint(const ResidencyHint& hint) {
  const FrameIndex frame = trees_.find_resident_leaf(hint.tree_id, hint.key);
  if (hint.kind == ResidencyHint::Kind::kEvicted) {
    if (frame != kNoFrame) pool_.demote_frame(frame);
  } else if (frame != kNoFrame && !is_value_hint(hint.kind)) {
    pool_.record_access(frame);
    if (hint.kind == ResidencyHint::Kind::kHot) pool_.mark_hot(frame);
  } else if (queued_size_ < pool_.get_capacity() * kQueueSizePerFrame) {
    queued_leaves_.push_back({hint.kind, hint.tree_id, std::string(hint.key)});
    queued_size_ += kQueuedLeafOverhead + hint.key.size();
    ++total_queued_count_;
    loaders_.start_worker();
  } else {
    return false;
  }
  return true;
}

void ResidencyMirror::preload_leaf(TreeId tree_id, std::string_view key) {
  if (urgent_leaves_.size() >= pool_.get_capacity() ||
      trees_.find_resident_leaf(tree_id, key) != kNoFrame) {
    return;
  }
  urgent_leaves_.push_back({ResidencyHint::Kind::kLoaded, tree_id, std::string(key)});
  loaders_.start_worker();
}

void ResidencyMirror::wait_for_queued_leaves() {
  leaf_loaded_.wait_until(
      [this, count = total_queued_count_] { return total_loaded_count_ >= count; });
}

void ResidencyMirror::load_queued_leaves() {
  while (!urgent_leaves_.empty() || !queued_leaves_.empty()) {
    const bool is_urgent = !urgent_leaves_.empty();
    std::deque<QueuedLeaf>& leaves = is_urgent ? urgent_leaves_ : queued_leaves_;
    const auto [kind, tree_id, key] = std::move(leaves.front());
    leaves.pop_front();
    if (!is_urgent) queued_size_ -= kQueuedLeafOverhead + key.size();
    const FrameIndex frame = trees_.load_leaf(tree_id, key);
    if (frame != kNoFrame && kind == ResidencyHint::Kind::kHot) pool_.mark_hot(frame);
    if (is_value_hint(kind)) trees_.load_value({kind, tree_id, key});
    if (!is_urgent) ++total_loaded_count_;
    leaf_loaded_.notify_all();
    scheduler_.yield_if_due();
  }
}

}  // namespace holdfast::storage
