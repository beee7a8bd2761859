#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "storage/page.h"
#include "storage/page_store.h"

namespace holdfast {

// Loads the leaves of many keys in the order of their blocks. A checkpoint writes changed pages
// side by side, so the pages that the following WAL changes need far fewer reads than pages.
// Each function that is not const suspends.
class LeafPreloader {
 public:
  explicit LeafPreloader(PageStore& store) : store_(*store.components_) {}

  void add_key(TreeId tree_id, std::string_view key);
  // Returns whether further leaves might evict earlier ones before their use.
  [[nodiscard]] bool is_full() const;
  // Loads the leaves of the keys that were added since the last call.
  void load_leaves();

 private:
  struct PendingKey {
    storage::BlockNumber block;  // Of the first missing node on its path.
    TreeId tree_id;
    std::string key;
  };

  void queue_key(TreeId tree_id, std::string_view key);
  void load_inner_nodes();
  void load_missing_nodes(std::vector<PendingKey>& keys);

  storage::StoreComponents& store_;
  std::vector<PendingKey> unresolved_keys_;  // An inner node or the root is missing.
  std::vector<PendingKey> leaf_keys_;        // One for each of `leaf_page_ids_`.
  absl::flat_hash_set<storage::PageId> leaf_page_ids_;
};

}  // namespace holdfast
