#pragma once

// A *provisional* lock is one that concurrent DDL may release again within its statement, or that
// its restart may. See LockClient::lock_key_with_backoff(). While a session has one, a rollback to
// a savepoint, which is then that of a routine that the DDL calls, releases none of its locks.

#include <cstdint>

#include "txn/lock_state.h"

namespace holdfast {

// Above the number of every savepoint, and below UINT64_MAX, from which a release affects no lock.
inline constexpr SavepointNumber kProvisionalNumber{UINT64_MAX - 1};

inline bool has_provisional_lock(const LockState& locks, SessionId session_id) {
  const SessionLocks* session_locks = locks.find_session(session_id);
  return session_locks != nullptr && session_locks->transaction_locks.contains(kProvisionalNumber);
}

}  // namespace holdfast
