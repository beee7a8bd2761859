#include "storage/wal_directory.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <cstring>
#include <set>

#include "common/encoding.h"
#include "common/versions.h"
#include "storage/file_header.h"
#include "storage/storage_error.h"

namespace holdfast::storage {
namespace {

// The versions differ only in the records that an entry may hold.
constexpr FileFormat kSegmentFormat{"HOLDFWAL", kFormatVersions.written,
                                    kFormatVersions.min_readable};
constexpr const char* kSpareSuffix = ".spare";
constexpr std::size_t kMaxSpareCount = 8;
constexpr std::size_t kZeroFillSize = std::size_t{256} << 10;
constexpr std::size_t kRestartSize = std::size_t{2} << 20;

struct SegmentHeader {
  SegmentNumber number;
  bool is_active;
  Position base_position;
  SegmentNumber previous_number;  // Zero if the log starts here.
  std::uint64_t previous_size;
};

std::string format_spare_name(SegmentNumber number) {
  return format_segment_name(number) + kSpareSuffix;
}

std::string format_prefix_name(SegmentNumber number) {
  return format_segment_name(number) + ".prefix";
}

std::set<SegmentNumber> list_segments(Disk& disk) {
  std::set<SegmentNumber> numbers;
  for (const std::string& name : disk.list_files()) {
    SegmentNumber number = 0;
    if (name.starts_with(kWalNamePrefix) &&
        absl::SimpleAtoi(name.substr(kWalNamePrefix.size()), &number) &&
        name == format_segment_name(number)) {
      numbers.insert(number);
    }
  }
  return numbers;
}

void remove_other_files(Disk& disk, const std::set<std::string>& kept_names) {
  for (const std::string& name : disk.list_files()) {
    if (name.starts_with(kWalNamePrefix) && !kept_names.contains(name)) disk.remove_file(name);
  }
  disk.sync_directory();
}

// A file gets a segment's name only with a durable header, so a bad header is always damage.
void publish_file(Disk& disk, File& file, const std::string& name, const SegmentHeader& header) {
  write_file_header(file, 0, kSegmentFormat, encode_value(header));
  file.sync_data();
  disk.rename_file(name, format_segment_name(header.number));
  disk.sync_directory();
}

SegmentHeader read_segment_header(File& file, SegmentNumber number) {
  const std::string name = format_segment_name(number);
  const std::optional<std::string> body = read_file_header(file, name, 0, kSegmentFormat);
  try {
    if (!body) throw DecodeError("checksum or magic does not match");
    const auto header = decode_value<SegmentHeader>(*body);
    if (header.number != number || header.previous_number >= number ||
        (header.previous_number != 0 && header.previous_size < kFirstRecordOffset)) {
      throw DecodeError("segment numbers or sizes are inconsistent");
    }
    return header;
  } catch (const DecodeError& error) {
    throw CorruptionError(
        fmt::format("header of file \"{}\" at offset 0 is damaged: {}", name, error.what()));
  }
}

void set_stored_size(WalSegment& segment, std::uint64_t size) {
  segment.size = segment.written_size = segment.synced_size = size;
  segment.release_buffers();
}

// The last segment has the size of its file.
SegmentList open_segment_chain(Disk& disk, const std::set<SegmentNumber>& numbers) {
  SegmentList segments;
  SegmentHeader successor{};
  for (const SegmentNumber number : boost::adaptors::reverse(numbers)) {
    // Skip the segments that a truncation left behind, and all before the start of the log.
    if (!segments.empty() && number > successor.previous_number) continue;
    if (!segments.empty() && number < successor.previous_number) {
      throw CorruptionError(fmt::format("log file \"{}\" is missing",
                                        format_segment_name(successor.previous_number)));
    }
    std::unique_ptr<File> file = disk.open_file(format_segment_name(number));
    const SegmentHeader header = read_segment_header(*file, number);
    if (!header.is_active) {
      if (segments.empty()) continue;
      throw_damaged_record(number, 0);
    }
    const std::uint64_t file_size = file->get_size();
    if (!segments.empty() && successor.previous_size > file_size) {
      throw_damaged_record(number, file_size);
    }
    if (!segments.empty() && header.base_position.lsn > successor.base_position.lsn) {
      throw_damaged_record(number, 0);
    }
    auto segment = std::make_shared<WalSegment>(number, header.base_position);
    set_stored_size(*segment, segments.empty() ? file_size : successor.previous_size);
    segment->file = std::move(file);
    segments.push_front(std::move(segment));
    successor = header;
  }
  if (segments.empty() && !numbers.empty()) {
    throw CorruptionError(fmt::format("the log files before \"{}\" are missing",
                                      format_segment_name(*numbers.begin())));
  }
  return segments;
}

// Cuts the segment before its first invalid record and returns the position of its last entry.
Position discard_torn_tail(Scheduler& scheduler, const std::shared_ptr<WalSegment>& segment) {
  RecordScanner scanner(segment);
  Position position = segment->base_position;
  std::uint64_t end = kFirstRecordOffset;
  while (const std::optional<RecordScanner::Record> record = scanner.read_record(end)) {
    if (!record->header.is_marker) position = record->header.position;
    end += get_record_size(record->payload.size());
    scheduler.yield_if_due();
  }
  // The invalid record is damage, not a torn write, if a later record says that it was synced.
  for (std::uint64_t offset = end; offset < segment->size; offset += kRecordAlignment) {
    const std::optional<RecordHeader> header = scanner.read_header(offset);
    if (header && header->synced_size > end) throw_damaged_record(segment->number, end);
    if (offset % kDiskBlockSize == 0) scheduler.yield_if_due();
  }
  set_stored_size(*segment, end);
  segment->file->sync_data();
  return position;
}

}  // namespace

void activate_segment(const WalSegment& segment, const WalSegment* previous) {
  const SegmentHeader header{segment.number, true, segment.base_position,
                             previous ? previous->number : 0, previous ? previous->size : 0};
  write_file_header(*segment.file, 0, kSegmentFormat, encode_value(header));
}

void WalDirectory::reset_log(Disk& disk, Position position) {
  disk.sync_directory();
  const std::set<SegmentNumber> numbers = list_segments(disk);
  const SegmentNumber number = (numbers.empty() ? 1 : *numbers.rbegin() + 1) +
                               (position.lsn == Lsn{} ? 0 : kMaxPrefixSegmentCount);
  const std::unique_ptr<File> file = disk.open_file(format_spare_name(number));
  file->set_size(0);
  publish_file(disk, *file, format_spare_name(number), {number, true, position, 0, 0});
  remove_other_files(disk, {format_segment_name(number)});
}

WalDirectory::RecoveredLog WalDirectory::recover_log() {
  // On a full disk, this makes room for the new segment.
  for (const std::string& name : disk_.list_files()) {
    if (name.starts_with(kWalNamePrefix) && name.ends_with(kSpareSuffix)) disk_.remove_file(name);
  }
  disk_.sync_directory();
  std::set<SegmentNumber> numbers = list_segments(disk_);
  if (numbers.empty()) {
    reset_log(disk_, {});
    numbers = list_segments(disk_);
  }
  RecoveredLog log{open_segment_chain(disk_, numbers)};
  log.end_position = discard_torn_tail(scheduler_, log.segments.back());

  // Retention counts only records, so each restart would otherwise add a whole segment file. On a
  // full disk, the unused parts make room for the new segment.
  const WalSegment& closed_segment = *log.segments.back();
  closed_segment.file->set_size(align_up(closed_segment.size));
  for (auto number = numbers.upper_bound(closed_segment.number); number != numbers.end();
       ++number) {
    disk_.open_file(format_segment_name(*number))->set_size(align_up(kFirstRecordOffset));
  }

  // Appending resumes in a segment with a new number, because the old tail, and any inactive
  // segment, may hold intact records that were never synced.
  last_number_ = *numbers.rbegin();
  prepare_next_file();
  auto segment = std::make_shared<WalSegment>(last_number_, log.end_position);
  segment->file = std::move(next_file_);
  activate_segment(*segment, log.segments.back().get());
  segment->file->sync_data();
  segment->synced_size = segment->size;
  log.segments.push_back(std::move(segment));

  std::set<std::string> kept_names;
  for (const auto& kept : log.segments) kept_names.insert(format_segment_name(kept->number));
  remove_other_files(disk_, kept_names);
  maintenance_task_ = scheduler_.start_task([this] { maintain_files(); });
  return log;
}

std::unique_ptr<File> WalDirectory::take_next_file() {
  is_next_file_awaited_ = true;
  changed_.wait_until([this] { return next_file_ != nullptr; });
  is_next_file_awaited_ = false;
  changed_.notify_all();
  return std::move(next_file_);
}

void WalDirectory::discard_segment(SegmentNumber number) {
  discarded_numbers_.push_back(number);
  changed_.notify_all();
}

void WalDirectory::remove_spare_files() {
  for (std::string& name : std::exchange(spare_names_, {}))
    surplus_names_.push_back(std::move(name));
  changed_.notify_all();
}

std::unique_ptr<File> WalDirectory::create_prefix_file(SegmentNumber number) {
  return disk_.open_file(format_prefix_name(number));
}

void WalDirectory::remove_prefix_files(const SegmentList& prefix) {
  for (const auto& segment : prefix) disk_.remove_file(format_prefix_name(segment->number));
}

// Recovery accepts a missing predecessor only if no file has a lower number.
void WalDirectory::publish_prefix(const SegmentList& prefix, const WalSegment& first_segment) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  while (!discarded_numbers_.empty()) scheduler_.sleep_for(kPollInterval);
  activate_segment(first_segment, prefix.back().get());
  first_segment.file->sync_data();
  for (const auto& segment : boost::adaptors::reverse(prefix)) {
    disk_.rename_file(format_prefix_name(segment->number), format_segment_name(segment->number));
    disk_.sync_directory();
  }
}

