#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/event_loop.h"
#include "common/ids.h"
#include "coordination/member.h"
#include "storage/write_ahead_log.h"

namespace holdfast {

enum class BackupId : std::uint64_t {};

// Asks for the bytes of a backup from `offset` on. Offset 0 starts one; every other request
// continues where the previous piece ended.
struct BackupRequest {
  BackupId backup_id{};  // Random.
  std::uint64_t offset = 0;
  Lsn min_published_lsn{};  // The backup must hold the commits up to here.
  // The backup waits after its checkpoint, and then ends at `end_time`. That must follow every
  // timestamp that the pair had used when BackupPiece::awaits_end_time was set.
  bool has_end_time = false;
  std::optional<WallTime> end_time;
};

struct BackupPiece {
  std::string bytes;  // May be empty, if the node is still waiting for something.
  std::uint64_t estimated_total_size = 0;
  bool awaits_end_time = false;
  bool is_last = false;
  Lsn published_lsn{};  // Only in the last piece: the backup holds the commits up to here.
};

struct CommitPoint {
  Lsn lsn{};
  WallTime time;
};

// A call to pg_create_restore_point().
struct NamedPoint {
  std::string label;  // See RestorePointLabel.
  Lsn lsn{};
};

struct TimedEntry {
  WalEntry entry;
  std::optional<WallTime> commit_time;  // See SettledEntry::timestamp.
};

// From a node's own archiver. The node keeps its WAL from `archived_position` on.
struct LogRequest {
  DataId data_id{};
  Epoch forced_epoch{};
  Position archived_position;
  bool needs_entries = false;  // Otherwise the piece is empty.
  std::optional<Lsn> max_lsn;  // The later entries of a former source are those of the other site.
};

// The settled log after LogRequest::archived_position, up to `end_position`.
struct LogPiece {
  bool lacks_entries = false;  // The node has recycled them, or cannot read them.
  std::string entries;         // Encoded TimedEntries.
  Position end_position;
  std::optional<CommitPoint> last_commit;
  std::vector<NamedPoint> named_points;
};

}  // namespace holdfast
