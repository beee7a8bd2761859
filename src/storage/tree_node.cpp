#include "storage/tree_node.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <span>

#include "common/check.h"
#include "common/short_copy.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kWriteAheadSize = 256;
constexpr std::uint32_t kSearchFanout = 8;
constexpr std::uint32_t kMaxHead = std::numeric_limits<std::uint32_t>::max();

inline std::size_t get_common_prefix_size(std::string_view left, std::string_view right) {
  const std::size_t limit = std::min(left.size(), right.size());
  std::size_t size = 0;
  for (; size + sizeof(std::uint64_t) <= limit; size += sizeof(std::uint64_t)) {
    const std::uint64_t difference = load_unaligned<std::uint64_t>(left.data() + size) ^
                                     load_unaligned<std::uint64_t>(right.data() + size);
    if (difference != 0) return size + std::countr_zero(difference) / 8;
  }
  while (size < limit && left[size] == right[size]) ++size;
  return size;
}

// Precondition: the strings differ, and their common prefix has `common_size` bytes.
bool is_less_at(std::string_view left, std::string_view right, std::size_t common_size) {
  return common_size == left.size() ||
         (common_size < right.size() && static_cast<std::uint8_t>(left[common_size]) <
                                            static_cast<std::uint8_t>(right[common_size]));
}

}  // namespace

void TreeNode::initialize_node(TreeId tree_id, std::size_t level, PageReference first_child) {
  tree_id_ = tree_id;
  first_child_ = first_child;
  entry_count_ = 0;
  heap_offset_ = kPageSize;
  live_cell_size_ = 0;
  sequence_index_ = kNoSequence;
  level_ = static_cast<std::uint8_t>(level);
  prefix_size_ = 0;
}

// Heads are padded with zeros, so a lower head implies a lower key.
inline std::uint32_t TreeNode::get_key_head(std::string_view key) const {
  constexpr std::size_t kHeadSize = sizeof(std::uint32_t);
  if (key.size() >= kHeadSize) [[likely]] {
    const std::size_t offset = std::min<std::size_t>(prefix_size_, key.size() - kHeadSize);
    const std::uint64_t bytes = __builtin_bswap32(load_unaligned<std::uint32_t>(&key[offset]));
    return static_cast<std::uint32_t>(bytes << (8 * (prefix_size_ - offset)));
  }
  std::uint32_t key_head = 0;
  for (std::size_t index = prefix_size_; index < key.size(); ++index) {
    key_head |= std::uint32_t{static_cast<std::uint8_t>(key[index])}
                << (24 - 8 * (index - prefix_size_));
  }
  return key_head;
}

inline std::size_t TreeNode::find_slot_group(std::uint32_t key_head) const {
  std::uint32_t group_index = 0;
  for (const std::uint32_t sample : inner_.samples) group_index += sample < key_head ? 1 : 0;
  return group_index;
}

void TreeNode::prefetch_slot_group(std::string_view key) const {
  if (entry_count_ == 0 || key.size() < prefix_size_) return;
  const std::size_t group_index = find_slot_group(get_key_head(key));
  const std::size_t end = get_group_start(group_index + 1);
  for (std::size_t index = get_group_start(group_index); index < end;
       index += kCacheLineSize / sizeof(InnerSlot)) {
    __builtin_prefetch(&inner_.slots[index]);
  }
  __builtin_prefetch(&inner_.slots[end]);
}

// A search without data-dependent branches. Each step reads several slots at once, so that their
// cache misses overlap. Precondition: the node has an entry.
template <bool IsLeaf>
inline std::uint32_t TreeNode::count_heads_below(std::uint32_t key_head) const {
  if constexpr (!IsLeaf) {
    const std::size_t group_index = find_slot_group(key_head);
    const std::size_t end = get_group_start(group_index + 1);
    std::size_t lower_count = get_group_start(group_index);
    for (std::size_t index = lower_count; index < end; ++index) {
      lower_count += inner_.slots[index].slot.key_head < key_head ? 1 : 0;
    }
    return static_cast<std::uint32_t>(lower_count);
  }
  std::uint32_t start = 0;
  std::uint32_t count = entry_count_;
  while (count > 2 * kSearchFanout) {
    const std::uint32_t stride = count / kSearchFanout;
    std::uint32_t lower_count = 0;
#pragma GCC unroll 8
    for (std::uint32_t part = 1; part < kSearchFanout; ++part) {
      lower_count += leaf_slots_[start + part * stride - 1].key_head < key_head ? 1 : 0;
    }
    start += lower_count * stride;
    count -= (kSearchFanout - 1) * stride;
  }
  for (; count > 1; count -= count / 2) {
    const std::uint32_t middle = start + count / 2;
    start = leaf_slots_[middle - 1].key_head < key_head ? middle : start;
  }
  return start + (leaf_slots_[start].key_head < key_head ? 1 : 0);
}

