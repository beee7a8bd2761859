#pragma once

#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/disk.h"
#include "common/scheduler.h"
#include "storage/wal_segment.h"

namespace holdfast::storage {

// Begins the name of every file of a log.
inline constexpr std::string_view kWalNamePrefix = "wal-";

// A log that starts after a position leaves this many numbers for the segments of a prefix.
inline constexpr SegmentNumber kMaxPrefixSegmentCount = 4096;

// The segments of a log, oldest first.
using SegmentList = std::deque<std::shared_ptr<WalSegment>>;

// Writes the header that makes `segment` the end of the log, once it is durable. The header fixes
// the size of `previous`, which must be synced, so bytes beyond that size are never read again.
// Suspends.
void activate_segment(const WalSegment& segment, const WalSegment* previous);

// Creates, finds, recycles and removes the files of a log. All functions that do I/O suspend.
//
// The log is the chain that leads back from the active segment with the highest number. The file
// for the next segment is prepared in advance: allocated, named and marked as inactive.
class WalDirectory {
 public:
  struct RecoveredLog {
    SegmentList segments;  // The last one is empty and durable.
    Position end_position;
  };

  WalDirectory(Scheduler& scheduler, Disk& disk, std::size_t segment_size)
      : scheduler_(scheduler), disk_(disk), segment_size_(segment_size), changed_(scheduler) {}

  static void reset_log(Disk& disk, Position position);
  // Throws CorruptionError. Must be called once, before the functions below.
  RecoveredLog recover_log();

  // Returns the file for the segment after the one that was last returned or recovered.
  std::unique_ptr<File> take_next_file();
  // Recycles or removes the file in the background. Files disappear in the order of these calls.
  void discard_segment(SegmentNumber number);
  void remove_spare_files();

  // A *prefix* is a chain of segments that is to precede the log. Recovery removes their files
  // unless they have been published.
  std::unique_ptr<File> create_prefix_file(SegmentNumber number);
  void remove_prefix_files(const SegmentList& prefix);
  // A crash leaves the log with some of the last segments of `prefix`. Precondition: those are
  // synced, and `first_segment` is the start of the log, and is not discarded during the call.
  void publish_prefix(const SegmentList& prefix, const WalSegment& first_segment);

 private:
  void maintain_files();
  void prepare_next_file();
  void fill_with_zeros(File& file);
  void recycle_file(SegmentNumber number);

  Scheduler& scheduler_;
  Disk& disk_;
  std::size_t segment_size_;
  SegmentNumber last_number_ = 0;
  std::unique_ptr<File> next_file_;
  bool is_next_file_awaited_ = false;
  std::deque<SegmentNumber> discarded_numbers_;
  std::vector<std::string> spare_names_;
  std::vector<std::string> surplus_names_;  // Former spares that are to be removed.
  Signal changed_;
  Task maintenance_task_;
};

}  // namespace holdfast::storage
