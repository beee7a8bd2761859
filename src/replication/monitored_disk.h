#pragma once

#include <list>

#include "common/disk.h"
#include "replication/running_clock.h"

namespace holdfast {

// Forwards to a disk, and tells a stalled disk from a busy one; see journal/disk-stalls.md.
class MonitoredDisk final : public Disk {
 public:
  MonitoredDisk(Disk& disk, EventLoop& loop) : disk_(disk), loop_(loop) {}

  std::unique_ptr<File> open_file(const std::string& name) override;
  std::vector<std::string> list_files() override;
  void remove_file(const std::string& name) override;
  void rename_file(const std::string& old_name, const std::string& new_name) override;
  void sync_directory() override;
  FileSystemSpace measure_space() override;

  // Returns for how long the disk has not answered: the longest time that an operation has waited
  // while no other of its queue completed, but at least a third of the age of any operation.
  [[nodiscard]] Duration get_wait_time(const RunningClock& clock) const {
    return measure_wait_time(clock, false);
  }
  // Likewise, for reads alone.
  [[nodiscard]] Duration get_read_wait_time(const RunningClock& clock) const {
    return measure_wait_time(clock, true);
  }

 private:
  class MonitoredFile;

  // Operations that may wait for each other: a file's reads, a file's writes, or all syncs.
  struct Queue {
    TimePoint last_completion_time;
    bool has_reads = false;
  };
  struct PendingOperation {
    TimePoint start_time;  // In the future while a sync has its allowance.
    const Queue* queue;
  };

  [[nodiscard]] Duration measure_wait_time(const RunningClock& clock, bool is_for_reads) const;
  template <typename Operation>
  auto time_operation(const Queue& queue, Operation run_operation, Duration allowance = {});

  Disk& disk_;
  EventLoop& loop_;
  // Metadata operations wait for the journal as syncs do, but may complete without the disk.
  Queue sync_queue_;
  std::list<PendingOperation> pending_operations_;
};

}  // namespace holdfast
