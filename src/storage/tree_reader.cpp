#include "storage/tree_reader.h"

#include <absl/hash/hash.h>

#include <shared_mutex>

#include "storage/store_components.h"
#include "storage/tree_estimator.h"

namespace holdfast {

TreeReader::TreeReader(PageStore& store)
    : store_(*store.components_), latch_(store_.pool.get_structure_latch().add_reader()) {}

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
      tree_id, request, hint, [&](const storage::LeafPosition& position) {
        hint = position.frame;
        next_frame_ = position.next_frame;
        ++accesses_.hit_count;
        if (!request.is_sequential && !store_.pool.is_hot(position.frame)) {
          accesses_.cold_frames.push_back(position.frame);
        }
        if (!position.has_entry) return;
        result = Result::kFound;
        visit(store_.trees.get_node(position.frame), position.index);
      });
  return is_resident ? result : Result::kNotResident;
}

std::optional<std::string_view> TreeReader::read_overflow_value(const storage::NodeEntry& entry) {
  constexpr std::size_t kMaxLatchedCopySize = std::size_t{128} << 10;
  const auto reference = storage::load_unaligned<storage::OverflowReference>(entry.value.data());
  if (reference.value_size > kMaxLatchedCopySize) return std::nullopt;
  overflow_value_.resize(reference.value_size);
  if (!store_.overflow_store.copy_resident_value(reference, overflow_value_.data()))
    return std::nullopt;
  return overflow_value_;
}

void TreeReader::prefetch_next_leaf(std::size_t entry_count) const {
  store_.trees.get_node(next_frame_).prefetch_leaf(entry_count);
}

void TreeReader::prefetch_entries(std::span<const TreeKey> keys) {
  const std::shared_lock lock(latch_);
  store_.trees.prefetch_latched_entries(
      keys, [this](const TreeKey& key, storage::FrameIndex frame) { get_leaf_hint(key) = frame; });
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
