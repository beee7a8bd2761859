#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <string_view>

#include "common/short_copy.h"
#include "storage/page_store.h"
#include "storage/tree_node.h"
#include "storage/tree_position.h"

namespace holdfast {

// One entry of a tree, ready to be read and then changed without suspending, so that the caller can
// make a check, a change and its stream record one atomic step. The slot and its value are valid
// until the task suspends or any tree changes.
class TreeSlot {
 public:
  // Suspends until the entry is resident and a value of `max_value_size` bytes can be stored.
  // `key` must outlive the slot.
  TreeSlot(PageStore& store, TreeId tree_id, std::string_view key, std::size_t max_value_size);

  [[nodiscard]] std::optional<std::string_view> get_value() const {
    if (!entry_.position.has_entry) return std::nullopt;
    return entry_.value;
  }
  // At most one of these may be called, once.
  void put_value(std::string_view value);
  void erase_entry();

 private:
  void consume_position();

  storage::StoreComponents& store_;
  TreeId tree_id_;
  std::string_view key_;
  storage::FoundEntry entry_;
  std::uint64_t layout_version_;
  std::uint64_t leaf_version_;
};

// Reads a tree in key order. Movement suspends on a page miss and returns whether the cursor is on
// an entry. The key and the value are valid until the task suspends or any tree changes. The cursor
// itself stays valid: it pins nothing, and moves relative to the key that it last returned.
class TreeCursor {
 public:
  TreeCursor(PageStore& store, TreeId tree_id);

  // Moves to the first entry with a key >= `key`.
  bool seek_at_or_after(std::string_view key);
  // Moves to the last entry with a key < `key`, or to the last entry if `key` is absent.
  bool seek_before(std::optional<std::string_view> key);
  // Moves to the entry with exactly `key`, without reading a neighbouring leaf.
  bool seek_exact(std::string_view key);
  // These two return false if the cursor has never been on an entry.
  bool move_next() {
    return try_move_in_leaf(entry_.position.index + 1) || move_by_key(storage::SeekMode::kAfter);
  }
  // Like move_next(), but may pass over some entries whose keys do not end with `suffix`, which is
  // not empty. It stops at the latest after kMaxSkipCount of them.
  bool move_next_toward_suffix(std::string_view suffix) {
    std::uint32_t index = entry_.position.index + 1;
    if (is_index_valid(index)) {
      const std::uint32_t last_index = std::min(index + kMaxSkipCount, leaf_entry_count_ - 1);
      for (; index < last_index; ++index) {
        const std::string_view key = leaf_->get_key(index);
        if (!key.empty() && key.back() == suffix.back() && key.ends_with(suffix)) break;
        leaf_->prefetch_cell(index + kSkipPrefetchDistance);
      }
    }
    return try_move_in_leaf(index) || move_next();
  }
  bool move_previous() {
    return try_move_in_leaf(entry_.position.index - 1) || move_by_key(storage::SeekMode::kBefore);
  }

  // The key is the cursor's own copy, so it also stays valid until the cursor moves.
  [[nodiscard]] std::string_view get_key() const { return {key_.data(), key_size_}; }
  [[nodiscard]] std::string_view get_value() const { return entry_.value; }

 private:
  static constexpr std::size_t kPrefetchDistance = 24;
  static constexpr std::size_t kSkipPrefetchDistance = 96;
  static constexpr std::uint32_t kMaxSkipCount = 32;

  // Returns whether `leaf_` is unchanged since the last seek and has an entry at `index`.
  [[nodiscard]] bool is_index_valid(std::uint32_t index) const {
    return index < leaf_entry_count_ && *leaf_version_ + *drop_count_ == expected_version_;
  }
  bool try_move_in_leaf(std::uint32_t index) {
    if (!is_index_valid(index)) return false;
    const storage::NodeEntry entry = leaf_->get_entry(index);
    if (entry.is_overflow) [[unlikely]]
      return false;
    leaf_->prefetch_cell(index + kPrefetchDistance);
    // One cache line per entry, so that the next leaf arrives while this one is processed.
    __builtin_prefetch(prefetched_page_ + index * storage::kCacheLineSize % storage::kPageSize, 0,
                       2);
    entry_.position.index = index;
    // A copy of the view as a whole would reload it from the stack, and stall.
    entry_.value = {entry.value.data(), entry.value.size()};
    copy_key(entry.key);
    return true;
  }
  void copy_key(std::string_view key) {
    key_size_ = key.size();
    copy_short_bytes(key, key_.data());
  }
  bool move_by_key(storage::SeekMode mode);
  bool seek_entry(const storage::SeekRequest& request);

  storage::StoreComponents* store_;
  TreeId tree_id_;
  // The position in `leaf_` is valid while the sum of these two counters is `expected_version_`.
  const std::uint64_t* leaf_version_ = nullptr;
  const std::uint64_t* drop_count_ = nullptr;
  std::uint64_t expected_version_ = 0;
  const storage::TreeNode* leaf_ = nullptr;
  const char* prefetched_page_ = nullptr;  // The next leaf if its frame is known, else `leaf_`.
  std::uint32_t leaf_entry_count_ = 0;     // Zero if the next move must search by key.
  std::uint32_t crossed_leaf_count_ = 0;
  storage::FoundEntry entry_;
  std::size_t key_size_ = 0;
  std::array<char, kMaxKeySize> key_;
};

}  // namespace holdfast
