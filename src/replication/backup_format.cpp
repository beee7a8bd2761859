#include "replication/backup_format.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/encoding.h"
#include "common/versions.h"
#include "storage/checksum.h"
#include "storage/page.h"

namespace holdfast {
namespace {

constexpr std::string_view kMagic = "HOLDBACK";
// A damaged size must claim no more memory than the largest frame, or than the input has bytes.
constexpr std::uint64_t kMaxBodySize = std::uint64_t{1} << 31;
constexpr std::size_t kMaxReadSize = std::size_t{4} << 20;

struct RecordPrefix {
  std::uint64_t body_size;
  std::uint64_t checksum;  // Of the body, seeded with the previous record's checksum.
};

// The first checksum thus covers the version. Version 1 used the seed 0.
std::uint64_t get_first_seed(std::uint32_t version) { return version - 1; }

template <typename Value>
void append_bytes(std::string& output, const Value& value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

}  // namespace

void BackupWriter::append_record(std::string& output, const BackupRecord& record) {
  if (!std::exchange(has_started_, true)) {
    output.append(kMagic);
    append_bytes(output, kFormatVersions.written);
    checksum_ = get_first_seed(kFormatVersions.written);
  }
  const std::string body = encode_value(record);
  checksum_ = storage::compute_checksum(body, checksum_);
  append_bytes(output, RecordPrefix{body.size(), checksum_});
  output.append(body);
}

BackupReader::BackupReader(std::istream& input) : input_(input) {
  if (read_bytes(kMagic.size()) != kMagic) throw InvalidBackupError("it is not a Holdfast backup");
  const auto version =
      storage::load_unaligned<std::uint32_t>(read_bytes(sizeof(std::uint32_t)).data());
  if (!kFormatVersions.can_read(version)) {
    throw InvalidBackupError(
        fmt::format("it has format version {}, but this release reads versions {} to {}", version,
                    kFormatVersions.min_readable, kFormatVersions.max_readable));
  }
  checksum_ = get_first_seed(version);
}

BackupRecord BackupReader::read_record() {
  const auto make_error = [record_offset = offset_](std::string_view cause) {
    return InvalidBackupError(
        fmt::format("it is corrupt: the record at offset {} {}", record_offset, cause));
  };
  const auto prefix =
      storage::load_unaligned<RecordPrefix>(read_bytes(sizeof(RecordPrefix)).data());
  if (prefix.body_size > kMaxBodySize) throw make_error("has an invalid size");
  const std::string_view body = read_bytes(prefix.body_size);
  checksum_ = storage::compute_checksum(body, checksum_);
  if (checksum_ != prefix.checksum) throw make_error("has a checksum mismatch");
  BackupRecord record;
  try {
    record = decode_value<BackupRecord>(body);
  } catch (const DecodeError& error) {
    throw make_error(fmt::format("is invalid: {}", error.what()));
  }
  // Only chunks and entries repeat, and only entries may be absent.
  const bool is_in_order = !last_record_index_        ? record.index() == 0
                           : *last_record_index_ == 0 ? record.index() == 1
                                                      : record.index() >= *last_record_index_;
  if (!is_in_order) throw make_error("is out of order");
  last_record_index_ = record.index();
  if (std::holds_alternative<BackupTrailer>(record) &&
      input_.peek() != std::istream::traits_type::eof()) {
    throw make_error("is the last one, but more bytes follow");
  }
  return record;
}

std::string_view BackupReader::read_bytes(std::size_t size) {
  for (std::size_t read_size = 0; read_size < size;) {
    const std::size_t part_size = std::min(size - read_size, kMaxReadSize);
    buffer_.resize(std::max(buffer_.size(), read_size + part_size));
    input_.read(buffer_.data() + read_size, static_cast<std::streamsize>(part_size));
    if (input_.bad())
      throw InvalidBackupError(fmt::format("reading failed after offset {}", offset_));
    read_size += input_.gcount();
    if (!input_) {
      throw InvalidBackupError(
          fmt::format("it is truncated or corrupt: {} bytes are expected at offset {}, but it ends "
                      "at offset {}",
                      size, offset_, offset_ + read_size));
    }
  }
  offset_ += size;
  return {buffer_.data(), size};
}

}  // namespace holdfast
