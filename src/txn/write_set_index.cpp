#include "txn/write_set_index.h"

#include <algorithm>
#include <bit>
#include <mutex>

namespace holdfast {

WriteId WriteSetIndex::find_next_id(WriteId min_id) const {
  for (auto number = block_numbers_.lower_bound(get_block_number(min_id));
       number != block_numbers_.end(); ++number) {
    const WriteId first_id = std::max(min_id, WriteId{*number * kBlockSize});
    const unsigned mask = get_block(first_id).used_mask >> get_offset(first_id);
    if (mask != 0) return WriteId{to_integer(first_id) + std::countr_zero(mask)};
  }
  return kNoWriteId;
}

std::shared_ptr<WriteSet> WriteSetIndex::find_next_write_set(WriteId min_id) const {
  const WriteId write_id = find_next_id(min_id);
  return write_id == kNoWriteId ? nullptr : get_block(write_id).write_sets[get_offset(write_id)];
}

void WriteSetIndex::insert_write_set(std::shared_ptr<WriteSet> write_set) {
  const WriteId write_id = write_set->id;
  oldest_id_ = std::min(oldest_id_, write_id);
  const std::lock_guard lock(get_latch(write_id));
  Block& block = get_shard(write_id).blocks[get_block_number(write_id)];
  if (block.used_mask == 0) block_numbers_.insert(get_block_number(write_id));
  block.used_mask |= 1U << get_offset(write_id);
  block.write_sets[get_offset(write_id)] = std::move(write_set);
}

void WriteSetIndex::erase_write_set(WriteId write_id) {
  Block& block = get_block(write_id);
  std::shared_ptr<WriteSet> write_set;  // Freed without the latch.
  {
    const std::lock_guard lock(get_latch(write_id));
    write_set.swap(block.write_sets[get_offset(write_id)]);
    block.used_mask &= ~(1U << get_offset(write_id));
    if (block.used_mask == 0) {
      get_shard(write_id).blocks.erase(get_block_number(write_id));
      block_numbers_.erase(get_block_number(write_id));
    }
  }
  if (write_id == oldest_id_) oldest_id_ = find_next_id(write_id);
}

}  // namespace holdfast
