#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "storage/page.h"

namespace holdfast::storage {

struct BlockRange {
  BlockNumber first_block;
  BlockNumber block_count;
};

// Tracks the used blocks of the data file, in extents of 64 blocks.
//
// A write of one block costs about as much as a write of thirty, so allocation fills one extent at
// a time. It takes an empty extent if there is one, and otherwise grows the file, unless a third of
// the blocks is free. Only then does it use the gaps of other extents.
class BlockAllocator {
 public:
  BlockAllocator() { mark_used(0); }

  // Adds free extents until there is one for `block`.
  void extend_to_block(BlockNumber block);
  [[nodiscard]] bool is_used(BlockNumber block) const;
  void mark_used(BlockNumber block);
  BlockNumber allocate_block();
  // Announces that a used block will be released.
  void mark_retired(BlockNumber block);
  void release_block(BlockNumber block);

  // Allocates adjacent free blocks that may still occupy disk space, preferring empty extents.
  std::optional<BlockRange> begin_hole();
  // Frees a result of begin_hole(), which no longer occupies disk space.
  void finish_hole(BlockRange range);
  // Returns the number of free blocks that may still occupy disk space.
  [[nodiscard]] std::size_t get_punchable_count() const { return free_block_count_ - hole_count_; }

  // Returns whether at least half of the extent of `block` is free or retired, so that moving its
  // other blocks is a cheap way to an empty extent.
  [[nodiscard]] bool is_in_sparse_extent(BlockNumber block) const;

 private:
  struct Extent {
    std::uint64_t free_bits = ~std::uint64_t{0};
    std::uint64_t retired_bits = 0;
    std::uint64_t hole_bits = 0;  // A subset of `free_bits`.

    [[nodiscard]] bool is_empty() const { return ~free_bits == 0; }
  };

  void add_extent();
  void open_next_extent();
  [[nodiscard]] bool can_punch(BlockNumber block) const;

  std::vector<Extent> extents_;
  std::size_t free_block_count_ = 0;
  std::size_t hole_count_ = 0;
  std::size_t empty_extent_count_ = 0;
  std::size_t open_extent_index_ = 0;
  // begin_hole() passes over the extents twice: first for the empty ones, then for all.
  std::size_t hole_search_step_ = 0;
};

}  // namespace holdfast::storage
