#include "storage/wal_segment.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "storage/checksum.h"
#include "storage/page.h"
#include "storage/storage_error.h"

namespace holdfast::storage {
namespace {

constexpr std::size_t kReadSize = std::size_t{512} << 10;
constexpr std::size_t kCachedTailSize = std::size_t{4} << 20;

static_assert(sizeof(RecordHeader) == 56);

std::uint64_t compute_header_checksum(const RecordHeader& header, SegmentNumber number) {
  return compute_checksum(get_object_bytes(header).substr(sizeof header.header_checksum), number);
}

}  // namespace

std::string format_segment_name(SegmentNumber number) { return fmt::format("wal-{:016}", number); }

void throw_damaged_record(SegmentNumber number, std::uint64_t offset) {
  throw CorruptionError(fmt::format("synced log record in file \"{}\" at offset {} is damaged",
                                    format_segment_name(number), offset));
}

void WalSegment::append_record(Position position, std::string_view payload, bool is_marker) {
  RecordHeader header{.payload_checksum = compute_checksum(payload, 0),
                      .position = position,
                      .offset = size,
                      .synced_size = synced_size,
                      .payload_size = payload.size(),
                      .is_marker = is_marker};
  header.header_checksum = compute_header_checksum(header, number);
  append_bytes(get_object_bytes(header));
  append_bytes(payload);
  constexpr std::uint64_t kPadding = 0;
  append_bytes(
      get_object_bytes(kPadding).substr(0, header.offset + get_record_size(payload.size()) - size));
}

void WalSegment::append_bytes(std::string_view bytes) {
  size += bytes.size();
  while (!bytes.empty()) {
    if (chunks_.empty() || chunks_.back().size() == kChunkSize) {
      chunks_.emplace_back().reserve(kChunkSize);
    }
    const std::string_view part = bytes.substr(0, kChunkSize - chunks_.back().size());
    chunks_.back().append(part);
    bytes.remove_prefix(part.size());
  }
}

std::string_view WalSegment::get_buffered_bytes(std::uint64_t offset) const {
  const std::uint64_t distance = offset - buffer_offset_;
  return std::string_view(chunks_[distance / kChunkSize]).substr(distance % kChunkSize);
}

// Rewriting a partial block repeats its synced bytes, so a torn write cannot change them.
std::size_t WalSegment::write_records(const AlignedBuffer& buffer, WalWriteMode mode) {
  const std::uint64_t start = align_down(written_size);
  const std::uint64_t end = std::min(size, start + buffer.get_size());
  for (std::uint64_t offset = start; offset < end;) {
    offset += get_buffered_bytes(offset).copy(buffer.get_data() + (offset - start), end - offset);
  }
  std::memset(buffer.get_data() + (end - start), 0, align_up(end) - end);
  const auto bytes = buffer.get_bytes(0, align_up(end) - start);
  if (mode == WalWriteMode::kSync && end == size) {
    file->write_and_sync_at(start, bytes);
    synced_size = end;
  } else {
    file->write_at(start, bytes);
  }
  const std::size_t cached_size = has_been_read_ ? kCachedTailSize : 0;
  for (; buffer_offset_ + kChunkSize + cached_size <= end; buffer_offset_ += kChunkSize)
    chunks_.pop_front();
  return end - std::exchange(written_size, end);
}

void WalSegment::release_buffers() {
  chunks_.clear();
  buffer_offset_ = size;
}

void WalSegment::read_bytes(std::uint64_t offset, std::size_t max_size, std::string& output) const {
  has_been_read_ = true;
  if (offset >= buffer_offset_) {
    output.append(get_buffered_bytes(offset).substr(0, max_size));
    return;
  }
  const std::uint64_t start = align_down(offset);
  const std::uint64_t end = std::min(offset + max_size, buffer_offset_);
  const AlignedBuffer buffer(align_up(end) - start);
  file->read_at(start, buffer.get_bytes());
  output.append(buffer.get_data() + (offset - start), end - offset);
}

std::optional<std::string_view> RecordScanner::read_range(std::uint64_t offset,
                                                          std::uint64_t size) {
  if (offset < window_offset_ || offset + size > window_offset_ + window_.size()) {
    window_.erase(0, offset < window_offset_ ? window_.size() : offset - window_offset_);
    window_offset_ = offset;
    while (window_.size() < size) {
      // The segment may be truncated while a read is suspended.
      if (offset + size > segment_->size) return std::nullopt;
      const std::uint64_t window_end = offset + window_.size();
      segment_->read_bytes(window_end, std::min(kReadSize, segment_->size - window_end), window_);
    }
  }
  return std::string_view(window_).substr(offset - window_offset_, size);
}

std::optional<RecordHeader> RecordScanner::read_header(std::uint64_t offset) {
  const std::optional<std::string_view> bytes = read_range(offset, sizeof(RecordHeader));
  if (!bytes) return std::nullopt;
  const auto header = load_unaligned<RecordHeader>(bytes->data());
  if (header.offset != offset ||
      header.header_checksum != compute_header_checksum(header, segment_->number)) {
    return std::nullopt;
  }
  return header;
}

std::optional<RecordScanner::Record> RecordScanner::read_record(std::uint64_t offset) {
  const std::optional<RecordHeader> header = read_header(offset);
  if (!header) return std::nullopt;
  const std::optional<std::string_view> payload =
      read_range(offset + sizeof(RecordHeader), header->payload_size);
  if (!payload || compute_checksum(*payload, 0) != header->payload_checksum) return std::nullopt;
  return Record{*header, *payload};
}

}  // namespace holdfast::storage
