#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/buffers.h"

namespace holdfast::sql {

// Input rows that an operator has read ahead, with their keys. Looking them up together overlaps
// the cache misses of a large KeyTable.
//
// The operator must restore the last row before it advances its input again.
class JoinRowBatch {
 public:
  static constexpr std::size_t kCapacity = 32;
  // A smaller table stays in the CPU's caches.
  static constexpr std::size_t kMinKeyCount = 4096;

  JoinRowBatch(Value* slot_values, std::vector<Slot> slots)
      : slot_values_(slot_values), slots_(std::move(slots)), values_(kCapacity * slots_.size()) {}

  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }
  [[nodiscard]] bool is_full() const { return row_count_ == kCapacity || key_size_ > kMaxKeySize; }
  [[nodiscard]] HashedKey get_key(std::size_t index) const {
    return {keys_[index], hashes_[index]};
  }

  // Adds the row in the slots, takes `key`, and prefetches its bucket in `table`.
  void add_current_row(std::string& key, const KeyTable& table) {
    Value* values = values_.data() + row_count_ * slots_.size();
    for (const Slot slot : slots_) *values++ = slot_values_[slot];
    key_size_ += key.size();
    hashes_[row_count_] = HashedKey(key).hash;
    table.prefetch_bucket(hashes_[row_count_]);
    keys_[row_count_++].swap(key);
  }
  // At most once for each row.
  void restore_row(std::size_t index) {
    Value* values = values_.data() + index * slots_.size();
    for (const Slot slot : slots_) slot_values_[slot] = std::move(*values++);
  }
  void clear() { row_count_ = key_size_ = 0; }

 private:
  static constexpr std::size_t kMaxKeySize = std::size_t{16} << 10;  // Of all keys.

  Value* slot_values_;
  std::vector<Slot> slots_;
  std::vector<Value> values_;
  std::array<std::string, kCapacity> keys_;
  std::array<std::uint32_t, kCapacity> hashes_{};
  std::size_t row_count_ = 0;
  std::size_t key_size_ = 0;
};

}  // namespace holdfast::sql
