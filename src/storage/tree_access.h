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
  // Returns nothing instead of suspending, and for a value that is not stored in its leaf.
  [[nodiscard]] static std::optional<TreeSlot> try_open(PageStore& store, TreeId tree_id,
                                                        std::string_view key);
  // Like try_open(), but ignores the backlog of page writes. For a batch of bounded size that
  // follows wait_for_write_capacity().
  static std::optional<TreeSlot> try_open_in_batch(PageStore& store, TreeId tree_id,
                                                   std::string_view key);
  static void wait_for_write_capacity(PageStore& store);

  [[nodiscard]] std::optional<std::string_view> get_value() const {
    if (!entry_.position.has_entry) return std::nullopt;
    return entry_.value;
  }
  // At most one of these may be called, once.
  void put_value(std::string_view value);
  void erase_entry();
  // Inserts the entries that `read_entry` returns for as long as they fit into the key's leaf and
  // follow every key of the tree, and returns their number. The first has the slot's key.
  std::size_t append_entries(storage::EntrySource read_entry);

 private:
  TreeSlot(PageStore& store, TreeId tree_id, std::string_view key)
      : store_(*store.components_), tree_id_(tree_id), key_(key) {}

  void record_versions();
  void consume_position();

  storage::StoreComponents& store_;
  TreeId tree_id_;
  std::string_view key_;
  storage::FoundEntry entry_;
  std::uint64_t layout_version_ = 0;
  std::uint64_t leaf_version_ = 0;
};

// Reads single entries. Unlike a TreeCursor, it is small and copies no key.
class TreeLookup {
 public:
  // Suspends on a page miss. The result is valid until the next call, and until the task suspends
  // or any tree changes.
  std::optional<std::string_view> find_value(PageStore& store, TreeId tree_id,
                                             std::string_view key);

 private:
  storage::FoundEntry entry_;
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
  bool move_next() { return try_move_next_in_leaf() || move_by_key(storage::SeekMode::kAfter); }
  bool move_previous() {
    return try_move_in_leaf(entry_.position.index - 1) || move_by_key(storage::SeekMode::kBefore);
  }
  // Like move_next(), but fails instead of searching, as it must after a change of the leaf.
  bool try_move_next_in_leaf() { return try_move_in_leaf(entry_.position.index + 1); }

  // A run is the entries that follow the cursor in its leaf, up to a bound. It ends when the leaf
  // changes, before a value that is not stored in the leaf, and at the next seek.

  // Precondition: the cursor has just moved to an entry.
  void start_run(std::optional<std::string_view> end_key);
  void end_run() { run_end_index_ = 0; }
  [[nodiscard]] bool has_run_entries() const {
    return entry_.position.index + 1 < run_end_index_ && is_leaf_unchanged();
  }
  // Moves to the first entry of the run whose key ends with `suffix` and for which
  // `is_selected(key, value)` holds. Returns false if it stopped earlier, at the end of the run or
  // after kMaxRunStepCount entries. Never suspends. Precondition: has_run_entries().
  template <typename Predicate>
  [[gnu::always_inline]] bool advance_in_run(std::string_view suffix,
                                             const Predicate& is_selected) {
    const storage::TreeNode& leaf = *leaf_;
    std::uint32_t index = entry_.position.index + 1;
    const std::uint32_t end_index = std::min(index + kMaxRunStepCount, run_end_index_);
    for (; index < end_index; ++index) {
      if (!suffix.empty()) index = find_suffix(suffix, index, end_index);
      if (index == end_index) break;
      prefetch_ahead(index, kPrefetchDistance);
      const storage::NodeEntry entry = leaf.get_entry(index);
      if (entry.is_overflow) [[unlikely]] {
        end_run();
        break;
      }
      if (is_selected(entry.key, entry.value)) {
        set_position(index, entry);
        return true;
      }
    }
    set_position(index - 1, {.key = leaf.get_key(index - 1)});
    return false;
  }
  // Returns the entry `offset` positions from the cursor, if it is stored in the same leaf.
  [[nodiscard]] std::optional<storage::NodeEntry> peek_entry(std::int32_t offset) const {
    const std::uint32_t index = entry_.position.index + offset;
    if (!is_index_valid(index)) return std::nullopt;
    const storage::NodeEntry entry = leaf_->get_entry(index);
    return entry.is_overflow ? std::nullopt : std::optional(entry);
  }

  // The key is the cursor's own copy, so it also stays valid until the cursor moves.
  [[nodiscard]] std::string_view get_key() const { return {key_.data(), key_size_}; }
  [[nodiscard]] std::string_view get_value() const { return entry_.value; }

 private:
  static constexpr std::size_t kPrefetchDistance = 24;
  static constexpr std::size_t kSkipPrefetchDistance = 96;
  static constexpr std::uint32_t kMaxRunStepCount = 64;

  [[nodiscard]] bool is_leaf_unchanged() const {
    return *leaf_version_ + *drop_count_ == expected_version_;
  }
  [[nodiscard]] bool is_index_valid(std::uint32_t index) const {
    return index < leaf_entry_count_ && is_leaf_unchanged();
  }
  bool try_move_in_leaf(std::uint32_t index) {
    if (!is_index_valid(index)) return false;
    const storage::NodeEntry entry = leaf_->get_entry(index);
    if (entry.is_overflow) [[unlikely]]
      return false;
    prefetch_ahead(index, kPrefetchDistance);
    set_position(index, entry);
    return true;
  }
  // Returns the first index from `index` whose key ends with `suffix`, or else `end_index`.
  [[nodiscard]] std::uint32_t find_suffix(std::string_view suffix, std::uint32_t index,
                                          std::uint32_t end_index) const;
  [[gnu::always_inline]] void prefetch_ahead(std::uint32_t index, std::size_t distance) const {
    leaf_->prefetch_cell(index + distance);
    // One cache line per entry, so that the next leaf arrives while this one is processed.
    __builtin_prefetch(prefetched_page_ + index * storage::kCacheLineSize % storage::kPageSize, 0,
                       2);
  }
  [[gnu::always_inline]] void set_position(std::uint32_t index, const storage::NodeEntry& entry) {
    entry_.position.index = index;
    // A copy of the view as a whole would reload it from the stack, and stall.
    entry_.value = {entry.value.data(), entry.value.size()};
    copy_key(entry.key);
  }
  [[gnu::always_inline]] void copy_key(std::string_view key) {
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
  std::uint32_t run_end_index_ = 0;
  std::uint32_t crossed_leaf_count_ = 0;
  storage::FoundEntry entry_;
  std::size_t key_size_ = 0;
  std::array<char, kMaxKeySize> key_;
};

}  // namespace holdfast
