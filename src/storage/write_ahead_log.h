#pragma once

#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/disk.h"
#include "common/ids.h"
#include "common/scheduler.h"
#include "storage/aligned_memory.h"
#include "storage/wal_directory.h"
#include "storage/wal_segment.h"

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
  // data that had been synced is damaged or missing. It verifies the entries of the last segment
  // only; a WalReader verifies those that it reads. Suspends.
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

  struct Damage {
    Lsn lsn;  // A reader could not continue after this one.
    std::exception_ptr error;
  };
  // Returns the last CorruptionError of any WalReader.
  [[nodiscard]] const std::optional<Damage>& get_damage() const { return damage_; }
  void clear_damage() { damage_.reset(); }

  // Removes the files that await reuse, in the background.
  void remove_spare_files() { directory_.remove_spare_files(); }

  // Durably removes the entries with an LSN above `lsn`. Suspends.
  // Precondition: `lsn` is not below the base, and nothing is appended until the call ends.
  void truncate_after(Lsn lsn);
  // Recycles, in the background, the segments that hold only entries with an LSN <= `lsn`.
  void trim_through(Lsn lsn);
  // Durably adds the entries between `lsn` and the base, which `read_entry` returns in order.
  // Returns false, without a change, if that returns nothing or the base advances meanwhile. The
  // log stays usable. Suspends. Precondition: `lsn` is below the base, and no other call is in
  // progress.
  bool prepend_entries(Lsn lsn, const std::function<std::optional<WalEntry>()>& read_entry);

 private:
  friend class WalReader;

  // Returns the segment that holds the first entry above `lsn`, or else the last one.
  [[nodiscard]] storage::SegmentList::const_iterator find_segment_after(Lsn lsn) const;
  [[nodiscard]] storage::SegmentList::const_iterator find_successor(
      const storage::WalSegment& segment) const;
  void append_record(const WalEntry& entry, bool is_marker);
  void add_segment(storage::SegmentNumber number);
  // Returns whether `prefix` reaches the base of `first_segment`.
  bool write_prefix(storage::SegmentList& prefix, Lsn lsn, const storage::WalSegment& first_segment,
                    const std::function<std::optional<WalEntry>()>& read_entry);
  void run_writer();
  void write_appended_records(storage::WalWriteMode mode);
  void sync_write_segment();
  void switch_segment();
  void sync_appended_entries();

  Scheduler& scheduler_;
  std::size_t segment_size_;
  storage::AlignedBuffer write_buffer_;
  storage::WalDirectory directory_;
  storage::SegmentList segments_;
  // The segments before this one are synced, and those after it have no file yet.
  std::shared_ptr<storage::WalSegment> write_segment_;
  // Segments that are discarded once the truncation that cut them off is durable.
  std::vector<storage::SegmentNumber> truncated_numbers_;
  std::uint64_t truncation_count_ = 0;
  Lsn trim_lsn_{};
  Position end_position_;
  Position durable_position_;
  std::size_t unwritten_size_ = 0;
  bool has_unsynced_changes_ = false;  // Since the start of the last sync.
  bool is_sync_requested_ = false;
  std::uint64_t started_sync_count_ = 0;
  std::uint64_t completed_sync_count_ = 0;
  bool is_writing_ = false;
  bool is_publishing_prefix_ = false;  // Nothing is trimmed meanwhile.
  std::optional<Damage> damage_;
  std::function<void()> durability_observer_;
  Signal work_added_;
  Signal work_completed_;
  Task writer_task_;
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

 private:
  [[nodiscard]] bool is_scanner_current() const;
  void open_segment(std::shared_ptr<const storage::WalSegment> segment);

  WriteAheadLog* log_;
  Lsn last_lsn_;
  std::optional<storage::RecordScanner> scanner_;
  std::uint64_t offset_ = 0;
  std::uint64_t truncation_count_ = 0;
};

}  // namespace holdfast
