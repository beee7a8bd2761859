#include "txn/write_set.h"

#include <algorithm>
#include <iterator>

namespace holdfast {
namespace {

constexpr std::size_t kMaxUnindexedRecordCount = 16;
constexpr std::size_t kMaxRecordCountForInserts = 4096;
constexpr std::size_t kMaxRecordCountForContinuedInserts = 64;
constexpr std::size_t kMaxRecordOverhead = 16;
constexpr std::size_t kTypicalRecordOverhead = 6;
constexpr std::size_t kTypicalHeaderSize = 48;
constexpr std::size_t kIndexEntrySize = 56;
constexpr std::ptrdiff_t kIndexSliceSize = 64;
constexpr std::size_t kMaxDiscardedSize = std::size_t{64} << 10;
// Each discarded record lets this many leave the start of the log. In any order of discards, at
// most about the inverse share of the log then consists of discarded records.
constexpr std::size_t kCompactionFactor = 8;

}  // namespace

void include_key(std::vector<InsertedRange>& ranges, TreeId tree_id, std::string_view key) {
  const auto range = std::ranges::find(ranges, tree_id, &InsertedRange::tree_id);
  if (range == ranges.end()) {
    ranges.push_back({tree_id, std::string(key), std::string(key)});
  } else if (key > range->last_key) {
    range->last_key = key;
  } else if (key < range->first_key) {
    range->first_key = key;
  }
}

void WriteSet::remember_write(const UndoRecord& record, bool needs_record) {
  const std::size_t max_record_count =
      continues_bulk_insert_ ? kMaxRecordCountForContinuedInserts : kMaxRecordCountForInserts;
  if (record.previous_entry.empty() && !needs_record &&
      undo_log_.get_record_count() >= max_record_count) {
    include_key(inserted_ranges, record.tree_id, record.key);
  } else {
    add_undo_record(record);
  }
}

void WriteSet::add_undo_record(const UndoRecord& record) {
  const std::string_view encoding = undo_log_.append_record(
      record, record.key.size() + record.previous_entry.size() + kMaxRecordOverhead);
  uncleaned_key_size_ += record.key.size() + kTypicalRecordOverhead;
  uncleaned_entry_size_ += record.previous_entry.size();
  if (is_indexed_) {
    if (!record.previous_entry.empty()) previous_entries_.insert_record(record, encoding);
  } else if (undo_log_.get_record_count() > kMaxUnindexedRecordCount) {
    build_index();
  }
}

void WriteSet::build_index() {
  is_indexed_ = true;
  RecordLog<UndoRecord>::Cursor cursor;
  std::string_view encoding;
  while (const auto record = undo_log_.read_record(cursor, &encoding)) {
    if (!record->previous_entry.empty()) previous_entries_.insert_record(*record, encoding);
  }
}

void WriteSet::discard_record(TreeId tree_id, std::string_view key, bool may_move) {
  if (!is_indexed_) build_index();
  const std::string_view entry = previous_entries_.erase_record(tree_id, key);
  if (entry.empty()) return;
  const std::size_t size = key.size() + entry.size();
  discarded_size_ += size;
  // Keys are usually overwritten in the order of the log, so that nothing has to move.
  for (std::size_t count = 0, moved_size = 0;
       discarded_size_ > kMaxDiscardedSize && count < kCompactionFactor &&
       moved_size < size * kCompactionFactor;
       ++count) {
    if (!may_move && !is_discarded(*find_uncleaned_record())) return;
    moved_size += drop_first_record();
  }
}

bool WriteSet::can_rebuild_log() const {
  return discarded_size_ > 0 && previous_entries_.get_record_count() == 0 &&
         uncleaned_key_size_ + uncleaned_entry_size_ <= 2 * kMaxDiscardedSize;
}

// Readers find records through the index, which has none in the freed chunks.
void WriteSet::free_discarded_records() {
  if (!can_rebuild_log()) return undo_log_.free_chunks_before(uncleaned_cursor_);
  const RecordLog<UndoRecord> old_log = std::exchange(undo_log_, {});
  RecordLog<UndoRecord>::Cursor cursor = std::exchange(uncleaned_cursor_, {});
  cleaned_record_count_ = uncleaned_key_size_ = uncleaned_entry_size_ = 0;
  discarded_size_ = dropped_chunk_size_ = 0;
  while (const auto record = old_log.read_record(cursor)) {
    if (!is_discarded(*record)) add_undo_record(*record);
  }
}

// The record of an insert is not in the index, and is never discarded.
bool WriteSet::is_discarded(const UndoRecord& record) const {
  return !record.previous_entry.empty() &&
         previous_entries_.find_entry(record.tree_id, record.key).empty();
}

std::size_t WriteSet::drop_first_record() {
  const UndoRecord record = *find_uncleaned_record();
  const RecordLog<UndoRecord>::Cursor previous_cursor = uncleaned_cursor_;
  skip_cleaned_record();
  if (uncleaned_cursor_.chunk_index != previous_cursor.chunk_index)
    dropped_chunk_size_ += undo_log_.get_chunk_capacity(previous_cursor);
  const std::size_t size = record.key.size() + record.previous_entry.size();
  if (is_discarded(record)) {
    discarded_size_ -= size;
    return 0;
  }
  if (!record.previous_entry.empty()) previous_entries_.erase_record(record.tree_id, record.key);
  add_undo_record(record);
  return size;
}

std::string_view WriteSet::find_previous_entry(TreeId tree_id, std::string_view key) const {
  if (is_indexed_) return previous_entries_.find_entry(tree_id, key);
  RecordLog<UndoRecord>::Cursor cursor;
  while (const auto record = undo_log_.read_record(cursor)) {
    // A key from a checkpoint has no entry, which an image may have added later.
    if (record->tree_id == tree_id && record->key == key && !record->previous_entry.empty()) {
      return record->previous_entry;
    }
  }
  return {};
}

void WriteSet::add_skip_pointer(TreeId tree_id, std::string_view key, WriteId target_id) {
  if (!skip_pointers_) {
    skip_pointers_ = std::make_unique<SkipPointers>();
    skip_pointers_->memory_size = sizeof(SkipPointers);
  }
  if (skip_pointers_->target_ids.try_emplace({tree_id, std::string(key)}, target_id).second)
    skip_pointers_->memory_size += kIndexEntrySize + key.size();
}

std::optional<WriteId> WriteSet::find_skip_pointer(TreeId tree_id, std::string_view key) const {
  if (!skip_pointers_) return std::nullopt;
  const auto pointer = skip_pointers_->target_ids.find({tree_id, std::string(key)});
  if (pointer == skip_pointers_->target_ids.end()) return std::nullopt;
  return pointer->second;
}

std::size_t WriteSet::get_memory_size() const {
  // Later discards drop only the discarded records beyond kMaxDiscardedSize.
  const std::size_t droppable_size = discarded_size_ - std::min(discarded_size_, kMaxDiscardedSize);
  return sizeof(WriteSet) + undo_log_.get_memory_size() - dropped_chunk_size_ - droppable_size +
         previous_entries_.get_record_count() * UndoIndex::kTypicalEntrySize +
         (skip_pointers_ ? skip_pointers_->memory_size : 0);
}

std::size_t WriteSet::get_checkpoint_size() const {
  const std::size_t size = kTypicalHeaderSize + uncleaned_key_size_;
  if (state != WriteState::kPublished) return size + uncleaned_entry_size_;
  return has_tombstones ? size : 0;
}

std::optional<UndoRecord> WriteSet::find_uncleaned_record() const {
  RecordLog<UndoRecord>::Cursor cursor = uncleaned_cursor_;
  return undo_log_.read_record(cursor);
}

void WriteSet::skip_cleaned_record() {
  const UndoRecord record = *undo_log_.read_record(uncleaned_cursor_);
  ++cleaned_record_count_;
  uncleaned_key_size_ -= record.key.size() + kTypicalRecordOverhead;
  uncleaned_entry_size_ -= record.previous_entry.size();
}

bool WriteSet::release_index_slice() {
  const auto release_slice = [](auto& map) {
    map.erase(std::prev(map.end(), std::min(kIndexSliceSize, std::ssize(map))), map.end());
    return !map.empty();
  };
  return previous_entries_.release_slice() ||
         (skip_pointers_ && release_slice(skip_pointers_->target_ids));
}

}  // namespace holdfast
