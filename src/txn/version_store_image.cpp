// Transfers the undo that only snapshots need, and that checkpoints therefore omit, to followers.

#include "txn/version_store.h"

#include "common/large_strings.h"

namespace holdfast {
namespace {

constexpr std::size_t kImageRecordSize = std::size_t{8} << 10;

}  // namespace

void VersionStore::append_undo_images(const std::function<void(std::size_t)>& pause_round) {
  // A follower that sees the start of the round has the undo of every later publication.
  const CommitSequence published_sequence = get_published_sequence();
  table_.visit_write_sets(state_.next_write_id, [&](const std::shared_ptr<WriteSet>& write_set) {
    RecordLog<UndoRecord>::Cursor cursor;
    bool has_records = write_set->state == WriteState::kPublished &&
                       write_set->commit_sequence <= published_sequence;
    const auto is_retained = [&] { return write_set->commit_sequence > state_.purged_sequence; };
    std::optional<UndoRecord> record;  // What remains to be sent of the last one that was read.
    while (has_records && is_retained()) {
      UndoImageRecord image{*write_set, {}};
      std::size_t size = 0;
      while (size < kImageRecordSize) {
        if (!record) record = write_set->get_undo_log().read_record(cursor);
        has_records = record.has_value();
        if (!record) break;
        if (needs_fragments(record->previous_entry.size())) {
          if (size > 0) break;
          image.undo_records.push_back(
              {record->tree_id, record->key, record->previous_entry.substr(0, kFragmentSize)});
          image.is_continued = true;
          record->previous_entry.remove_prefix(size = kFragmentSize);
          break;
        }
        size += sizeof(UndoRecord) + record->key.size() + record->previous_entry.size();
        if (!record->previous_entry.empty()) image.undo_records.push_back(*record);
        record.reset();
      }
      writer_->append_record(RecordClass::kUndoImage, image);
      pause_round(size);
      if (image.is_continued && !is_retained())
        writer_->append_record(RecordClass::kUndoImage, UndoImageRecord{*write_set, {}});
    }
    scheduler_.yield_if_due();
  });
}

void VersionStore::apply_undo_image(const UndoImageRecord& image) {
  const WriteSetHeader& header = image.header;
  if (header.commit_sequence > restored_sequence_ ||
      header.commit_sequence <= state_.purged_sequence)
    return;
  if (header.state != WriteState::kPublished) {
    throw DecodeError("undo image of a write set that is not published");
  }
  if (table_.find_write_set(header.id) == nullptr) {
    table_.restore_write_set(std::make_shared<WriteSet>(header));
  }
  WriteSet& write_set = *table_.find_write_set(header.id);
  for (const UndoRecord& record : image.undo_records) {
    if (write_set.find_previous_entry(record.tree_id, record.key).empty()) {
      table_.remember_write(write_set, record);
    }
  }
}

}  // namespace holdfast
