#pragma once

#include "replication/remote_log.h"
#include "storage/disk_space.h"
#include "txn/slot_table.h"

namespace holdfast {

// Fetches, in a task, the WAL that the replication slots need and that precedes the node's own. A
// node lacks that if its disk was low. It serves and follows meanwhile.
class SlotLogBackfill {
 public:
  // The arguments must outlive the object.
  SlotLogBackfill(NodeContext& context, LocalLog& log, const DiskSpace& space,
                  const SlotTable& slots)
      : context_(context), log_(log), space_(space), slots_(slots) {}

  // Starts a transfer if one is needed and may fit the disk.
  void handle_tick();

 private:
  // Returns whether the WAL now has the entries after `lsn`. Suspends.
  bool fetch_entries_after(Lsn lsn);

  NodeContext& context_;
  LocalLog& log_;
  const DiskSpace& space_;
  const SlotTable& slots_;
  RemoteLog remote_log_{context_, log_};
  // The entries after `measured_lsn_` need at least `min_size_` bytes.
  Lsn measured_lsn_{};
  std::uint64_t min_size_ = 0;
  Task task_;
};

}  // namespace holdfast
