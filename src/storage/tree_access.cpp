#include "storage/tree_access.h"

#include "common/check.h"
#include "storage/store_components.h"

namespace holdfast {
namespace {

using storage::SeekMode;

// A range that ends within this many further leaves is treated like point accesses.
constexpr std::uint32_t kShortScanLeafCount = 3;
constexpr std::size_t kShortRangeEntryCount = 4;

}  // namespace

// A put of any size needs no reservation: it may exceed the limit of the write queue.
TreeSlot::TreeSlot(PageStore& store, TreeId tree_id, std::string_view key,
                   std::size_t /*max_value_size*/)
    : TreeSlot(store, tree_id, key) {
  store_.file.wait_for_capacity();
  store_.trees.find_entry(tree_id, {key, SeekMode::kExact}, entry_);
  record_versions();
}

std::optional<TreeSlot> TreeSlot::try_open(PageStore& store, TreeId tree_id, std::string_view key) {
  std::optional<TreeSlot> slot = try_open_in_batch(store, tree_id, key);
  if (slot && !slot->store_.file.has_capacity()) slot.reset();
  return slot;
}

void TreeSlot::wait_for_write_capacity(PageStore& store) {
  TreeSlot(store, {}, {}).store_.file.wait_for_capacity();
}

std::optional<TreeSlot> TreeSlot::try_open_in_batch(PageStore& store, TreeId tree_id,
                                                    std::string_view key) {
  TreeSlot slot(store, tree_id, key);
  if (!slot.store_.trees.find_resident_entry(tree_id, {key, SeekMode::kExact}, slot.entry_))
    return std::nullopt;
  slot.record_versions();
  return slot;
}

void TreeSlot::record_versions() {
  layout_version_ = store_.pool.get_layout_version() + store_.trees.get_drop_count();
  leaf_version_ = store_.pool.get_frame(entry_.position.frame).version;
}

void TreeSlot::put_value(std::string_view value) {
  consume_position();
  store_.trees.put_entry(tree_id_, key_, entry_.position, value);
}

void TreeSlot::erase_entry() {
  consume_position();
  store_.trees.erase_entry(tree_id_, key_, entry_.position);
}

std::size_t TreeSlot::append_entries(storage::EntrySource read_entry) {
  consume_position();
  return store_.trees.append_entries(tree_id_, entry_.position.frame, read_entry);
}

// Aborts if the slot is stale or was used before, instead of damaging the tree.
void TreeSlot::consume_position() {
  HOLDFAST_CHECK(layout_version_ ==
                 store_.pool.get_layout_version() + store_.trees.get_drop_count());
  HOLDFAST_CHECK(leaf_version_ == store_.pool.get_frame(entry_.position.frame).version);
  layout_version_ = 0;
}

std::optional<std::string_view> TreeLookup::find_value(PageStore& store, TreeId tree_id,
                                                       std::string_view key) {
  if (key.size() > kMaxKeySize) return std::nullopt;
  store.components_->trees.find_entry(tree_id, {key, SeekMode::kExact}, entry_);
  return entry_.position.has_entry ? std::optional(entry_.value) : std::nullopt;
}

TreeCursor::TreeCursor(PageStore& store, TreeId tree_id)
    : store_(store.components_.get()), tree_id_(tree_id) {}

bool TreeCursor::seek_at_or_after(std::string_view key) {
  crossed_leaf_count_ = 0;
  return seek_entry({key, SeekMode::kAtOrAfter});
}

bool TreeCursor::seek_before(std::optional<std::string_view> key) {
  crossed_leaf_count_ = 0;
  return seek_entry({key.value_or(""), key ? SeekMode::kBefore : SeekMode::kLast});
}

bool TreeCursor::seek_exact(std::string_view key) {
  crossed_leaf_count_ = 0;
  return seek_entry({key, SeekMode::kExact});
}

void TreeCursor::start_run(std::optional<std::string_view> end_key) {
  run_end_index_ = end_key ? leaf_->search_key(*end_key).index : leaf_entry_count_;
  const std::size_t first_index = entry_.position.index + 1;
  const std::size_t end_index =
      std::min<std::size_t>(first_index + kPrefetchDistance, run_end_index_);
  for (std::size_t index = first_index; index < end_index; ++index) leaf_->prefetch_cell(index);
}

std::uint32_t TreeCursor::find_suffix(std::string_view suffix, std::uint32_t index,
                                      std::uint32_t end_index) const {
  const char last_byte = suffix.back();
  for (; index < end_index; ++index) {
    const std::string_view key = leaf_->get_key(index);
    if (key.size() >= suffix.size() && key.back() == last_byte &&
        std::ranges::mismatch(suffix, key.substr(key.size() - suffix.size())).in1 == suffix.end()) {
      break;
    }
    prefetch_ahead(index, kSkipPrefetchDistance);
  }
  return index;
}

bool TreeCursor::move_by_key(SeekMode mode) {
  const storage::TreeNode* const previous_leaf = leaf_;
  if (previous_leaf == nullptr) return false;
  const storage::FrameIndex previous_frame = entry_.position.frame;
  const bool has_entry = seek_entry({get_key(), mode, crossed_leaf_count_ >= kShortScanLeafCount});
  // A frame may be reused for another leaf, which only delays the start of read-ahead.
  if (leaf_ != previous_leaf) {
    ++crossed_leaf_count_;
    store_->pool.demote_scanned_frame(previous_frame);
  }
  return has_entry;
}

bool TreeCursor::seek_entry(const storage::SeekRequest& request) {
  leaf_entry_count_ = 0;
  run_end_index_ = 0;
  store_->trees.find_entry(tree_id_, request, entry_);
  const storage::LeafPosition& position = entry_.position;
  if (!position.has_entry) return false;
  leaf_ = &store_->trees.get_node(position.frame);
  leaf_entry_count_ = leaf_->get_entry_count();
  prefetched_page_ = store_->pool.get_page(
      position.next_frame == storage::kNoFrame ? position.frame : position.next_frame);
  // A move prefetches only the cell at kPrefetchDistance. A first seek may start a short range.
  if (request.mode == SeekMode::kAfter || request.mode == SeekMode::kAtOrAfter) {
    const std::size_t count =
        request.mode == SeekMode::kAfter ? kPrefetchDistance : kShortRangeEntryCount;
    for (std::size_t offset = 0; offset <= count; ++offset) {
      leaf_->prefetch_cell(position.index + offset);
    }
  }
  leaf_version_ = &store_->pool.get_frame(position.frame).version;
  drop_count_ = &store_->trees.get_drop_count();
  expected_version_ = *leaf_version_ + *drop_count_;
  copy_key(leaf_->get_key(position.index));
  return true;
}

}  // namespace holdfast
