#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "storage/page.h"

namespace holdfast::storage {

// In an inner node, `value` holds the PageId of the child with the keys >= `key`. If `is_overflow`
// is set, it holds an OverflowReference.
struct NodeEntry {
  std::string_view key;
  std::string_view value;
  bool is_overflow = false;
};

// The index of the first entry whose key is >= the search key, and whether it is equal.
struct SearchResult {
  std::uint32_t index;
  bool is_exact;
};

// A B+tree node, overlaid on a page: a header, an array of slots in key order, free space, and a
// heap of cells that grows down from the end. A cell is a 16-bit value size, the key and the value.
//
// The header holds a prefix that all keys share, and each slot holds the four key bytes after it,
// so a search seldom reads more than one cell.
class TreeNode {
 public:
  // The bytes available for slots and cells.
  static constexpr std::size_t kCapacity = kPageSize - 64;
  // The limit of key size plus value size. Two entries always fit, so one split always suffices.
  static constexpr std::size_t kMaxEntrySize = 4000;

  // Level 0 is a leaf. An inner node has `first_child` and one more child per entry.
  void initialize_node(TreeId tree_id, std::size_t level, PageId first_child);

  [[nodiscard]] TreeId get_tree_id() const { return tree_id_; }
  [[nodiscard]] std::size_t get_level() const { return level_; }
  [[nodiscard]] bool is_leaf() const { return level_ == 0; }
  [[nodiscard]] std::uint32_t get_entry_count() const { return entry_count_; }
  [[nodiscard]] std::size_t get_used_size() const {
    return entry_count_ * sizeof(Slot) + live_cell_size_;
  }

  [[nodiscard]] std::string_view get_key(std::size_t index) const {
    return {get_cell(index) + kCellHeaderSize, slots_[index].key_size};
  }
  [[nodiscard]] NodeEntry get_entry(std::size_t index) const {
    const std::string_view key = get_key(index);
    const auto cell_header = load_unaligned<std::uint16_t>(get_cell(index));
    return {key,
            {key.data() + key.size(), std::size_t{cell_header} & (kOverflowFlag - 1U)},
            (cell_header & kOverflowFlag) != 0};
  }
  // `child_index` runs from 0 to the entry count.
  [[nodiscard]] PageId get_child(std::size_t child_index) const {
    if (child_index == 0) return first_child_;
    return load_unaligned<PageId>(get_entry(child_index - 1).value.data());
  }
  // `index` may exceed the entry count by up to 200.
  void prefetch_cell(std::size_t index) const { __builtin_prefetch(get_cell(index)); }
  [[nodiscard]] SearchResult search_key(std::string_view key) const;

  // These two return false, and change nothing, if the node lacks space. `entry` must not point
  // into the node.
  bool try_insert_entry(std::size_t index, const NodeEntry& entry);
  bool try_replace_entry(std::size_t index, const NodeEntry& entry);
  void erase_entry(std::size_t index);
  // Precondition: the node has another child.
  void erase_child(std::size_t child_index);

  // Inserts `entry` at `index` and moves the upper entries to the uninitialized node `right`.
  // Returns a separator: above the keys of this node, and at most the keys of `right`.
  std::string split_node(std::size_t index, const NodeEntry& entry, TreeNode& right);
  // Returns the used size that merge_node would produce.
  [[nodiscard]] std::size_t get_merged_size(std::string_view separator,
                                            const TreeNode& right) const;
  // Appends the entries of the right sibling. Precondition: they fit.
  void merge_node(std::string_view separator, const TreeNode& right);

 private:
  struct Slot {
    std::uint32_t key_head;
    std::uint16_t cell_offset;
    std::uint16_t key_size;
  };
  static constexpr std::size_t kCellHeaderSize = sizeof(std::uint16_t);
  static constexpr std::uint16_t kOverflowFlag = 0x8000;
  static constexpr std::uint16_t kNoSequence = 0xFFFF;

  static std::size_t get_cell_size(const NodeEntry& entry) {
    return kCellHeaderSize + entry.key.size() + entry.value.size();
  }
  static std::size_t get_stored_size(const NodeEntry& entry) {
    return sizeof(Slot) + get_cell_size(entry);
  }
  [[nodiscard]] const char* get_cell(std::size_t index) const {
    return reinterpret_cast<const char*>(this) + slots_[index].cell_offset;
  }
  [[nodiscard]] std::uint32_t get_key_head(std::string_view key) const;
  [[nodiscard]] std::uint32_t count_heads_below(std::uint64_t key_head) const;
  [[nodiscard]] std::size_t choose_split_index(std::size_t index, const NodeEntry& entry) const;
  [[nodiscard]] NodeEntry get_entry_after_insert(std::size_t index, std::size_t new_index,
                                                 const NodeEntry& new_entry) const;
  void append_entry(const NodeEntry& entry);
  void fit_prefix_to_key(std::string_view key);
  void write_cell(std::size_t offset, const NodeEntry& entry);
  void compact_cells();

  TreeId tree_id_;
  PageId first_child_;
  std::uint16_t entry_count_;
  std::uint16_t heap_offset_;
  std::uint16_t live_cell_size_;
  // The index after the last inserted entry. An insert there continues an ascending sequence.
  std::uint16_t sequence_index_;
  std::uint8_t level_;
  std::uint8_t prefix_size_;
  std::array<char, 46> prefix_;
  std::array<Slot, kCapacity / sizeof(Slot)> slots_;
};

static_assert(sizeof(TreeNode) == kPageSize);

}  // namespace holdfast::storage
