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
  std::optional<SavepointNumber> end_savepoint_number;  // The groups from this one on stay.
};

struct ReleaseSessionLockRecord {
  LockRequest request;
};

struct LockRecord {
  SessionId session_id;
  std::variant<GrantRecord, EnqueueRecord, DequeueRecord, ReleaseTransactionLocksRecord,
               ReleaseSessionLockRecord>
      change;
};

}  // namespace holdfast
