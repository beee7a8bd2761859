#include "txn/nested_view.h"

#include "txn/list_recording.h"

namespace holdfast {
namespace {

SnapshotLog* find_enabled_log(const DataAccess& access) {
  TransactionHandle* handle = access.find_session_handle();
  const bool is_enabled = handle != nullptr && handle->get_snapshot_log().is_enabled() &&
                          access.get_reader().get_snapshot_sequence() != CommitSequence{};
  return is_enabled ? &handle->get_snapshot_log() : nullptr;
}

}  // namespace

void NestedView::start_statement() {
  SnapshotReader& reader = access_.get_reader();
  WriteList* list = access_.find_write_list();
  if (!caller_) {
    // A part that ends here is followed by one with a later validation sequence.
    if (list != nullptr && mode_ == Mode::kLatest && !list->validates_snapshot_reads())
      access_.find_worker_handle()->get_recording().apply_list_if_full(2);
    caller_ = {reader.resolver_.get_snapshot_sequence(),
               reader.get_write_id_limit(),
               reader.owns_snapshot_,
               reader.keeps_snapshot_,
               access_.get_snapshot_pin(),
               list != nullptr && list->validates_snapshot_reads()};
  }
  // A transaction's first statement owns the snapshot, which the routine's DDL would refresh.
  // Two-phase locking has no snapshot, but takes one for SKIP LOCKED.
  if (mode_ != Mode::kLatest && caller_->snapshot_sequence != SnapshotReader::kNoSnapshot)
    reader.owns_snapshot_ = false;
  if (mode_ == Mode::kFixed) return;
  access_.advance_command();
  if (mode_ == Mode::kOwnWrites) return;
  if (SnapshotLog* log = find_enabled_log(access_)) {
    if (std::exchange(log_, log) == nullptr) log->enter_routine(reader.get_snapshot_sequence());
    log->observe_commit(reader.get_snapshot_sequence());
  }
  reader.owns_snapshot_ = true;
  reader.keeps_snapshot_ = false;
  reader.refresh_snapshot();
  choose_snapshot(access_, [] { return true; });
}

void NestedView::choose_snapshot(DataAccess& access, absl::FunctionRef<bool()> is_usable) {
  SnapshotLog* log = find_enabled_log(access);
  SnapshotReader& reader = access.get_reader();
  if (log == nullptr || !log->find_outer_sequence() || !reader.has_own_snapshot()) return;
  if (const WriteList* list = access.find_write_list();
      list != nullptr &&
      (list->validates_snapshot_reads() || list->has_key_locks() || list->has_writes()))
    return log->add_pending_snapshot();
  log->choose_snapshot(reader.get_snapshot_sequence(), [&](CommitSequence sequence) {
    reader.restore_snapshot(sequence, is_usable);
    return reader.get_snapshot_sequence() == sequence;
  });
  // A write list is abandoned here, and its entries are logged again on the write thread.
  if (!log->is_mirroring_due()) return;
  access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    log->mirror_entries(access.get_manager().attempts, access.get_session_id());
  });
}

std::optional<WriteId> NestedView::save_statement_view(DataAccess& access) {
  const WriteId limit = access.get_reader().get_write_id_limit();
  return limit < WriteList::kFirstWriteId ? std::optional(limit) : std::nullopt;
}

void NestedView::restore_statement_view(DataAccess& access, WriteId write_id_limit) {
  access.get_reader().resolver_.set_write_id_limit(write_id_limit);
}

NestedView::~NestedView() {
  if (!caller_) return;
  SnapshotReader& reader = access_.get_reader();
  if (log_ != nullptr) {
    log_->observe_commit(reader.get_snapshot_sequence());
    log_->leave_routine();
  }
  // The caller's further writes follow those of the routine.
  if (mode_ != Mode::kFixed) access_.advance_command();
  if (WriteList* list = access_.find_write_list()) {
    list->restore_snapshot(caller_->validates_snapshot_reads);
    caller_->write_id_limit =
        access_.find_worker_handle()->get_recording().resolve_write_id(caller_->write_id_limit);
  }
  reader.resolver_.set_snapshot_sequence(caller_->snapshot_sequence);
  reader.resolver_.set_write_id_limit(caller_->write_id_limit);
  reader.owns_snapshot_ = caller_->owns_snapshot;
  reader.keeps_snapshot_ = caller_->keeps_snapshot;
  access_.get_snapshot_pin() = std::move(caller_->pin);
}

}  // namespace holdfast
