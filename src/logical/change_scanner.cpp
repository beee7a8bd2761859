#include "logical/change_scanner.h"

#include "sql/types/value_errors.h"
#include "storage/storage_error.h"

namespace holdfast::logical {

const SettledEntry* ChangeScanner::read_entry() try {
  if (entry_ && !fragments_by_write_id_.empty()) {
    for (const WriteId write_id : entry_->undone_write_ids) fragments_by_write_id_.erase(write_id);
    for (const CommittedTransaction& transaction : entry_->transactions) {
      for (const WriteId write_id : transaction.write_ids) fragments_by_write_id_.erase(write_id);
    }
  }
  annotation_index_ = 0;
  entry_ = log_.read_entry();
  if (!entry_ && log_.is_overtaken()) SlotManager::throw_lost_slot(slot_name_);
  return entry_ ? &*entry_ : nullptr;
} catch (const CorruptionError& error) {
  sql::throw_formatted_error(sqlstate::kDataCorrupted, "cannot read the WAL of slot \"{}\": {}",
                             slot_name_, error.what());
}

std::optional<ChangeScanner::Change> ChangeScanner::take_change() {
  while (entry_ && annotation_index_ < entry_->annotations.size()) {
    const Lsn lsn = entry_->entry.position.lsn;
    const LogPosition position = get_change_position(lsn, annotation_index_);
    const auto [write_id, kind, bytes] = entry_->annotations[annotation_index_++];
    if (kind == AnnotationKind::kChangeFragment) {
      fragments_by_write_id_.try_emplace(write_id, Fragments{lsn, {}}).first->second.bytes += bytes;
    } else if (kind == AnnotationKind::kChange) {
      last_position_ = position;
      auto fragments = fragments_by_write_id_.extract(write_id);
      if (!fragments) return Change{write_id, lsn, {position, bytes}};
      assembled_bytes_ = std::move(fragments.mapped().bytes.append(bytes));
      return Change{write_id, fragments.mapped().first_lsn, {position, assembled_bytes_}};
    }
  }
  std::string().swap(assembled_bytes_);
  return std::nullopt;
}

void ChangeScanner::append_range(std::string& output, const ChangeBuffer::Range& range,
                                 StatementTask& task) {
  const std::size_t end_size = output.size() + range.size;
  std::optional<WriteId> write_id;
  while (output.size() < end_size) {
    const std::optional<Change> change = take_change();
    if (!change) {
      task.check_interrupts();
      if (read_entry() == nullptr) break;
    } else if (change->content.position >= range.first_position) {
      if (!write_id) write_id = change->write_id;
      if (change->write_id == write_id) append_encoded(output, change->content);
    }
  }
  if (output.size() == end_size) return;
  sql::throw_formatted_error(sqlstate::kDataCorrupted,
                             "the WAL of slot \"{}\" has other changes at LSN {} than before",
                             slot_name_, to_integer(range.first_lsn));
}

}  // namespace holdfast::logical
