#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/disk.h"
#include "common/ids.h"
#include "storage/aligned_memory.h"

namespace holdfast::storage {

// Numbers segment files from 1. Never reused, so it also salts the checksums of their records.
using SegmentNumber = std::uint64_t;

enum class WalWriteMode { kWriteOnly, kSync };

inline constexpr std::uint64_t kFirstRecordOffset = kDiskBlockSize;
inline constexpr std::uint64_t kRecordAlignment = 8;

std::string format_segment_name(SegmentNumber number);

// Precedes each payload.
struct RecordHeader {
  std::uint64_t header_checksum;
  std::uint64_t payload_checksum;
  Position position;
  std::uint64_t offset;
  // The part of the segment that was durable when this record was appended.
  std::uint64_t synced_size;
  std::uint64_t payload_size : 63;
  // A marker is not an entry. It only records `synced_size`.
  std::uint64_t is_marker : 1;
};

constexpr std::uint64_t get_record_size(std::uint64_t payload_size) {
  return (sizeof(RecordHeader) + payload_size + kRecordAlignment - 1) & ~(kRecordAlignment - 1);
}

// The records of one segment: in its file, and in memory from the first unwritten one. A segment
// that is read while it grows also keeps its last written records in memory, so that a reader near
// the end of the log neither waits for the disk nor competes with the syncs of commits.
class WalSegment {
 public:
  WalSegment(SegmentNumber segment_number, Position position)
      : number(segment_number), base_position(position) {}

  // Fills in the checksums, the offset and the sizes of the record.
  void append_record(Position position, std::string_view payload, bool is_marker);
  // Writes up to a `buffer` of records, starting with the block that the last write left partial.
  // With kSync, a write that reaches `size` also syncs the file. Returns by how much `written_size`
  // grew. Suspends.
  std::size_t write_records(const AlignedBuffer& buffer, WalWriteMode mode);
  // Precondition: everything is written and nothing more will be appended.
  void release_buffers();
  // Appends at least one and at most `max_size` bytes from `offset` to `output`. May suspend.
  void read_bytes(std::uint64_t offset, std::size_t max_size, std::string& output) const;

  const SegmentNumber number;
  // The position of the last entry before this segment.
  const Position base_position;
  // Null until the segment's header is written.
  std::unique_ptr<File> file;
  // These are file offsets. `synced_size` is zero until the header is durable.
  std::uint64_t size = kFirstRecordOffset;
  std::uint64_t written_size = kFirstRecordOffset;
  std::uint64_t synced_size = 0;

 private:
  static constexpr std::size_t kChunkSize = std::size_t{64} << 10;

  void append_bytes(std::string_view bytes);
  [[nodiscard]] std::string_view get_buffered_bytes(std::uint64_t offset) const;

  // The bytes from `buffer_offset_` to `size`. All chunks but the last are full.
  std::deque<std::string> chunks_;
  std::uint64_t buffer_offset_ = kFirstRecordOffset;
  mutable bool has_been_read_ = false;
};

// Reads and verifies the records of one segment through a window of its bytes.
class RecordScanner {
 public:
  struct Record {
    RecordHeader header;
    std::string_view payload;  // Valid until the next call.
  };

  explicit RecordScanner(std::shared_ptr<const WalSegment> segment)
      : segment_(std::move(segment)) {}

  [[nodiscard]] const WalSegment& get_segment() const { return *segment_; }
  // These two return nothing unless an intact one starts at `offset`. They may suspend.
  std::optional<RecordHeader> read_header(std::uint64_t offset);
  std::optional<Record> read_record(std::uint64_t offset);

 private:
  std::optional<std::string_view> read_range(std::uint64_t offset, std::uint64_t size);

  std::shared_ptr<const WalSegment> segment_;
  std::string window_;
  std::uint64_t window_offset_ = 0;
};

[[noreturn]] void throw_damaged_record(SegmentNumber number, std::uint64_t offset);

}  // namespace holdfast::storage