void WalDirectory::maintain_files() {
  while (true) {
    changed_.wait_until(
        [this] { return !next_file_ || !discarded_numbers_.empty() || !surplus_names_.empty(); });
    if (!discarded_numbers_.empty()) {
      recycle_file(discarded_numbers_.front());
      discarded_numbers_.pop_front();
    }
    if (!next_file_) prepare_next_file();
    for (const std::string& name : std::exchange(surplus_names_, {})) disk_.remove_file(name);
  }
}

void WalDirectory::recycle_file(SegmentNumber number) {
  // A segment of a prefix can have the number of an earlier one.
  const std::string name = format_spare_name(number);
  if (spare_names_.size() < kMaxSpareCount && std::ranges::count(spare_names_, name) == 0 &&
      std::ranges::count(surplus_names_, name) == 0) {
    disk_.rename_file(format_segment_name(number), name);
    spare_names_.push_back(name);
  } else {
    disk_.remove_file(format_segment_name(number));
  }
  // Recovery takes a gap in the chain for damage, so removals must become durable in order.
  disk_.sync_directory();
}

void WalDirectory::prepare_next_file() {
  const SegmentNumber number = last_number_ + 1;
  std::string name = format_spare_name(number);
  if (!spare_names_.empty()) {
    name = std::move(spare_names_.back());
    spare_names_.pop_back();
  }
  std::unique_ptr<File> file = disk_.open_file(name);
  fill_with_zeros(*file);
  publish_file(disk_, *file, name, {.number = number, .is_active = false});
  last_number_ = number;
  next_file_ = std::move(file);
  changed_.notify_all();
}

// Writing to allocated blocks lets a commit's sync skip the file system's journal. A bulk load that
// is waiting for the file gains nothing from that, so it ends the fill. A nearly full disk gets
// only a small one: recover_log() frees it, so that the node can restart without any other space.
void WalDirectory::fill_with_zeros(File& file) {
  std::uint64_t size = file.get_size();
  if (size > 2 * segment_size_) file.set_size(segment_size_);
  if (size >= segment_size_) return;
  const std::uint64_t free_size = disk_.measure_space().free_size;
  const std::size_t fill_size =
      free_size >= 4 * segment_size_ ? segment_size_ : std::min(kRestartSize, segment_size_);
  if (free_size < 4 * fill_size) return;
  const AlignedBuffer zeros(std::min(kZeroFillSize, segment_size_));
  std::memset(zeros.get_data(), 0, zeros.get_size());
  for (; size < fill_size && !is_next_file_awaited_; size += zeros.get_size()) {
    file.write_at(size, zeros.get_bytes(0, std::min(zeros.get_size(), fill_size - size)));
  }
}

}  // namespace holdfast::storage
