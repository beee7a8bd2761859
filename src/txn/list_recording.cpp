#include "txn/list_recording.h"

#include <limits>

namespace holdfast {

ListRecording::ListRecording(DataAccess& access)
    : access_(access),
      handle_(*access.find_worker_handle()),
      list_(handle_.get_link().take_list(handle_.get_session_id(),
                                         access.get_locks().get_savepoint_number())),
      read_snapshot_(handle_.get_link().pin_snapshot(access.get_published_sequence())),
      write_id_limit_(access.get_reader().get_write_id_limit()) {
  WriteList::Header& header = list_->edit_header();
  header.read_sequence = read_snapshot_.get_sequence();
  header.strong_table_release_count = handle_.get_link().get_view().strong_table_release_count;
  handle_.set_write_list(list_.get());
}

ListRecording::~ListRecording() {
  handle_.set_write_list(nullptr);
  for (const auto slot : list_->get_claims()) access_.get_claimed_keys().erase_key(slot);
  access_.resolver_.set_write_id_limit(write_id_limit_);
}

bool ListRecording::submit_list() {
  handle_.set_write_list(nullptr);
  // Without a lock or a write, each read is valid as of its own time.
  if (!list_->has_changes()) return true;
  if (!list_->has_key_locks()) list_->edit_header().mirrored_snapshot.reset();
  return handle_.submit_list(*list_);
}

std::optional<Entry> SnapshotReader::read_for_list(TransactionHandle& handle, TreeId tree_id,
                                                   std::string_view key, ReadMode mode) {
  const WriteList& list = *handle.find_write_list();
  const WriteId limit = resolver_.get_write_id_limit();
  if (const WriteList::Operation* write = list.find_write(
          tree_id, key, mode == ReadMode::kCurrent ? list.get_next_write_id() : limit)) {
    task_.check_interrupts();
    if (!has_payload(WriteKind{write->mode})) return std::nullopt;
    return Entry{.key = key,
                 .value = list.get_value(*write),
                 .is_from_current_command = WriteList::get_write_id(*write) >= limit};
  }
  const std::optional<Entry> entry = copy_entry(handle.get_link(), tree_id, key, mode);
  record_read(handle, tree_id, LockTarget::make_key(truncate_bound(key)), mode, entry ? 1 : 0);
  return entry;
}

void SnapshotReader::record_read(TransactionHandle& handle, TreeId tree_id,
                                 const LockTarget& target, ReadMode mode, std::size_t entry_count) {
  WriteList& list = *handle.find_write_list();
  if (mode == ReadMode::kSnapshot) {
    if (!list.validates_snapshot_reads()) return;
    mode = ReadMode::kLatest;
  }
  // An insert that precedes a lock can still commit, unless the read has waited for it.
  const bool may_miss_insert =
      mode == ReadMode::kLatest && (target.kind != LockTarget::Kind::kKey || entry_count == 0);
  if (may_miss_insert ||
      !handle.is_lock_remembered({tree_id, LockMode::kForShare, LockScope::kTransaction, target}))
    list.add_read(tree_id, target, mode, entry_count);
}

void Scanner::check_list_writes(const WriteList& list) const {
  if (list.may_write_tree(tree_id_) &&
      (mode_ == ReadMode::kCurrent || reader_.get_write_id_limit() > WriteList::kFirstWriteId))
    task_.abandon_write_list();
}

void Scanner::fill_buffer_for_list(TransactionHandle& handle) {
  check_list_writes(*handle.find_write_list());
  if (!needs_validation_) return fill_buffer();
  KeyRange keys = range_;
  fill_buffer();
  if (!is_finished_ && direction_ == ScanDirection::kForward) keys.end = range_.begin;
  if (!is_finished_ && direction_ == ScanDirection::kBackward && range_.end)
    keys.begin = *range_.end;
  const std::size_t entry_count = buffer_.preview_entries(
      std::numeric_limits<std::size_t>::max(), [](std::string_view, std::string_view) {});
  SnapshotReader::record_read(handle, tree_id_, make_lock_target(keys), mode_, entry_count);
}

}  // namespace holdfast
