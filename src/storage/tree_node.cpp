#include "storage/tree_node.h"

#include <algorithm>
#include <cstring>

#include "common/check.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kHeaderSize = kPageSize - TreeNode::kCapacity;
constexpr std::size_t kWriteAheadSize = 256;
constexpr std::uint32_t kSearchFanout = 8;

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

void TreeNode::initialize_node(TreeId tree_id, std::size_t level, PageId first_child) {
  tree_id_ = tree_id;
  first_child_ = first_child;
  entry_count_ = 0;
  heap_offset_ = kPageSize;
  live_cell_size_ = 0;
  sequence_index_ = kNoSequence;
  level_ = static_cast<std::uint8_t>(level);
  prefix_size_ = 0;
}

// Heads are padded with zeros, so a lower head implies a lower key, and equal heads imply nothing.
std::uint32_t TreeNode::get_key_head(std::string_view key) const {
  key.remove_prefix(prefix_size_);
  if (key.size() >= sizeof(std::uint32_t)) {
    return __builtin_bswap32(load_unaligned<std::uint32_t>(key.data()));
  }
  std::uint32_t key_head = 0;
  for (std::size_t index = 0; index < key.size(); ++index) {
    key_head |= std::uint32_t{static_cast<std::uint8_t>(key[index])} << (24 - 8 * index);
  }
  return key_head;
}

// A search without data-dependent branches. Each step of the first loop reads several slots at
// once, so that their cache misses overlap. Precondition: the node has an entry.
std::uint32_t TreeNode::count_heads_below(std::uint64_t key_head) const {
  std::uint32_t start = 0;
  std::uint32_t count = entry_count_;
  while (count > 2 * kSearchFanout) {
    const std::uint32_t stride = count / kSearchFanout;
    std::uint32_t lower_count = 0;
#pragma GCC unroll 8
    for (std::uint32_t part = 1; part < kSearchFanout; ++part) {
      lower_count += slots_[start + part * stride - 1].key_head < key_head ? 1 : 0;
    }
    start += lower_count * stride;
    count -= (kSearchFanout - 1) * stride;
  }
  for (; count > 1; count -= count / 2) {
    const std::uint32_t middle = start + count / 2;
    start = slots_[middle - 1].key_head < key_head ? middle : start;
  }
  return start + (slots_[start].key_head < key_head ? 1 : 0);
}

SearchResult TreeNode::search_key(std::string_view key) const {
  if (entry_count_ == 0) return {0, false};
  const std::string_view prefix(prefix_.data(), prefix_size_);
  if (const std::size_t size = get_common_prefix_size(key, prefix); size < prefix.size()) {
    return {is_less_at(key, prefix, size) ? 0U : entry_count_, false};
  }

  const std::uint32_t key_head = get_key_head(key);
  if (slots_[entry_count_ - 1].key_head < key_head) return {entry_count_, false};
  std::uint32_t start = count_heads_below(key_head);
  const auto has_equal_head = [&](std::uint32_t index) {
    return index < entry_count_ && slots_[index].key_head == key_head;
  };
  if (!has_equal_head(start)) return {start, false};
  // In an inner node, the preceding cell names the child unless the comparison below passes it.
  if (!is_leaf() && start > 0) prefetch_cell(start - 1);
  std::uint32_t end =
      has_equal_head(start + 1) ? count_heads_below(std::uint64_t{key_head} + 1) : start + 1;
  while (start < end) {
    const std::uint32_t middle = (start + end) / 2;
    prefetch_cell((start + middle) / 2);
    prefetch_cell((middle + end) / 2);
    const std::string_view middle_key = get_key(middle);
    const std::size_t size = get_common_prefix_size(key, middle_key);
    if (size == key.size() && size == middle_key.size()) return {middle, true};
    if (is_less_at(key, middle_key, size)) {
      end = middle;
    } else {
      start = middle + 1;
    }
  }
  return {start, false};
}

bool TreeNode::try_insert_entry(std::size_t index, const NodeEntry& entry) {
  const std::size_t stored_size = get_stored_size(entry);
  if (get_used_size() + stored_size > kCapacity) return false;
  if (kHeaderSize + entry_count_ * sizeof(Slot) + stored_size > heap_offset_) compact_cells();
  if (index == 0 || index == entry_count_) fit_prefix_to_key(entry.key);

  heap_offset_ -= get_cell_size(entry);
  live_cell_size_ += get_cell_size(entry);
  write_cell(heap_offset_, entry);
  if (index < entry_count_) {
    std::memmove(&slots_[index + 1], &slots_[index], (entry_count_ - index) * sizeof(Slot));
  }
  slots_[index] = {get_key_head(entry.key), heap_offset_,
                   static_cast<std::uint16_t>(entry.key.size())};
  ++entry_count_;
  sequence_index_ = static_cast<std::uint16_t>(index + 1);
  return true;
}

bool TreeNode::try_replace_entry(std::size_t index, const NodeEntry& entry) {
  const std::size_t old_size = get_cell_size(get_entry(index));
  const std::size_t new_size = get_cell_size(entry);
  if (new_size <= old_size) {
    write_cell(slots_[index].cell_offset, entry);
    live_cell_size_ -= old_size - new_size;
    return true;
  }
  if (get_used_size() - old_size + new_size > kCapacity) return false;
  erase_entry(index);
  return try_insert_entry(index, entry);
}

