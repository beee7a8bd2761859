#include "txn/list_recording.h"

#include <absl/cleanup/cleanup.h>

#include <limits>

namespace holdfast {

ListRecording::ListRecording(DataAccess& access, SavepointSource start_savepoint)
    : access_(access),
      handle_(*access.find_worker_handle()),
      start_savepoint_(start_savepoint),
      list_(handle_.get_link().take_list(handle_.get_session_id(),
                                         access.get_locks().get_savepoint_number())),
      write_id_limit_(access.get_reader().get_write_id_limit()),
      first_write_id_(handle_.get_next_write_id()) {
  start_validation();
  handle_.set_write_list(list_.get(), this);
}

ListRecording::~ListRecording() {
  handle_.set_write_list(nullptr, nullptr);
  release_claims();
  access_.resolver_.set_write_id_limit(write_id_limit_);
}

void ListRecording::start_validation() {
  read_snapshot_ = handle_.get_link().pin_snapshot(access_.get_published_sequence());
  WriteList::Header& header = list_->edit_header();
  header.read_sequence = read_snapshot_->get_sequence();
  header.strong_table_release_count = handle_.get_link().get_view().strong_table_release_count;
}

void ListRecording::release_claims() {
  for (const auto slot : list_->get_claims()) access_.get_claimed_keys().erase_key(slot);
}

bool ListRecording::submit_with_snapshots() {
  SnapshotLog& log = handle_.get_snapshot_log();
  const bool mirrors_log =
      (list_->has_key_locks() || list_->has_writes()) && log.has_unmirrored_changes();
  list_->edit_header().snapshot_log = mirrors_log ? &log : nullptr;
  // Without a lock or a write, each read is valid as of its own time.
  if ((list_->has_changes() || list_->get_header().is_partial) && !handle_.submit_list(*list_))
    return false;
  log.set_pending_snapshots(access_.get_published_sequence());
  return true;
}

void ListRecording::apply_part() {
  if (!allows_parts_) throw WriteListAbandoned{};
  // A round trip for every few rows takes longer than a second run on the write thread.
  constexpr std::size_t kFreeShortPartCount = 32;
  if (!list_->is_full(16) && ++short_part_count_ > kFreeShortPartCount + part_count_ / 2)
    throw WriteListAbandoned{};
  WriteList::Header& header = list_->edit_header();
  if (!has_applied_part()) {
    first_released_number_ = start_savepoint_();
    header.savepoint_number = access_.get_locks().get_savepoint_number();
  }
  header.is_partial = true;
  handle_.set_write_list(nullptr, nullptr);
  const bool is_applied = submit_with_snapshots();
  handle_.set_write_list(list_.get(), this);
  if (!is_applied) throw WriteListAbandoned{};

  ++part_count_;
  const auto& write_ids = list_->get_applied_write_ids();
  applied_write_ids_.insert(applied_write_ids_.end(),
                            write_ids.begin() + (header.continued_write_id ? 1 : 0),
                            write_ids.end());
  access_.resolver_.set_write_id_limit(resolve_write_id(access_.resolver_.get_write_id_limit()));
  release_claims();
  list_->start_next_part();
  // A snapshot that was taken before the part's locks were granted must still be validated.
  if (!list_->validates_snapshot_reads()) start_validation();
}

std::unique_ptr<DataAccess> ListRecording::open_latest_snapshot() {
  if (!catalog_version_ || catalog_version_ != access_.get_reader().get_stable_catalog_version())
    throw WriteListAbandoned{};
  list_->start_snapshot();
  // A new DataAccess would abandon the list.
  handle_.set_write_list(nullptr, nullptr);
  const absl::Cleanup resume_recording = [this] { handle_.set_write_list(list_.get(), this); };
  return std::make_unique<DataAccess>(
      handle_, AccessOptions{.write_id_limit = access_.get_reader().get_write_id_limit()});
}

WriteId ListRecording::resolve_write_id(WriteId write_id) const {
  if (write_id < WriteList::kFirstWriteId) return write_id;
  const std::uint64_t index = to_integer(write_id) - to_integer(WriteList::kFirstWriteId);
  return index < applied_write_ids_.size() ? applied_write_ids_[index] : write_id;
}

bool ListRecording::submit_list() {
  handle_.set_write_list(nullptr, nullptr);
  if (!list_->has_key_locks()) list_->edit_header().mirrored_snapshot.reset();
  return submit_with_snapshots();
}

void ListRecording::roll_back_parts() {
  handle_.set_write_list(nullptr, nullptr);
  SnapshotLog& log = handle_.get_snapshot_log();
  log.roll_back_to(log_position_);
  if (!has_applied_part()) return;
  handle_.forget_locks();
  handle_.call_write_thread([&](Interrupts&) {
    TransactionManager& manager = handle_.get_link().get_manager();
    log.mirror_entries(manager.attempts, handle_.get_session_id());
    manager.roll_back_to_savepoint(handle_.get_session_id(), first_write_id_,
                                   first_released_number_.value_or(SavepointNumber{UINT64_MAX}));
  });
}

// apply_part() does not know the readers of open_latest_snapshot().
WriteId SnapshotReader::resolve_write_id_limit(const TransactionHandle& handle) {
  resolver_.set_write_id_limit(handle.get_recording().resolve_write_id(get_write_id_limit()));
  return get_write_id_limit();
}

std::optional<Entry> SnapshotReader::read_for_list(TransactionHandle& handle, TreeId tree_id,
                                                   std::string_view key, ReadMode mode) {
  handle.get_recording().apply_list_if_full();
  const WriteList& list = *handle.find_write_list();
  const WriteId limit = resolve_write_id_limit(handle);
  if (const WriteList::Operation* write = list.find_write(
          tree_id, key, mode == ReadMode::kCurrent ? list.get_next_write_id() : limit)) {
    task_.check_interrupts();
    if (!has_payload(WriteKind{write->mode})) return std::nullopt;
    return Entry{.key = key,
                 .value = list.get_value(*write),
                 .is_from_current_command = list.get_write_id(*write) >= limit};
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

void Scanner::fill_buffer_for_list(TransactionHandle& handle) {
  const WriteList& list = *handle.find_write_list();
  if (list.is_full() ||
      list.has_write_in(
          tree_id_, make_lock_target(range_),
          mode_ == ReadMode::kCurrent ? list.get_next_write_id() : reader_.get_write_id_limit()))
    handle.get_recording().apply_part();
  reader_.resolve_write_id_limit(handle);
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
