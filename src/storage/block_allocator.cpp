#include "storage/block_allocator.h"

#include <bit>
#include <limits>

#include "common/check.h"
#include "common/disk.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kBlocksPerExtent = 64;
// Punching a hole blocks the other I/O of the file.
constexpr BlockNumber kMaxHoleBlockCount = 16 * kBlocksPerExtent;
constexpr std::size_t kMaxExtentCount = std::numeric_limits<BlockNumber>::max() / kBlocksPerExtent;

std::uint64_t get_block_bit(BlockNumber block) {
  return std::uint64_t{1} << (block % kBlocksPerExtent);
}

}  // namespace

void BlockAllocator::extend_to_block(BlockNumber block) {
  while (extents_.size() <= block / kBlocksPerExtent) add_extent();
}

bool BlockAllocator::is_used(BlockNumber block) const {
  return block / kBlocksPerExtent < extents_.size() &&
         (extents_[block / kBlocksPerExtent].free_bits & get_block_bit(block)) == 0;
}

void BlockAllocator::mark_used(BlockNumber block) {
  HOLDFAST_CHECK(!is_used(block));
  extend_to_block(block);
  Extent& extent = extents_[block / kBlocksPerExtent];
  if (extent.is_empty()) --empty_extent_count_;
  extent.free_bits &= ~get_block_bit(block);
  if ((extent.hole_bits & get_block_bit(block)) != 0) --hole_count_;
  extent.hole_bits &= extent.free_bits;
  --free_block_count_;
}

void BlockAllocator::add_extent() {
  if (extents_.size() == kMaxExtentCount) {
    throw DiskError("could not extend the data file: it has the maximum size of 32 TiB");
  }
  extents_.emplace_back();
  free_block_count_ += kBlocksPerExtent;
  ++empty_extent_count_;
}

BlockNumber BlockAllocator::allocate_block() {
  if (extents_[open_extent_index_].free_bits == 0) open_next_extent();
  const auto block =
      static_cast<BlockNumber>(open_extent_index_ * kBlocksPerExtent +
                               std::countr_zero(extents_[open_extent_index_].free_bits));
  mark_used(block);
  return block;
}

void BlockAllocator::open_next_extent() {
  if (empty_extent_count_ == 0 && 3 * free_block_count_ < extents_.size() * kBlocksPerExtent) {
    add_extent();
    open_extent_index_ = extents_.size() - 1;
    return;
  }
  const auto is_suitable = [this](const Extent& extent) {
    return empty_extent_count_ > 0 ? extent.is_empty() : extent.free_bits != 0;
  };
  while (!is_suitable(extents_[open_extent_index_])) {
    if (++open_extent_index_ == extents_.size()) open_extent_index_ = 0;
  }
}

void BlockAllocator::mark_retired(BlockNumber block) {
  HOLDFAST_CHECK(is_used(block));
  extents_[block / kBlocksPerExtent].retired_bits |= get_block_bit(block);
}

void BlockAllocator::release_block(BlockNumber block) {
  HOLDFAST_CHECK(is_used(block));
  Extent& extent = extents_[block / kBlocksPerExtent];
  extent.free_bits |= get_block_bit(block);
  extent.retired_bits &= ~get_block_bit(block);
  ++free_block_count_;
  if (extent.is_empty()) ++empty_extent_count_;
}

bool BlockAllocator::can_punch(BlockNumber block) const {
  if (block / kBlocksPerExtent >= extents_.size()) return false;
  const Extent& extent = extents_[block / kBlocksPerExtent];
  return (extent.free_bits & ~extent.hole_bits & get_block_bit(block)) != 0;
}

std::optional<BlockRange> BlockAllocator::begin_hole() {
  for (; hole_search_step_ < 2 * extents_.size(); ++hole_search_step_) {
    const bool is_first_pass = hole_search_step_ < extents_.size();
    const std::size_t index = hole_search_step_ - (is_first_pass ? 0 : extents_.size());
    const Extent& extent = extents_[index];
    const std::uint64_t bits = extent.free_bits & ~extent.hole_bits;
    if (bits == 0 || (is_first_pass && !extent.is_empty())) continue;
    BlockRange range{static_cast<BlockNumber>(index * kBlocksPerExtent + std::countr_zero(bits)),
                     0};
    while (range.block_count < kMaxHoleBlockCount &&
           can_punch(range.first_block + range.block_count)) {
      mark_used(range.first_block + range.block_count++);
    }
    return range;
  }
  hole_search_step_ = 0;
  return std::nullopt;
}

void BlockAllocator::finish_hole(BlockRange range) {
  for (BlockNumber block = range.first_block; block < range.first_block + range.block_count;
       ++block) {
    release_block(block);
    extents_[block / kBlocksPerExtent].hole_bits |= get_block_bit(block);
  }
  hole_count_ += range.block_count;
}

bool BlockAllocator::is_in_sparse_extent(BlockNumber block) const {
  const std::size_t index = block / kBlocksPerExtent;
  const std::size_t unneeded_count =
      std::popcount(extents_[index].free_bits | extents_[index].retired_bits);
  return index != open_extent_index_ && unneeded_count >= kBlocksPerExtent / 2;
}

}  // namespace holdfast::storage