void TreeNode::prefetch_cell_of_key(std::string_view key) const {
  if (key.size() < prefix_size_) return;
  const char* cell =
      get_cell(std::min(count_heads_below<true>(get_key_head(key)), entry_count_ - 1U));
  __builtin_prefetch(cell);
  __builtin_prefetch(cell + kCacheLineSize);
}

// Precondition: the node has an entry, and `key` starts with the prefix.
template <bool IsLeaf>
inline SearchResult TreeNode::search_slots(std::string_view key) const {
  const auto read_slot = [this](std::uint32_t index) -> const Slot& {
    return IsLeaf ? leaf_slots_[index] : inner_.slots[index].slot;
  };
  const std::uint32_t key_head = get_key_head(key);
  if (IsLeaf && read_slot(entry_count_ - 1).key_head < key_head) return {entry_count_, false};
  std::uint32_t start = count_heads_below<IsLeaf>(key_head);
  const auto has_equal_head = [&](std::uint32_t index) {
    return index < entry_count_ && read_slot(index).key_head == key_head;
  };
  if (!has_equal_head(start)) return {start, false};
  std::uint32_t end = start + 1;
  if (has_equal_head(end)) {
    end = key_head == kMaxHead ? entry_count_ : count_heads_below<IsLeaf>(key_head + 1);
  }
  while (start < end) {
    const std::uint32_t middle = (start + end) / 2;
    const std::string_view middle_key = get_slot_key(read_slot(middle));
    // If either key ends within its head, it is a prefix of the other, and the cell is not read.
    std::size_t size = std::min(key.size(), middle_key.size());
    if (size > prefix_size_ + sizeof key_head) {
      __builtin_prefetch(get_slot_key(read_slot((start + middle) / 2)).data());
      __builtin_prefetch(get_slot_key(read_slot((middle + end) / 2)).data());
      size = get_common_prefix_size(key, middle_key);
    }
    if (size == key.size() && size == middle_key.size()) return {middle, true};
    if (is_less_at(key, middle_key, size)) {
      end = middle;
    } else {
      start = middle + 1;
    }
  }
  return {start, false};
}

SearchResult TreeNode::search_key(std::string_view key) const {
  if (entry_count_ == 0) return {0, false};
  const std::string_view prefix(prefix_.data(), prefix_size_);
  if (const std::size_t size = get_common_prefix_size(key, prefix); size < prefix.size()) {
    return {is_less_at(key, prefix, size) ? 0U : entry_count_, false};
  }
  return is_leaf() ? search_slots<true>(key) : search_slots<false>(key);
}

bool TreeNode::try_insert_entry(std::size_t index, const NodeEntry& entry) {
  const std::size_t stored_size = get_stored_size(entry);
  // The reserve would waste a larger share of the page if it displaced a large entry.
  const bool keeps_reserve = is_leaf() && index == entry_count_ && index == sequence_index_ &&
                             stored_size <= kGrowthReserve;
  if (get_used_size() + stored_size + (keeps_reserve ? kGrowthReserve : 0) > kCapacity) {
    return false;
  }
  if (stored_size > get_gap_size()) compact_cells();
  if (index == 0 || index == entry_count_) fit_prefix_to_key(entry.key);
  if (index < entry_count_) {
    std::memmove(get_bytes() + get_slot_offset(index + 1), get_bytes() + get_slot_offset(index),
                 get_slot_offset(entry_count_) - get_slot_offset(index));
  }
  add_entry(index, entry);
  update_samples();
  sequence_index_ = static_cast<std::uint16_t>(index + 1);
  return true;
}

// Precondition: the slot at `index` is unused, the gap has space, and the key has the prefix.
inline void TreeNode::add_entry(std::size_t index, const NodeEntry& entry) {
  heap_offset_ -= get_cell_size(entry);
  live_cell_size_ += get_cell_size(entry);
  ++entry_count_;
  get_slot(index) = {get_key_head(entry.key), heap_offset_,
                     static_cast<std::uint16_t>(entry.key.size())};
  // The next cells go below this one, in memory that is seldom cached.
  __builtin_prefetch(
      get_bytes() + std::max<std::size_t>(heap_offset_, kWriteAheadSize) - kWriteAheadSize, 1);
  if (is_leaf()) {
    write_cell(heap_offset_, entry);
  } else {
    inner_.slots[index].child = load_unaligned<PageReference>(entry.value.data());
    write_cell(heap_offset_, {entry.key});
  }
}

