#pragma once

#include "replication/node_context.h"
#include "storage/disk_space.h"
#include "storage/write_ahead_log.h"

namespace holdfast {

// Measures the free disk space in the background, and logs when it runs out. While it is low,
// returns spare WAL files and the data file's free blocks to the file system.
class SpaceMonitor {
 public:
  // Suspends for the first measurement.
  SpaceMonitor(NodeContext& context, DiskSpace& space, WriteAheadLog& wal);

 private:
  void check_space();
  void log_level();

  NodeContext& context_;
  DiskSpace& space_;
  WriteAheadLog& wal_;
  bool is_logged_as_full_ = false;
  TimePoint next_log_time_ = TimePoint::min();
  Task task_;
};

}  // namespace holdfast
