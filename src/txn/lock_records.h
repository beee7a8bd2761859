#pragma once

// The records of RecordClass::kLock. Applying a grant or an enqueue twice has one effect, so the
// same records also serve as the image of a session's locks.

#include <optional>
#include <variant>

#include "common/event_loop.h"
#include "txn/lock_request.h"

namespace holdfast {

struct GrantRecord {
  LockRequest request;
};

// Replaces the session's queue entry, if any. With the same request and ticket, it sets the flags.
struct EnqueueRecord {
  LockRequest request;
  Ticket ticket;
  bool may_pass_queue = false;  // It waits only for holders.
  bool is_cycle_free = false;   // Its search for a deadlock has ended, so a new primary needs none.
  Duration waited_time{};       // In an image, so that lock_timeout continues.
};

struct DequeueRecord {};

struct ReleaseTransactionLocksRecord {
  SavepointNumber first_savepoint_number;
};

struct ReleaseSessionLockRecord {
  LockRequest request;
};

// The snapshot of a running statement that locks rows or has released an advisory lock. With
// another one, its restart could request a row out of order, or see the writes of that lock's next
// holder.
struct StatementSnapshotRecord {
  std::optional<Lsn> snapshot_lsn;  // Absent when the statement has ended.
};

// Replaces the CallLog of a running statement from `offset` on. It has no effect on a shorter log,
// as on a follower that has yet to get its image. Both are empty when the statement has ended.
struct StatementCallsRecord {
  std::uint64_t offset;
  std::string_view bytes;
};

struct LockRecord {
  SessionId session_id;
  std::variant<GrantRecord, EnqueueRecord, DequeueRecord, ReleaseTransactionLocksRecord,
               ReleaseSessionLockRecord, StatementSnapshotRecord, StatementCallsRecord>
      change;
};

}  // namespace holdfast