void TreeNode::erase_entry(std::size_t index) {
  live_cell_size_ -= get_cell_size(get_entry(index));
  --entry_count_;
  std::memmove(&slots_[index], &slots_[index + 1], (entry_count_ - index) * sizeof(Slot));
  sequence_index_ = kNoSequence;
}

void TreeNode::erase_child(std::size_t child_index) {
  if (child_index == 0) first_child_ = get_child(++child_index);
  erase_entry(child_index - 1);
}

void TreeNode::append_entry(const NodeEntry& entry) {
  const bool was_inserted = try_insert_entry(entry_count_, entry);
  HOLDFAST_CHECK(was_inserted);
}

// Shortens the prefix, if necessary, so that it is also a prefix of `key`.
void TreeNode::fit_prefix_to_key(std::string_view key) {
  if (entry_count_ == 0) {
    prefix_size_ = static_cast<std::uint8_t>(key.copy(prefix_.data(), prefix_.size()));
    return;
  }
  const std::size_t size = get_common_prefix_size(key, {prefix_.data(), prefix_size_});
  if (size == prefix_size_) return;
  prefix_size_ = static_cast<std::uint8_t>(size);
  for (std::size_t index = 0; index < entry_count_; ++index) {
    slots_[index].key_head = get_key_head(get_key(index));
  }
}

void TreeNode::write_cell(std::size_t offset, const NodeEntry& entry) {
  char* cell = reinterpret_cast<char*>(this) + offset;
  store_unaligned(cell, static_cast<std::uint16_t>(entry.value.size() |
                                                   (entry.is_overflow ? kOverflowFlag : 0U)));
  // The next cells go below this one, in memory that is seldom cached.
  __builtin_prefetch(cell - std::min<std::size_t>(offset, kWriteAheadSize), 1);
  std::ranges::copy(entry.key, cell + kCellHeaderSize);
  std::ranges::copy(entry.value, cell + kCellHeaderSize + entry.key.size());
}

void TreeNode::compact_cells() {
  const TreeNode original = *this;
  heap_offset_ = kPageSize;
  for (std::size_t index = 0; index < entry_count_; ++index) {
    const std::size_t cell_size = get_cell_size(original.get_entry(index));
    heap_offset_ -= cell_size;
    std::memcpy(reinterpret_cast<char*>(this) + heap_offset_, original.get_cell(index), cell_size);
    slots_[index].cell_offset = heap_offset_;
  }
}

NodeEntry TreeNode::get_entry_after_insert(std::size_t index, std::size_t new_index,
                                           const NodeEntry& new_entry) const {
  return index == new_index ? new_entry : get_entry(index < new_index ? index : index - 1);
}

// Returns how many entries, counted after the insert, stay in the left node.
std::size_t TreeNode::choose_split_index(std::size_t index, const NodeEntry& entry) const {
  // An ascending sequence splits where it inserts, so that it leaves full nodes behind.
  const bool is_ascending = index == sequence_index_;
  if (is_ascending && index == entry_count_) return index;

  const std::size_t total_size = get_used_size() + get_stored_size(entry);
  std::size_t left_size = get_stored_size(get_entry_after_insert(0, index, entry));
  std::size_t left_count = 1;
  for (; left_count < entry_count_; ++left_count) {
    const std::size_t size = get_stored_size(get_entry_after_insert(left_count, index, entry));
    if (is_ascending ? left_count > index || left_size + size > kCapacity
                     : 2 * left_size + size > total_size) {
      break;
    }
    left_size += size;
  }
  return left_count;
}

std::string TreeNode::split_node(std::size_t index, const NodeEntry& entry, TreeNode& right) {
  const std::size_t left_count = choose_split_index(index, entry);
  const NodeEntry first_right_entry = get_entry_after_insert(left_count, index, entry);
  std::string separator(first_right_entry.key);
  if (is_leaf()) {
    const std::string_view last_left_key = get_entry_after_insert(left_count - 1, index, entry).key;
    separator.resize(get_common_prefix_size(last_left_key, separator) + 1);
    right.initialize_node(tree_id_, level_, kNoPage);
    right.append_entry(first_right_entry);
  } else {
    right.initialize_node(tree_id_, level_, load_unaligned<PageId>(first_right_entry.value.data()));
  }
  for (std::size_t source = left_count + 1; source <= entry_count_; ++source) {
    right.append_entry(get_entry_after_insert(source, index, entry));
  }

  // Rebuilding the left node lengthens its prefix. It is unchanged if only `entry` went right.
  if (left_count < entry_count_ || index < entry_count_) {
    const TreeNode original = *this;
    initialize_node(tree_id_, level_, first_child_);
    for (std::size_t source = 0; source < left_count; ++source) {
      append_entry(original.get_entry_after_insert(source, index, entry));
    }
  }
  sequence_index_ = kNoSequence;
  right.sequence_index_ = kNoSequence;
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
  if (!is_leaf()) append_entry({separator, get_object_bytes(right.first_child_)});
  for (std::size_t index = 0; index < right.entry_count_; ++index) {
    append_entry(right.get_entry(index));
  }
  sequence_index_ = kNoSequence;
}

}  // namespace holdfast::storage
