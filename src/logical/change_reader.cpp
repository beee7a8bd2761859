#include "logical/change_reader.h"

#include "sql/types/pg_lsn.h"
#include "sql/types/value_errors.h"

namespace holdfast::logical {
namespace {

// Each batch waits in the queues of a worker and of the write thread, so its size bounds the rate.
constexpr std::size_t kMaxBatchSize = std::size_t{1} << 20;
constexpr std::size_t kMaxScannedSize = std::size_t{4} << 20;  // By one call.
// Computing a restart point visits every open transaction, while all requests wait.
constexpr Duration kRestartPointInterval = std::chrono::seconds(2);

// Clients expect an id for every transaction. PostgreSQL reserves those below 3.
std::uint32_t choose_transaction_id(const CommittedTransaction& transaction) {
  constexpr std::uint32_t kFirstId = 3;
  const std::uint64_t id = transaction.transaction_id != TransactionId{}
                               ? to_integer(transaction.transaction_id)
                               : to_integer(transaction.write_ids.front());
  return std::max(static_cast<std::uint32_t>(id), kFirstId);
}

}  // namespace

ChangeReader::ChangeReader(StatementTask& task, SlotManager& slots, std::string slot_name,
                           StreamPosition position)
    : slots_(slots),
      slot_name_(std::move(slot_name)),
      scanner_(task.get_scheduler(), slots, slots.get_slot(slot_name_).restart_lsn, slot_name_),
      position_(position),
      buffer_(task.get_memory_budget()) {}

void ChangeReader::extend_batch(ChangeBatch& batch, StatementTask& task) {
  batch.is_at_end = false;
  std::size_t scanned_size = 0;
  while (!batch.is_at_end && batch.changes.size() < kMaxBatchSize &&
         scanned_size < kMaxScannedSize) {
    task.check_interrupts();
    if (!committed_.empty()) {
      move_changes(batch, task);
    } else if (const SettledEntry* entry = scanner_.read_entry()) {
      scanned_size += entry->entry.payload.size();
      scanned_lsn_ = entry->entry.position.lsn;
      store_annotations(*entry, batch);
      finish_transactions(*entry, task);
      buffer_.spill_excess(task);
    } else {
      scanned_lsn_ = scanner_.get_log().get_settled_lsn();
      batch.is_at_end = true;
    }
  }
  if (committed_.empty() && get_scanned_position() > position_.commit_position)
    position_ = {get_scanned_position()};
  batch.end_position = position_;
  const TimePoint now = task.get_scheduler().get_loop().get_time();
  lag_sample_.scanned_size += scanned_size;
  size_since_restart_point_ += scanned_size;
  if (size_since_restart_point_ >= kMaxScannedSize || now >= next_restart_point_time_)
    add_restart_point(now);
}

bool ChangeReader::is_falling_behind(TimePoint now) {
  const WriteAheadLog& wal = slots_.get_wal();
  // Two sizes after the same LSN have the same error, so their difference is exact.
  const std::uint64_t size = wal.get_size_after(sampled_lsn_);
  lag_sample_.written_size += size - std::min(size, lag_sample_.unread_size);
  sampled_lsn_ = scanner_.get_lsn();
  lag_sample_.unread_size = wal.get_size_after(sampled_lsn_);
  lag_sample_.time = now;
  lag_tracker_.add_sample(lag_sample_);
  return lag_tracker_.is_falling_behind(slots_.get_max_wal_size());
}

void ChangeReader::store_annotations(const SettledEntry& entry, ChangeBatch& batch) {
  for (const auto& [write_id, kind, bytes] : entry.annotations) {
    if (kind == AnnotationKind::kTableDescription &&
        description_hashes_.insert(Decoder(bytes).read_value<std::uint64_t>()).second)
      batch.descriptions.push_back(decode_value<LoggedDescription>(bytes));
  }
  while (const std::optional<ChangeScanner::Change> change = scanner_.take_change()) {
    if (!scanner_.get_log().has_seen_write_set(change->write_id)) continue;
    buffer_.append_change(ranges_by_write_id_[change->write_id], change->content,
                          change->first_lsn);
  }
}

void ChangeReader::finish_transactions(const SettledEntry& entry, StatementTask& task) {
  const auto release_ranges = [this](const ChangeBuffer::Ranges& ranges) {
    for (const ChangeBuffer::Range& range : ranges) buffer_.release_range(range);
  };
  release_ranges(take_ranges(entry.undone_write_ids, task));
  std::uint64_t commit_count = 0;
  for (const CommittedTransaction& transaction : entry.transactions) {
    const LogPosition position = get_commit_position(scanned_lsn_, commit_count++);
    ChangeBuffer::Ranges ranges = take_ranges(transaction.write_ids, task);
    if (ranges.empty() || position < position_.commit_position) {
      release_ranges(ranges);
    } else {
      committed_.push_back(
          {{position, entry.timestamp.value_or(WallTime()), choose_transaction_id(transaction)},
           std::move(ranges)});
    }
  }
}

ChangeBuffer::Ranges ChangeReader::take_ranges(std::span<const WriteId> write_ids,
                                               StatementTask& task) {
  ChangeBuffer::Ranges ranges;
  for (const WriteId write_id : write_ids) {
    if (const auto entry = ranges_by_write_id_.extract(write_id))
      ranges.insert(ranges.end(), entry.mapped().begin(), entry.mapped().end());
    task.check_interrupts();
  }
  return ranges;
}

void ChangeReader::move_changes(ChangeBatch& batch, StatementTask& task) {
  CommittedChanges& changes = committed_.front();
  // Another reader may have consumed these.
  const std::uint64_t skipped_size =
      changes.commit.position == position_.commit_position ? position_.change_offset : 0;
  const std::size_t start_size = batch.changes.size();
  while (changes.consumed_range_count < changes.ranges.size() &&
         batch.changes.size() < kMaxBatchSize) {
    const ChangeBuffer::Range range = changes.ranges[changes.consumed_range_count++];
    if (changes.consumed_size + range.size > skipped_size) {
      batch.changes += read_range(range, task)
                           .substr(skipped_size - std::min(skipped_size, changes.consumed_size));
    }
    changes.consumed_size += range.size;
    buffer_.release_range(range);
    task.check_interrupts();
  }
  const bool is_last = changes.consumed_range_count == changes.ranges.size();
  batch.parts.push_back({changes.commit, batch.changes.size() - start_size, is_last});
  position_ = is_last ? StreamPosition{get_successor(changes.commit.position)}
                      : StreamPosition{changes.commit.position, changes.consumed_size};
  if (is_last) committed_.pop_front();
}

std::string_view ChangeReader::read_range(const ChangeBuffer::Range& range, StatementTask& task) {
  if (const std::optional<std::string_view> bytes = buffer_.read_range(range, task)) return *bytes;
  // A new scanner reads its first segment from the start, so one in that segment continues.
  WriteAheadLog& wal = slots_.get_wal();
  const Lsn start_lsn = get_predecessor(range.first_lsn);
  if (!second_scanner_ || !second_scanner_->is_before(range) ||
      second_scanner_->get_log().is_overtaken() ||
      wal.get_size_after(second_scanner_->get_lsn()) > wal.get_size_after(start_lsn)) {
    second_scanner_.emplace(task.get_scheduler(), slots_, start_lsn, slot_name_);
  }
  scanned_range_.clear();
  second_scanner_->append_range(scanned_range_, range, task);
  return scanned_range_;
}

void ChangeReader::add_restart_point(TimePoint now) {
  next_restart_point_time_ = now + kRestartPointInterval;
  size_since_restart_point_ = 0;
  CommittedLogCursor point = scanner_.get_log().get_cursor();
  point.restart_lsn = ChangeLogger::get_period_start(point.restart_lsn);
  if (restart_points_.empty() || restart_points_.back().restart_lsn < point.restart_lsn)
    restart_points_.push_back(point);
}

void ChangeReader::confirm_position(LogPosition position) {
  position = std::max(position, slots_.get_slot(slot_name_).confirmed_position);
  Lsn restart_lsn{};
  for (; !restart_points_.empty() &&
         restart_points_.front().returned_lsn <= get_last_complete_frame(position);
       restart_points_.pop_front()) {
    restart_lsn = restart_points_.front().restart_lsn;
  }
  slots_.advance_slot(slot_name_, position, restart_lsn);
}

LogPosition skip_changes(StatementTask& task, const std::string& slot_name, LogPosition position) {
  SlotManager& slots = SlotManager::get_instance(task);
  const ReplicationSlot slot = slots.acquire_slot(task.get_session_id(), slot_name);
  try {
    if (position < slot.confirmed_position) {
      sql::throw_formatted_error(sqlstate::kObjectNotInPrerequisiteState,
                                 "cannot advance replication slot to {}, minimum is {}",
                                 sql::format_lsn(position),
                                 sql::format_lsn(slot.confirmed_position));
    }
    ChangeReader reader(task, slots, slot_name, {position});
    for (bool is_at_end = false; !is_at_end && reader.get_scanned_position() < position;) {
      ChangeBatch batch;
      reader.extend_batch(batch, task);
      is_at_end = batch.is_at_end;
    }
    reader.confirm_position(position);
  } catch (const SqlException&) {
    slots.release_slots(task.get_session_id());
    throw;
  }
  slots.release_slots(task.get_session_id());
  return slots.get_slot(slot_name).confirmed_position;
}

}  // namespace holdfast::logical
