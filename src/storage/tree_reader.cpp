#include "storage/tree_reader.h"

#include <absl/hash/hash.h>

#include <shared_mutex>

#include "storage/store_components.h"
#include "storage/tree_estimator.h"

namespace holdfast {

TreeReader::TreeReader(PageStore& store, Scheduler* scheduler)
    : store_(*store.components_),
      scheduler_(scheduler),
      latch_(store_.pool.get_structure_latch().add_reader()) {}

TreeReader::~TreeReader() { store_.pool.get_structure_latch().remove_reader(latch_); }

storage::FrameIndex& TreeReader::get_leaf_hint(const TreeKey& key) {
  // Up to 16 consecutive integers share a hint.
  const std::uint64_t hash =
      key.key.empty()
          ? 0
          : absl::HashOf(key.tree_id, absl::string_view(key.key.data(), key.key.size() - 1),
                         key.key.back() >> 4);
  LeafHint& hint = leaf_hints_[hash % leaf_hints_.size()];
  if (hint.structure_version != latch_.structure_version || hint.key_hash != hash ||
      hint.tree_id != key.tree_id) {
    hint = {latch_.structure_version, hash, key.tree_id};
  }
  return hint.frame;
}

TreeReader::Result TreeReader::visit_leaf(TreeId tree_id, const storage::SeekRequest& request,
                                          LeafVisitor visit) {
  const std::shared_lock lock(latch_);
  Result result = Result::kAbsent;
  storage::FrameIndex& hint = get_leaf_hint({tree_id, request.key});
  const bool is_resident = store_.trees.visit_latched_leaf(
      tree_id, request, hint,
      [&](storage::TreeNode& parent, std::uint32_t index) {
        return find_absent_leaf(parent, index, request);
      },
      [&](const storage::TreeNode& leaf, const storage::LeafPosition& position) {
        hint = position.frame;
        next_frame_ = position.next_frame;
        if (position.frame != storage::kNoFrame) {
          ++accesses_.hit_count;
          if (!request.is_sequential && !store_.pool.is_hot(position.frame))
            accesses_.cold_frames.push_back(position.frame);
        }
        if (!position.has_entry) return;
        result = Result::kFound;
        visit(leaf, position.index);
      });
  return is_resident ? result : Result::kNotResident;
}

storage::LeafRing* TreeReader::open_ring() {
  if (scheduler_ == nullptr || !store_.pool.is_full()) return nullptr;
  if (ring_ == nullptr) ring_ = std::make_unique<storage::LeafRing>(store_, *scheduler_);
  return ring_.get();
}

const storage::TreeNode* TreeReader::find_absent_leaf(storage::TreeNode& parent,
                                                      std::uint32_t child_index,
                                                      const storage::SeekRequest& request) {
  constexpr std::uint32_t kReadAheadGroupSize = 32;
  storage::LeafRing* ring = open_ring();
  if (ring == nullptr) return nullptr;
  const storage::PageId page_id = parent.get_child(child_index).page_id;
  const storage::TreeNode* leaf = ring->find_leaf(page_id, request);
  if (leaf == nullptr && ring->request_leaf(page_id)) awaited_page_id_ = page_id;
  // One group is being read while the previous one is processed.
  if (request.is_sequential && (leaf == nullptr || child_index % kReadAheadGroupSize == 0)) {
    const bool is_forward = request.mode == storage::SeekMode::kAtOrAfter;
    const std::uint32_t count = std::min(
        2 * kReadAheadGroupSize, is_forward ? parent.get_entry_count() - child_index : child_index);
    for (std::uint32_t distance = 1; distance <= count; ++distance)
      ring->request_leaf(
          parent.get_child(is_forward ? child_index + distance : child_index - count + distance - 1)
              .page_id);
  }
  ring->queue_reads();
  return leaf;
}

TreeReader::Result TreeReader::fetch_leaf(TreeId tree_id, const storage::SeekRequest& request,
                                          LeafVisitor visit) {
  // A seek may need two leaves, and other tasks may overwrite a copy before this one runs.
  constexpr int kMaxWaitCount = 4;
  for (int wait_count = 0;; ++wait_count) {
    awaited_page_id_ = storage::kNoPage;
    const Result result = visit_leaf(tree_id, request, visit);
    if (awaited_page_id_ == storage::kNoPage || wait_count == kMaxWaitCount ||
        !ring_->wait_for_leaf(awaited_page_id_))
      return result;
  }
}

std::optional<std::string_view> TreeReader::read_overflow_value(TreeId tree_id,
                                                                const storage::NodeEntry& entry) {
  constexpr std::size_t kMaxLatchedCopySize = std::size_t{128} << 10;
  const auto reference = storage::load_unaligned<storage::OverflowReference>(entry.value.data());
  if (reference.value_size > kMaxLatchedCopySize) return std::nullopt;
  overflow_value_.resize(reference.value_size);
  const bool was_hot = store_.overflow_store.is_hot(reference);
  if (!store_.overflow_store.copy_resident_value(reference, overflow_value_.data()))
    return std::nullopt;
  if (!was_hot && store_.overflow_store.is_hot(reference))
    accesses_.hot_value_keys.emplace_back(tree_id, entry.key);
  return overflow_value_;
}

void TreeReader::prefetch_next_leaf(std::size_t entry_count) const {
  store_.trees.get_node(next_frame_).prefetch_leaf(entry_count);
}

bool TreeReader::prefetch_entries(std::span<const TreeKey> keys) {
  bool has_absent_leaf = false;
  {
    const std::shared_lock lock(latch_);
    store_.trees.prefetch_latched_entries(
        keys, [this](const TreeKey& key, storage::FrameIndex frame) { get_leaf_hint(key) = frame; },
        [&](storage::PageId page_id) {
          has_absent_leaf = true;
          if (storage::LeafRing* ring = open_ring()) ring->request_leaf(page_id);
        });
  }
  if (has_absent_leaf && ring_ != nullptr) ring_->submit_reads();
  return has_absent_leaf;
}

std::uint64_t TreeReader::estimate_entry_count(TreeId tree_id) const {
  const std::shared_lock lock(latch_);
  return store_.trees.estimate_entry_count(tree_id);
}

void TreeReader::inspect_tree(TreeId tree_id, TreeInspector inspect) const {
  const std::shared_lock lock(latch_);
  store_.trees.inspect_tree(tree_id, inspect);
}

}  // namespace holdfast
