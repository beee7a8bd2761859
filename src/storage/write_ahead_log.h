#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "common/disk.h"
#include "common/ids.h"
#include "common/scheduler.h"

namespace holdfast {

struct WalOptions {
  std::size_t segment_size = std::size_t{16} << 20;
};

struct WalEntry {
  Position position;
  std::string_view payload;
};

// Checksummed entries in preallocated segment files, with group commit. LSNs ascend, with gaps.
// Functions marked "Suspends" must be called from a task. A write or sync error is never retried:
// it escapes from the log's own task to the scheduler's failure handler.
class WriteAheadLog {
 public:
  // Finds the end of the log, discards a torn tail and syncs the rest. Throws CorruptionError if
  // data that had been synced is damaged or missing. Suspends.
  WriteAheadLog(Scheduler& scheduler, Disk& disk, const WalOptions& options);
  ~WriteAheadLog();

  // Deletes every segment, readable or not, and starts a log whose base is `position`. A crash
  // leaves the old log, no log or the new log. No log may be open. Suspends.
  static void reset_log(Disk& disk, Position position);

  // Buffers the entry, which may be of any size. It is written in the background once enough has
  // accumulated. Precondition: its LSN exceeds that of get_end_position().
  void append_entry(const WalEntry& entry);
  // Starts making all appended entries durable. Requests made during a sync share the next one.
  void request_sync();
  // Requests a sync and waits for it. Suspends.
  void sync_entries();
  // `observer` is called, from the log's task, after get_durable_position() has advanced.
  void set_durability_observer(std::function<void()> observer);

  // The log holds every entry after this position.
  [[nodiscard]] Position get_base_position() const;
  // These two return the position of an entry, or the base position if there is none.
  [[nodiscard]] Position get_end_position() const;
  [[nodiscard]] Position get_durable_position() const;
  // Returns the bytes appended and not yet written, for backpressure.
  [[nodiscard]] std::size_t get_unwritten_size() const;
  // Returns the bytes stored after `lsn`, accurate to a segment.
  [[nodiscard]] std::uint64_t get_size_after(Lsn lsn) const;
  // Returns when the write or sync in progress began, to detect a stalled disk.
  [[nodiscard]] std::optional<TimePoint> get_io_start_time() const;

  // Durably removes the entries with an LSN above `lsn`. Suspends.
  void truncate_after(Lsn lsn);
  // Recycles, in the background, the segments that hold only entries with an LSN <= `lsn`.
  void trim_through(Lsn lsn);
};

// Reads a log in order, also while it grows, including entries that are not yet durable.
class WalReader {
 public:
  // Starts at the first entry with an LSN above `lsn`.
  WalReader(WriteAheadLog& log, Lsn lsn);

  // Returns the next entry, valid until the next call, or nothing if the reader is at the end of
  // the log at the moment of return or is_overtaken(). Suspends. Throws CorruptionError.
  std::optional<WalEntry> read_entry();
  // Returns whether the log has trimmed entries that this reader has not read.
  [[nodiscard]] bool is_overtaken() const;
};

}  // namespace holdfast
