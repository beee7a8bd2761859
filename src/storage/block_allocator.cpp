#include "storage/block_allocator.h"

#include <bit>
#include <limits>

#include "common/check.h"
#include "common/disk.h"

namespace holdfast::storage {

bool BlockAllocator::is_used(BlockNumber block) const {
  return block < block_count_ &&
         ((free_bits_[block / kBitsPerWord] >> (block % kBitsPerWord)) & 1) == 0;
}

void BlockAllocator::mark_used(BlockNumber block) {
  while (block_count_ <= block) {
    if (block_count_ % kBitsPerWord == 0) free_bits_.push_back(0);
    release_block(static_cast<BlockNumber>(block_count_++));
  }
  HOLDFAST_CHECK(!is_used(block));
  free_bits_[block / kBitsPerWord] &= ~(std::uint64_t{1} << (block % kBitsPerWord));
  --free_count_;
}

BlockNumber BlockAllocator::allocate_block() {
  std::size_t block = block_count_;
  if (free_count_ > 0) {
    while (free_bits_[next_word_index_] == 0) {
      if (++next_word_index_ == free_bits_.size()) next_word_index_ = 0;
    }
    block = next_word_index_ * kBitsPerWord + std::countr_zero(free_bits_[next_word_index_]);
  }
  if (block >= std::numeric_limits<BlockNumber>::max()) {
    throw DiskError("could not extend the data file: it has the maximum size of 32 TiB");
  }
  mark_used(static_cast<BlockNumber>(block));
  return static_cast<BlockNumber>(block);
}

void BlockAllocator::release_block(BlockNumber block) {
  HOLDFAST_CHECK(is_used(block));
  free_bits_[block / kBitsPerWord] |= std::uint64_t{1} << (block % kBitsPerWord);
  ++free_count_;
}

}  // namespace holdfast::storage
