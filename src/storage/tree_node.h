#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "storage/page.h"

namespace holdfast::storage {

// In an inner node, `value` holds the PageReference of the child with the keys >= `key`. If
// `is_overflow` is set, it holds an OverflowReference.
struct NodeEntry {
  std::string_view key;
  std::string_view value;
  bool is_overflow = false;
};

// Returns the entry with the given index, or nothing at the end.
using EntrySource = absl::FunctionRef<std::optional<NodeEntry>(std::size_t)>;

// The index of the first entry whose key is >= the search key, and whether it is equal.
struct SearchResult {
  std::uint32_t index;
  bool is_exact;
};

// A B+tree node, overlaid on a page: a header, an array of slots in key order, free space, and a
// heap of cells that grows down from the end. A cell is a 16-bit value size, the key and the value.
//
// The header holds a prefix that all keys share, and each slot holds a head: the four key bytes
// after the prefix. A search therefore seldom compares a cell. An inner node keeps its values in
// the slots and a sample of its heads after the header, so a child is two dependent reads away.
class TreeNode {
 public:
  // The bytes available for slots and cells.
  static constexpr std::size_t kCapacity = kPageSize - 64;
  // The limit of key size plus value size. Two entries always fit, so one split always suffices.
  static constexpr std::size_t kMaxEntrySize = 4000;

  // The bytes that an ascending sequence of inserts leaves free in a leaf, for values to grow.
  static constexpr std::size_t kGrowthReserve = kPageSize / 16;

  // Level 0 is a leaf. An inner node has `first_child` and one more child per entry.
  void initialize_node(TreeId tree_id, std::size_t level, PageReference first_child);

  [[nodiscard]] TreeId get_tree_id() const { return tree_id_; }
  [[nodiscard]] std::size_t get_level() const { return level_; }
  [[nodiscard]] bool is_leaf() const { return level_ == 0; }
  [[nodiscard]] std::uint32_t get_entry_count() const { return entry_count_; }
  [[nodiscard]] std::size_t get_used_size() const {
    return get_slot_offset(entry_count_) - kHeaderSize + live_cell_size_;
  }
  [[nodiscard]] SearchResult search_key(std::string_view key) const;

  // Leaves only.

  [[nodiscard]] std::string_view get_key(std::size_t index) const {
    return {get_cell(index) + kCellHeaderSize, leaf_slots_[index].key_size};
  }
  [[nodiscard]] NodeEntry get_entry(std::size_t index) const {
    const std::string_view key = get_key(index);
    const auto cell_header = load_unaligned<std::uint16_t>(get_cell(index));
    return {key,
            {key.data() + key.size(), std::size_t{cell_header} & (kOverflowFlag - 1U)},
            (cell_header & kOverflowFlag) != 0};
  }
  // `index` may exceed the entry count by up to 200.
  void prefetch_cell(std::size_t index) const { __builtin_prefetch(get_cell(index)); }
  [[nodiscard]] std::size_t get_mean_cell_size() const { return live_cell_size_ / entry_count_; }
  [[gnu::always_inline]] void prefetch_cell(std::size_t index, std::size_t cell_size) const {
    for (std::size_t offset = 0; offset < cell_size; offset += kCacheLineSize)
      __builtin_prefetch(get_cell(index) + offset);
  }
  // Prefetches the cell at which a search for `key` is likely to end. Reads no cell.
  void prefetch_cell_of_key(std::string_view key) const;
  // Prefetches what search_key reads in a leaf of up to `entry_count` entries. Reads nothing.
  void prefetch_leaf(std::size_t entry_count) const {
    prefetch_start(get_searched_size(entry_count));
  }
  // Returns the size of the header and the slots of such a leaf.
  static std::size_t get_searched_size(std::size_t entry_count) {
    return kHeaderSize + entry_count * sizeof(Slot);
  }

  // Inner nodes only.

  // `child_index` runs from 0 to the entry count.
  [[nodiscard]] PageReference& get_child(std::size_t child_index) {
    return child_index == 0 ? first_child_ : inner_.slots[child_index - 1].child;
  }
  [[nodiscard]] std::string_view get_separator(std::size_t index) const {
    return get_slot_key(inner_.slots[index].slot);
  }
  // These two prefetch what search_key reads first and second. Only the latter reads the node.
  void prefetch_samples() const { prefetch_start(kHeaderSize + sizeof(HeadSamples)); }
  void prefetch_slot_group(std::string_view key) const;

