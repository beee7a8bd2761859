#include "txn/write_set.h"

#include <algorithm>
#include <iterator>

namespace holdfast {
namespace {

constexpr std::size_t kMaxUnindexedRecordCount = 16;
constexpr std::size_t kMaxRecordCountForInserts = 4096;
constexpr std::size_t kMaxRecordCountForContinuedInserts = 64;
constexpr std::size_t kMaxRecordOverhead = 16;
constexpr std::size_t kIndexEntrySize = 56;
constexpr std::ptrdiff_t kIndexSliceSize = 64;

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

void WriteSet::remember_write(const UndoRecord& record) {
  const std::size_t max_record_count =
      continues_bulk_insert_ ? kMaxRecordCountForContinuedInserts : kMaxRecordCountForInserts;
  if (record.previous_entry.empty() && undo_log_.get_record_count() >= max_record_count) {
    include_key(inserted_ranges, record.tree_id, record.key);
  } else {
    add_undo_record(record);
  }
}

void WriteSet::add_undo_record(const UndoRecord& record) {
  const std::string_view encoding = undo_log_.append_record(
      record, record.key.size() + record.previous_entry.size() + kMaxRecordOverhead);
  if (undo_log_.get_record_count() == kMaxUnindexedRecordCount + 1) {
    RecordLog<UndoRecord>::Cursor cursor;
    while (const auto stored_record = undo_log_.read_record(cursor)) index_record(*stored_record);
  } else if (undo_log_.get_record_count() > kMaxUnindexedRecordCount) {
    index_record(decode_value<UndoRecord>(encoding));
  }
}

void WriteSet::index_record(const UndoRecord& stored_record) {
  if (stored_record.previous_entry.empty()) return;
  previous_entries_.try_emplace(previous_entries_.end(), {stored_record.tree_id, stored_record.key},
                                stored_record.previous_entry);
}

std::string_view WriteSet::find_previous_entry(TreeId tree_id, std::string_view key) const {
  if (undo_log_.get_record_count() > kMaxUnindexedRecordCount) {
    const auto entry = previous_entries_.find({tree_id, key});
    return entry == previous_entries_.end() ? std::string_view() : entry->second;
  }
  RecordLog<UndoRecord>::Cursor cursor;
  while (const auto record = undo_log_.read_record(cursor)) {
    // A key from a checkpoint has no entry, which an image may have added later.
    if (record->tree_id == tree_id && record->key == key && !record->previous_entry.empty()) {
      return record->previous_entry;
    }
  }
  return {};
}

std::size_t WriteSet::get_memory_size() const {
  return sizeof(WriteSet) + undo_log_.get_memory_size() +
         previous_entries_.size() * kIndexEntrySize;
}

bool WriteSet::release_index_slice() {
  const auto slice_size = std::min(kIndexSliceSize, std::ssize(previous_entries_));
  previous_entries_.erase(std::prev(previous_entries_.end(), slice_size), previous_entries_.end());
  return !previous_entries_.empty();
}

}  // namespace holdfast
