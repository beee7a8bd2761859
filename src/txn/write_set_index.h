#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <memory>

#include "common/latch.h"
#include "txn/write_set.h"

namespace holdfast {

// Owns write sets, and finds them by id or in id order. Ids are consecutive, so the write sets are
// stored in blocks, and most insertions and removals change only one array element.
class WriteSetIndex {
 public:
  // Another thread than the write thread must hold get_latch(write_id).
  [[nodiscard]] WriteSet* find_write_set(WriteId write_id) const {
    const auto& blocks = get_shard(write_id).blocks;
    const auto block = blocks.find(get_block_number(write_id));
    return block == blocks.end() ? nullptr : block->second.write_sets[get_offset(write_id)].get();
  }
  // Guards the presence of the write set, its state and its undo.
  [[nodiscard]] Latch& get_latch(WriteId write_id) const { return get_shard(write_id).latch; }
  // Returns the write set with the lowest id from `min_id` on, or null.
  [[nodiscard]] std::shared_ptr<WriteSet> find_next_write_set(WriteId min_id) const;
  // Returns the maximum id if there is no write set.
  [[nodiscard]] WriteId get_oldest_id() const { return oldest_id_; }

  void insert_write_set(std::shared_ptr<WriteSet> write_set);
  void erase_write_set(WriteId write_id);

 private:
  static constexpr WriteId kNoWriteId{~std::uint64_t{0}};
  static constexpr std::size_t kBlockSize = 16;
  static constexpr std::size_t kShardCount = 64;

  struct Block {
    unsigned used_mask = 0;  // Bit N: write_sets[N] is set.
    std::array<std::shared_ptr<WriteSet>, kBlockSize> write_sets;
  };
  struct alignas(64) Shard {
    Latch latch;
    absl::node_hash_map<std::uint64_t, Block> blocks;  // By number. No block is empty.
  };

  static std::uint64_t get_block_number(WriteId write_id) {
    return to_integer(write_id) / kBlockSize;
  }
  static std::size_t get_offset(WriteId write_id) { return to_integer(write_id) % kBlockSize; }
  [[nodiscard]] Shard& get_shard(WriteId write_id) const {
    return shards_[get_block_number(write_id) % kShardCount];
  }
  [[nodiscard]] Block& get_block(WriteId write_id) const {
    return get_shard(write_id).blocks.at(get_block_number(write_id));
  }
  [[nodiscard]] WriteId find_next_id(WriteId min_id) const;

  mutable std::array<Shard, kShardCount> shards_;
  absl::btree_set<std::uint64_t> block_numbers_;
  WriteId oldest_id_ = kNoWriteId;
};

}  // namespace holdfast