bool TreeNode::try_replace_entry(std::size_t index, const NodeEntry& entry) {
  const std::size_t old_size = get_cell_size(get_entry(index));
  const std::size_t new_size = get_cell_size(entry);
  if (new_size > old_size) {
    if (get_used_size() - old_size + new_size > kCapacity) return false;
    if (new_size - old_size > get_gap_size()) compact_cells();
    extend_cell(index, new_size - old_size);
  }
  write_cell(leaf_slots_[index].cell_offset, entry);
  live_cell_size_ += new_size - old_size;
  return true;
}

// Moves the start of a leaf's cell down, and the cells below it likewise. Unlike a new cell, this
// leaves no dead space, and keeps the cells of neighbouring keys adjacent for scans.
void TreeNode::extend_cell(std::size_t index, std::size_t added_size) {
  const std::uint16_t offset = leaf_slots_[index].cell_offset;
  std::memmove(get_bytes() + heap_offset_ - added_size, get_bytes() + heap_offset_,
               offset - heap_offset_);
  heap_offset_ -= added_size;
  for (Slot& slot : std::span(leaf_slots_).first(entry_count_)) {
    slot.cell_offset -= slot.cell_offset <= offset ? added_size : 0;
  }
}

void TreeNode::erase_entry(std::size_t index) {
  live_cell_size_ -= get_cell_size(get_leaf_or_inner_entry(index));
  --entry_count_;
  std::memmove(get_bytes() + get_slot_offset(index), get_bytes() + get_slot_offset(index + 1),
               get_slot_offset(entry_count_) - get_slot_offset(index));
  update_samples();
  sequence_index_ = kNoSequence;
}

void TreeNode::erase_child(std::size_t child_index) {
  if (child_index == 0) first_child_ = get_child(++child_index);
  erase_entry(child_index - 1);
}

// Appends get_source_entry(index) for each index from `begin` to `end`. The entries must fit.
template <typename Getter>
void TreeNode::append_entries(std::size_t begin, std::size_t end, Getter get_source_entry) {
  for (std::size_t index = begin; index < end; ++index) {
    const NodeEntry entry = get_source_entry(index);
    if (get_stored_size(entry) > get_gap_size()) [[unlikely]] {
      compact_cells();
      HOLDFAST_CHECK(get_stored_size(entry) <= get_gap_size());
    }
    if (index == begin) fit_prefix_to_key(entry.key);
    add_entry(entry_count_, entry);
    if (index == begin) fit_prefix_to_key(get_source_entry(end - 1).key);
  }
  update_samples();
  sequence_index_ = kNoSequence;
}

// Shortens the prefix, if necessary, so that it is also a prefix of `key`.
void TreeNode::fit_prefix_to_key(std::string_view key) {
  if (entry_count_ == 0) {
    prefix_size_ = static_cast<std::uint8_t>(key.copy(prefix_.data(), prefix_.size()));
    return;
  }
  const std::size_t size = get_common_prefix_size(key, {prefix_.data(), prefix_size_});
  if (size == prefix_size_) return;
  // The new heads consist of the end of the old prefix and the start of the old heads.
  const std::size_t shift = 8 * std::min(prefix_size_ - size, sizeof(std::uint32_t));
  const std::string_view old_prefix(prefix_.data(), prefix_size_);
  prefix_size_ = static_cast<std::uint8_t>(size);
  const std::uint32_t leading_bytes = get_key_head(old_prefix);
  for (std::size_t index = 0; index < entry_count_; ++index) {
    std::uint32_t& key_head = get_slot(index).key_head;
    key_head = leading_bytes | static_cast<std::uint32_t>(std::uint64_t{key_head} >> shift);
  }
}

inline void TreeNode::update_samples() {
  if (is_leaf() || entry_count_ == 0) return;
  for (std::size_t group_index = 1; group_index < inner_.samples.size(); ++group_index) {
    inner_.samples[group_index - 1] = inner_.slots[get_group_start(group_index)].slot.key_head;
  }
  inner_.samples.back() = kMaxHead;
}

inline void TreeNode::write_cell(std::size_t offset, const NodeEntry& entry) {
  char* cell = get_bytes() + offset;
  store_unaligned(cell, static_cast<std::uint16_t>(entry.value.size() |
                                                   (entry.is_overflow ? kOverflowFlag : 0U)));
  copy_short_bytes(entry.key, cell + kCellHeaderSize);
  copy_short_bytes(entry.value, cell + kCellHeaderSize + entry.key.size());
}

