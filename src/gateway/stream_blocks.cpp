#include "gateway/stream_blocks.h"

#include <sys/mman.h>

#include <algorithm>

namespace holdfast {
namespace {

constexpr std::size_t kCapacity = StreamBlock::kCapacity;
constexpr std::size_t kRefillBlockCount = 32;
constexpr std::size_t kMaxCachedBlockCount = 1024;

std::vector<BlockIndex> list_blocks(const SharedGatewayState& state, const StreamRange& range) {
  if (range.get_size() == 0) return {};
  std::vector<BlockIndex> blocks{range.first_block};
  while (blocks.size() * kCapacity < range.first_byte_index + range.get_size())
    blocks.push_back(state.blocks.at(to_integer(blocks.back())).next_block);
  return blocks;
}

}  // namespace

BlockPool::BlockPool(SharedGatewayState& state, std::uint64_t max_size) : state_(state) {
  std::vector<bool> is_used(SharedGatewayState::kBlockCount);
  for (const ConnectionSlot& slot : std::span(state.slots).first(state.slot_count)) {
    const ConnectionCheckpoint* checkpoint = slot.find_checkpoint();
    if (checkpoint == nullptr || !checkpoint->is_resumable) continue;
    for (const StreamRange& range : {checkpoint->input, checkpoint->output, checkpoint->routing}) {
      for (const BlockIndex block : list_blocks(state, range)) is_used.at(to_integer(block)) = true;
    }
  }
  const std::size_t block_count =
      std::clamp<std::size_t>(max_size / sizeof(StreamBlock), 1, is_used.size());
  for (std::size_t index = block_count - 1; index > 0; --index) {
    if (!is_used[index]) free_blocks_.push_back(static_cast<BlockIndex>(index));
  }
}

void BlockPool::take_blocks(std::size_t count, std::vector<BlockIndex>& blocks) {
  const std::scoped_lock lock(mutex_);
  const std::span taken_blocks = std::span(free_blocks_).last(std::min(count, free_blocks_.size()));
  blocks.insert(blocks.end(), taken_blocks.begin(), taken_blocks.end());
  free_blocks_.resize(free_blocks_.size() - taken_blocks.size());
}

void BlockPool::return_blocks(std::span<BlockIndex> blocks) {
  std::ranges::sort(blocks);
  for (std::size_t start = 0, end = 1; start < blocks.size(); ++end) {
    if (end < blocks.size() && blocks[end] == get_successor(blocks[end - 1])) continue;
    // With larger pages, this would also erase other blocks.
    if (getpagesize() == sizeof(StreamBlock))
      madvise(&state_.blocks.at(to_integer(blocks[start])), (end - start) * sizeof(StreamBlock),
              MADV_REMOVE);
    start = end;
  }
  const std::scoped_lock lock(mutex_);
  free_blocks_.insert(free_blocks_.end(), blocks.rbegin(), blocks.rend());
}

bool StreamBlocks::append_bytes(StreamRange& range, BlockIndex& last_block,
                                std::string_view bytes) {
  if (last_block == BlockIndex::kNone && range.get_size() > 0)
    last_block = list_blocks(pool_.get_state(), range).back();
  while (!bytes.empty()) {
    const std::size_t byte_index = (range.first_byte_index + range.get_size()) % kCapacity;
    if (byte_index == 0) {
      if (free_blocks_.empty()) pool_.take_blocks(kRefillBlockCount, free_blocks_);
      if (free_blocks_.empty()) return false;
      BlockIndex& link =
          range.get_size() == 0 ? range.first_block : get_block(last_block).next_block;
      last_block = link = free_blocks_.back();
      free_blocks_.pop_back();
    }
    const std::size_t size =
        bytes.copy(&get_block(last_block).bytes.at(byte_index), kCapacity - byte_index);
    bytes.remove_prefix(size);
    range.end_offset += size;
  }
  return true;
}

void StreamBlocks::discard_prefix(StreamRange& range, std::uint64_t size) {
  while (size > 0) {
    const std::size_t step_size = std::min(size, kCapacity - range.first_byte_index);
    size -= step_size;
    range.start_offset += step_size;
    range.first_byte_index += step_size;
    if (range.first_byte_index < kCapacity && range.get_size() > 0) return;
    discarded_blocks_.push_back(range.first_block);
    range.first_block =
        range.get_size() > 0 ? get_block(range.first_block).next_block : BlockIndex::kNone;
    range.first_byte_index = 0;
  }
}

void StreamBlocks::recycle_blocks() {
  if (discarded_blocks_.empty()) return;
  free_blocks_.insert(free_blocks_.end(), discarded_blocks_.begin(), discarded_blocks_.end());
  discarded_blocks_.clear();
  if (free_blocks_.size() <= kMaxCachedBlockCount) return;
  pool_.return_blocks(std::span(free_blocks_).subspan(kMaxCachedBlockCount / 2));
  free_blocks_.resize(kMaxCachedBlockCount / 2);
}

std::string StreamBlocks::read_bytes(const StreamRange& range) const {
  std::string bytes;
  bytes.reserve(range.get_size());
  for (const BlockIndex block : list_blocks(pool_.get_state(), range)) {
    const std::string_view content(get_block(block).bytes.data(), kCapacity);
    bytes +=
        content.substr(bytes.empty() ? range.first_byte_index : 0, range.get_size() - bytes.size());
  }
  return bytes;
}

}  // namespace holdfast
