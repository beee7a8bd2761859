#pragma once

#include <cstdint>
#include <vector>

#include "storage/page.h"

namespace holdfast::storage {

// Tracks the used blocks of the data file. Allocation is next-fit, so that consecutive calls tend
// to return adjacent blocks, and the file grows only when no block is free.
class BlockAllocator {
 public:
  BlockAllocator() { mark_used(0); }

  [[nodiscard]] bool is_used(BlockNumber block) const;
  void mark_used(BlockNumber block);
  BlockNumber allocate_block();
  void release_block(BlockNumber block);

 private:
  static constexpr std::size_t kBitsPerWord = 64;

  std::vector<std::uint64_t> free_bits_;
  std::size_t free_count_ = 0;
  std::size_t block_count_ = 0;
  std::size_t next_word_index_ = 0;
};

}  // namespace holdfast::storage
