#include "storage/block_allocator.h"

#include <bit>
#include <limits>

#include "common/check.h"
#include "common/disk.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kBlocksPerExtent = 64;
constexpr std::size_t kMaxExtentCount = std::numeric_limits<BlockNumber>::max() / kBlocksPerExtent;

std::uint64_t get_block_bit(BlockNumber block) {
  return std::uint64_t{1} << (block % kBlocksPerExtent);
}

}  // namespace

bool BlockAllocator::is_used(BlockNumber block) const {
  return block / kBlocksPerExtent < extents_.size() &&
         (extents_[block / kBlocksPerExtent].free_bits & get_block_bit(block)) == 0;
}

void BlockAllocator::mark_used(BlockNumber block) {
  HOLDFAST_CHECK(!is_used(block));
  while (extents_.size() <= block / kBlocksPerExtent) add_extent();
  Extent& extent = extents_[block / kBlocksPerExtent];
  if (extent.is_empty()) --empty_extent_count_;
  extent.free_bits &= ~get_block_bit(block);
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

bool BlockAllocator::is_in_sparse_extent(BlockNumber block) const {
  const std::size_t index = block / kBlocksPerExtent;
  const std::size_t unneeded_count =
      std::popcount(extents_[index].free_bits | extents_[index].retired_bits);
  return index != open_extent_index_ && unneeded_count >= kBlocksPerExtent / 2;
}

}  // namespace holdfast::storage
