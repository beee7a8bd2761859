#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/buffer_pool.h"
#include "storage/tree_node.h"

namespace holdfast::storage {

// The keys in [begin, end).
struct KeyInterval {
  std::string_view begin;
  std::optional<std::string_view> end;  // Absent: unbounded.
};

// Derives the distribution of a tree's keys from its resident nodes. It reads no page from disk and
// never suspends. The caller keeps the tree's structure unchanged.
class TreeEstimator {
 public:
  TreeEstimator(const BufferPool& pool, const PageReference& root, std::uint64_t entry_count)
      : pool_(pool), root_(root), entry_count_(static_cast<double>(entry_count)) {}

  // Exact for an interval within two adjacent resident leaves.
  [[nodiscard]] double estimate_entry_count(KeyInterval interval) const;
  [[nodiscard]] double estimate_leaf_count() const { return count_leaves(root_, kUnknownLevel); }
  // Returns up to `max_count` ascending keys inside `interval` that divide it into parts of about
  // equally many leaves.
  [[nodiscard]] std::vector<std::string> list_split_keys(KeyInterval interval,
                                                         std::size_t max_count) const;
  [[nodiscard]] std::size_t get_pool_capacity() const { return pool_.get_capacity(); }

 private:
  static constexpr int kUnknownLevel = -1;

  // The entries of the leaves that were searched, and the number of other leaves.
  struct IntervalSize {
    double entry_count = 0;
    double leaf_count = 0;
  };

  // Returns nullptr unless the node is resident.
  [[nodiscard]] TreeNode* find_node(const PageReference& reference) const;
  [[nodiscard]] double count_leaves(const PageReference& reference, int level) const;
  void add_interval(const PageReference& reference, int level, KeyInterval interval,
                    IntervalSize& size) const;

  const BufferPool& pool_;
  const PageReference& root_;
  double entry_count_;
};

}  // namespace holdfast::storage
