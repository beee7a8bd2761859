#include "storage/write_ahead_log.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "storage/storage_error.h"

namespace holdfast {
namespace {

using storage::kFirstRecordOffset;
using storage::WalSegment;

constexpr std::size_t kMaxWriteSize = std::size_t{1} << 20;
constexpr std::size_t kBackgroundWriteSize = std::size_t{256} << 10;
// After this much idle time a marker records that the last entries were synced, so that recovery
// does not take damage to them for a torn write. Under load the next entries record it.
constexpr Duration kMarkerDelay = std::chrono::milliseconds(10);

}  // namespace

WriteAheadLog::WriteAheadLog(Scheduler& scheduler, Disk& disk, const WalOptions& options)
    : scheduler_(scheduler),
      segment_size_(storage::align_up(std::max(options.segment_size, 2 * kDiskBlockSize))),
      write_buffer_(std::min(segment_size_, kMaxWriteSize)),
      directory_(scheduler, disk, segment_size_),
      work_added_(scheduler),
      work_completed_(scheduler) {
  storage::WalDirectory::RecoveredLog log = directory_.recover_log();
  segments_ = std::move(log.segments);
  write_segment_ = segments_.back();
  end_position_ = durable_position_ = log.end_position;
  writer_task_ = scheduler_.start_task([this] { run_writer(); }, TaskPriority::kHigh);
}

WriteAheadLog::~WriteAheadLog() = default;

void WriteAheadLog::reset_log(Disk& disk, Position position) {
  storage::WalDirectory::reset_log(disk, position);
}

void WriteAheadLog::append_entry(const WalEntry& entry) {
  HOLDFAST_CHECK(entry.position.lsn > end_position_.lsn);
  // An entry never spans segments; one that is larger than a segment extends the file.
  const WalSegment& segment = *segments_.back();
  if (segment.size > kFirstRecordOffset &&
      segment.size + storage::get_record_size(entry.payload.size()) > segment_size_) {
    add_segment(segment.number + 1);
  }
  append_record(entry, false);
  end_position_ = entry.position;
  has_unsynced_changes_ = true;
  if (unwritten_size_ >= kBackgroundWriteSize) work_added_.notify_all();
}

void WriteAheadLog::append_record(const WalEntry& entry, bool is_marker) {
  segments_.back()->append_record(entry.position, entry.payload, is_marker);
  unwritten_size_ += storage::get_record_size(entry.payload.size());
}

void WriteAheadLog::add_segment(storage::SegmentNumber number) {
  segments_.push_back(std::make_shared<WalSegment>(number, end_position_));
}

void WriteAheadLog::request_sync() {
  if (!has_unsynced_changes_) return;
  is_sync_requested_ = true;
  work_added_.notify_all();
}

void WriteAheadLog::sync_entries() {
  const std::uint64_t required_sync_count = started_sync_count_ + (has_unsynced_changes_ ? 1 : 0);
  request_sync();
  work_completed_.wait_until([&] { return completed_sync_count_ >= required_sync_count; });
}

void WriteAheadLog::set_durability_observer(std::function<void()> observer) {
  durability_observer_ = std::move(observer);
}

Position WriteAheadLog::get_base_position() const { return segments_.front()->base_position; }
Position WriteAheadLog::get_end_position() const { return end_position_; }
Position WriteAheadLog::get_durable_position() const { return durable_position_; }
std::size_t WriteAheadLog::get_unwritten_size() const { return unwritten_size_; }

std::uint64_t WriteAheadLog::get_size_after(Lsn lsn) const {
  if (lsn >= end_position_.lsn) return 0;
  std::uint64_t size = 0;
  for (auto segment = find_segment_after(lsn); segment != segments_.end(); ++segment) {
    size += (*segment)->size - kFirstRecordOffset;
  }
  return size;
}

storage::SegmentList::const_iterator WriteAheadLog::find_segment_after(Lsn lsn) const {
  const auto later_segment = std::ranges::upper_bound(
      segments_, lsn, {}, [](const auto& segment) { return segment->base_position.lsn; });
  return later_segment == segments_.begin() ? later_segment : later_segment - 1;
}

storage::SegmentList::const_iterator WriteAheadLog::find_successor(
    const WalSegment& segment) const {
  return std::ranges::upper_bound(segments_, segment.number, {},
                                  [](const auto& other) { return other->number; });
}

void WriteAheadLog::run_writer() {
  const auto has_work = [this] {
    return is_sync_requested_ || unwritten_size_ >= kBackgroundWriteSize;
  };
  bool needs_marker = false;
  while (true) {
    if (is_sync_requested_) {
      sync_appended_entries();
      needs_marker = true;
    } else if (has_work()) {
      write_appended_records(storage::WalWriteMode::kWriteOnly);
    } else if (!needs_marker) {
      work_added_.wait_until(has_work);
    } else if (!work_added_.wait_until_deadline(scheduler_.get_loop().get_time() + kMarkerDelay) &&
               !has_work()) {
      append_record({end_position_}, true);
      write_appended_records(storage::WalWriteMode::kWriteOnly);
      needs_marker = false;
    }
    is_writing_ = false;
    work_completed_.notify_all();
  }
}

// Writes at least the records that are appended now.
void WriteAheadLog::write_appended_records(storage::WalWriteMode mode) {
  const std::shared_ptr<WalSegment> last_segment = segments_.back();
  const std::uint64_t last_size = last_segment->size;
  while (write_segment_ != last_segment || write_segment_->written_size < last_size) {
    if (write_segment_->written_size < write_segment_->size) {
      is_writing_ = true;
      unwritten_size_ -= write_segment_->write_records(write_buffer_, mode);
    } else {
      switch_segment();
    }
  }
}

void WriteAheadLog::sync_write_segment() {
  const std::uint64_t written_size = write_segment_->written_size;
  if (write_segment_->synced_size == written_size) return;
  is_writing_ = true;
  write_segment_->file->sync_data();
  write_segment_->synced_size = written_size;
}

void WriteAheadLog::switch_segment() {
  sync_write_segment();
  write_segment_->release_buffers();
  const std::shared_ptr<WalSegment> next_segment = *find_successor(*write_segment_);
  is_writing_ = true;
  next_segment->file = directory_.take_next_file();
  activate_segment(*next_segment, write_segment_.get());
  write_segment_ = next_segment;
}

void WriteAheadLog::sync_appended_entries() {
  is_sync_requested_ = has_unsynced_changes_ = false;
  ++started_sync_count_;
  const Position position = end_position_;
  write_appended_records(storage::WalWriteMode::kSync);
  sync_write_segment();
  ++completed_sync_count_;

  for (const storage::SegmentNumber number : std::exchange(truncated_numbers_, {})) {
    directory_.discard_segment(number);
  }
  trim_through(trim_lsn_);
  is_writing_ = false;
  if (std::exchange(durable_position_, position) != position && durability_observer_) {
    durability_observer_();
  }
}

// The header of a new segment makes the cut, atomically: it names its predecessor and its size.
void WriteAheadLog::truncate_after(Lsn lsn) {
  HOLDFAST_CHECK(lsn >= get_base_position().lsn);
  trim_lsn_ = std::min(trim_lsn_, lsn);
  sync_entries();
  if (lsn >= end_position_.lsn) return;

  const std::shared_ptr<WalSegment> segment = *find_segment_after(lsn);
  storage::RecordScanner scanner(segment);
  Position position = segment->base_position;
  std::uint64_t size = kFirstRecordOffset;
  while (true) {
    const std::optional<storage::RecordHeader> header = scanner.read_header(size);
    if (!header) storage::throw_damaged_record(segment->number, size);
    if (header->position.lsn > lsn) break;
    position = header->position;
    size += storage::get_record_size(header->payload_size);
    scheduler_.yield_if_due();
  }
  work_completed_.wait_until([this] { return !is_writing_; });
  HOLDFAST_CHECK(!has_unsynced_changes_ && unwritten_size_ == 0);

  const storage::SegmentNumber next_number = segments_.back()->number + 1;
  for (; segments_.back() != segment; segments_.pop_back()) {
    truncated_numbers_.push_back(segments_.back()->number);
  }
  segment->size = segment->written_size = segment->synced_size = size;
  segment->release_buffers();
  write_segment_ = segment;
  end_position_ = durable_position_ = position;
  trim_lsn_ = std::min(trim_lsn_, position.lsn);
  add_segment(next_number);
  ++truncation_count_;
  has_unsynced_changes_ = true;
  sync_entries();
}

void WriteAheadLog::trim_through(Lsn lsn) {
  trim_lsn_ = std::max(trim_lsn_, std::min(lsn, end_position_.lsn));
  // The log must keep a segment whose header is durable.
  while (segments_.size() > 1 && segments_[1]->synced_size > 0 &&
         segments_[1]->base_position.lsn <= trim_lsn_ && truncated_numbers_.empty() &&
         !is_publishing_prefix_) {
    directory_.discard_segment(segments_.front()->number);
    segments_.pop_front();
  }
}

bool WriteAheadLog::prepend_entries(Lsn lsn,
                                    const std::function<std::optional<WalEntry>()>& read_entry) {
  const std::shared_ptr<WalSegment> first_segment = segments_.front();
  if (first_segment->number == 1) return false;
  storage::SegmentList prefix;
  if (!write_prefix(prefix, lsn, *first_segment, read_entry) ||
      segments_.front() != first_segment) {
    directory_.remove_prefix_files(prefix);
    return false;
  }
  is_publishing_prefix_ = true;
  directory_.publish_prefix(prefix, *first_segment);
  is_publishing_prefix_ = false;
  segments_.insert(segments_.begin(), prefix.begin(), prefix.end());
  trim_lsn_ = std::min(trim_lsn_, lsn);
  ++truncation_count_;  // A reader may have a trimmed segment whose number is in use again.
  return true;
}

bool WriteAheadLog::write_prefix(storage::SegmentList& prefix, Lsn lsn,
                                 const WalSegment& first_segment,
                                 const std::function<std::optional<WalEntry>()>& read_entry) {
  const storage::AlignedBuffer buffer(write_buffer_.get_size());
  const auto write_last_segment = [&] {
    WalSegment& segment = *prefix.back();
    while (segment.written_size < segment.size)
      segment.write_records(buffer, storage::WalWriteMode::kWriteOnly);
  };
  const auto finish_last_segment = [&] {
    write_last_segment();
    prefix.back()->file->sync_data();
    prefix.back()->synced_size = prefix.back()->size;
    prefix.back()->release_buffers();
  };
  storage::SegmentNumber next_number =
      first_segment.number - std::min(first_segment.number - 1, storage::kMaxPrefixSegmentCount);
  for (Position position{.lsn = lsn}; position.lsn < first_segment.base_position.lsn;) {
    const std::optional<WalEntry> entry = read_entry();
    if (!entry || entry->position.lsn > first_segment.base_position.lsn) return false;
    HOLDFAST_CHECK(entry->position.lsn > position.lsn);
    if (prefix.empty()) position.epoch = entry->position.epoch;
    // The segment with the last free number takes all remaining entries.
    if (prefix.empty() ||
        (next_number < first_segment.number &&
         prefix.back()->size + storage::get_record_size(entry->payload.size()) > segment_size_)) {
      if (!prefix.empty()) finish_last_segment();
      const WalSegment* previous = prefix.empty() ? nullptr : prefix.back().get();
      WalSegment& segment =
          *prefix.emplace_back(std::make_shared<WalSegment>(next_number++, position));
      segment.file = directory_.create_prefix_file(segment.number);
      activate_segment(segment, previous);
    }
    prefix.back()->append_record(entry->position, entry->payload, /*is_marker=*/false);
    if (prefix.back()->size - prefix.back()->written_size >= kBackgroundWriteSize)
      write_last_segment();
    position = entry->position;
    scheduler_.yield_if_due();
  }
  finish_last_segment();
  return true;
}

WalReader::WalReader(WriteAheadLog& log, Lsn lsn) : log_(&log), last_lsn_(lsn) {}

bool WalReader::is_overtaken() const { return last_lsn_ < log_->get_base_position().lsn; }

bool WalReader::is_scanner_current() const {
  return scanner_ && truncation_count_ == log_->truncation_count_ &&
         scanner_->get_segment().number >= log_->segments_.front()->number;
}

void WalReader::open_segment(std::shared_ptr<const WalSegment> segment) {
  scanner_.emplace(std::move(segment));
  offset_ = kFirstRecordOffset;
  truncation_count_ = log_->truncation_count_;
}

std::optional<WalEntry> WalReader::read_entry() try {
  while (!is_overtaken() && last_lsn_ < log_->end_position_.lsn) {
    if (!is_scanner_current()) open_segment(*log_->find_segment_after(last_lsn_));
    const WalSegment& segment = scanner_->get_segment();
    if (offset_ == segment.size) {
      const auto successor = log_->find_successor(segment);
      // The segment ends before an entry that its successor's header, or the log's end, implies.
      if (successor == log_->segments_.end() || (*successor)->base_position.lsn > last_lsn_) {
        storage::throw_damaged_record(segment.number, offset_);
      }
      open_segment(*successor);
      continue;
    }
    const std::optional<storage::RecordScanner::Record> record = scanner_->read_record(offset_);
    // The segment may have been truncated or recycled during the read.
    if (!is_scanner_current()) continue;
    if (!record) storage::throw_damaged_record(segment.number, offset_);
    offset_ += storage::get_record_size(record->payload.size());
    if (!record->header.is_marker && record->header.position.lsn > last_lsn_) {
      last_lsn_ = record->header.position.lsn;
      return WalEntry{record->header.position, record->payload};
    }
    log_->scheduler_.yield_if_due();
  }
  return std::nullopt;
} catch (const CorruptionError&) {
  log_->damage_ = {last_lsn_, std::current_exception()};
  throw;
}

}  // namespace holdfast