  // These two return false, and change nothing, if the node lacks space. `entry` must not point
  // into the node. Only a leaf's entry can be replaced.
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
  struct InnerSlot {
    Slot slot;
    PageReference child;
  };
  // The first head of each slot group but the first, then the highest possible head.
  using HeadSamples = std::array<std::uint32_t, 16>;
  struct InnerBody {
    HeadSamples samples;
    std::array<InnerSlot, (kCapacity - sizeof(HeadSamples)) / sizeof(InnerSlot)> slots;
  };
  static constexpr std::size_t kHeaderSize = kPageSize - kCapacity;
  static constexpr std::size_t kCellHeaderSize = sizeof(std::uint16_t);
  static constexpr std::uint16_t kOverflowFlag = 0x8000;
  static constexpr std::uint16_t kNoSequence = 0xFFFF;

  [[nodiscard]] char* get_bytes() { return reinterpret_cast<char*>(this); }
  [[nodiscard]] const char* get_bytes() const { return reinterpret_cast<const char*>(this); }
  [[nodiscard]] const char* get_cell(std::size_t index) const {
    return get_bytes() + leaf_slots_[index].cell_offset;
  }
  [[nodiscard]] std::size_t get_slot_offset(std::size_t index) const {
    return kHeaderSize +
           (is_leaf() ? index * sizeof(Slot) : sizeof(HeadSamples) + index * sizeof(InnerSlot));
  }
  [[nodiscard]] Slot& get_slot(std::size_t index) {
    return is_leaf() ? leaf_slots_[index] : inner_.slots[index].slot;
  }
  [[nodiscard]] std::string_view get_slot_key(const Slot& slot) const {
    return {get_bytes() + slot.cell_offset + kCellHeaderSize, slot.key_size};
  }
  [[nodiscard]] std::size_t get_group_start(std::size_t group_index) const {
    return group_index * entry_count_ / std::tuple_size_v<HeadSamples>;
  }
  void prefetch_start(std::size_t size) const {
    // GCC deletes calls of a function that only prefetches, unless it has a side effect.
    asm volatile("");
    // Starts the address translation for the rest. A hypervisor may map each half separately.
    __builtin_prefetch(get_bytes() + kPageSize - kCacheLineSize);
    for (std::size_t offset = 0; offset < size; offset += 2 * kCacheLineSize) {
      __builtin_prefetch(get_bytes() + offset);
      __builtin_prefetch(get_bytes() + offset + kCacheLineSize);
    }
  }

  [[nodiscard]] std::uint32_t get_key_head(std::string_view key) const;
  [[nodiscard]] std::size_t find_slot_group(std::uint32_t key_head) const;
  template <bool IsLeaf>
  [[nodiscard]] std::uint32_t count_heads_below(std::uint32_t key_head) const;
  template <bool IsLeaf>
  [[nodiscard]] SearchResult search_slots(std::string_view key) const;

  [[nodiscard]] std::size_t get_cell_size(const NodeEntry& entry) const {
    return kCellHeaderSize + entry.key.size() + (is_leaf() ? entry.value.size() : 0);
  }
  static std::size_t get_stored_size(const NodeEntry& entry) {
    return sizeof(Slot) + kCellHeaderSize + entry.key.size() + entry.value.size();
  }
  [[nodiscard]] std::size_t get_gap_size() const {
    return heap_offset_ - get_slot_offset(entry_count_);
  }
  [[nodiscard]] NodeEntry get_leaf_or_inner_entry(std::size_t index) const;
  [[nodiscard]] NodeEntry get_entry_after_insert(std::size_t index, std::size_t new_index,
                                                 const NodeEntry& new_entry) const;
  [[nodiscard]] std::size_t choose_split_index(std::size_t index, const NodeEntry& entry) const;
  template <typename Getter>
  void append_entries(std::size_t begin, std::size_t end, Getter get_source_entry);
  void add_entry(std::size_t index, const NodeEntry& entry);
  void fit_prefix_to_key(std::string_view key);
  void update_samples();
  void write_cell(std::size_t offset, const NodeEntry& entry);
  void extend_cell(std::size_t index, std::size_t added_size);
  void compact_cells();

  TreeId tree_id_;
  PageReference first_child_;
  std::uint16_t entry_count_;
  std::uint16_t heap_offset_;
  std::uint16_t live_cell_size_;
  // The index after the last inserted entry. An insert there continues an ascending sequence.
  std::uint16_t sequence_index_;
  std::uint8_t level_;
  std::uint8_t prefix_size_;
  std::array<char, 42> prefix_;
  union {
    std::array<Slot, kCapacity / sizeof(Slot)> leaf_slots_;
    InnerBody inner_;
  };
};

static_assert(sizeof(TreeNode) == kPageSize);

}  // namespace holdfast::storage
