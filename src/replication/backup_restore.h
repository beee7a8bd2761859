#pragma once

#include <functional>

#include "common/disk.h"
#include "common/scheduler.h"
#include "coordination/member.h"
#include "replication/backup_format.h"

namespace holdfast {

struct BackupSummary {
  BackupHeader header;
  BackupTrailer trailer;
};

// Both functions call `on_progress` after each record, and throw InvalidBackupError.

// Reads the whole backup and verifies its checksums.
BackupSummary verify_backup(BackupReader& reader, const std::function<void()>& on_progress);

// Fills the empty directory `disk` with data that belongs to no pair yet. The node that opens it
// creates a pair of any name, whose first epoch rolls back whatever the backup does not publish.
// After a failure or a crash the directory must be discarded. Suspends.
BackupSummary restore_backup(BackupReader& reader, Scheduler& scheduler, Disk& disk, DataId data_id,
                             const std::function<void()>& on_progress);

}  // namespace holdfast
