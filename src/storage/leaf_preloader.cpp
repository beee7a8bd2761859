#include "storage/leaf_preloader.h"

#include <algorithm>
#include <utility>

#include "storage/store_components.h"

namespace holdfast {
namespace {

// Bounds the duration of the sort, which is one step.
constexpr std::size_t kMaxLeafCount = 32768;
constexpr std::size_t kMaxUnresolvedCount = 1024;
// Each pass loads one level of the trees, unless a small pool evicts the level above it.
constexpr int kMaxPassCount = 6;

}  // namespace

void LeafPreloader::add_key(TreeId tree_id, std::string_view key) {
  queue_key(tree_id, key);
  if (unresolved_keys_.size() >= kMaxUnresolvedCount) load_inner_nodes();
}

bool LeafPreloader::is_full() const {
  return leaf_keys_.size() + unresolved_keys_.size() >=
         std::min(kMaxLeafCount, store_.pool.get_capacity() / 4 + 1);
}

void LeafPreloader::load_leaves() {
  load_inner_nodes();
  load_missing_nodes(leaf_keys_);
  leaf_keys_.clear();
  leaf_page_ids_.clear();
}

void LeafPreloader::queue_key(TreeId tree_id, std::string_view key) {
  const auto [page_id, is_leaf] = store_.trees.find_missing_node(tree_id, key);
  if (page_id == storage::kNoPage || (is_leaf && !leaf_page_ids_.insert(page_id).second)) return;
  (is_leaf ? leaf_keys_ : unresolved_keys_)
      .push_back({store_.map.get_location(page_id).block, tree_id, std::string(key)});
}

void LeafPreloader::load_inner_nodes() {
  for (int count = 0; count < kMaxPassCount && !unresolved_keys_.empty(); ++count) {
    load_missing_nodes(unresolved_keys_);
    for (const PendingKey& pending : std::exchange(unresolved_keys_, {}))
      queue_key(pending.tree_id, pending.key);
  }
  unresolved_keys_.clear();
}

void LeafPreloader::load_missing_nodes(std::vector<PendingKey>& keys) {
  std::ranges::sort(keys, {}, &PendingKey::block);
  for (const PendingKey& pending : keys) {
    // The page may have been freed since queue_key().
    store_.pool.start_node_load(
        [&] { return store_.trees.find_missing_node(pending.tree_id, pending.key).page_id; });
    store_.scheduler.yield_if_due();
  }
  store_.pool.wait_for_loads();
}

}  // namespace holdfast
