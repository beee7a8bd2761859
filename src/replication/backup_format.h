#pragma once

// A backup is the magic "HOLDBACK" and a sequence of records: a BackupHeader, the chunks of a
// checkpoint, the WAL entries after it, and a BackupTrailer. Each record has a checksum that also
// covers all earlier ones. docs/development/data-format.md gives the layout.

#include <cstdint>
#include <istream>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <variant>

#include "common/event_loop.h"
#include "common/ids.h"
#include "storage/write_ahead_log.h"

namespace holdfast {

struct BackupHeader {
  std::string pair_name;
  std::string node_name;
};

struct BackupChunk {
  std::string_view bytes;  // From CheckpointExporter.
};

struct BackupTrailer {
  Lsn published_lsn{};  // The backup holds the commits up to this LSN, and no others.
  WallTime time;        // When that LSN was the node's last published one.
};

using BackupRecord = std::variant<BackupHeader, BackupChunk, WalEntry, BackupTrailer>;

// The input is not a complete, intact backup. The message says what is wrong, and at which offset.
class InvalidBackupError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class BackupWriter {
 public:
  // Appends the bytes of the next record to `output`, and before the first one the file's magic.
  void append_record(std::string& output, const BackupRecord& record);

 private:
  bool has_started_ = false;
  std::uint64_t checksum_ = 0;
};

// Reads and verifies a backup in one pass, so the input may be a pipe. Throws InvalidBackupError.
class BackupReader {
 public:
  explicit BackupReader(std::istream& input);

  // The result is valid until the next call. The records come in the order above, and the trailer
  // is returned only if the input ends after it.
  BackupRecord read_record();
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }

 private:
  std::string_view read_bytes(std::size_t size);

  std::istream& input_;
  std::string buffer_;
  std::uint64_t offset_ = 0;
  std::uint64_t checksum_ = 0;
  std::optional<std::size_t> last_record_index_;
};

}  // namespace holdfast
