#pragma once

#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/shared_state.h"

namespace holdfast {

// The unused blocks of the shared memory. A new process finds them from the checkpoints, so this
// state need not survive. Thread-safe.
class BlockPool {
 public:
  // Uses at most `max_size` bytes, in addition to the blocks of existing checkpoints.
  BlockPool(SharedGatewayState& state, std::uint64_t max_size);

  [[nodiscard]] SharedGatewayState& get_state() const { return state_; }
  // Appends up to `count` blocks to `blocks`.
  void take_blocks(std::size_t count, std::vector<BlockIndex>& blocks);
  // Also returns their memory to the operating system.
  void return_blocks(std::span<BlockIndex> blocks);

 private:
  SharedGatewayState& state_;
  std::mutex mutex_;
  std::vector<BlockIndex> free_blocks_;
};

// One thread's operations on StreamRanges. None changes a byte or a link that an earlier copy of
// the range uses, so a checkpoint stays valid until the next one is stored.
class StreamBlocks {
 public:
  explicit StreamBlocks(BlockPool& pool) : pool_(pool) {}

  // `last_block` caches the end of the list, or is kNone. Returns false if the blocks have run out;
  // `range` then has a part of `bytes`.
  [[nodiscard]] bool append_bytes(StreamRange& range, BlockIndex& last_block,
                                  std::string_view bytes);
  // The blocks that become unused stay intact until recycle_blocks().
  void discard_prefix(StreamRange& range, std::uint64_t size);
  // Call after storing a checkpoint.
  void recycle_blocks();
  [[nodiscard]] std::string read_bytes(const StreamRange& range) const;

 private:
  [[nodiscard]] StreamBlock& get_block(BlockIndex index) const {
    return pool_.get_state().blocks.at(to_integer(index));
  }

  BlockPool& pool_;
  std::vector<BlockIndex> free_blocks_;  // The last is the most likely to be in the CPU's cache.
  std::vector<BlockIndex> discarded_blocks_;
};

}  // namespace holdfast