void TreeNode::compact_cells() {
  const TreeNode original = *this;
  heap_offset_ = kPageSize;
  for (std::size_t index = 0; index < entry_count_; ++index) {
    const std::size_t cell_size = get_cell_size(original.get_leaf_or_inner_entry(index));
    Slot& slot = get_slot(index);
    heap_offset_ -= cell_size;
    copy_short_bytes({original.get_bytes() + slot.cell_offset, cell_size},
                     get_bytes() + heap_offset_);
    slot.cell_offset = heap_offset_;
  }
}

inline NodeEntry TreeNode::get_leaf_or_inner_entry(std::size_t index) const {
  if (is_leaf()) return get_entry(index);
  return {get_separator(index), get_object_bytes(inner_.slots[index].child)};
}

inline NodeEntry TreeNode::get_entry_after_insert(std::size_t index, std::size_t new_index,
                                                  const NodeEntry& new_entry) const {
  if (index == new_index) return new_entry;
  return get_leaf_or_inner_entry(index < new_index ? index : index - 1);
}

// Returns how many entries, counted after the insert, stay in the left node.
std::size_t TreeNode::choose_split_index(std::size_t index, const NodeEntry& entry) const {
  // An inner node passes one entry to its parent, and both halves must keep at least one. The next
  // split of either then takes two inserts, which makes the height of the tree logarithmic.
  const std::size_t max_left_count = entry_count_ - (is_leaf() ? 0 : 1);
  // An ascending sequence splits where it inserts, so that it leaves full nodes behind.
  const bool is_ascending = index == sequence_index_;
  if (is_ascending && index == entry_count_) return max_left_count;

  const std::size_t total_size = get_used_size() + get_stored_size(entry);
  const std::size_t max_size = kPageSize - get_slot_offset(0);
  std::size_t left_size = get_stored_size(get_entry_after_insert(0, index, entry));
  std::size_t left_count = 1;
  for (; left_count < max_left_count; ++left_count) {
    const std::size_t size = get_stored_size(get_entry_after_insert(left_count, index, entry));
    if (is_ascending ? left_count > index || left_size + size > max_size
                     : 2 * left_size + size > total_size) {
      break;
    }
    left_size += size;
  }
  return left_count;
}

std::string TreeNode::split_node(std::size_t index, const NodeEntry& entry, TreeNode& right) {
  const TreeNode original = *this;
  const auto get_source_entry = [&](std::size_t source_index) {
    return original.get_entry_after_insert(source_index, index, entry);
  };
  const std::size_t left_count = original.choose_split_index(index, entry);
  const NodeEntry first_right_entry = get_source_entry(left_count);
  std::string separator(first_right_entry.key);
  if (is_leaf()) {
    separator.resize(get_common_prefix_size(get_source_entry(left_count - 1).key, separator) + 1);
  }
  right.initialize_node(
      tree_id_, level_,
      is_leaf() ? PageReference{} : load_unaligned<PageReference>(first_right_entry.value.data()));
  right.append_entries(left_count + (is_leaf() ? 0 : 1), entry_count_ + 1, get_source_entry);

  // Rebuilding the left node lengthens its prefix. It is unchanged if only `entry` went right.
  if (left_count < entry_count_ || index < entry_count_) {
    initialize_node(tree_id_, level_, first_child_);
    append_entries(0, left_count, get_source_entry);
  }
  sequence_index_ = kNoSequence;
  if (index < left_count) {
    sequence_index_ = static_cast<std::uint16_t>(index + 1);
  } else if (is_leaf()) {
    right.sequence_index_ = static_cast<std::uint16_t>(index - left_count + 1);
  }
  return separator;
}

std::size_t TreeNode::get_merged_size(std::string_view separator, const TreeNode& right) const {
  const std::size_t separator_size =
      is_leaf() ? 0 : get_stored_size({separator, get_object_bytes(right.first_child_)});
  return get_used_size() + separator_size + right.get_used_size();
}

void TreeNode::merge_node(std::string_view separator, const TreeNode& right) {
  const NodeEntry separator_entry{separator, get_object_bytes(right.first_child_)};
  append_entries(is_leaf() ? 1 : 0, right.entry_count_ + 1, [&](std::size_t index) {
    return right.get_entry_after_insert(index, 0, separator_entry);
  });
}

}  // namespace holdfast::storage
